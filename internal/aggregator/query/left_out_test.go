package query

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// describeLeftOut lists the uncompared stores of the first comparison, and then those that are not like for like.
func describeLeftOut(result *model.Result) string {
	leftOut := result.Coverage.LeftOut[0]
	return fmt.Sprint(result.ListStoreIDs(leftOut.Uncompared), result.ListStoreIDs(leftOut.NotLikeForLike))
}

func TestComparisonNamesTheStoresThatItLeavesOut(t *testing.T) {
	later, earlier := int32(parseDay(t, laterDay)), int32(parseDay(t, earlierDay))
	addGap := func(day int32, reason wire.Gap_Reason) func(*wire.Summary) {
		return func(s *wire.Summary) { s.Gaps = []*wire.Gap{{First: day, Last: day, Reason: reason}} }
	}
	for name, example := range map[string]struct {
		edit     func(*wire.Summary)
		expected string
	}{
		"healthy":         {func(*wire.Summary) {}, "[] []"},
		"offline":         {func(s *wire.Summary) { s.ReleasedThrough -= 3 * cell.SecondsPerDay }, "[S1] []"},
		"no history":      {func(s *wire.Summary) { s.RecordingSince = int64(later-2) * cell.SecondsPerDay }, "[S1] []"},
		"earlier loss":    {addGap(earlier, wire.Gap_GATEWAY_REPLACED), "[S1] []"},
		"cleared loss":    {addGap(later, wire.Gap_CLEARED), "[S1] []"},
		"cleared silence": {addGap(later, wire.Gap_CLEARED_SILENCE), "[] [S1]"},
	} {
		t.Run(name, func(t *testing.T) {
			summary := buildRecordedSummary(t, afterClose)
			example.edit(summary)
			c := newSteadyCluster(t, summary)
			for nodeIndex := range c.nodes {
				assertEqual(t, describeLeftOut(c.execute(nodeIndex, buildComparison("sales_cents_change"))), example.expected)
			}
		})
	}
}

func TestPeerSendsTheStoresOfAScopeOnce(t *testing.T) {
	summary := buildRecordedSummary(t, afterClose)
	summary.ReleasedThrough -= 3 * cell.SecondsPerDay
	c := newSteadyCluster(t, summary)
	reservation, _ := c.nodes[0].budget.AdmitRequest()
	defer reservation.Release()
	queries := []model.Query{*buildComparison("sales_cents_change"), *buildComparison("units_change")}
	run := c.nodes[0].planBatch(t, reservation, queries...)
	defer run.release()
	assertEqual(t, run.pinCuts(t.Context()), nil)
	shard := run.revision.Catalog.Stores[1].Shard
	request := &querypb.Request{
		ChainRevision: run.revision.Catalog.Revision, Shards: []uint32{shard}, LeftOutSpecs: 1,
		Cuts:  []uint64{run.cuts.IDs[shard].Incarnation, run.cuts.IDs[shard].Sequence},
		Specs: [][]byte{run.entries[0].plan.EncodedSpec, run.entries[1].plan.EncodedSpec},
	}
	response, err := c.nodes[1].answerPeer(t.Context(), request)
	assertEqual(t, err, nil)
	assertEqual(t, fmt.Sprint(response.Sums[0].LeftOut[0].Uncompared, response.Sums[1].LeftOut), "[2] []")

	// Each entry needs the sets, because an error of the first query removes it from the batch's union.
	assertEqual(t, run.computeResults(t.Context()), nil)
	assertEqual(t, fmt.Sprint(run.entries[0].leftOut[0].Uncompared, run.entries[1].leftOut[0].Uncompared), "[2] [2]")
}

func TestDayThatHasNotBegunLeavesOutNoStore(t *testing.T) {
	query := buildComparison("sales_cents_change")
	query.To = "2027-12-31"
	assertEqual(t, describeLeftOut(newSteadyCluster(t, buildRecordedSummary(t, afterClose)).execute(0, query)), "[] []")
}

// S1 sells 110 of milk like the others, and 70 of that is replayed without its category.
func TestUnallocatedReplayIsNoFall(t *testing.T) {
	summary := buildCaveatSummary(t, wire.Caveat_UNALLOCATED_REPLAY, laterDay, laterDay)
	c := newSteadyCluster(t, buildRecordedSummary(t, afterClose))
	c.publish(1, summary, cellMap{
		c.buildKey(laterDay, 10, "milk"): buildSale(40), c.buildKey(laterDay, cell.NoSlot, ""): buildSale(70),
	})
	query := buildComparison("sales_cents", "sales_cents_high", "sales_cents_change_bp", "sales_cents_total_change_bp_low")
	query.Filter.Category = []string{"milk"}
	result := c.execute(0, query)
	assertRows(t, result, "[480 ~ 1000 1000]")
	assertEqual(t, describeLeftOut(result), "[S1] []")
	assertEqual(t, fmt.Sprint(result.ListStoreIDs(result.Coverage.UnallocatedReplay)), "[S1]")

	query.Filter, query.GroupBy = model.Filter{Store: []string{"S1"}}, []string{"hour_of_day"}
	query.Columns = []string{"sales_cents", "sales_cents_change_bp"}
	assertRows(t, c.execute(0, query), "[10 40 ~]", "[~ 70 ~]")
	query.GroupBy, query.CompareDays, query.Columns = []string{"category"}, 0, salesBounds
	assertEqual(t, describeCoverage(c.execute(0, query)), "complete")
	query.GroupBy = nil
	result = c.execute(0, query)
	assertRows(t, result, "[110 110 110]")
	assertEqual(t, describeCoverage(result), "complete exact")
}
