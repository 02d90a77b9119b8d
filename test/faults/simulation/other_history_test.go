package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// runNewGatewaySeed loses all replicas and the gateway of store 0. After a new gateway has synced, a member or a former
// replica returns on a disk from before the loss, whose head can be lower, equal or higher.
func runNewGatewaySeed(seed uint64) *scheduler {
	random := rand.New(rand.NewPCG(seed, 22))
	w := newWorld(random, getCatalogs()[3], true)
	w.syncGateways()
	former := w.aggregators[0]
	former.takeBackup()
	w.moveShard(0, w.catalog.Placement.Shards[1].Replicas)
	for range random.IntN(3) {
		w.syncGateways()
	}
	w.runUntilConverged()
	replicas, returning, event := slices.Clone(w.aggregators[1:]), former, "former replica returns"
	if random.IntN(3) > 0 {
		returning, event = replicas[random.IntN(len(replicas))], "aggregator old disk"
		returning.takeBackup()
	}
	for store, h := range w.history {
		w.lostVersions[store] = h.newest.Version
	}
	g := w.gateways[0]
	g.stopProcess()
	w.replaceDisks("total loss", aggregatorImage{catalog: w.catalog}, w.aggregators...)
	w.forgetHistory()
	g.disk = w.newEmptySource(0)
	g.startProcess()
	for range 1 + random.IntN(2) {
		w.syncGateways()
	}

	for _, a := range replicas {
		if random.IntN(3) == 0 {
			w.crashAggregator("aggregator killed", a)
		}
	}
	w.scheduleRepeatedly(300*time.Millisecond<<random.IntN(4), w.injectOutage)
	w.replaceDisks(event, returning.backup, returning)
	w.healFaults()
	w.syncGateways()
	return w.scheduler
}

func TestNoEarlierHistoryIsAnsweredAfterANewGateway(t *testing.T) {
	runFewerSeeds(t, runNewGatewaySeed, "ack", "answer", "aggregator old disk", "former replica returns")
}

// The old disk has epoch 2. Its writer is no successor, so the running gateway of epoch 1 must claim again.
func TestOldDiskOfAnEarlierHistoryFencesNoGateway(t *testing.T) {
	w := newScriptedWorld(getCatalogs()[3])
	w.runScript("kill g0; start g0; release g0; wait 2s; backup c; kill g0; wipe a b c")
	w.loseMajority()
	w.forgetHistory()
	w.gateways[0].disk = w.newEmptySource(0)
	w.runScript("start a b c; wait 5s; start g0")
	releaseLaterHour(w)
	w.runScript("wait 5s; restore c; start c")
	for range 50 {
		releaseLaterHour(w)
		w.runScript("wait 2ms")
	}
	w.runScript("wait 30s")
	if g := w.gateways[0]; w.failure != nil || g.protocol.IsFenced() || g.source.GetAckedVersion() < 51 {
		t.Fatalf("expected an ack of each version: %v\n%s", w.failure, w.describeStore())
	}
}

// The gateway pushes to the old disk's own node c, which cannot recover before a and b return.
func TestUnreadyOldDiskFencesNoGateway(t *testing.T) {
	for name, firstHistory := range map[string]string{
		"higher epoch": "kill g0; start g0; release g0",
		"equal epoch":  "release g0; wait 2s; release g0; wait 2s; release g0",
		"lower head":   "release g0",
	} {
		t.Run(name, func(t *testing.T) {
			w := newScriptedWorld(getCatalogs()[3])
			w.runScript(firstHistory + "; wait 2s; backup c; kill g0; wipe a b c")
			w.loseMajority()
			w.forgetHistory()
			w.gateways[0].disk = w.newEmptySource(0)
			w.runScript("start a b c; wait 5s; start g0")
			for range 2 {
				releaseLaterHour(w)
				w.runScript("wait 5s")
			}
			w.runScript("kill a b; restore c; start c; connect g0 c")
			releaseLaterHour(w)
			w.runScript("wait 10s; start a b; wait 1m")
			if g := w.gateways[0]; w.failure != nil || g.protocol.IsFenced() || g.source.GetAckedVersion() < 3 {
				t.Fatalf("expected an ack of each version: %v\n%s", w.failure, w.describeStore())
			}
		})
	}
}

func releaseLaterHour(w *world) {
	w.gateways[0].disk.(cellSource).cells.Release(nil, startTime.Add(time.Hour).Unix())
	w.gateways[0].sendNextRequest()
}

// In this seed, the old disk has the new gateway's epoch and version.
func TestOldDiskWithTheHeadOfANewGatewayConverges(t *testing.T) {
	if s := runNewGatewaySeed(900304); s.failure != nil {
		t.Fatal(s.failure)
	}
}

// In this seed, such a disk recovers after the ack of a later epoch, while a barrier waits for that head.
func TestOldDiskWithTheHeadOfANewGatewayIsNotAnswered(t *testing.T) {
	if s := runNewGatewaySeed(910182); s.failure != nil {
		t.Fatal(s.failure)
	}
}
