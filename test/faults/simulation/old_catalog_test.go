package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// nodeImage is one aggregator's disk under one revision.
type nodeImage struct {
	aggregator *aggregator
	image      aggregatorImage
}

func (w *world) releaseVersions() {
	for _, g := range w.gateways {
		g.disk.releaseVersion()
		g.sendNextRequest()
	}
}

// moveShard runs the move of a shard to next, and returns every disk under each of its two revisions.
func (w *world) moveShard(code int, next []string) (images []nodeImage) {
	type diskRevision struct {
		id       string
		revision uint64
	}
	isCopied := map[diskRevision]bool{}
	w.setShard(code, chain.Shard{Replicas: w.catalog.Placement.Shards[code].Replicas, Next: next})
	isBehind := func(a *aggregator) bool { return a.catalog != w.catalog }
	for deadline := w.now + healDuration; w.failure == nil; w.runUntil(w.events[0].time) {
		for _, a := range w.aggregators {
			if key := (diskRevision{a.id, a.catalog.Revision}); !isCopied[key] {
				isCopied[key], images = true, append(images, nodeImage{a, a.copyDisk()})
			}
		}
		if w.findMovingShard() < 0 && !slices.ContainsFunc(w.aggregators, isBehind) {
			break
		}
		if w.now > deadline {
			w.reportFailure("shard %d does not move to %v", code, next)
		}
	}
	return images
}

// runGrowthSeed grows a chain from one replica to three, and replaces one. It then restarts each node on disks of the
// earlier revisions, one at a time and while stores write. No link is cut, since a sole replica that meets no peer
// cannot tell that its disk is old.
func runGrowthSeed(seed uint64) *world {
	w := newWorld(rand.New(rand.NewPCG(seed, 1)), getCatalogs()[1], true)
	isWriting := true
	w.scheduleRepeatedly(time.Second, func() bool {
		if isWriting {
			w.releaseVersions()
		}
		return isWriting
	})
	w.runUntil(3 * time.Second)
	var images []nodeImage
	for _, step := range []int{0, 1, 0, 1, 0} {
		replicas := w.catalog.Placement.Shards[step].Replicas
		spares := slices.DeleteFunc(slices.Clone(w.aggregators), func(a *aggregator) bool {
			return slices.Contains(replicas, a.id)
		})
		next := append(slices.Clone(replicas), spares[w.random.IntN(len(spares))].id)
		images = append(images, w.moveShard(step, next[max(0, len(next)-3):])...)
	}
	// The first two are the sole replicas of the first revision.
	w.random.Shuffle(len(images)-2, func(i, j int) { images[i+2], images[j+2] = images[j+2], images[i+2] })
	for _, old := range images[:10] {
		a := old.aggregator
		if w.random.IntN(4) == 0 {
			old.image.files = nil
		}
		w.recordEvent("aggregator old disk", a.id, old.image.catalog.Revision)
		a.hasLostData = true
		a.replaceDisk(old.image)
		a.startProcess()
		for deadline := w.now + healDuration; a.hasLostData && w.failure == nil; w.runUntil(w.now + time.Second) {
			if w.now > deadline {
				w.reportFailure("%s does not recover from revision %d", a.id, old.image.catalog.Revision)
			}
		}
	}
	isWriting = false
	w.runUntilConverged()
	return w
}

func TestDiskOfAnyEarlierRevisionCatchesUp(t *testing.T) {
	for index := range *seedCount / 10 {
		if w := runGrowthSeed(*firstSeed + index); w.failure != nil {
			t.Errorf("seed %d: %v", *firstSeed+index, w.failure)
		}
	}
}
