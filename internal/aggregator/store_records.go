package aggregator

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/pki"
)

const storeRecordInterval = time.Second

// storeRecorder keeps the pki.StoreRecord of each store in the node's bundle. No ack waits for it.
type storeRecorder struct {
	node    *Node
	records map[string]pki.StoreRecord
	isDirty bool
	warning rate.Sometimes
	// lostIDs has the stores that were lost at the last updateRecords.
	lostIDs atomic.Pointer[[]string]
}

// openStoreRecorder saves the epochs that a restore has promised, before the node can grant a later one.
func openStoreRecorder(n *Node) (*storeRecorder, error) {
	records, err := n.config.Bundle.ReadStoreRecords()
	if err != nil {
		return nil, err
	}
	r := &storeRecorder{node: n, records: records, warning: rate.Sometimes{Interval: time.Hour}}
	for _, store := range n.GetCatalog().Stores {
		state, record := n.db.GetRecord(store.Code), records[store.ID]
		if crdt.IsRestored(state.Summary.GetEpoch(), state.Promise.Epoch) && state.Promise.Epoch > record.RestoredEpoch {
			record.RestoredEpoch = state.Promise.Epoch
			records[store.ID], r.isDirty = record, true
		}
	}
	r.updateRecords()
	return r, nil
}

func (r *storeRecorder) runUpdates(ctx context.Context) {
	ticks := time.Tick(storeRecordInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			r.updateRecords()
		}
	}
}

// updateRecords marks each store that has a state, unless it was removed without sales and must leave no trace.
func (r *storeRecorder) updateRecords() {
	n := r.node
	for _, store := range n.GetCatalog().Stores {
		record, isExpected := r.records[store.ID], !store.Removed || store.HasHistory
		if record.HasSynced != isExpected && n.db.GetRecord(store.Code).Summary.GetVersion() > 0 {
			record.HasSynced = isExpected
			r.records[store.ID], r.isDirty = record, true
		}
	}
	var syncedIDs []string
	for id, record := range r.records {
		if record.HasSynced {
			syncedIDs = append(syncedIDs, id)
		}
	}
	r.lostIDs.Store(new(r.selectMissingStores(syncedIDs)))
	if !r.isDirty {
		return
	}
	err := n.config.Bundle.SaveStoreRecords(r.records)
	r.isDirty = err != nil
	if err != nil {
		r.warning.Do(func() {
			n.config.Logger.Warn("cannot save "+pki.StoreRecordsFile+" in the bundle; make --bundle writable", "error", err)
		})
	}
}

// listLostStores returns the ids of the stores that have synced and are still missing. It is safe for concurrent use.
func (r *storeRecorder) listLostStores() []string { return r.selectMissingStores(*r.lostIDs.Load()) }

// selectMissingStores returns, sorted, those of candidateIDs that the node's catalog or its own shards lack.
func (r *storeRecorder) selectMissingStores(candidateIDs []string) (ids []string) {
	n, active := r.node, r.node.active.Load()
	isHeld := make([]bool, len(active.catalog.Placement.Shards))
	for code, shard := range active.catalog.Placement.Shards {
		isHeld[code] = slices.Contains(shard.Replicas, n.GetID())
	}
	for _, id := range candidateIDs {
		code, isKnown := active.index.Stores[id]
		if !isKnown || isHeld[active.catalog.Stores[code].Shard] && n.db.GetRecord(code).Summary.GetVersion() == 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
