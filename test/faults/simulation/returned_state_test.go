package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// newWorldAfterTotalLoss has a new gateway's version 1 on b, c and d. The former replica a is down, with version 3.
// releaseVersion creates version 1.
func newWorldAfterTotalLoss(t *testing.T, releaseVersion func(*world)) *world {
	t.Helper()
	w := newScriptedWorld(getCatalogs()[3])
	w.runScript("kill g0; start g0; release g0; wait 2s; release g0; wait 2s; backup a")
	w.moveShard(0, []string{"b", "c", "d"})
	w.runScript("connect g0 b; release g0; wait 2s; kill a g0; restore a; wipe b c d")
	w.loseMajority()
	w.forgetHistory()
	w.gateways[0].disk = w.newEmptySource(0)
	w.runScript("start b c d; wait 5s; start g0")
	releaseVersion(w)
	w.runScript("wait 5s")
	w.requireDescription(t, "b: holds 1, answers 1")
	return w
}

func releaseAllDays(w *world) { w.runScript("release g0") }

func releaseFirstDay(w *world) {
	resent := cell.Cell{
		Key:    cell.Key{Day: cell.GetDay(startTime)},
		Values: cell.Values{cell.SalesCents: 100, cell.Baskets: 10, cell.Shoppers: 10},
	}
	w.gateways[0].disk.(cellSource).cells.Release([]cell.Cell{resent}, startTime.Unix())
	w.gateways[0].sendNextRequest()
}

// The new gateway has only the first of the former replica's four days, so both histories start together.
func TestFormerStateWithAMissingDayIsNotRefused(t *testing.T) {
	w := newWorldAfterTotalLoss(t, releaseFirstDay)
	w.runScript("kill g0; start a; wait 20s")
	w.requireDescription(t, "b: holds 3, answers nothing", "c: holds 3, answers nothing", "d: holds 3, answers nothing")
}

// The members adopt the former replica's promise, so the new gateway's next write has the higher head.
func TestRefusedFormerStateIsNotDeleted(t *testing.T) {
	w := newWorldAfterTotalLoss(t, releaseAllDays)
	former := w.getAggregator("a")
	for _, script := range []string{"start a; wait 5s; release g0", "kill a b c d; start a b c d"} {
		w.runScript(script + "; wait 30s")
		if w.failure != nil || former.durable[0] == nil {
			t.Fatalf("after %q: expected the earlier history on the former replica: %v", script, w.failure)
		}
		if !crdt.GetHead(former.durable[0]).Less(crdt.GetHead(w.getAggregator("b").durable[0])) {
			t.Fatalf("after %q: expected a higher head on the members:\n%s", script, w.describeStore())
		}
	}
}

// The new gateway reuses epoch 1, so the former replica has the higher head. Neither history has a start of recording.
func TestFormerReplicaLeavesTheAckedStateOfANewGateway(t *testing.T) {
	for name, script := range map[string]string{
		"ready replicas":       "start a",
		"restarted replicas":   "kill b c d; start a b c d",
		"one replica is first": "kill b c d; start a b; wait 10s; start c d",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldAfterTotalLoss(t, releaseAllDays)
			w.runScript("kill g0; " + script + "; wait 20s")
			w.requireDescription(t, "b: holds 1, answers 1", "c: holds 1, answers 1", "d: holds 1, answers 1")
			if w.getAggregator("a").durable[0] == nil {
				t.Error("the former replica has deleted the only copy of the earlier history")
			}
		})
	}
}

func TestFormerReplicaWithAnEarlierStartLeavesTheStateOfANewGateway(t *testing.T) {
	w := newScriptedWorld(getCatalogs()[3])
	w.gateways[0].editSummary = func(summary *wire.Summary) { summary.RecordingSince = startTime.Add(-time.Hour).Unix() }
	w.runScript("kill g0; start g0; release g0; wait 2s; release g0; wait 2s; backup a")
	w.moveShard(0, []string{"b", "c", "d"})
	w.runScript("connect g0 b; release g0; wait 2s; kill a g0; restore a; wipe b c d")
	w.loseMajority()
	w.forgetHistory()
	w.gateways[0].disk = w.newEmptySource(0)
	w.gateways[0].editSummary = func(summary *wire.Summary) { summary.RecordingSince = startTime.Unix() }
	w.runScript("start b c d; wait 5s; start g0; release g0; wait 5s; kill g0; start a; wait 20s")
	w.requireDescription(t, "b: holds 1, answers 1")
	if w.getAggregator("a").durable[0] == nil {
		t.Error("the former replica has deleted the only copy of the earlier history")
	}
}

// forgetHistory lets a new gateway of store 0 reuse epochs and versions after a total loss.
func (w *world) forgetHistory() {
	h := &w.history[0]
	clear(h.claimants)
	clear(h.sent)
	clear(h.decided)
	h.newest, h.shown, h.grants, h.acks = crdt.Head{}, crdt.Head{}, nil, nil
}

// Replica c is down while the gateway ends a loss. It has lost no vote, so one empty disk beside it is no majority.
func TestReplicaThatMissedTheEndOfALossIsNoLostDisk(t *testing.T) {
	w := newScriptedWorld(getCatalogs()[3])
	w.loseMajority()
	w.runScript("kill g0; wipe a b; start a b; wait 10s; kill c; start g0; release g0; wait 20s; kill g0")
	w.runScript("wipe a; start c a; wait 20s")
	w.requireDescription(t)
	if description := w.describeStore(); strings.Contains(description, "answers nothing") {
		t.Fatalf("expected an answer from each replica:\n%s", description)
	}
}
