package query

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

var salesBounds = []string{"sales_cents", "sales_cents_low", "sales_cents_high"}

func TestCancelledFoldedSalesAreNeitherZeroNorExact(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.advanceClock("01 10:10")
	f.sendTransactions(0, slices.Concat(
		f.buildSales(34, "01 10:10", buildLine("milk", 700), buildLine("bread", 100)),
		f.buildSales(6, "01 10:10", buildLine("milk", 700), buildLine("coupon", -500)),
		f.buildSales(6, "01 10:10", buildLine("eggs", 500)),
		f.buildSales(12, "01 11:10", buildLine("bread", 100)),
	))
	f.advanceClock("01 12:10")
	f.restartGateway(0)
	f.advanceClock("02 07:10")
	query := buildDayQuery(1, salesBounds...)
	query.Filter.Category = []string{"eggs"}
	for nodeIndex := range f.nodes {
		result := f.execute(nodeIndex, query)
		assertEqual(t, formatTotals(result), "[sales_cents=0/0 sales_cents_low=~/~ sales_cents_high=~/~]")
		assertEqual(t, describeCoverage(result), "complete")
	}
	query.Filter.Category, query.GroupBy = nil, []string{"category"}
	assertRows(t, f.execute(0, query),
		"[bread 4600 4600 4600]", "[coupon ~ ~ ~]", "[eggs ~ ~ ~]", "[milk 28000 28000 28000]")
	query.GroupBy = []string{"department"}
	assertRows(t, f.execute(0, query), "[bakery 4600 4600 4600]", "[dairy 28000 28000 28000]")
}

func TestNegativeCategoryWithABreakdownCellKeepsDailyBounds(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.advanceClock("01 10:10")
	for _, tillTime := range []string{"01 10:10", "01 11:10"} {
		f.sendTransactions(0, slices.Concat(
			f.buildSales(6, tillTime, buildLine("coupon", -100)), f.buildSales(6, tillTime, buildLine("eggs", 500))))
	}
	f.sendTransactions(0, f.buildSales(12, "01 12:10", buildLine("bread", 100)))
	f.advanceClock("02 07:10")
	query := buildDayQuery(1, salesBounds...)
	query.GroupBy = []string{"category"}
	assertRows(t, f.execute(0, query), "[bread 1200 1200 1200]", "[coupon -1200 -1200 -1200]", "[eggs 6000 6000 6000]")
}

func TestCategoryAddedDuringAnOutageIsNotExact(t *testing.T) {
	f := newGatewayFixture(t, 2)
	f.advanceClock("01 10:10")
	f.file.Categories = append(f.file.Categories, chainfile.FileCategory{ID: "kefir", Department: "dairy"})
	f.file.Aggregators = buildAggregators(len(f.nodes))
	catalog := compileFile(t, f.file, f.catalog)
	placeShards(catalog, len(f.nodes), len(f.gateways), func(code int) int { return code })
	f.installCatalog(catalog)
	for day := 1; day <= 2; day++ {
		f.advanceClock(formatJanuaryTime(day, 10))
		for code := range f.gateways {
			if code == day-1 { // The second store reconnects a day late, after a restart.
				f.restartGateway(code)
				f.requireNoError(f.gateways[code].SetCatalog(catalog.ForStore(chain.StoreCode(code))))
			}
			tillTime := formatJanuaryTime(day, 10)
			f.sendTransactions(code, f.buildSales(20, tillTime, buildLine("kefir", 100), buildLine("milk", 1)))
		}
	}
	f.advanceClock("03 07:10")
	for _, example := range []struct {
		day                      int
		category, coverage, rows string
	}{
		{1, "kefir", "complete", "[2000 ~ ~]"}, {1, "milk", "complete exact", "[40 40 40]"},
		{2, "kefir", "complete exact", "[4000 4000 4000]"},
	} {
		query := buildDayQuery(example.day, salesBounds...)
		query.Filter.Category = []string{example.category}
		result := f.execute(0, query)
		assertEqual(t, describeCoverage(result), example.coverage)
		assertRows(t, result, example.rows)
	}
}

// rawLine is one line of a sale or a return, with the labels that it would have if nothing were folded.
type rawLine struct {
	labels  map[string]string
	amounts map[string]int64
}

