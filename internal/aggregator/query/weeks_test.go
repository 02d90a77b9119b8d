package query

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/storesum/storesum/client/model"
)

// weeklySales holds raw cents by store id, day of January and category.
type weeklySales map[weeklyKey]int64

type weeklyKey struct {
	store, category string
	day             int
}

// tradeSlowDay sends a day in which only milk has 10 shoppers, apart from a few days of eggs. Cake stays under 10 a
// week.
func (f *gatewayFixture) tradeSlowDay(random *rand.Rand, code, day int, sales weeklySales) {
	for hour := 10; hour < 13; hour++ {
		baskets := f.buildSales(12, formatJanuaryTime(day, hour))
		for _, sold := range []struct {
			category   string
			start, end int
		}{
			{"milk", 0, 12}, {"eggs", 0, 3 + random.IntN(8)/7}, {"coupon", 5, 8}, {"bread", 0, 3}, {"cake", 4, 4 + hour/12},
		} {
			for index := sold.start; index < sold.end; index++ {
				line := buildLine(sold.category, 1+random.Int64N(500))
				baskets[index].Lines = append(baskets[index].Lines, line)
				sales[weeklyKey{fmt.Sprint("S", code), sold.category, day}] += line.AmountCents
			}
		}
		f.sendTransactions(code, baskets)
	}
}

// checkBounds requires that each row's bounds of column contain the sales of the selected store-days. Dairy has a
// weekly column for each category, so its bounds must be equal in the stores that isExact accepts.
func (s weeklySales) checkBounds(
	t *testing.T, result *model.Result, column string, isSelected func(weeklyKey) bool, isExact func(store string) bool,
) {
	t.Helper()
	for row := range result.IterateRows() {
		category, hasCategory := row.GetLabel("category")
		store, _ := row.GetLabel("store")
		week, _ := row.GetLabel("week")
		var expected int64
		for key, cents := range s {
			firstDay, _ := strconv.Atoi(week[max(len(week)-2, 0):])
			isInWeek := week == "" || key.day >= firstDay && key.day < firstDay+7
			if key.category == category && (store == "" || key.store == store) && isInWeek && isSelected(key) {
				expected += cents
			}
		}
		low, high := row.GetValue(column+"_low"), row.GetValue(column+"_high")
		needsEquality := isExact(store) && !slices.Contains([]string{"bread", "cake"}, category)
		if hasCategory && (low == model.Null || low > expected || high < expected || needsEquality && low != high) {
			t.Errorf("%s of %s %s %s is from %d to %d, expected %d", column, category, store, week, low, high, expected)
		}
	}
}

// The weeks are January 3 to 9 and 10 to 16. S2 sells nothing on January 12.
func TestWeeklyBreakdownsApplyOnlyToWholeWeeks(t *testing.T) {
	t.Parallel()
	f, random, sales := newGatewayFixture(t, 3), rand.New(rand.NewPCG(1, 0)), weeklySales{}
	buildQuery := func(first, last, compareDays int, groupBy ...string) *model.Query {
		query := buildJanuaryQuery(first, last)
		query.GroupBy, query.Columns, query.CompareDays = append(groupBy, "category"), salesBounds, compareDays
		for _, side := range []string{"_current_low", "_current_high", "_previous_low", "_previous_high"} {
			if compareDays > 0 {
				query.Columns = append(slices.Clip(query.Columns), "sales_cents"+side)
			}
		}
		return query
	}
	for day := 1; day <= 17; day++ {
		f.advanceClock(formatJanuaryTime(day, 9))
		f.execute(0, buildQuery(1, day, 0)) // Node 0 builds its sums early, and so has the weekly cells in its overlay.
		for code := range f.gateways {
			if code != 2 || day != 12 {
				f.tradeSlowDay(random, code, day, sales)
			}
		}
	}
	selectDays := func(first, last, unpairedDay int) func(weeklyKey) bool {
		return func(key weeklyKey) bool {
			return key.day >= first && key.day <= last && (key.store != "S2" || key.day != unpairedDay)
		}
	}
	isAny, isNone := func(string) bool { return true }, func(string) bool { return false }
	isPaired := func(store string) bool { return store == "S0" || store == "S1" }
	for node := range f.nodes {
		for _, groupBy := range [][]string{nil, {"store"}, {"week"}, {"store", "week"}} {
			check := func(query *model.Query, side string, isSelected func(weeklyKey) bool, isExact func(string) bool) {
				t.Helper()
				sales.checkBounds(t, f.execute(node, query), "sales_cents"+side, isSelected, isExact)
			}
			check(buildQuery(3, 9, 0, groupBy...), "", selectDays(3, 9, 0), isAny)
			check(buildQuery(3, 8, 0, groupBy...), "", selectDays(3, 8, 0), isNone)
			check(buildQuery(4, 10, 0, groupBy...), "", selectDays(4, 10, 0), isNone)
			both := buildQuery(3, 16, 0, groupBy...)
			both.Filter.Store = []string{"S0", "S1"}
			check(both, "", func(key weeklyKey) bool { return key.day >= 3 && key.day <= 16 && key.store != "S2" }, isAny)
			if !slices.Contains(groupBy, "week") {
				check(buildQuery(9, 16, 7, groupBy...), "_current", selectDays(9, 16, 12), isNone)
				check(buildQuery(9, 16, 7, groupBy...), "_previous", selectDays(2, 9, 5), isNone)
				check(buildQuery(10, 16, 7, groupBy...), "_current", selectDays(10, 16, 12), isPaired)
				check(buildQuery(10, 16, 7, groupBy...), "_previous", selectDays(3, 9, 5), isPaired)
				check(buildQuery(3, 9, 1, groupBy...), "_previous", selectDays(2, 8, 0), isNone)
			}
		}
		// A range is the sum of its whole weeks and of the days around them, on each side of a comparison too.
		for compareDays, parts := range map[int][][2]int{0: {{1, 2}, {3, 9}, {10, 15}}, 7: {{9, 9}, {10, 16}}} {
			sumRanges := func(ranges ...[2]int) map[string]int64 {
				sums := map[string]int64{}
				for _, days := range ranges {
					query := buildQuery(days[0], days[1], compareDays, "store")
					query.Columns = []string{"sales_cents", "units", "sales_cents_current", "sales_cents_previous_total"}
					if compareDays == 0 {
						query.Columns = query.Columns[:2]
					}
					addColumnSums(sums, f.execute(node, query), query.Columns)
				}
				return sums
			}
			whole, expected := sumRanges([2]int{parts[0][0], parts[len(parts)-1][1]}), sumRanges(parts...)
			if !maps.Equal(whole, expected) {
				t.Errorf("with compare_days %d, the range has %v, and its parts %v have %v", compareDays, whole, parts, expected)
			}
		}
	}
}

// addColumnSums adds the non-zero values of result's category rows to sums, by store, category and column.
func addColumnSums(sums map[string]int64, result *model.Result, columns []string) {
	for row := range result.IterateRows() {
		category, hasCategory := row.GetLabel("category")
		store, _ := row.GetLabel("store")
		for _, column := range columns {
			if value := row.GetValue(column); hasCategory && value != model.Null && value != 0 {
				sums[fmt.Sprint(store, " ", category, " ", column)] += value
			}
		}
	}
}
