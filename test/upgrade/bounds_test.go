package upgrade

import (
	"flag"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/tools/simulate"
)

var (
	boundsStoreCount = flag.Int("bounds-stores", 2, "current gateways in TestCategoryBoundsHoldTheTills")
	boundsDayCount   = flag.Int("bounds-days", 1, "the days in each of its two compared ranges")
	boundsLateShare  = flag.Float64("bounds-very-late-share", 0.0001, "its share of sales that are up to 72 hours late")
)

// tillKey names a category or a department, and a measure.
type tillKey struct{ id, measure string }

// sumTills returns the sales of stores from the first hour of first until hourCount local hours later.
func (f *fixture) sumTills(stores []*store, first cell.Day, hourCount int64) map[tillKey]int64 {
	sums, departments := map[tillKey]int64{}, map[string]string{}
	for _, category := range f.Chain.Categories {
		departments[category.ID] = "department " + category.Department
	}
	for _, s := range stores {
		for index, sale := range s.journal {
			hour := int64(cell.GetDay(sale.Time)-first)*cell.HoursPerDay + int64(sale.Time.Hour())
			isVoided := index+1 < len(s.journal) && s.journal[index+1].Type == client.TypeVoid
			if sale.Type != client.TypeSale || isVoided || hour < 0 || hour >= hourCount {
				continue
			}
			baskets := map[string]bool{}
			for _, line := range sale.Lines {
				baskets["category "+line.Category] = true
				for _, id := range []string{"category " + line.Category, departments[line.Category]} {
					sums[tillKey{id, "sales_cents"}] += line.AmountCents
					sums[tillKey{id, "units"}] += line.Units
				}
			}
			for id := range baskets {
				sums[tillKey{id, "footfall"}]++
			}
		}
	}
	return sums
}

// boundsSummary describes the rows of closed days. The shares are of the tills' sales.
type boundsSummary struct {
	RowCount, ExactCount, CertainDirectionCount int
	ExactShare, Within2PercentShare             float64
}

// checkBounds requires the tills to be inside the bounds of each row of dimension, and of its comparison with the days
// before. Under a posting across the ends, a gap or an open day, it checks only the sides that those leave whole.
func (f *fixture) checkBounds(stores []*store, days cell.DayRange, dimension string) (summary boundsSummary) {
	dayCount := days.Last - days.First + 1
	query := &client.Query{
		From: days.First.String(), To: days.Last.String(), GroupBy: []string{dimension}, CompareDays: int(dayCount),
	}
	for _, s := range stores {
		query.Filter.Store = append(query.Filter.Store, s.ID)
	}
	for _, name := range []string{"sales_cents", "units", "footfall", "sales_cents_previous", "sales_cents_change"} {
		query.Columns = append(query.Columns, name+"_low", name+"_high")
	}
	query.Columns = append(query.Columns, "compared_count")
	result, allHours := f.queryUntilAnswered(query), int64(dayCount)*cell.HoursPerDay
	isWhole := func(first cell.Day) bool {
		return f.queryUntilAnswered(&client.Query{
			From: first.String(), To: (first + dayCount - 1).String(), Filter: query.Filter,
		}).IsExact
	}
	isCurrentWhole, isPreviousWhole := isWhole(days.First), isWhole(days.First-dayCount)
	// One store's open day is compared up to some hour. Any other shortfall means that days were left out.
	comparedHours := result.GetMeasure("compared_count").Total / int64(len(stores))
	isCompared := comparedHours == allHours || len(stores) == 1 && comparedHours > allHours-cell.HoursPerDay
	current, previous := f.sumTills(stores, days.First, allHours), f.sumTills(stores, days.First-dayCount, comparedHours)
	var totalCents, exactCents, narrowCents int64
	for index := range result.RowCount {
		label, found := result.Dimensions[0].GetLabel(index)
		if !found {
			continue
		}
		id := dimension + " " + label
		checkColumn := func(name string, actual int64, isKnown bool) (low, high int64) {
			low, high = result.GetMeasure(name + "_low").Values[index], result.GetMeasure(name + "_high").Values[index]
			if isKnown && (actual < low || actual > high && high != client.Null) {
				f.t.Errorf("%s of %s in %v on %v is %d, outside %d to %d", name, id, query.Filter.Store, days, actual, low, high)
			}
			return low, high
		}
		cents, previousCents := current[tillKey{id, "sales_cents"}], previous[tillKey{id, "sales_cents"}]
		checkColumn("units", current[tillKey{id, "units"}], isCurrentWhole)
		checkColumn("footfall", current[tillKey{id, "footfall"}], isCurrentWhole)
		checkColumn("sales_cents_previous", previousCents, isPreviousWhole && isCompared)
		isChangeKnown := isCurrentWhole && isPreviousWhole && comparedHours == allHours
		if low, high := checkColumn("sales_cents_change", cents-previousCents, isChangeKnown); low > 0 ||
			high < 0 && high != client.Null {
			summary.CertainDirectionCount++
		}
		low, high := checkColumn("sales_cents", cents, isCurrentWhole)
		summary.RowCount, totalCents = summary.RowCount+1, totalCents+cents
		if low == high {
			summary.ExactCount, exactCents = summary.ExactCount+1, exactCents+cents
		}
		if 50*(high-low) <= low {
			narrowCents += cents
		}
		if isCurrentWhole || isPreviousWhole && isCompared {
			f.checkedRowCount++
		}
	}
	summary.ExactShare = float64(exactCents) / float64(totalCents)
	summary.Within2PercentShare = float64(narrowCents) / float64(totalCents)
	return summary
}

