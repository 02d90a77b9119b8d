package check

import (
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// expectation is the oracle's answer, before any limit.
type expectation struct {
	Total, Unallocated Figures
	rows               map[uint64]Figures
	// ownDays is keyed like rows, and by totalKey.
	ownDays map[uint64]ownDayCount
}

// ownDayCount is a lower bound on the store-days on which a row's category has a cell of its own. groupKey is the row's
// key without its product term.
type ownDayCount struct {
	count    int64
	groupKey uint64
}

func (e *expectation) computeSummary() Summary {
	summary := Summary{Total: e.Total, Unallocated: e.Unallocated}
	for key, figures := range e.rows {
		summary.Rows.Add(Row{key, figures})
	}
	return summary
}

const (
	hoursPerDay = 24
	// hourCountLimit is the number of values of a day's count of released hours.
	hourCountLimit = hoursPerDay + 1
)

// templateUse counts the store-days that use a template, and sums their price shifts.
type templateUse struct{ count, priceShift int64 }

// amounts holds the measures of a cell that the oracle reads. ownDays counts whole days with sales.
type amounts struct{ sales, units, refunds, baskets, footfall, ownDays int64 }

// term is the sum of a template's cells that have one sumIndex.
type term struct {
	sumIndex int
	amounts
}

// footfallRule names the measure that gives a footfall.
type footfallRule uint8

const (
	countsTransactions footfallRule = iota
	countsBaskets
	isUndefined
)

func (a *amounts) getFootfall(rule footfallRule) int64 {
	return [...]int64{countsTransactions: a.footfall, countsBaskets: a.baskets, isUndefined: 0}[rule]
}

// productRole is what a query does with the cells of one product.
type productRole struct {
	// isUnallocated marks a product that is partly inside the filter.
	isUnallocated bool
	hash          uint64
	footfallRule
}

// excludedRole is the role index of a product that is outside the filter.
const excludedRole = -1

// period is a run of days whose slots have the same time dimensions' terms of Row.Key.
type period struct {
	cell.DayRange
	slotHashes [slotCount]uint64
}

// evaluation sums the sides of one query. It supports the dimensions and filters that package workload generates.
type evaluation struct {
	*Oracle
	query *client.Query
	// now is the chain time, on which only a total comparison depends. It must be set before the first side is read.
	now time.Time
	grain
	periods []period
	weeks   weekUse
	// storeGroups is keyed by the store dimensions' term of Row.Key.
	storeGroups map[uint64][]*timeline
	// storeDayCounts is keyed by ownDayCount.groupKey. It is nil unless the query is daily and has category rows.
	storeDayCounts map[uint64]int64
	// roles has the distinct roles, and roleIndexes each product's index in it.
	roles             []productRole
	roleIndexes       []int
	totalFootfallRule footfallRule
	sides             map[comparisonOperand]*expectation
	// evaluateSide fills sides. It is sumRows, unless only totals are checked.
	evaluateSide func(comparisonOperand) *expectation

	// uses and terms are indexed by template*hourCountLimit + hourCount. terms caches listTerms.
	uses  *sparseArray[templateUse]
	terms [][]term
	// sums is indexed by getSumIndex, as is termSums, which only listTerms uses.
	sums, termSums *sparseArray[amounts]
}

// newEvaluation takes the timelines of the stores that query selects.
func (o *Oracle) newEvaluation(query *client.Query, stores []*timeline) *evaluation {
	useCount := (len(o.model.Templates) + workload.SizeClassCount) * hourCountLimit
	e := &evaluation{
		Oracle: o, query: query, storeGroups: map[uint64][]*timeline{}, sides: map[comparisonOperand]*expectation{},
		uses: newSparseArray[templateUse](useCount), terms: make([][]term, useCount),
	}
	e.evaluateSide, e.weeks = e.sumRows, o.findWeekUse(query)
	e.assignRoles()
	e.hasSlot = e.groupsBy(client.DimensionHour) || e.groupsBy(client.DimensionHourOfDay)
	e.hasRefundsPaid = query.RefundBasis == "return_date"
	e.sums, e.termSums = newSparseArray[amounts](len(e.roles)*slotCount), newSparseArray[amounts](len(e.roles)*slotCount)
	for _, selected := range stores {
		hash := o.hashStore(query.GroupBy, selected.store)
		e.storeGroups[hash] = append(e.storeGroups[hash], selected)
	}
	days := workload.ParseRange(query)
	for day := days.First; day <= days.Last; day++ {
		hashes := o.hashSlots(query.GroupBy, day)
		if len(e.periods) == 0 || e.periods[len(e.periods)-1].slotHashes != hashes {
			e.periods = append(e.periods, period{cell.DayRange{First: day}, hashes})
		}
		e.periods[len(e.periods)-1].Last = day
	}
	if e.hasCategoryRows() && !e.hasSlot {
		e.countStoreDays()
	}
	return e
}

func (e *evaluation) hasCategoryRows() bool {
	return e.query.Filter.Category != nil || e.groupsBy(client.DimensionCategory)
}

func (e *evaluation) countStoreDays() {
	e.storeDayCounts = map[uint64]int64{}
	for storeHash, stores := range e.storeGroups {
		for index := range e.periods {
			days := &e.periods[index]
			count := int64(len(stores)) * int64(days.CountDays())
			e.storeDayCounts[storeHash+days.slotHashes[cell.NoSlot]] += count
			e.storeDayCounts[totalKey] += count
		}
	}
}

func (e *evaluation) groupsBy(dimension string) bool {
	return slices.Contains(e.query.GroupBy, dimension)
}

// assignRoles applies the product filter and the product dimensions to each product.
func (e *evaluation) assignRoles() {
	products, filter := e.model.Catalog.Products, e.query.Filter
	departmentID := ""
	if filter.Category != nil {
		departmentID, e.totalFootfallRule = e.getDepartmentID(e.index.Categories[filter.Category[0]]), countsBaskets
		if len(filter.Category) > 1 { // They are in one department.
			e.totalFootfallRule = isUndefined
		}
	} else if filter.Department != nil {
		departmentID, e.totalFootfallRule = filter.Department[0], isUndefined
	}
	byProduct := e.groupsBy(client.DimensionCategory) || e.groupsBy(client.DimensionDepartment)
	e.hasProduct = byProduct || departmentID != ""
	e.roleIndexes = slices.Repeat([]int{excludedRole}, len(products))
	indexes := map[productRole]int{}
	for code := range cell.Product(len(products)) {
		role := productRole{hash: e.hashProduct(e.query.GroupBy, code), footfallRule: e.totalFootfallRule}
		isCategory := products[code].IsCategory()
		switch {
		case departmentID == "":
		case code == cell.RestOfStore:
			role.isUnallocated = true
		case e.getDepartmentID(code) != departmentID:
			continue
		case filter.Category != nil && !slices.Contains(filter.Category, products[code].ID):
			if isCategory {
				continue
			}
			role.isUnallocated = true
		}
		if e.groupsBy(client.DimensionCategory) && isCategory {
			role.footfallRule = countsBaskets
		} else if byProduct {
			role.footfallRule = isUndefined
		}
		if _, found := indexes[role]; !found {
			indexes[role], e.roles = len(e.roles), append(e.roles, role)
		}
		e.roleIndexes[code] = indexes[role]
	}
}

// getSumIndex returns one index for all cells that the query treats alike, or a negative one for an excluded cell.
func (e *evaluation) getSumIndex(product cell.Product, slot cell.Slot) int {
	if !e.hasSlot {
		slot = cell.NoSlot
	}
	return e.roleIndexes[product]*slotCount + int(slot)
}

// getSide returns one side of the answer, which it evaluates on first use.
func (e *evaluation) getSide(s comparisonOperand) *expectation {
	if e.sides[s] == nil {
		e.sides[s] = e.evaluateSide(s)
	}
	return e.sides[s]
}

func (e *evaluation) sumRows(s comparisonOperand) *expectation {
	result := &expectation{rows: map[uint64]Figures{}, ownDays: map[uint64]ownDayCount{}}
	var refunds [][]lateRefund
	for storeHash, stores := range e.storeGroups {
		refunds = refunds[:0]
		for _, store := range stores {
			refunds = append(refunds, store.listRefunds(s.getSourceDay(e.periods[0].First)))
		}
		for periodIndex := range e.periods {
			days := &e.periods[periodIndex]
			for index, store := range stores {
				refunds[index] = e.addStoreDays(s, store, days.DayRange, refunds[index])
				for useIndex := range e.iterateWeeklyUses(s, store, days.DayRange) {
					e.uses.get(useIndex).count++
				}
			}
			e.addUsedTemplates()
			e.sums.drainElements(func(sumIndex int, sum amounts) {
				e.addSum(result, storeHash+days.slotHashes[sumIndex%slotCount], e.roles[sumIndex/slotCount], &sum)
			})
		}
	}
	return result
}

// addStoreDays counts the templates of a store's days in uses, and adds their late refunds to sums. refunds starts at
// the source of the first day, and the result after that of the last.
func (e *evaluation) addStoreDays(
	s comparisonOperand,
	store *timeline,
	days cell.DayRange,
	refunds []lateRefund,
) []lateRefund {
	for day := days.First; day <= days.Last; day++ {
		source, hourCount := s.selectHours(store, day, e.now)
		for index := 0; hourCount > 0 && index < int(source.templateCount); index++ {
			use := e.uses.get(int(source.templates[index])*hourCountLimit + int(hourCount))
			use.count++
			use.priceShift += int64(source.priceShift)
		}
		for ; len(refunds) > 0 && cell.Day(refunds[0].day) == s.getSourceDay(day); refunds = refunds[1:] {
			refund := &refunds[0]
			sumIndex := e.getSumIndex(refund.product, refund.slot)
			if sumIndex >= 0 && uint8(refund.slot) < hourCount && !e.hasRefundsPaid {
				e.sums.get(sumIndex).refunds += int64(refund.cents)
			}
		}
	}
	return refunds
}

// addUsedTemplates moves uses into sums.
func (e *evaluation) addUsedTemplates() {
	e.uses.drainElements(func(useIndex int, use templateUse) {
		terms := e.listTerms(useIndex)
		for index := range terms {
			source, sum := &terms[index].amounts, e.sums.get(terms[index].sumIndex)
			sum.sales += use.count*source.sales + use.priceShift*source.units
			sum.refunds += use.count * source.refunds
			sum.baskets += use.count * source.baskets
			sum.footfall += use.count * source.footfall
			sum.ownDays += use.count * source.ownDays
		}
	})
}

// listTerms returns the released cells of a template that the query reads, summed by getSumIndex.
func (e *evaluation) listTerms(useIndex int) []term {
	if e.terms[useIndex] != nil {
		return e.terms[useIndex]
	}
	terms := []term{}
	cells := e.projectTemplate(projectionKey{useIndex / hourCountLimit, useIndex % hourCountLimit, e.grain})
	for index := range cells {
		c := &cells[index]
		if sumIndex := e.getSumIndex(c.Product, c.Slot); sumIndex >= 0 {
			sum := e.termSums.get(sumIndex)
			sum.sales += c.Values[cell.SalesCents]
			sum.units += c.Values[cell.Units]
			sum.refunds += c.Values[cell.RefundCents]
			sum.baskets += c.Values[cell.Baskets]
			sum.footfall += c.Values[cell.Footfall]
			if useIndex%hourCountLimit == hoursPerDay && c.Values[cell.SalesCents] > 0 {
				sum.ownDays = 1
			}
		}
	}
	e.termSums.drainElements(func(sumIndex int, sum amounts) { terms = append(terms, term{sumIndex, sum}) })
	e.terms[useIndex] = terms
	return terms
}

// addSum applies the query's rules to the sum of one role's cells. rowKey lacks the role's term.
func (e *evaluation) addSum(result *expectation, rowKey uint64, role productRole, sum *amounts) {
	figures := Figures{salesIndex: sum.sales, refundIndex: sum.refunds}
	if role.isUnallocated {
		result.Unallocated.add(figures)
		return
	}
	result.Total.add(figures)
	result.Total[footfallIndex] += sum.getFootfall(e.totalFootfallRule)
	figures[footfallIndex] = sum.getFootfall(role.footfallRule)
	figures.add(result.rows[rowKey+role.hash])
	result.rows[rowKey+role.hash] = figures
	if e.storeDayCounts != nil {
		result.ownDays[rowKey+role.hash] = ownDayCount{result.ownDays[rowKey+role.hash].count + sum.ownDays, rowKey}
		result.ownDays[totalKey] = ownDayCount{result.ownDays[totalKey].count + sum.ownDays, totalKey}
	}
}
