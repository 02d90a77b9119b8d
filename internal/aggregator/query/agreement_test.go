package query

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// agreementCheck holds a comparison by store, and the plain queries of its later and its earlier range.
type agreementCheck struct {
	*generator
	query                      *model.Query
	comparison, later, earlier *model.Result
}

// ExportReader returns the rows of a result's readable xlsx and CSV exports, and the summary in its Parquet export.
type ExportReader func(*model.Query, *model.Result, *chain.Catalog) (tables [][][]string, summary string)

// CheckComparisons is the body of an external test, since package export imports this one.
func CheckComparisons(t *testing.T, readExports ExportReader) {
	exactCount := 0
	for seed := range *seedCount / 2 {
		g := newGeneratorWithNodes(t, 2*seed, 3, 6) // An even seed has the shorter history.
		g.publishHistory()
		for range 40 {
			c := g.drawAgreementCheck()
			c.checkCoverage()
			c.checkNodes()
			c.checkExports(readExports)
			if c.checkSides() {
				exactCount++
			}
		}
	}
	if exactCount == 0 {
		t.Error("no comparison had two exact ranges")
	}
}

func (g *generator) drawAgreementCheck() *agreementCheck {
	first, offset := pick(g, g.last-9, g.last, g.pickDay(), g.pickDay()), pick[cell.Day](g, 1, 2, 7)
	days := cell.DayRange{First: first, Last: first + pick[cell.Day](g, 0, 0, 2)}
	query := model.Query{GroupBy: []string{"store"}, Measures: salesOnly, Bounds: true, CoverageDetails: true}
	for _, index := range g.Perm(len(g.stores))[:pick(g, 1, 1, 3)] {
		query.Filter.Store = append(query.Filter.Store, g.catalog.Stores[index].ID)
	}
	query.Filter.Department = pick(g, nil, []string{"d0"})
	c := &agreementCheck{generator: g, query: &query}
	query.From, query.To = (days.First - offset).String(), (days.Last - offset).String()
	c.earlier = g.execute(0, &query)
	query.From, query.To = days.First.String(), days.Last.String()
	c.later = g.execute(0, &query)
	query.CompareDays, query.Measures, query.Bounds = int(offset), nil, false
	query.Columns = []string{"sales_cents", "sales_cents_high", "sales_cents_current_total", "sales_cents_previous_total"}
	c.comparison = g.execute(0, &query)
	return c
}

func (c *agreementCheck) require(isSatisfied bool, problem string) {
	c.t.Helper()
	if !isSatisfied {
		text, _ := json.Marshal(c.query)
		c.t.Fatalf("%s: %s; the comparison is %q, the later range %q and the earlier one %q", text, problem,
			describeCoverage(c.comparison), describeCoverage(c.later), describeCoverage(c.earlier))
	}
}

// checkCoverage requires the union of both ranges' signals, apart from the earlier days before a store's recording.
func (c *agreementCheck) checkCoverage() {
	for _, getStores := range []func(*model.Coverage) model.StoreSet{
		func(coverage *model.Coverage) model.StoreSet { return coverage.Behind },
		func(coverage *model.Coverage) model.StoreSet { return coverage.Withholding },
		func(coverage *model.Coverage) model.StoreSet { return coverage.PostedLate },
	} {
		union := slices.Clone(getStores(&c.later.Coverage))
		union.AddAll(getStores(&c.earlier.Coverage))
		c.require(slices.Equal(c.later.ListStoreIDs(union), c.later.ListStoreIDs(getStores(&c.comparison.Coverage))),
			"a store list is not the union")
	}
	hasUnrecordedDays := false
	for _, gap := range c.earlier.Coverage.Gaps {
		hasUnrecordedDays = hasUnrecordedDays || gap.Reason == model.GapBeforeRecording
		c.require(gap.Reason == model.GapBeforeRecording || slices.Contains(c.comparison.Coverage.Gaps, gap),
			"an earlier gap is not listed")
	}
	isComplete := c.later.Status == model.StatusComplete && c.earlier.Status == model.StatusComplete
	c.require(hasUnrecordedDays || (c.comparison.Status == model.StatusComplete) == isComplete, "the status differs")
	c.require(!c.comparison.IsExact || c.later.IsExact, "only the comparison is exact")
}

// checkSides compares the figures, and reports whether both ranges were exact and wholly compared.
func (c *agreementCheck) checkSides() bool {
	c.require(c.comparison.GetTotal("sales_cents") == c.later.GetTotal("sales_cents"), "sales_cents differs")
	isPartlyRecorded := slices.ContainsFunc(c.query.Filter.Store, func(id string) bool {
		return c.stores[c.index.Stores[id]].summary.GetRecordingSince() != 1
	})
	if c.comparison.Status != model.StatusComplete || isPartlyRecorded || len(c.comparison.Coverage.PostedLate) > 0 {
		return false
	}
	for name, plain := range map[string]*model.Result{"current": c.later, "previous": c.earlier} {
		side, expected := c.comparison.GetTotal("sales_cents_"+name+"_total"), plain.GetTotal("sales_cents")
		c.require(side == expected || side == model.Null && expected == 0, "the side "+name+" differs")
	}
	c.require(c.comparison.IsExact == (c.later.IsExact && c.earlier.IsExact), "is_exact differs")
	return c.comparison.IsExact
}

func (c *agreementCheck) checkNodes() {
	formatResult := func(result *model.Result) string {
		return fmt.Sprint(formatRows(result), formatTotals(result), describeCoverage(result))
	}
	for nodeIndex := range c.nodes {
		c.require(formatResult(c.execute(nodeIndex, c.query)) == formatResult(c.comparison), "the nodes differ")
	}
}

// checkExports requires the comparison's status in each readable format, and a 0 only where a plain query proves it.
func (c *agreementCheck) checkExports(readExports ExportReader) {
	tables, summary := readExports(c.query, c.comparison, c.catalog)
	c.require(strings.Contains(summary, fmt.Sprintf(`"is_exact":%t`, c.comparison.IsExact)), "Parquet differs")
	for _, rows := range tables {
		for _, row := range rows[1:] {
			c.require(row[slices.Index(rows[0], "Report status")] == c.comparison.Status, "an export's status differs")
			if amount, err := strconv.ParseFloat(row[slices.Index(rows[0], "Sales")], 64); err == nil && amount == 0 {
				c.checkZero(row[slices.Index(rows[0], "Store ID")])
			}
		}
	}
}

func (c *agreementCheck) checkZero(storeID string) {
	query := *c.query
	query.CompareDays, query.Columns, query.Filter.Store = 0, []string{"sales_cents_high"}, []string{storeID}
	result := c.execute(0, &query)
	c.require(result.Status == model.StatusComplete && result.GetTotal("sales_cents_high") == 0,
		"an export has an unproven 0 for "+storeID)
}
