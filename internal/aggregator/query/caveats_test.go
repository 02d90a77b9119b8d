package query

import (
	"fmt"
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
)

// These tests require that a caveat removes no more than it must, and discloses no single basket.

func buildRefund(kind string, original client.Transaction) client.Transaction {
	refund := original
	refund.ID, refund.Type, refund.OriginalID = kind+"-"+original.ID, kind, original.ID
	if kind == client.TypeVoid {
		refund.Lines = nil
	}
	return refund
}

// listCaveats returns those in a gateway's newest version.
func (f *gatewayFixture) listCaveats(code int) []*wire.Caveat {
	return f.gateways[code].GetSummary().Caveats
}

func TestReturnThatIsVoidedBeforeItsReleaseLeavesNoCaveat(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.advanceClock("01 10:10")
	sales := f.buildSales(20, "01 10:10", buildLine("milk", 100))
	refund := buildRefund(client.TypeReturn, sales[0])
	f.sendTransactions(0, append(sales, refund, buildRefund(client.TypeVoid, refund)))
	f.advanceClock("02 07:10")
	assertEqual(t, len(f.listCaveats(0)), 0)
}

func TestCaveatsOfManyDaysLeaveTheDaysBetweenExact(t *testing.T) {
	f := newGatewayFixture(t, 1)
	for day := 1; day <= 24; day++ {
		tillTime := formatJanuaryTime(day, 10)
		f.advanceClock(tillTime)
		f.sendMilkSales(20, tillTime)
		if day%2 == 1 {
			f.sendTransactions(0, slices.Concat(
				f.buildSales(6, tillTime, buildLine("coupon", -100)), f.buildSales(6, tillTime, buildLine("bread", 10))))
		}
	}
	f.advanceClock("25 07:10")
	query := buildDayQuery(2, salesBounds...)
	query.Filter.Category = []string{"milk"}
	assertRows(t, f.execute(0, query), "[2000 2000 2000]")
}

func TestCompleteCategoryKeepsItsBoundsBesideCoupons(t *testing.T) {
	for couponCents, eggs := range map[int64]string{-10: "[~ -330 990]", -40: "[~ ~ ~]", -500: "[~ ~ ~]"} {
		f := newGatewayFixture(t, 2)
		f.advanceClock("01 10:10")
		for _, tillTime := range []string{"01 10:10", "01 11:10"} {
			f.sendTransactions(0, slices.Concat(f.buildSales(6, tillTime, buildLine("milk", 100)),
				f.buildSales(3, tillTime, buildLine("eggs", 100)), f.buildSales(3, tillTime, buildLine("coupon", couponCents))))
		}
		f.sendTransactions(1, slices.Concat(
			f.buildSales(6, "01 10:10", buildLine("milk", 10)), f.buildSales(6, "01 10:10", buildLine("eggs", 10))))
		f.advanceClock("02 07:10")
		query := buildDayQuery(1, salesBounds...)
		query.Filter.Category = []string{"milk"}
		for nodeIndex := range f.nodes {
			assertRows(t, f.execute(nodeIndex, query), "[1200 1140 1380]")
		}
		query.Filter.Category = []string{"eggs"}
		assertRows(t, f.execute(0, query), eggs)
	}
}

func TestUnselectedClosedStoreRemovesNoBound(t *testing.T) {
	c := newSmallCluster(t, 1, func(file *chainfile.File) { file.Stores[1].Closed = "2021-01-01" })
	c.now = parseJanuaryTime(t, "08 18:10")
	summary := buildRecordedSummary(t, afterClose)
	summary.Caveats = []*wire.Caveat{
		{Last: int32(cell.MaxDay), Kind: wire.Caveat_NEGATIVE_HOURLY_CATEGORY, IsUnconditional: true},
	}
	c.publishPair(0, summary, 100, 110)
	query := buildComparison("sales_cents_total_change", "sales_cents_total_change_low")
	query.Filter.Store, query.Filter.Category = []string{"S0"}, []string{"milk"}
	assertRows(t, c.execute(0, query), "[10 10]")
}

// addKefir installs a catalog with a new category at the aggregators and then at the first store.
func (f *gatewayFixture) addKefir() {
	f.file.Categories = append(f.file.Categories, chainfile.FileCategory{ID: "kefir", Department: "dairy"})
	f.file.Aggregators = buildAggregators(len(f.nodes))
	catalog := compileFile(f.t, f.file, f.catalog)
	placeShards(catalog, len(f.nodes), len(f.gateways), func(code int) int { return code })
	f.installCatalog(catalog)
	f.configs[0].Catalog = catalog.ForStore(0)
	f.requireNoError(f.gateways[0].SetCatalog(f.configs[0].Catalog))
}

