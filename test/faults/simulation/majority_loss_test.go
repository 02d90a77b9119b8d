package simulation

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
)

// loseMajority leaves the checks of answers, for a fault that removes a majority's copies of acked states by itself.
func (w *world) loseMajority() { w.hasSkippedMove, w.hasLostMajority = [2]bool{true, true}, true }

func TestVersionsDoNotFallAfterAMajorityLosesItsDisks(t *testing.T) {
	for name, script := range map[string]string{
		"together":                "wipe a b; start a b c",
		"restart after the copy":  "wipe a b; start a c; wait 2s; kill a; start a b",
		"one is declared lost":    "wipe a b; start a c; wait 2s; declare-lost b",
		"restart after the check": "wipe a b; start a b c; wait 5s; kill a b c; start a b c",
	} {
		t.Run(name, func(t *testing.T) {
			w := newScriptedWorld(getCatalogs()[3])
			w.runScript("kill c; release g0; wait 1s")
			w.requireDescription(t, "g0: version 2, acked 2")
			w.loseMajority()
			w.runScript("kill g0; " + script + "; wait 20s")
			description := w.describeStore()
			w.requireDescription(t)
			if strings.Count(description, "answers nothing") != strings.Count(description, ":") {
				t.Fatalf("expected no answer:\n%s", description)
			}
			w.runScript("start g0; connect g0 c; wait 20s")
			w.requireDescription(t)
			if w.history[0].newest.Version <= 2 {
				t.Errorf("no version follows the gateway's return:\n%s", w.describeStore())
			}
		})
	}
}

// The committed survivor holds every ack, although the excluded replica has lost its disk too.
func TestCommittedSurvivorAnswersAfterTheOthersLoseTheirDisks(t *testing.T) {
	w := newScriptedWorld(getCatalogs()[3])
	w.runScript("kill c; release g0; wait 5s; kill g0")
	w.requireDescription(t, "a: holds 2, excludes [c], answers 2")
	w.runScript("wipe b c; start b; wait 2s; start c; wait 5s")
	w.requireDescription(t, "a: holds 2, answers 2", "b: holds 2, answers 2", "c: holds 2, answers 2")
}

func (w *world) releaseVersionsUntil(stopTime time.Duration) {
	w.scheduleRepeatedly(300*time.Millisecond, func() bool {
		w.releaseVersions()
		return w.now < stopTime
	})
}

// runMajorityLossSeed lets a minority miss the last versions. The others then lose their disks while no gateway is
// reachable, and return one at a time, between outages.
func runMajorityLossSeed(seed uint64) *scheduler {
	random := rand.New(rand.NewPCG(seed, 12))
	replicaCount := []int{3, 3, 5}[random.IntN(3)]
	w := newWorld(random, getCatalogs()[replicaCount], true)
	w.runUntilConverged() // Replicas that all lack a store answer that it is missing, as in a new chain.
	w.drawNetworkRates()
	w.releaseVersionsUntil(4 * time.Second)
	w.runUntil(2*time.Second + w.drawDuration(2*time.Second))
	order := random.Perm(replicaCount)
	for _, index := range order[:replicaCount/2] {
		for _, other := range w.aggregators {
			w.cutLink(w.aggregators[index].id, other.id, 5*time.Second)
		}
		w.cutGateways(w.aggregators[index], 5*time.Second)
	}
	w.runUntil(4900 * time.Millisecond)
	w.loseMajority()
	for _, a := range w.aggregators {
		w.cutGateways(a, time.Hour)
	}
	for _, index := range order[replicaCount/2:] {
		a := w.aggregators[index]
		a.hasLostData = true
		a.replaceDisk(aggregatorImage{catalog: a.catalog})
		w.crashAggregator("aggregator empty disk", a)
	}
	w.scheduleRepeatedly(300*time.Millisecond<<random.IntN(4), w.injectOutage)
	w.runUntil(15 * time.Second)
	for _, a := range w.aggregators {
		if a.process != nil && len(*a.process.node.GetRestoredStores()) > 0 {
			w.recordEvent("majority loss found", a.id)
		}
	}
	w.healFaults()
	for _, g := range w.gateways {
		g.disk.releaseVersion() // The simulation does not end the session of an idle gateway, as an aggregator does.
		g.sendNextRequest()
	}
	w.runUntilConverged()
	for _, a := range w.aggregators {
		if restored := *a.process.node.GetRestoredStores(); len(restored) > 0 {
			w.reportFailure("%s still refuses the stores %v", a.id, restored)
		}
	}
	return w.scheduler
}

func TestNoOldVersionIsAnsweredAfterAMajorityLoss(t *testing.T) {
	runFewerSeeds(t, runMajorityLossSeed, "ack", "answer", "majority loss found")
}

// The disks and messages equal those of a restart before version 2, which must answer for an offline store.
func TestMajorityOfOldDisksAnswersItsVersionUntilTheGatewayReturns(t *testing.T) {
	w := newScriptedWorld(getCatalogs()[3])
	w.runScript("backup a b; kill c; release g0; wait 1s")
	w.requireDescription(t, "g0: version 2, acked 2")
	w.loseMajority()
	w.history[0].newest = crdt.Head{}
	w.runScript("kill g0; restore a b; start a b c; wait 5s")
	w.requireDescription(t, "a: holds 1, answers 1")
	w.runScript("start g0; wait 5s")
	if version := w.history[0].newest.Version; version < 2 {
		t.Errorf("the newest version is %d after the gateway's return, expected at least 2", version)
	}
}
