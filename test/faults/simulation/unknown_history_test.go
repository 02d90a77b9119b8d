package simulation

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/wire"
)

// startNewHistory follows the loss of all replicas of store 0. A new gateway syncs version 1 and stops.
func (w *world) startNewHistory(replicas string, editSummary func(*wire.Summary)) {
	w.loseMajority()
	w.forgetHistory()
	w.gateways[0].disk, w.gateways[0].editSummary = w.newEmptySource(0), editSummary
	w.runScript("start " + replicas + "; wait 5s; start g0; release g0; wait 5s; kill g0")
}

// A gateway of 0.5.0 sends no history_id.
func TestOldDiskIsNoCurrentStateOfANewGatewayOfAnEarlierRelease(t *testing.T) {
	if knownbug.ExpectFailure(t, `answered \{Epoch:2 Version:3\}`) {
		return
	}
	w := newScriptedWorld(getCatalogs()[3])
	w.runScript("kill g0; start g0; release g0; wait 2s; release g0; wait 2s; backup c; kill g0; wipe a b c")
	w.startNewHistory("a b c", func(summary *wire.Summary) { summary.HistoryId = 0 })
	w.runScript("restore c; start c; wait 20s")
	w.requireDescription(t)
}

func TestFormerReplicaWithAnEarlierStartLeavesTheStateOfANewGateway(t *testing.T) {
	if knownbug.ExpectFailure(t, `b: holds 3, answers nothing`) {
		return
	}
	w := newScriptedWorld(getCatalogs()[3])
	w.gateways[0].editSummary = func(summary *wire.Summary) { summary.RecordingSince = startTime.Add(-time.Hour).Unix() }
	w.runScript("kill g0; start g0; release g0; wait 2s; release g0; wait 2s; backup a")
	w.moveShard(0, []string{"b", "c", "d"})
	w.runScript("connect g0 b; release g0; wait 2s; kill a g0; restore a; wipe b c d")
	w.startNewHistory("b c d", func(summary *wire.Summary) { summary.RecordingSince = startTime.Unix() })
	w.runScript("start a; wait 20s")
	w.requireDescription(t, "b: holds 1, answers 1")
}
