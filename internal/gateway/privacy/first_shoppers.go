package privacy

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// firstShoppers holds the first k shoppers of each category and department in one day's folded parts. A product with
// k of them is qualified, and only lines of qualified products count toward the parts of a split hour.
//
// A category with an hourly cell therefore has k shoppers in its daily column, whatever is folded later, so one basket
// cannot decide whether that column exists. Likewise, a department with an hourly cell has k shoppers in rows of the
// rest of store, so its sales in a thin hour are not a weak cut.
//
// The sets are derived from Buffer.foldedRows, the rows that the day's breakdown will have. They need no snapshot, and
// start empty if those rows are lost. The thresholds do not depend on them: protectCuts certifies every table.
type firstShoppers struct {
	*Buffer
	// byProduct is indexed by cell.Product. A department is under its rest.
	byProduct [][]basket.Shopper
}

func newFirstShoppers(b *Buffer) *firstShoppers {
	return &firstShoppers{b, make([][]basket.Shopper, len(b.catalog.Products))}
}

// findFirstShoppers returns the first shoppers in the released folded parts of day. It returns nil, which qualifies
// every product, if the pending lines will enter no breakdown: they are returns, or day already has one.
func (r *run) findFirstShoppers(day cell.Day, isReturn bool) *firstShoppers {
	if isReturn || r.closed.contains(day) && slices.ContainsFunc(r.cells.listCells(day), isBreakdown) {
		return nil
	}
	first := newFirstShoppers(r.Buffer)
	for _, row := range r.foldedRows {
		if row.key.Day == day {
			first.addRow(row)
		}
	}
	return first
}

func (f *firstShoppers) addRow(row foldedRow) {
	for _, l := range row.lines {
		f.addLine(f.resolveShopper(l.shopper, 0), l.product, l.Cents)
	}
}

// addParts adds the lines of those parts that are folded.
func (f *firstShoppers) addParts(parts []*lineGroup) {
	for _, p := range parts {
		if f == nil || f.isCategory(p.key.Product) {
			continue
		}
		for _, i := range p.items {
			f.addLine(f.resolveShopper(i.entry.shopper, i.entry.sequence), i.line.product, i.line.Cents)
		}
	}
}

func (f *firstShoppers) addLine(shopper basket.Shopper, category cell.Product, cents int64) {
	if shopper == basket.Anonymous || cents == 0 {
		return
	}
	for _, product := range [...]cell.Product{category, f.getParent(category)} {
		if !f.isQualified(product) && !slices.Contains(f.byProduct[product], shopper) {
			f.byProduct[product] = append(f.byProduct[product], shopper)
		}
	}
}

func (f *firstShoppers) isQualified(product cell.Product) bool {
	return f == nil || len(f.byProduct[product]) >= f.catalog.Privacy.MinShoppers
}

// canFormPart reports whether items may be the part of product in a split hour. They need k shoppers in qualified
// categories or, for a folded part, in qualified departments. They also need k in all, since a shopper's other lines
// can cancel the qualified ones.
func (r *run) canFormPart(product cell.Product, items []item, first *firstShoppers) bool {
	if r.isCategory(product) {
		return first.isQualified(product) && r.shoppers.countItems(items) >= r.minShoppers
	}
	r.shoppers.reset()
	for _, i := range items {
		if first.isQualified(r.getParent(i.line.product)) {
			r.shoppers.addLine(i.entry.shopperIndex, i.line.Cents)
		}
	}
	return r.shoppers.count >= r.minShoppers && r.shoppers.countItems(items) >= r.minShoppers
}

// unfoldFinalDays gives a final day all its hourly categories if it has no folded row and each of them has k shoppers.
// Such a day has no hidden table for first shoppers to protect. Nothing changes if any final day has a remainder, which
// could be posted to another day and be folded there with a single category.
func (r *run) unfoldFinalDays(plans []*dayPlan) {
	if slices.ContainsFunc(plans, func(plan *dayPlan) bool { return r.isFinal(plan.day) && len(plan.remainder) > 0 }) {
		return
	}
	for _, plan := range plans {
		isOfDay := func(row foldedRow) bool { return row.key.Day == plan.day }
		if !r.isFinal(plan.day) || slices.ContainsFunc(r.foldedRows, isOfDay) {
			continue
		}
		if parts := r.splitByCategory(plan.parts); parts != nil && r.canAddHourlyCells(plan.day, len(parts)) {
			plan.parts = parts
		}
	}
}

// splitByCategory returns a part for each hour and category of parts, ascending by key, or nil if one is under k.
func (r *run) splitByCategory(parts []*lineGroup) (split []*lineGroup) {
	for _, p := range parts {
		if r.isCategory(p.key.Product) {
			split = append(split, p)
			continue
		}
		for product, items := range r.groupItems(p.items) {
			if len(items) == 0 {
				continue
			}
			added := r.newPart(hour{p.key.Day, p.key.Slot}.toKey(cell.Product(product)), items)
			if added.shopperCount < r.minShoppers {
				return nil
			}
			split = append(split, added)
		}
	}
	slices.SortFunc(split, func(a, b *lineGroup) int { return cell.Compare(cell.Cell{Key: a.key}, cell.Cell{Key: b.key}) })
	return split
}