func (f *fixture) queryUntilAnswered(query *client.Query) (result *client.Result) {
	analyst := client.NewAnalyst(f.ListHTTPAddresses(), f.AnalystToken)
	defer analyst.Close()
	requireNoError(f.t, localcluster.WaitUntil(f.ctx, func() (err error) {
		result, err = analyst.Query(f.ctx, query)
		return err
	}))
	return result
}

// requireTrueBounds checks each of stores on each day so far, the open ones included.
func (f *fixture) requireTrueBounds(stores []*store) {
	f.checkedRowCount = 0
	for index := range stores {
		for day := firstDay; day <= cell.GetDay(f.now); day++ {
			f.checkBounds(stores[index:index+1], cell.DayRange{First: day, Last: day}, client.DimensionCategory)
			f.checkBounds(stores[index:index+1], cell.DayRange{First: day, Last: day}, client.DimensionDepartment)
		}
	}
	if f.checkedRowCount < len(stores)*len(f.Chain.Categories) {
		f.t.Errorf("only %d rows of %d stores were compared with the tills", f.checkedRowCount, len(stores))
	}
}

// TestCategoryBoundsHoldTheTills upgrades the aggregators, and then all gateways but one.
func TestCategoryBoundsHoldTheTills(t *testing.T) {
	t.Parallel()
	options := simulate.Options{Seed: 1, StoreCount: *boundsStoreCount + 1, VeryLateShare: *boundsLateShare}
	f := startChain(t, buildRelease(t, clustertest.PreviousCommit), 3, simulate.NewChain(options))
	current, dayCount := f.stores[:*boundsStoreCount], cell.Day(*boundsDayCount)
	requireNoError(t, f.runSteps(stepsPerDay))
	f.stopAggregators()
	for _, aggregator := range f.Aggregators {
		aggregator.Binary = clustertest.GetBinary(t)
	}
	requireNoError(t, f.StartAggregators(f.ctx))
	for _, s := range current {
		f.upgradeNode(s.Node) // Its day is half folded.
	}
	requireNoError(t, f.runSteps(stepsPerDay*(2**boundsDayCount+1)))
	days := cell.DayRange{First: firstDay + dayCount, Last: firstDay + 2*dayCount - 1}
	if dayCount%cell.DaysPerWeek == 0 { // From a Sunday, every day is in a weekly breakdown.
		days = days.Shift(-cell.Day(days.First.Time().Weekday()))
	}
	requireNoError(t, f.runSteps(stepsPerDay))

	for _, dimension := range []string{client.DimensionCategory, client.DimensionDepartment} {
		summary := f.checkBounds(current, days, dimension)
		t.Logf("%s: %+v", dimension, summary)
		if summary.Within2PercentShare < 0.7 {
			t.Errorf("by %s, the bounds are %+v; expected 70%% of sales within 2%%", dimension, summary)
		}
		t.Logf("%s, with the previous gateway: %+v", dimension, f.checkBounds(f.stores, days, dimension))
	}
	f.requireTrueBounds(f.stores)
}
