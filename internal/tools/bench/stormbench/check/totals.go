package check

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// This file checks the totals of every answer. A total is a sum of one term for each selected store, and queries with
// the same range and products share those terms. So an answer costs a lookup for each store, not for each store-day.

// queryTotals is what FindWrongTotals needs of one result.
type queryTotals struct {
	query *client.Query
	// values is aligned with listColumns(query). It ends before the first column that the result lacks.
	values []int64
	// storeKeys has the Row.Key of each row of the result that query.StoresOf names.
	storeKeys []uint64
}

func listColumns(query *client.Query) []string {
	if query.Columns != nil {
		return query.Columns
	}
	return query.Measures
}

func newQueryTotals(query *client.Query, result *client.Result) queryTotals {
	columns := listColumns(query)
	totals := queryTotals{query: query, values: make([]int64, 0, len(columns))}
	for _, name := range columns {
		column := result.GetMeasure(name)
		if column == nil {
			break
		}
		totals.values = append(totals.values, column.Total)
	}
	return totals
}

func listPageTotals(queries []client.Query, results []*client.Result) []queryTotals {
	totals := make([]queryTotals, len(queries))
	for index := range queries {
		totals[index] = newQueryTotals(&queries[index], results[index])
		if source := queries[index].StoresOf; source != nil {
			totals[index].storeKeys = newTable(results[*source]).keys
		}
	}
	return totals
}

// termsKey holds all parts of a query on which a store's term depends, apart from the comparison.
type termsKey struct {
	from, to, refundBasis, category, department string
	isByHour, isByProduct                       bool
	weeks                                       weekUse
}

func (o *Oracle) getTermsKey(query *client.Query) termsKey {
	groupsBy := func(dimension string) bool { return slices.Contains(query.GroupBy, dimension) }
	return termsKey{
		query.From, query.To, query.RefundBasis,
		strings.Join(query.Filter.Category, ","), strings.Join(query.Filter.Department, ","),
		groupsBy(client.DimensionHour) || groupsBy(client.DimensionHourOfDay),
		groupsBy(client.DimensionCategory) || groupsBy(client.DimensionDepartment),
		o.findWeekUse(query),
	}
}

// totalsPerTask divides the most frequent termsKey between the cores.
const totalsPerTask = 2000

// FindWrongTotals returns one error for each answer that lacks a selected store's version, reports one that the store
// has not released by maxVersion, or has a total that differs from the oracle at its versions. It checks each measure
// and its like-for-like comparisons. The other columns depend on the chain time, and are left to FindWrongAnswers.
func (o *Oracle) FindWrongTotals(answers []*Answer, maxVersion uint64) (failures []error) {
	type item struct {
		answer *Answer
		index  int
	}
	groups := map[termsKey][]item{}
	for _, answer := range answers {
		for index := range answer.totals {
			key := o.getTermsKey(answer.totals[index].query)
			groups[key] = append(groups[key], item{answer, index})
		}
	}
	var failuresByAnswer sync.Map
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, group := range groups {
		for items := range slices.Chunk(group, totalsPerTask) {
			workers.Go(func() error {
				query := items[0].answer.totals[items[0].index].query
				checker := o.newTotalsChecker(query, maxVersion)
				getDailyChecker := sync.OnceValue(func() *totalsChecker {
					daily := o.newTotalsChecker(query, maxVersion)
					daily.weeks = weekUse{}
					return daily
				})
				for _, i := range items {
					err := checker.checkTotals(&i.answer.totals[i.index], i.answer.Versions)
					if err != nil && checker.weeks.isOptional {
						err = getDailyChecker().checkTotals(&i.answer.totals[i.index], i.answer.Versions)
					}
					if err != nil {
						failuresByAnswer.Store(i.answer, fmt.Errorf("query %d: %w", i.index, err))
					}
				}
				return nil
			})
		}
	}
	_ = workers.Wait() // No worker returns an error.
	for answer, failure := range failuresByAnswer.Range {
		failures = append(failures, describeFailure(answer.(*Answer), failure.(error)))
	}
	return failures
}

// totalsChecker checks results that have one termsKey. It is not safe for concurrent use.
type totalsChecker struct {
	*evaluation
	maxVersion uint64
	days       cell.DayRange
	// templateTotals caches sumTemplate, and is indexed like evaluation.terms.
	templateTotals []*amounts
	// storeTerms is indexed by a version's distance from the history's, and then by store code.
	storeTerms map[comparisonOperand][][]storeTerm
	sideTotals map[sideKey]*expectation
	columns    map[string][]string
	// versions is the content of versionList.
	versions    []uint64
	versionList *client.Result
}

type storeTerm struct {
	Figures
	isComputed bool
}

// sideKey identifies a selection by its first element, since Oracle.selectStores returns one slice for each filter.
type sideKey struct {
	comparisonOperand
	selection   *chain.StoreCode
	versionList *client.Result
}

func (o *Oracle) newTotalsChecker(query *client.Query, maxVersion uint64) *totalsChecker {
	e := o.newEvaluation(query, nil)
	return &totalsChecker{
		evaluation: e, maxVersion: maxVersion, days: workload.ParseRange(query), versions: make([]uint64, o.model.Stores),
		templateTotals: make([]*amounts, len(e.terms)), storeTerms: map[comparisonOperand][][]storeTerm{},
		sideTotals: map[sideKey]*expectation{}, columns: map[string][]string{},
	}
}

