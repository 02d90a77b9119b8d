package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/chain"
)

// TestEqualTagsMeanEqualAnswers moves only the clock, which is the input that a tag does not hash itself.
func TestEqualTagsMeanEqualAnswers(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newGeneratorWithStores(t, 2*seed, 24, adjustForDoubts, 1)
			g.isHealthy = seed%4 != 0
			g.publishHistory()
			repeatCount := 0
			for range 12 {
				g.publishDoubts()
				queries, answers, ctx := g.drawBatch(), map[uint64]string{}, t.Context()
				if g.IntN(2) == 0 {
					ctx = WithVisibleStores(ctx, VisibleStores{Key: 1, HasStore: func(*chain.Store) bool { return true }})
				}
				g.now = (g.last - 1).Time()
				for range 24 {
					g.now = g.now.Add(pick(g, 5*time.Minute, 20*time.Minute, time.Hour, 7*time.Hour, 30*time.Hour))
					reservation := g.nodes[0].admitRequest()
					batch, err := g.nodes[0].ExecuteBatch(ctx, reservation, queries, 0)
					if err != nil {
						break
					}
					answer := formatBatch(queries, batch)
					if earlier, isKnown := answers[batch.Tag]; isKnown {
						requireSameAnswer(t, answer, earlier)
						repeatCount++
					}
					answers[batch.Tag] = answer
				}
			}
			assertEqual(t, repeatCount > 0, true)
		})
	}
}

func TestTagFollowsOnlyTheAnswerOfALimitedToken(t *testing.T) {
	c, _ := newLoadedCluster(t, 5)
	node, isVisible := c.nodes[0], func(store *chain.Store) bool { return store.ID == "S1" }
	ctx := WithVisibleStores(t.Context(), VisibleStores{Key: 1, HasStore: isVisible})
	queries := buildHeatMapQueries(&model.Query{
		From: "2027-01-07", To: "2027-01-07", Measures: salesOnly, Filter: model.Filter{Store: []string{"S1"}},
	})
	var tag uint64
	isUnchangedAt := func(clock string) bool {
		c.now = parseJanuaryTime(t, clock)
		batch, err := node.ExecuteBatch(ctx, node.admitRequest(), queries, tag)
		assertEqual(t, err, nil)
		tag = batch.Tag
		return batch.IsUnchanged
	}
	c.publish(1, buildSummary(t, "2027-01-07T10:00:00Z"), nil)
	assertEqual(t, isUnchangedAt("07 10:05"), false)
	for _, peer := range c.nodes[1:] { // A 304 needs no owner.
		peer.isDown.Store(true)
	}
	for _, clock := range []string{"07 10:20", "07 10:50", "07 11:05"} {
		c.setSales(0, 5)
		assertEqual(t, isUnchangedAt(clock), true)
	}
	for _, peer := range c.nodes[1:] {
		peer.isDown.Store(false)
	}
	assertEqual(t, isUnchangedAt("07 11:20"), false) // The store is behind.
}

// A dark store's open day is compared by hour only while the earlier day is within the retention.
func TestTagChangesOnceTheEarlierRangeHasLeftTheRetention(t *testing.T) {
	c, _ := newLoadedCluster(t, 5)
	c.publish(1, buildSummary(t, "2027-01-07T10:00:00Z"), nil)
	queries := []model.Query{{
		From: "2027-01-07", To: "2027-01-07", Measures: salesOnly, CompareDays: 364,
		Filter: model.Filter{Store: []string{"S1"}},
	}}
	getTag := func(dayCount int) uint64 {
		c.now = parseJanuaryTime(t, "07 10:05").AddDate(0, 0, dayCount)
		batch, err := c.nodes[0].ExecuteBatch(t.Context(), c.nodes[0].admitRequest(), queries, 0)
		assertEqual(t, err, nil)
		return batch.Tag
	}
	assertEqual(t, getTag(10), getTag(20))
	assertEqual(t, getTag(20) != getTag(60), true)
	assertEqual(t, getTag(60), getTag(70))
}
