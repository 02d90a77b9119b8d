package query

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
)

// buildCaveatSummary returns the summary of a store that has closed laterDay, with one caveat.
func buildCaveatSummary(t *testing.T, kind wire.Caveat_Kind, from, to string) *wire.Summary {
	summary := buildRecordedSummary(t, afterClose)
	summary.Caveats = []*wire.Caveat{{First: int32(parseDay(t, from)), Last: int32(parseDay(t, to)), Kind: kind}}
	return summary
}

// newSteadyCluster returns five stores on five nodes that each sell 100 on earlierDay and 110 on laterDay. S1 has
// summary.
func newSteadyCluster(t *testing.T, summary *wire.Summary) *testCluster {
	c := newSmallCluster(t, 5, nil)
	for _, code := range []uint32{0, 2, 3, 4} {
		c.publishPair(code, buildRecordedSummary(t, afterClose), 100, 110)
	}
	c.publishPair(1, summary, 100, 110)
	return c
}

func TestUnverifiedDayIsCompleteAndNotExact(t *testing.T) {
	kinds := []wire.Caveat_Kind{wire.Caveat_UNVERIFIED, wire.Caveat_LOST_RETURNS, wire.Caveat_UNLINKED_RETURNS}
	for _, kind := range kinds {
		c := newSteadyCluster(t, buildCaveatSummary(t, kind, laterDay, "2027-06-01"))
		for nodeIndex := range c.nodes {
			for _, basis := range []string{"sale_date", "return_date"} {
				for measure, value := range map[string]int{"sales_cents": 550, "net_cents": 550, "refund_cents": 0, "footfall": 5} {
					query := &model.Query{From: laterDay, To: laterDay, RefundBasis: basis, Measures: []string{measure}, Bounds: true}
					result := c.execute(nodeIndex, query)
					assertRows(t, result, fmt.Sprintf("[%d ~ ~]", value))
					assertEqual(t, describeCoverage(result), fmt.Sprintf("complete unverified=[{S1 %s %[1]s}]", laterDay))
					assertEqual(t, fmt.Sprint(result.ListStoreIDs(result.Coverage.Unverified)), "[S1]")
				}
			}
		}
	}
}

func TestUnverifiedDayLeavesOtherStoresAndDaysExact(t *testing.T) {
	c := newSteadyCluster(t, buildCaveatSummary(t, wire.Caveat_UNVERIFIED, laterDay, laterDay))
	query := &model.Query{From: earlierDay, To: laterDay, Columns: salesBounds, GroupBy: []string{"store", "day"}}
	query.Filter.Store = []string{"S0", "S1"}
	result := c.execute(0, query)
	assertRows(t, result, "[S0 "+earlierDay+" 100 100 100]", "[S0 "+laterDay+" 110 110 110]",
		"[S1 "+earlierDay+" 100 100 100]", "[S1 "+laterDay+" 110 ~ ~]")
	assertEqual(t, fmt.Sprint(result.UnverifiedRows), "[3 4]")
	query.To = earlierDay
	assertEqual(t, describeCoverage(c.execute(0, query)), "complete exact")
	query.To, query.Filter.Store = laterDay, []string{"S0"}
	assertEqual(t, describeCoverage(c.execute(0, query)), "complete exact")
}

func TestUnverifiedDayIsComparedWithoutBounds(t *testing.T) {
	query := buildComparison("sales_cents_change", "sales_cents_change_low", "sales_cents_change_high",
		"sales_cents_total_change_bp", "sales_cents_current_high", "sales_cents_previous_high")
	for day, expected := range map[string]string{earlierDay: "[50 ~ ~ 1000 550 ~]", laterDay: "[50 ~ ~ 1000 ~ 500]"} {
		result := newSteadyCluster(t, buildCaveatSummary(t, wire.Caveat_UNVERIFIED, day, day)).execute(0, query)
		assertRows(t, result, expected)
		assertEqual(t, describeCoverage(result), fmt.Sprintf("complete unverified=[{S1 %s %[1]s}]", day))
	}
}

func TestUnverifiedDaysAreLimitedToWholeStores(t *testing.T) {
	const rangeCount = 100
	c, last := newSmallCluster(t, 1, nil), parseDay(t, laterDay)
	for code := range uint32(5) {
		summary := buildRecordedSummary(t, afterClose)
		for index := range int32(rangeCount) {
			day := int32(last) - 2*index
			summary.Caveats = append(summary.Caveats, &wire.Caveat{First: day, Last: day, Kind: wire.Caveat_UNVERIFIED})
		}
		c.publishPair(code, summary, 100, 110)
	}
	query := &model.Query{From: (last - 2*rangeCount).String(), To: laterDay}
	for hasDetails, datedStoreCount := range map[bool]int{false: 3, true: 5} {
		query.CoverageDetails = hasDetails
		coverage := c.execute(0, query).Coverage
		assertEqual(t, coverage.Unverified.Count(), 5)
		assertEqual(t, len(coverage.UnverifiedDays), datedStoreCount*rangeCount)
	}
}

func TestSaleDayOfALostReturnIsUnverified(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.advanceClock("01 10:10")
	sales := f.buildSales(20, "01 10:10", buildLine("milk", 100))
	f.sendTransactions(0, sales)
	f.advanceClock("02 10:10")
	lost := buildRefund(client.TypeReturn, sales[0])
	lost.Time = f.now
	f.sendTransactions(0, []client.Transaction{lost})
	f.advanceClock("02 11:10")
	central, err := f.gateways[0].ReadDelta(0, &wire.Manifest{})
	f.requireNoError(err)
	central.Summary.Epoch = 1
	f.configs[0].Directory, f.configs[0].ManualTime = memfs.New(nil), f.now
	f.restartGateway(0)
	f.requireNoError(f.gateways[0].Rebase(1000, central))
	f.sendTransactions(0, sales)
	f.advanceClock("02 12:10")
	assertEqual(t, describeCoverage(f.execute(0, buildDayQuery(1, "net_cents"))),
		"complete unverified=[{S0 2027-01-01 2027-01-01}]")
}
