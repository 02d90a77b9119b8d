package simulation

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
)

const fallenVersionPattern = `store 0: [abc] answered \{Epoch:\d+ Version:1\} after \{Epoch:\d+ Version:2\} was acked`

// See journal/bugs/replaced-nodes-answer-old-versions.md.
func TestImagesThatPredateTheirReplacementsAnswerNoOldVersion(t *testing.T) {
	if knownbug.ExpectFailure(t, fallenVersionPattern) {
		return
	}
	original, catalog := []string{"a", "b", "c"}, getCatalogs()[5].Clone()
	spares := catalog.Aggregators[3:5]
	catalog.Aggregators = slices.Clip(catalog.Aggregators[:3])
	catalog.Placement.Shards = []chain.Shard{{Replicas: original}, {Replicas: original}}
	w := newScriptedWorld(catalog)
	w.runScript("backup a b c")

	w.setShard(0, catalog.Placement.Shards[0])
	w.catalog.Aggregators = append(w.catalog.Aggregators, spares...)
	for _, spare := range spares {
		w.aggregators = append(w.aggregators, newAggregator(w, spare.ID))
	}
	w.moveShard(0, []string{"b", "c", "d"})
	w.moveShard(0, []string{"c", "d", "e"})
	w.runScript("connect g0 c; release g0; wait 5s")
	w.requireDescription(t, "g0: version 2, acked 2", "d: holds 2, answers 2", "e: holds 2, answers 2")

	w.runScript("kill g0; cut operator a b c; cut d a b c; cut e a b c; wait 1s; restore a b c; start a b c; wait 20s")
	w.requireDescription(t)
}
