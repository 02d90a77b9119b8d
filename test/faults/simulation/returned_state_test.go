package simulation

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/crdt"
)

// newWorldAfterTotalLoss has a new gateway's version 1 on b, c and d. The former replica a is down, with version 3.
func newWorldAfterTotalLoss(t *testing.T) *world {
	t.Helper()
	w := newScriptedWorld(getCatalogs()[3])
	w.runScript("kill g0; start g0; release g0; wait 2s; release g0; wait 2s; backup a")
	w.moveShard(0, []string{"b", "c", "d"})
	w.runScript("connect g0 b; release g0; wait 2s; kill a g0; restore a; wipe b c d")
	w.loseMajority()
	w.forgetHistory()
	w.gateways[0].disk = w.newEmptySource(0)
	w.runScript("start b c d; wait 5s; start g0; release g0; wait 5s")
	w.requireDescription(t, "b: holds 1, answers 1")
	return w
}

// The new gateway reuses epoch 1, so the former replica has the higher head. Neither history has a start of recording.
func TestFormerReplicaLeavesTheAckedStateOfANewGateway(t *testing.T) {
	for name, script := range map[string]string{
		"ready replicas":       "start a",
		"restarted replicas":   "kill b c d; start a b c d",
		"one replica is first": "kill b c d; start a b; wait 10s; start c d",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldAfterTotalLoss(t)
			w.runScript("kill g0; " + script + "; wait 20s")
			w.requireDescription(t, "b: holds 1, answers 1", "c: holds 1, answers 1", "d: holds 1, answers 1")
			if w.getAggregator("a").durable[0] == nil {
				t.Error("the former replica has deleted the only copy of the earlier history")
			}
		})
	}
}

// forgetHistory lets a new gateway of store 0 reuse epochs and versions after a total loss.
func (w *world) forgetHistory() {
	h := &w.history[0]
	clear(h.claimants)
	clear(h.sent)
	clear(h.decided)
	h.newest, h.grants, h.acks = crdt.Head{}, nil, nil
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