func (c *totalsChecker) checkTotals(actual *queryTotals, versionList *client.Result) (err error) {
	stores := c.selectStores(&actual.query.Filter)
	if actual.query.StoresOf != nil {
		stores = c.intersectStores(stores, actual.storeKeys)
	}
	c.query = actual.query
	clear(c.sides)
	c.evaluateSide = func(s comparisonOperand) *expectation {
		key := sideKey{comparisonOperand: s, versionList: versionList}
		if len(stores) > 0 {
			key.selection = &stores[0]
		}
		if c.sideTotals[key] != nil {
			return c.sideTotals[key]
		}
		total, sumError := c.sumStores(s, stores, versionList)
		side := &expectation{Total: total}
		if sumError != nil {
			err = sumError
		} else {
			c.sideTotals[key] = side
		}
		return side
	}
	c.getSide(comparisonOperand{}) // It checks the versions, whatever the columns are.
	for index, name := range listColumns(actual.query) {
		if index == len(actual.values) {
			return fmt.Errorf("column %s is missing", name)
		}
		column := c.parseColumn(name)
		if column == nil {
			continue
		}
		if expected := c.predictValue(column, totalKey); err == nil && !expected.contains(actual.values[index]) {
			return fmt.Errorf("the total of %s is %d, expected %+v", name, actual.values[index], expected)
		}
	}
	return err
}

// intersectStores returns the stores, which ascend, that have one of keys as their Row.Key.
func (o *Oracle) intersectStores(stores []chain.StoreCode, keys []uint64) (common []chain.StoreCode) {
	for _, key := range keys {
		store, isStore := o.storesByKey[key]
		if _, isSelected := slices.BinarySearch(stores, store); isStore && isSelected {
			common = append(common, store)
		}
	}
	return common
}

// parseColumn returns the submatches of getColumnPattern, or nil for a column whose total is not checked.
func (c *totalsChecker) parseColumn(name string) []string {
	column, found := c.columns[name]
	if !found && !strings.Contains(name, "_total") {
		column = getColumnPattern().FindStringSubmatch(name)
		c.columns[name] = column
	}
	return column
}

func (c *totalsChecker) sumStores(
	s comparisonOperand, stores []chain.StoreCode, versionList *client.Result,
) (total Figures, err error) {
	if c.versionList != versionList {
		clear(c.versions)
		c.versionList = nil
		if err := c.fillVersions(c.versions, versionList, c.maxVersion); err != nil {
			return total, err
		}
		c.versionList = versionList
	}
	minVersion := c.model.GetVersion()
	if c.storeTerms[s] == nil {
		c.storeTerms[s] = make([][]storeTerm, c.maxVersion-minVersion+1)
	}
	termsByVersion := c.storeTerms[s]
	for _, store := range stores {
		version := c.versions[store]
		if version == 0 {
			return total, c.describeMissingVersion(store)
		}
		if termsByVersion[version-minVersion] == nil {
			termsByVersion[version-minVersion] = make([]storeTerm, c.model.Stores)
		}
		term := &termsByVersion[version-minVersion][store]
		if !term.isComputed {
			*term = storeTerm{c.sumStore(s, c.getTimeline(storeVersion{store, version})), true}
		}
		total.add(term.Figures)
	}
	return total, nil
}

func (c *totalsChecker) sumStore(s comparisonOperand, store *timeline) (total Figures) {
	for day := max(c.days.First, store.firstDay); day <= min(c.days.Last, store.openDay); day++ {
		source, hourCount := s.selectHours(store, day, c.now)
		for index := 0; hourCount > 0 && index < int(source.templateCount); index++ {
			sum := c.sumTemplate(int(source.templates[index])*hourCountLimit + int(hourCount))
			total[salesIndex] += sum.sales + int64(source.priceShift)*sum.units
			total[refundIndex] += sum.refunds
			total[footfallIndex] += sum.getFootfall(c.totalFootfallRule)
		}
	}
	for useIndex := range c.iterateWeeklyUses(s, store, c.days) {
		sum := c.sumTemplate(useIndex)
		total.add(Figures{salesIndex: sum.sales, footfallIndex: sum.getFootfall(c.totalFootfallRule)})
	}
	if c.hasRefundsPaid {
		return total
	}
	dayShift := c.days.First - s.getSourceDay(c.days.First)
	for _, refund := range store.listRefunds(c.days.First - dayShift) {
		day := cell.Day(refund.day) + dayShift
		if day > c.days.Last {
			break
		}
		if roleIndex := c.roleIndexes[refund.product]; roleIndex == excludedRole || c.roles[roleIndex].isUnallocated {
			continue
		}
		if _, hourCount := s.selectHours(store, day, c.now); uint8(refund.slot) < hourCount {
			total[refundIndex] += int64(refund.cents)
		}
	}
	return total
}

// sumTemplate returns the sum of the terms of listTerms that count in the total.
func (c *totalsChecker) sumTemplate(useIndex int) *amounts {
	if c.templateTotals[useIndex] == nil {
		sum := &amounts{}
		for _, t := range c.listTerms(useIndex) {
			if !c.roles[t.sumIndex/slotCount].isUnallocated {
				sum.sales, sum.units, sum.refunds = sum.sales+t.sales, sum.units+t.units, sum.refunds+t.refunds
				sum.baskets, sum.footfall = sum.baskets+t.baskets, sum.footfall+t.footfall
			}
		}
		c.templateTotals[useIndex] = sum
	}
	return c.templateTotals[useIndex]
}
