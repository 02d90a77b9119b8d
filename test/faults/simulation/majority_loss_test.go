package simulation

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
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

type majorityLossOptions struct {
	// hasFormerReplica moves shard 0 first. The node that it has left returns with its copy from before the move.
	hasFormerReplica bool
	// hasTwoFormerReplicas moves shard 0 twice, and the minority may lose its disks too; see replaceTwoReplicas.
	hasTwoFormerReplicas bool
	// damagesWAL gives some of the majority a damaged WAL instead of an empty disk.
	damagesWAL bool
}

// runMajorityLossSeed lets a minority miss the last versions. The others then lose their disks while no gateway is
// reachable, and return one at a time, between outages.
func runMajorityLossSeed(seed uint64, options majorityLossOptions) *scheduler {
	random := rand.New(rand.NewPCG(seed, 12))
	replicaCount := []int{3, 3, 5}[random.IntN(3)]
	catalog := getCatalogs()[replicaCount]
	if options.hasTwoFormerReplicas {
		replicaCount, catalog = 3, buildTwoGroupCatalog()
	}
	w := newWorld(random, catalog, true)
	w.runUntilConverged() // Replicas that all lack a store answer that it is missing, as in a new chain.
	replicas, startedAt := w.aggregators[:replicaCount], time.Duration(0)
	if options.hasFormerReplica {
		w.aggregators[0].takeBackup()
		w.moveShard(0, w.catalog.Placement.Shards[1].Replicas)
		replicas, startedAt = w.aggregators[1:], w.now
	}
	var formerImages []aggregatorImage
	losesMinority := false
	if options.hasTwoFormerReplicas {
		losesMinority = random.IntN(2) == 0
		formerImages = w.replaceTwoReplicas(losesMinority || random.IntN(2) == 0)
		replicas, startedAt = w.aggregators[2:5], w.now
	}
	w.drawNetworkRates()
	w.releaseVersionsUntil(startedAt + 4*time.Second)
	w.runUntil(startedAt + 2*time.Second + w.drawDuration(2*time.Second))
	order := random.Perm(replicaCount)
	for _, index := range order[:replicaCount/2] {
		for _, other := range w.aggregators {
			w.cutLink(replicas[index].id, other.id, startedAt+5*time.Second)
		}
		w.cutGateways(replicas[index], startedAt+5*time.Second)
	}
	w.runUntil(startedAt + 4900*time.Millisecond)
	w.loseMajority()
	for _, a := range w.aggregators {
		w.cutGateways(a, time.Hour)
	}
	if !losesMinority {
		order = order[replicaCount/2:]
	}
	for _, index := range order {
		a := replicas[index]
		image, event := aggregatorImage{catalog: a.catalog}, "aggregator empty disk"
		if options.damagesWAL && random.IntN(3) > 0 {
			if damaged, isFound := a.copyDiskWithDamagedWAL(); isFound {
				image, event = damaged, "aggregator damaged WAL"
			}
		}
		a.hasLostData = true
		a.replaceDisk(image)
		w.crashAggregator(event, a)
	}
	if former := w.aggregators[0]; options.hasFormerReplica {
		former.replaceDisk(former.backup)
		w.crashAggregator("former replica returns", former)
	}
	for index, image := range formerImages {
		w.aggregators[index].replaceDisk(image)
		w.crashAggregator("former replica returns", w.aggregators[index])
	}
	w.scheduleRepeatedly(300*time.Millisecond<<random.IntN(4), w.injectOutage)
	w.runUntil(startedAt + 15*time.Second)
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

// replaceTwoReplicas moves shard 0 from a, b and c to c, d and e, and returns copies of the disks of a and b. That of b
// is from between the two moves if isLatest, as if b had been down since. Otherwise both are from before the first.
func (w *world) replaceTwoReplicas(isLatest bool) []aggregatorImage {
	images := []aggregatorImage{w.aggregators[0].copyDisk(), w.aggregators[1].copyDisk()}
	w.moveShard(0, []string{"b", "c", "d"})
	if isLatest {
		images[1] = w.aggregators[1].copyDisk()
	}
	w.moveShard(0, []string{"c", "d", "e"})
	return images
}

func TestNoOldVersionIsAnsweredAfterAMajorityLoss(t *testing.T) {
	runMajorityLossSeeds(t, majorityLossOptions{}, "aggregator empty disk")
}

func runMajorityLossSeeds(t *testing.T, options majorityLossOptions, faultEvent string) {
	runFewerSeeds(t, func(seed uint64) *scheduler { return runMajorityLossSeed(seed, options) },
		"ack", "answer", "majority loss found", faultEvent)
}

func TestFormerReplicaHidesNoMajorityLoss(t *testing.T) {
	runMajorityLossSeeds(t, majorityLossOptions{hasFormerReplica: true}, "former replica returns")
}

func TestOutdatedFormerReplicasHideNoMajorityLoss(t *testing.T) {
	runMajorityLossSeeds(t, majorityLossOptions{hasTwoFormerReplicas: true}, "former replica returns")
}

func TestDamagedWALHidesNoMajorityLoss(t *testing.T) {
	runMajorityLossSeeds(t, majorityLossOptions{damagesWAL: true}, "aggregator damaged WAL")
}

// copyDiskWithDamagedWAL flips one bit of the WAL that a start reports. Any other flip is harmless, or equals an old
// disk. It returns false if it finds none.
func (a *aggregator) copyDiskWithDamagedWAL() (aggregatorImage, bool) {
	for range 20 {
		image, random := a.copyDisk(), a.world.random
		content := bytes.TrimRight(image.files[fmt.Sprint("wal-", random.IntN(2))], "\x00")
		if len(content) == 0 {
			continue
		}
		content[random.IntN(len(content))] ^= 1
		var log strings.Builder
		db, err := storage.OpenDirectory(newDisk(a.world, image.files), storage.Options{
			Catalog: a.catalog, DisableWorkers: true, Logger: slog.New(slog.NewTextHandler(&log, nil)),
			Limits: storage.Limits{WALFileBytes: 4096}, GetTime: func() time.Time { return startTime },
		})
		if err == nil && db.Close() == nil && strings.Contains(log.String(), "WAL has a damaged record") {
			return image, true
		}
	}
	return aggregatorImage{}, false
}

// See journal/bugs/two-former-replicas-hide-a-majority-loss.md.
func TestTwoFormerReplicasHideNoMajorityLoss(t *testing.T) {
	catalog := getCatalogs()[5].Clone()
	catalog.Placement.Shards = []chain.Shard{{Replicas: []string{"a", "b", "c"}}, {Replicas: []string{"c", "d", "e"}}}
	w := newScriptedWorld(catalog)
	w.runScript("backup a b")
	w.moveShard(0, []string{"b", "c", "d"})
	w.moveShard(0, []string{"c", "d", "e"})
	w.runScript("connect g0 d; kill c; release g0; wait 2s")
	w.requireDescription(t, "g0: version 2, acked 2")
	w.loseMajority()
	w.runScript("kill g0; wipe d e; restore a b; start a b c; wait 5s; start d e; wait 20s")
	w.requireDescription(t)
}

// The disks and messages equal those of a restart before version 2, which must answer for an offline store.
func TestMajorityOfOldDisksAnswersItsVersionUntilTheGatewayReturns(t *testing.T) {
	w := newScriptedWorld(getCatalogs()[3])
	w.runScript("backup a b; kill c; release g0; wait 1s")
	w.requireDescription(t, "g0: version 2, acked 2")
	w.loseMajority()
	w.history[0].newest, w.history[0].shown = crdt.Head{}, crdt.Head{}
	w.runScript("kill g0; restore a b; start a b c; wait 5s")
	w.requireDescription(t, "a: holds 1, answers 1")
	w.runScript("start g0; wait 5s")
	if version := w.history[0].newest.Version; version < 2 {
		t.Errorf("the newest version is %d after the gateway's return, expected at least 2", version)
	}
}
