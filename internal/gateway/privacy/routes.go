package privacy

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// route records where one run put the sales of one hour. A run moves all pending lines of one hour and category
// together, so the cell of any (sale, category) is in the first route that lists the category and whose
// lastSequence is not below the sale's. That takes 4 bytes per hour and category, and nothing per sale.
type route struct {
	lastSequence uint64
	targets      []routeTarget // Ascending by category.
	keys         []cell.Key
}

type routeTarget struct {
	category cell.Product
	// keyNumber is 1 plus an index into route.keys, or ownCell.
	keyNumber uint16
}

const (
	// ownCell is the keyNumber of a category that is in its own hourly cell.
	ownCell = 0
	// ownColumn, as the product of a breakdown key, stands for each target's category. No route leads to the column of
	// the rest of store, which says no more than the day cell.
	ownColumn = cell.RestOfStore
)

func (h hour) toKey(product cell.Product) cell.Key {
	return cell.Key{Day: h.day, Slot: h.slot, Product: product}
}

func (r *route) findTarget(category cell.Product) *routeTarget {
	index, found := slices.BinarySearchFunc(r.targets, routeTarget{category: category}, compareTargets)
	if !found {
		return nil
	}
	return &r.targets[index]
}

func compareTargets(a, b routeTarget) int { return cmp.Compare(a.category, b.category) }

// setKey points target, of a route of the hour sold, at the cell key.
func (r *route) setKey(sold hour, target *routeTarget, key cell.Key) {
	if key == sold.toKey(target.category) {
		target.keyNumber = ownCell
		return
	}
	if key.View == cell.ViewBreakdownIn && key.Product == target.category {
		key.Product = ownColumn
	}
	if !slices.Contains(r.keys, key) {
		r.keys = append(r.keys, key)
	}
	target.keyNumber = uint16(slices.Index(r.keys, key) + 1)
}

func (r *route) getKey(sold hour, target routeTarget) cell.Key {
	if target.keyNumber == ownCell {
		return sold.toKey(target.category)
	}
	key := r.keys[target.keyNumber-1]
	if key.View == cell.ViewBreakdownIn && key.Product == ownColumn {
		key.Product = target.category
	}
	return key
}

// recordRoutes appends one route to each hour that has sales in parts.
func (b *Buffer) recordRoutes(parts []*lineGroup) {
	added := map[hour]*route{}
	for _, p := range parts {
		previousHour, previousCategory := hour{slot: cell.NoSlot}, cell.RestOfStore
		for _, i := range p.items {
			h, target := i.entry.hour, routeTarget{category: i.line.product}
			if h.slot == cell.NoSlot || h == previousHour && target.category == previousCategory {
				continue
			}
			previousHour, previousCategory = h, target.category
			if added[h] == nil {
				added[h] = &route{lastSequence: b.lastSequence}
			}
			r := added[h]
			r.setKey(h, &target, p.key)
			r.targets = append(r.targets, target)
		}
	}
	for h, r := range added {
		slices.SortFunc(r.targets, compareTargets)
		r.targets = slices.Clone(slices.Compact(r.targets))
		b.routes[h] = append(b.routes[h], *r)
	}
}

// findRoute returns the route and the target of the released lines of one sale in one category, or nil.
func (b *Buffer) findRoute(sold hour, sequence uint64, category cell.Product) (*route, *routeTarget) {
	routes := b.routes[sold]
	for index := range routes {
		r := &routes[index]
		if target := r.findTarget(category); target != nil && r.lastSequence >= sequence {
			return r, target
		}
	}
	return nil, nil
}

// redirectRoutes points the routes of a retracted hourly cell at the day cell.
func (b *Buffer) redirectRoutes(retracted cell.Key) {
	sold := hour{retracted.Day, retracted.Slot}
	for routeIndex := range b.routes[sold] {
		r := &b.routes[sold][routeIndex]
		for index, target := range r.targets {
			if r.getKey(sold, target) == retracted {
				r.setKey(sold, &r.targets[index], getDayKey(sold.day))
			}
		}
	}
}