func TestOutdatedCatalogIsReportedOnlyWithReleasedUnknownSales(t *testing.T) {
	for saleCount, expectedCount := range map[int]int{1: 0, 20: 1} {
		f := newGatewayFixture(t, 1)
		f.advanceClock("01 10:10")
		f.sendTransactions(0, f.buildSales(saleCount, "01 10:10", buildLine("kefir", 100)))
		f.addKefir()
		assertEqual(t, len(f.listCaveats(0)), 1)
		assertEqual(t, f.listCaveats(0)[0].Kind, wire.Caveat_UNVERIFIED)
		f.restartGateway(0)
		f.advanceClock("02 07:10")
		assertEqual(t, len(f.listCaveats(0)), expectedCount)
		if query := buildDayQuery(1, "sales_cents"); expectedCount > 0 {
			query.GroupBy = []string{"category"}
			assertEqual(t, describeCoverage(f.execute(0, query)), "complete")
		}
	}
}

func TestCaveatsDoNotShowWhetherAVoidedBasketHadACoupon(t *testing.T) {
	f := newGatewayFixture(t, 2)
	f.advanceClock("01 10:10")
	sales := slices.Concat(f.buildSales(20, "01 10:10", buildLine("milk", 500)),
		f.buildSales(20, "01 10:10", buildLine("milk", 600), buildLine("coupon", -100)))
	f.sendTransactions(0, sales)
	f.sendTransactions(1, sales)
	f.advanceClock("02 07:10")
	for code, sale := range []client.Transaction{sales[39], sales[0]} {
		f.sendTransactions(code, []client.Transaction{buildRefund(client.TypeVoid, sale)})
	}
	f.advanceClock("02 09:10")
	assertEqual(t, len(f.listCaveats(0)), len(f.listCaveats(1)))
}

func TestCaveatsDoNotShowTheHourOfOneCoupon(t *testing.T) {
	f := foldCouponAtSecondStore(t, 50)
	assertEqual(t, len(f.listCaveats(1)), len(f.listCaveats(0)))
}

// Limit: a true bound needs the caveat in the same version as its cell. See docs/limits.md.
func TestCouponBeyondTheLimitSetsACaveatWithoutItsAmount(t *testing.T) {
	f := foldCouponAtSecondStore(t, 601)
	if first, second := len(f.listCaveats(0)), len(f.listCaveats(1)); first >= second {
		t.Errorf("the stores have %d and %d caveats, expected more at the second", first, second)
	}
	assertEqual(t, fmt.Sprint(foldCouponAtSecondStore(t, 5000).listCaveats(1)), fmt.Sprint(f.listCaveats(1)))
}

// foldCouponAtSecondStore gives two stores equal folded cells of 1,200 cents, of which the second has a coupon.
func foldCouponAtSecondStore(t *testing.T, couponCents int64) *gatewayFixture {
	f := newGatewayFixture(t, 2)
	f.advanceClock("01 10:10")
	for code, lines := range [][]client.Line{
		{buildLine("eggs", 100)}, {buildLine("eggs", 100+couponCents), {Category: "coupon", AmountCents: -couponCents}},
	} {
		f.sendTransactions(code, slices.Concat(f.buildSales(5, "01 10:10", buildLine("eggs", 100)),
			f.buildSales(1, "01 10:10", lines...), f.buildSales(6, "01 10:10", buildLine("milk", 100)),
			f.buildSales(12, "01 11:10", buildLine("bread", 100))))
	}
	f.advanceClock("01 11:10")
	return f
}

// Limit: a refund's total is subject to the limit on negative parts, even if it is the total of one basket.
// See docs/limits.md.
func TestVoidedCouponBeyondTheLimitSetsACaveatWithoutItsAmount(t *testing.T) {
	f := voidCouponAtFirstStore(t, 251)
	if first, second := len(f.listCaveats(0)), len(f.listCaveats(1)); first <= second {
		t.Errorf("the stores have %d and %d caveats, expected more at the first", first, second)
	}
	assertEqual(t, fmt.Sprint(voidCouponAtFirstStore(t, 5000).listCaveats(0)), fmt.Sprint(f.listCaveats(0)))
}

// voidCouponAtFirstStore voids a basket of 500 cents at each of two stores, of which the first has a coupon.
func voidCouponAtFirstStore(t *testing.T, couponCents int64) *gatewayFixture {
	f := newGatewayFixture(t, 2)
	f.advanceClock("01 10:10")
	sales := slices.Concat(f.buildSales(20, "01 10:10", buildLine("milk", 500)),
		f.buildSales(1, "01 10:10", buildLine("milk", 500+couponCents), buildLine("coupon", -couponCents)))
	f.sendTransactions(0, sales)
	f.sendTransactions(1, sales)
	f.advanceClock("02 07:10")
	for code, sale := range []client.Transaction{sales[20], sales[0]} {
		f.sendTransactions(code, []client.Transaction{buildRefund(client.TypeVoid, sale)})
	}
	f.advanceClock("03 07:10")
	return f
}
