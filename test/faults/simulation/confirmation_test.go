package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// getAcknowledgedRevision returns the last revision that a majority of the members has installed, or acknowledged if
// that is later. A lost disk does not undo an acknowledgement.
func (w *world) getAcknowledgedRevision(acknowledged uint64) uint64 {
	memberIDs := w.catalog.ListRegisterMembers()
	for revision := w.catalog.Revision; revision > acknowledged; revision-- {
		count := 0
		for _, id := range memberIDs {
			if w.getAggregator(id).catalog.Revision >= revision {
				count++
			}
		}
		if 2*count > len(memberIDs) {
			return revision
		}
	}
	return acknowledged
}

// splitCluster separates a random set of nodes from the others.
func (w *world) splitCluster() bool {
	order, until := w.random.Perm(len(w.aggregators)), w.now+w.drawDuration(5*time.Second)
	sideCount := 1 + w.random.IntN(3)
	w.recordEvent("partition", order[:sideCount])
	for _, index := range order[:sideCount] {
		for _, otherIndex := range order[sideCount:] {
			w.cutLink(w.aggregators[index].id, w.aggregators[otherIndex].id, until)
		}
	}
	return !w.isHealed
}

// isolateWithOutdatedNodes lets a reach only the nodes that lack revision, if there are any.
func (w *world) isolateWithOutdatedNodes(a *aggregator, revision uint64) {
	isOutdated := func(other *aggregator) bool { return other.catalog.Revision < revision }
	if !slices.ContainsFunc(w.aggregators, isOutdated) {
		return
	}
	clear(w.cutUntil)
	for _, inside := range w.aggregators {
		for _, outside := range w.aggregators {
			if (inside == a || isOutdated(inside)) && outside != a && !isOutdated(outside) {
				w.cutLink(inside.id, outside.id, w.now+4*time.Second)
			}
		}
	}
	a.backup.catalog = w.aggregators[slices.IndexFunc(w.aggregators, isOutdated)].catalog
}

func runConfirmationSeed(seed uint64) *scheduler {
	catalog := buildTwoGroupCatalog()
	catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{ID: "g", SyncAddress: "g.invalid:7400"})
	if seed%2 == 0 { // Five members and two spares.
		catalog.Placement.Shards[1].Replicas = []string{"c", "d", "e"}
	}
	w := newWorld(rand.New(rand.NewPCG(seed, 10)), catalog, true)
	w.drawNetworkRates()
	var acknowledged uint64
	var reverted *aggregator // Until it has confirmed its catalog.
	w.scheduleRepeatedly(2*time.Second, w.editCatalog)
	w.scheduleRepeatedly(4*time.Second, w.splitCluster)
	w.scheduleRepeatedly(3*time.Second, func() bool {
		if a := w.drawAggregator(); reverted == nil && !w.isHealed {
			acknowledged, reverted = w.getAcknowledgedRevision(acknowledged), a
			w.isolateWithOutdatedNodes(a, acknowledged)
			w.loseDisk(a, false)
		}
		return true
	})
	w.scheduleRepeatedly(50*time.Millisecond, func() bool {
		acknowledged = w.getAcknowledgedRevision(acknowledged)
		expected, p := acknowledged, w.drawAggregator().process
		p.runStep(func() {
			p.node.ConfirmCatalog(func(isConfirmed bool) {
				if !isConfirmed {
					w.recordEvent("confirmation refused")
					return
				}
				w.recordEvent("confirmation")
				if p.catalog.Revision < expected {
					w.reportFailure("%s confirms revision %d after %d was acknowledged", p.id, p.catalog.Revision, expected)
				} else if p.aggregator == reverted && !p.hasLostData {
					reverted = nil
				}
			})
		})
		return true
	})
	w.runUntil(15 * time.Second)
	w.healFaults()
	w.runUntilConverged()
	w.runUntil(w.now + 3*time.Second)
	refusedCount := w.counts["confirmation refused"]
	w.drawAggregator().process = nil
	w.runUntil(w.now + 2*time.Second)
	if w.counts["confirmation refused"] > refusedCount {
		w.reportFailure("a confirmation fails beside one dead node")
	}
	return w.scheduler
}

func TestNoConfirmedCatalogPredatesAnAcknowledgedEdit(t *testing.T) {
	runFewerSeeds(t, runConfirmationSeed, "confirmation", "confirmation refused", "catalog edited", "aggregator old disk")
}