// sendRandomDay sends baskets with coupons, reversed lines and returns. It returns the voids to send after the release
// of their sales, and the lines of all.
func (f *gatewayFixture) sendRandomDay(random *rand.Rand, code, day int) (voids []client.Transaction, lines []rawLine) {
	categories := []string{"milk", "milk", "milk", "bread", "bread", "eggs", "cake", "coupon"}
	var transactions []client.Transaction
	addLines := func(transaction client.Transaction, hour int) {
		for _, line := range transaction.Lines {
			amounts := map[string]int64{"sales_cents": line.AmountCents, "units": line.Units, "net_cents": line.AmountCents}
			if transaction.Type != client.TypeSale {
				amounts = map[string]int64{"refund_cents": line.AmountCents, "net_cents": -line.AmountCents}
			}
			department := f.catalog.Departments[f.catalog.Products[f.index.Categories[line.Category]].Department]
			lines = append(lines, rawLine{map[string]string{
				"store": fmt.Sprint("S", code), "day": fmt.Sprintf("2027-01-%02d", day), "hour_of_day": fmt.Sprint(hour),
				"category": line.Category, "department": department.ID,
			}, amounts})
		}
	}
	for hour := 9; hour < 13; hour++ {
		saleCount := []int{2, 14, 25, 60}[random.IntN(4)] + 12*(hour/12)
		for _, sale := range f.buildSales(saleCount, formatJanuaryTime(day, hour)) {
			for range 1 + random.IntN(2) {
				line := buildLine(categories[random.IntN(len(categories))], 1+random.Int64N(500))
				if line.Category == "coupon" && code > 0 || code == 2 && random.IntN(15) == 0 {
					line.AmountCents, line.Units = -3*line.AmountCents, -random.Int64N(2)
				}
				sale.Lines = append(sale.Lines, line)
			}
			addLines(sale, hour)
			transactions = append(transactions, sale)
			refund, isNegative := sale, func(line client.Line) bool { return line.AmountCents < 0 }
			refund.ID, refund.OriginalID = "refund-"+sale.ID, sale.ID
			switch choice := random.IntN(12); {
			case choice < 2 && !slices.ContainsFunc(sale.Lines, isNegative):
				refund.Type, refund.OriginalID = client.TypeReturn, []string{"", sale.ID}[choice]
				addLines(refund, hour)
				transactions = append(transactions, refund)
			case choice == 2 && saleCount > 20 && hour < 12:
				refund.Type = client.TypeVoid
				addLines(refund, hour)
				refund.Time, refund.Lines = parseJanuaryTime(f.t, formatJanuaryTime(day, 12)), nil
				voids = append(voids, refund)
			}
		}
	}
	f.sendTransactions(code, transactions)
	return voids, lines
}

// The first store has no negative amounts, so it must keep all its bounds.
func TestBoundsContainRawBasketsWithNegativeLines(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		f, random := newGatewayFixture(t, 3), rand.New(rand.NewPCG(seed, 0))
		var lines []rawLine
		for day := 1; day <= 2; day++ {
			f.advanceClock(formatJanuaryTime(day, 8))
			var voids [][]client.Transaction
			for code := range f.gateways {
				storeVoids, storeLines := f.sendRandomDay(random, code, day)
				voids, lines = append(voids, storeVoids), append(lines, storeLines...)
			}
			f.advanceClock(formatJanuaryTime(day, 12))
			for code := range f.gateways {
				f.sendTransactions(code, voids[code])
			}
		}
		f.advanceClock("03 07:10")
		for range 60 {
			query := buildJanuaryQuery(1+random.IntN(2), 2)
			query.Measures, query.Bounds = []string{"sales_cents", "units", "refund_cents", "net_cents"}, true
			query.RefundBasis = []string{"sale_date", "sale_date", "return_date"}[random.IntN(3)]
			query.GroupBy = slices.DeleteFunc([]string{"store", "day", "hour_of_day", "department", "category"},
				func(string) bool { return random.IntN(2) == 0 })
			query.Filter = []model.Filter{
				{}, {}, {Category: []string{"eggs"}}, {Category: []string{"coupon", "cake"}}, {Department: []string{"dairy"}},
				{HourOfDay: []int{9, 10}},
			}[random.IntN(6)]
			if problem := checkRawBounds(query, f.execute(random.IntN(len(f.nodes)), query), lines); problem != "" {
				text, _ := json.Marshal(query)
				t.Fatalf("seed %d: %s: %s", seed, text, problem)
			}
		}
	}
}

// checkRawBounds returns the first figure of lines that result excludes, or "".
func checkRawBounds(query *model.Query, result *model.Result, lines []rawLine) string {
	const totalKey = "total"
	sums := map[[2]string]int64{}
	for _, line := range lines {
		var labels []string
		for _, dimension := range query.GroupBy {
			labels = append(labels, line.labels[dimension])
		}
		filter := &query.Filter
		isInHours := filter.HourOfDay == nil || slices.Contains([]string{"9", "10"}, line.labels["hour_of_day"])
		for measure, amount := range line.amounts {
			if isInHours && line.labels["day"] >= query.From && isInFilter(filter.Category, line.labels["category"]) &&
				isInFilter(filter.Department, line.labels["department"]) {
				sums[[2]string{strings.Join(labels, " "), measure}] += amount
				sums[[2]string{totalKey, measure}] += amount
			}
		}
	}
	for _, measure := range query.Measures {
		low, high := result.GetMeasure(measure+"_low"), result.GetMeasure(measure+"_high")
		bounds := map[string][2]int64{totalKey: {low.Total, high.Total}}
		for rowIndex := range result.RowCount {
			if labels := listLabels(result, rowIndex); !slices.Contains(labels, nullLabel) {
				bounds[strings.Join(labels, " ")] = [2]int64{low.Values[rowIndex], high.Values[rowIndex]}
			}
		}
		for key, pair := range bounds {
			sum := sums[[2]string{key, measure}]
			if pair[0] != model.Null && sum < pair[0] || pair[1] != model.Null && sum > pair[1] {
				return fmt.Sprintf("%s of %q is %d, outside its bounds %v", measure, key, sum, pair)
			}
			if strings.HasPrefix(key, "S0") && measure == "sales_cents" && min(pair[0], pair[1]) == model.Null {
				return fmt.Sprintf("%s of %q has no bounds", measure, key)
			}
		}
	}
	return ""
}
