package check

import (
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// expectation is the oracle's answer, before any limit.
type expectation struct {
	Summary
	rows map[uint64]Figures
}

const (
	hoursPerDay = 24
	// hourCountLimit is the number of values of a day's count of released hours.
	hourCountLimit = hoursPerDay + 1
)

// templateUse counts the store-days that use a template, and sums their price shifts.
type templateUse struct{ count, priceShift int64 }

// evaluation holds the state of one query. It supports the dimensions and filters that package workload generates.
type evaluation struct {
	*Oracle
	expectation
	grain
	side
	products []productRole
	// footfallMeasure is the measure that gives the total's footfall, or -1 if that is undefined.
	footfallMeasure int
	// timeHashes[slot] is the time dimensions' term of Row.Key for the days being added.
	timeHashes [slotCount]uint64

	// uses and filtered are indexed by template*hourCountLimit + hourCount. filtered caches listCells.
	uses     *sparseArray[templateUse]
	filtered [][]cell.Cell
	// refundCents is indexed by grain.packKey.
	refundCents *sparseArray[int64]
}

// productRole is what a query does with the cells of one product.
type productRole struct {
	// isExcluded marks a product that is outside the filter, and isUnallocated one that is partly inside.
	isExcluded, isUnallocated bool
	hash                      uint64
	// footfallMeasure is the measure that gives the row's footfall, or -1 if that is undefined.
	footfallMeasure int
}

// selectedStore is a store with its late refunds that have not been added yet.
type selectedStore struct {
	storeVersion
	refunds []lateRefund
}

// evaluateSide returns one side of the answer to query when the selected stores are at the given versions.
func (o *Oracle) evaluateSide(query *client.Query, stores []storeVersion, s side) expectation {
	days, e := workload.ParseRange(query), o.newEvaluation(query, s)
	groups := map[uint64][]selectedStore{}
	for _, selected := range stores {
		storeHash, refunds := o.hashStore(query.GroupBy, selected.store), o.listRefunds(selected, s.getSourceDay(days.First))
		groups[storeHash] = append(groups[storeHash], selectedStore{selected, refunds})
	}
	var last cell.Day
	for first := days.First; first <= days.Last; first = last + 1 {
		e.timeHashes, last = o.hashSlots(query.GroupBy, first), first
		for last < days.Last && o.hashSlots(query.GroupBy, last+1) == e.timeHashes {
			last++
		}
		for storeHash, group := range groups {
			e.addTemplates(storeHash, group, first, last)
			e.addRefunds(storeHash, group, last)
		}
	}
	for key, figures := range e.rows {
		e.Rows.Add(Row{key, figures})
	}
	return e.expectation
}

func (o *Oracle) newEvaluation(query *client.Query, s side) *evaluation {
	has := func(dimension string) bool { return slices.Contains(query.GroupBy, dimension) }
	products, useCount, filter := o.model.Catalog.Products, len(o.model.Templates)*hourCountLimit, query.Filter
	e := &evaluation{
		Oracle: o, side: s, expectation: expectation{rows: map[uint64]Figures{}}, footfallMeasure: cell.Footfall,
		uses: newSparseArray[templateUse](useCount), filtered: make([][]cell.Cell, useCount),
		refundCents: newSparseArray[int64](len(products) * slotCount),
	}
	departmentID := ""
	if filter.Category != nil {
		departmentID, e.footfallMeasure = o.getDepartmentID(o.index.Categories[filter.Category[0]]), cell.Baskets
	} else if filter.Department != nil {
		departmentID, e.footfallMeasure = filter.Department[0], -1
	}
	byProduct := has(client.DimensionCategory) || has(client.DimensionDepartment)
	for code := range cell.Product(len(products)) {
		role := productRole{hash: o.hashProduct(query.GroupBy, code), footfallMeasure: e.footfallMeasure}
		isCategory := products[code].IsCategory()
		switch {
		case departmentID == "":
		case code == cell.RestOfStore:
			role.isUnallocated = true
		case o.getDepartmentID(code) != departmentID:
			role.isExcluded = true
		case filter.Category != nil && filter.Category[0] != products[code].ID:
			role.isExcluded, role.isUnallocated = isCategory, !isCategory
		}
		if has(client.DimensionCategory) && isCategory {
			role.footfallMeasure = cell.Baskets
		} else if byProduct {
			role.footfallMeasure = -1
		}
		e.products = append(e.products, role)
	}
	e.grain = grain{
		hasSlot:    has(client.DimensionHour) || has(client.DimensionHourOfDay),
		hasProduct: byProduct || departmentID != "", hasRefundsPaid: query.RefundBasis == "return_date",
	}
	return e
}

// addTemplates adds the cells of stores, which share storeHash, on days [first, last], which share timeHashes.
func (e *evaluation) addTemplates(storeHash uint64, stores []selectedStore, first, last cell.Day) {
	for _, selected := range stores {
		for day := first; day <= last; day++ {
			storeDay := e.model.GetStoreDay(selected.store, e.getSourceDay(day))
			hourCount := e.countHours(e.side, selected.storeVersion, day)
			for _, template := range storeDay.Templates[:storeDay.TemplateCount] {
				use := e.uses.get(template*hourCountLimit + hourCount)
				use.count++
				use.priceShift += storeDay.PriceShift
			}
		}
	}
	e.uses.drainElements(func(useIndex int, use templateUse) {
		cells := e.listCells(useIndex)
		for index := range cells {
			source := &cells[index].Values
			e.addCell(storeHash, cells[index].Key, &cell.Values{
				cell.SalesCents:  use.count*source[cell.SalesCents] + use.priceShift*source[cell.Units],
				cell.RefundCents: use.count * source[cell.RefundCents],
				cell.Baskets:     use.count * source[cell.Baskets],
				cell.Footfall:    use.count * source[cell.Footfall],
			})
		}
	})
}

// listCells returns the projected cells of a template that the product filter does not exclude.
func (e *evaluation) listCells(useIndex int) []cell.Cell {
	if e.filtered[useIndex] != nil {
		return e.filtered[useIndex]
	}
	cells := e.projectTemplate(projectionKey{useIndex / hourCountLimit, useIndex % hourCountLimit, e.grain})
	if e.products[cell.RestOfStore].isUnallocated {
		projected := cells
		cells = []cell.Cell{}
		for index := range projected {
			if !e.products[projected[index].Product].isExcluded {
				cells = append(cells, projected[index])
			}
		}
	}
	e.filtered[useIndex] = cells
	return cells
}

// addRefunds adds and consumes the late refunds of stores up to the day last.
func (e *evaluation) addRefunds(storeHash uint64, stores []selectedStore, last cell.Day) {
	shift := last - e.getSourceDay(last)
	for index := 0; index < len(stores) && !e.hasRefundsPaid; index++ {
		refunds := stores[index].refunds
		for ; len(refunds) > 0 && cell.Day(refunds[0].day)+shift <= last; refunds = refunds[1:] {
			refund := refunds[0]
			hourCount := e.countHours(e.side, stores[index].storeVersion, cell.Day(refund.day)+shift)
			if !e.products[refund.product].isExcluded && int(refund.slot) < hourCount {
				*e.refundCents.get(e.packKey(refund.product, refund.slot)) += int64(refund.cents)
			}
		}
		stores[index].refunds = refunds
	}
	e.refundCents.drainElements(func(packed int, cents int64) {
		e.addCell(storeHash, unpackKey(packed), &cell.Values{cell.RefundCents: cents})
	})
}

// addCell applies the query's rules to one cell whose product is not excluded.
func (e *evaluation) addCell(storeHash uint64, key cell.Key, values *cell.Values) {
	if !e.includesView(key.View) {
		return
	}
	figures := Figures{salesIndex: values[cell.SalesCents], refundIndex: values[cell.RefundCents]}
	role := &e.products[key.Product]
	if role.isUnallocated {
		e.Unallocated.add(figures)
		return
	}
	e.Total.add(figures)
	if e.footfallMeasure >= 0 {
		e.Total[footfallIndex] += values[e.footfallMeasure]
	}
	if role.footfallMeasure >= 0 {
		figures[footfallIndex] = values[role.footfallMeasure]
	}
	rowKey := storeHash + e.timeHashes[key.Slot] + role.hash
	figures.add(e.rows[rowKey])
	e.rows[rowKey] = figures
}
