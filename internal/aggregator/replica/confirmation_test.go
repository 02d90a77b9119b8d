package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// probeRecorder keeps the peers that have been probed since the last replyToProbes.
type probeRecorder struct {
	*repairFixture
	probedIDs  []string
	probeCount int
}

func (r *probeRecorder) Send(nodeID string, _ wire.Priority, message *wire.PeerMessage) {
	if message.GetProbe() != nil {
		r.probedIDs, r.probeCount = append(r.probedIDs, nodeID), r.probeCount+1
	}
}

func (r *probeRecorder) replyToProbes() {
	ids := r.probedIDs
	r.probedIDs = nil
	for _, id := range ids {
		r.receiveReply(id, nil)
	}
}

func TestConfirmationsOf48MembersShareTheirProbes(t *testing.T) {
	r := &probeRecorder{repairFixture: newRepairFixture(t, 1)}
	catalog := r.node.catalog.Clone()
	for group := range 15 {
		ids := []string{fmt.Sprint("x", group), fmt.Sprint("y", group), fmt.Sprint("z", group)}
		catalog.Placement.Shards = append(catalog.Placement.Shards, chain.Shard{Replicas: ids})
		for _, id := range ids {
			catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{ID: id})
		}
	}
	r.node.Network = r
	r.node.loadCatalog(catalog, 1, nil)
	r.replyToProbes()
	const requestCount = 1000
	confirmedCount := 0
	r.probeCount = 0
	for index := range requestCount + 20 {
		if index < requestCount {
			r.node.ConfirmCatalog(func(isConfirmed bool) {
				if isConfirmed {
					confirmedCount++
				}
			})
		}
		r.advanceTime(time.Millisecond)
		r.replyToProbes()
	}
	// The two fellow replicas get a probe for each request, as for a read barrier.
	if maxCount := 4100 + 2*requestCount; confirmedCount != requestCount || r.probeCount > maxCount {
		t.Errorf("%d confirmations took %d probes; expected %d, and at most %d",
			confirmedCount, r.probeCount, requestCount, maxCount)
	}
}

// An old disk and two nodes that have missed an edit are a ready quorum of the shards that they share.
func TestNodeWithAnUnrecoveredCatalogTrustsNoNewStore(t *testing.T) {
	for _, isRecovered := range []bool{false, true} {
		f := newRepairFixture(t, 1)
		f.node.hasMergedCatalog, f.node.catalog.Format = isRecovered, chain.SignedFormat
		next := f.node.catalog.Clone()
		next.Stores = append(next.Stores, chain.Store{Code: 1})
		f.node.discardReport(f.node.getPeer("c")) // The store cannot recover in the ordinary way.
		f.node.SetCatalog(next, 1)
		if isReady := f.node.stores[1].local.isReady; isReady != isRecovered {
			t.Errorf("isReady of the new store is %v, expected %v", isReady, isRecovered)
		}
	}
}

func TestNodeThatHasVotedForOtherMembersConfirmsNoCatalog(t *testing.T) {
	for _, isChanging := range []bool{false, true} {
		f := newRepairFixture(t, 1)
		f.node.hasMergedCatalog, f.node.IsChangingMembers = true, func() bool { return isChanging }
		isConfirmed := false
		f.node.ConfirmCatalog(func(result bool) { isConfirmed = result })
		f.advanceTime(time.Millisecond)
		f.receiveReply("b", nil)
		f.advanceTime(time.Millisecond)
		if isConfirmed == isChanging {
			t.Errorf("isChanging is %v, and isConfirmed is %v", isChanging, isConfirmed)
		}
	}
}
