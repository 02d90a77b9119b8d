package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// addRestorePromises returns image with the promises that storesum restore gives a backup, if no time has passed.
func (w *world) addRestorePromises(image aggregatorImage) aggregatorImage {
	restored := newDisk(w, image.files)
	db, err := storage.OpenDirectory(restored, storage.Options{
		Catalog: image.catalog, DisableWorkers: true, Limits: storage.Limits{WALFileBytes: 4096},
		GetTime: func() time.Time { return startTime },
	})
	for store := chain.StoreCode(0); err == nil && store < storeCount; store++ {
		err = db.StagePromise(store, crdt.Promise{Epoch: db.GetRecord(store).Summary.GetEpoch() + crdt.RestoreMargin})
	}
	if err != nil || db.Sync() != nil {
		w.reportFailure("cannot restore the backup: %v", err)
	}
	return aggregatorImage{catalog: image.catalog, files: restored.CopyFiles()}
}

// syncGateways acks a new version of each store, after a restart of some gateways, which raises their epochs.
func (w *world) syncGateways() {
	clear(w.cutUntil)
	for _, g := range w.gateways {
		if w.random.IntN(2) == 0 {
			g.stopProcess()
			g.startProcess()
		}
		g.disk.releaseVersion()
		g.sendNextRequest()
	}
	w.runUntilConverged()
}

// replaceDisks restarts each of aggregators on image, and leaves no gateway reachable.
func (w *world) replaceDisks(event string, image aggregatorImage, aggregators ...*aggregator) {
	w.loseMajority()
	for _, h := range w.history {
		clear(h.claimants) // A cellSource saves no epoch, so it can claim a lost one again.
	}
	for _, a := range w.aggregators {
		w.cutGateways(a, time.Hour)
	}
	for _, a := range aggregators {
		a.hasLostData = true
		a.replaceDisk(image)
		w.crashAggregator(event, a)
	}
	w.runUntil(w.now + 10*time.Second)
}

// runRepeatedLossSeed takes a backup, and recovers from some majority losses. A majority or all of the replicas then
// get empty disks or the backup. Afterward one replica, or a former one, returns on a disk that lacks the last acks.
func runRepeatedLossSeed(seed uint64) *scheduler {
	random := rand.New(rand.NewPCG(seed, 21))
	w := newWorld(random, getCatalogs()[3], true)
	w.runUntilConverged()
	former := w.aggregators[0]
	former.takeBackup()
	w.moveShard(0, w.catalog.Placement.Shards[1].Replicas)
	w.runUntilConverged()
	replicas := slices.Clone(w.aggregators[1:])
	shuffleReplicas := func() {
		random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	}
	emptyImage, backup := aggregatorImage{catalog: w.catalog}, w.addRestorePromises(replicas[0].copyDisk())
	survivorImage := replicas[2].copyDisk()
	for range []int{0, 0, 1, 1, 2, crdt.MaxLossCount + 2}[random.IntN(6)] {
		shuffleReplicas()
		w.replaceDisks("earlier majority loss", emptyImage, replicas[:2]...)
		survivorImage = replicas[2].copyDisk()
		w.syncGateways()
	}
	if random.IntN(2) == 0 { // Otherwise the survivor has missed every version since the last loss.
		survivorImage = replicas[2].copyDisk()
	}
	w.syncGateways()
	returning := []*aggregator{replicas[0], former}[random.IntN(2)]
	if returning != former {
		returning.takeBackup()
	}
	w.syncGateways()

	event, image, lost := "aggregator empty disk", emptyImage, replicas[:2+random.IntN(2)]
	if random.IntN(2) == 0 {
		event, image = "central restore", backup
	}
	replicas[2].replaceDisk(survivorImage) // As if it had been down since.
	w.crashAggregator("aggregator killed", replicas[2])
	if event != "central restore" && len(lost) == len(replicas) {
		event = "total loss"
		for store, h := range w.history {
			w.lostVersions[store] = h.newest.Version
		}
	}
	w.replaceDisks(event, image, lost...)
	w.scheduleRepeatedly(300*time.Millisecond<<random.IntN(4), w.injectOutage)
	w.replaceDisks(map[bool]string{false: "aggregator old disk", true: "former replica returns"}[returning == former],
		returning.backup, returning)
	w.healFaults()
	w.syncGateways()
	return w.scheduler
}

func TestNoOldDiskEndsTheRefusalAfterRepeatedLosses(t *testing.T) {
	runFewerSeeds(t, runRepeatedLossSeed, "ack", "answer", "earlier majority loss", "central restore", "total loss",
		"aggregator empty disk", "aggregator old disk", "former replica returns")
}

// Replica c keeps running behind a partition, and misses the last ack. Its epoch is just above the promise with which a
// and b are then restored, as if it had seen the end of their loss.
func TestLaggingSurvivorEndsNoRestore(t *testing.T) {
	for name, lossCount := range map[string]int{"after majority losses": crdt.MaxLossCount + 1, "restored twice": 0} {
		t.Run(name, func(t *testing.T) {
			w := newScriptedWorld(getCatalogs()[3])
			w.runUntilConverged()
			replicas := w.aggregators[:3]
			backup := w.addRestorePromises(replicas[0].copyDisk())
			if lossCount == 0 {
				w.replaceDisks("central restore", backup, replicas...)
				w.syncGateways()
			}
			for range lossCount {
				w.replaceDisks("earlier majority loss", aggregatorImage{catalog: w.catalog}, replicas[:2]...)
				w.syncGateways()
			}
			w.runScript("cut c a b g0; connect g0 a; release g0; wait 1s; kill g0")
			w.replaceDisks("central restore", backup, replicas[:2]...)
			w.runScript("heal; wait 20s")
			description := w.describeStore()
			w.requireDescription(t)
			if strings.Count(description, "answers nothing") != len(replicas) {
				t.Fatalf("expected no answer:\n%s", description)
			}
		})
	}
}
