package simulation

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// The checks in this file read the disks. They find a missing copy at once; a wrong answer would need further faults.

// listHolders returns the aggregators among ids that satisfy isHolder, or are still recovering lost data.
func (w *world) listHolders(ids []string, isHolder func(*aggregator) bool) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		a := w.getAggregator(id)
		return !a.hasLostData && !isHolder(a)
	})
}

func matchHead(store chain.StoreCode, head crdt.Head) func(*aggregator) bool {
	return func(a *aggregator) bool { return !crdt.GetHead(a.durable[store]).Less(head) }
}

// checkDurability requires a majority of each replica set to hold the newest decided state.
func (w *world) checkDurability() {
	for store := range chain.StoreCode(storeCount) {
		code, newest := w.catalog.Stores[store].Shard, w.history[store].newest
		replicas, isHolder := w.catalog.Placement.Shards[code].Replicas, matchHead(store, newest)
		if w.hasSkippedMove[code] {
			continue
		}
		if holders := w.listHolders(replicas, isHolder); 2*len(holders) <= len(replicas) {
			w.reportFailure("store %d: %+v is decided, but of %v only %v hold it", store, newest, replicas, holders)
		}
		// A restarted member trusts a saved in-sync set. So a state that its saver lacks needs a quorum inside the set.
		for _, id := range replicas {
			a := w.getAggregator(id)
			inSync := a.getSavedSet(code)
			isTrusted := inSync != nil && !a.hasLostData && !w.catalog.GetAggregator(id).Lost
			if isTrusted && !isHolder(a) && 2*len(w.listHolders(inSync, isHolder)) <= len(replicas) {
				w.reportFailure("store %d: %+v is decided outside the in-sync set %v that %s has saved", store, newest, inSync, id)
			}
		}
	}
}

// checkDeletion requires a majority of a shard's owners to hold each decided state that p is about to delete. Those are
// the replicas under the catalog of p or, if they have since handed the shard on, under a later one.
func (w *world) checkDeletion(p *process, code chain.ShardCode) {
	for store := range chain.StoreCode(storeCount) {
		deleted := crdt.GetHead(p.durable[store])
		if p.catalog.Stores[store].Shard != code || p.durable[store] == nil {
			continue
		}
		w.recordEvent("shard deleted", p.id, code, deleted)
		if newest := w.history[store].newest; newest.Less(deleted) {
			deleted = newest
		}
		isHeld := func(catalog *chain.Catalog) bool {
			replicas := catalog.Placement.Shards[code].Replicas
			return 2*len(w.listHolders(replicas, matchHead(store, deleted))) > len(replicas)
		}
		if !isHeld(p.catalog) && !isHeld(w.catalog) {
			w.reportFailure("store %d: %s deletes the decided %+v, which no majority of its owners holds", store, p.id, deleted)
		}
	}
}

func (a *aggregator) getSavedSet(shard chain.ShardCode) []string {
	for _, exclusion := range a.savedState.GetExclusions() {
		if exclusion.Shard == shard {
			return exclusion.Saved
		}
	}
	return nil
}

// checkConfirmation requires an ack or a confirmed conflict, when it is sent, to be on a majority of the replicas and,
// during a move, on a majority of the next replicas too.
func (w *world) checkConfirmation(store chain.StoreCode, c *connection, message *wire.AggregatorMessage) {
	var isHolder func(*aggregator) bool
	switch {
	case c.process.catalog != w.catalog:
		return // A replica of an earlier placement may have dropped the shard since its last report.
	case message.GetAck() > 0 && message.GetAck() == c.lastPush.GetVersion():
		isHolder = matchHead(store, crdt.GetHead(c.lastPush))
	case message.GetConflictSaved():
		isHolder = func(a *aggregator) bool { return a.savedState.GetConflicts()[store] != nil }
	default:
		return
	}
	shard := w.catalog.Placement.Shards[w.catalog.Stores[store].Shard]
	for _, replicas := range [][]string{shard.Replicas, shard.Next} {
		if holders := w.listHolders(replicas, isHolder); replicas != nil && 2*len(holders) <= len(replicas) {
			w.reportFailure("store %d: %s sends %v, but of %v only %v hold it", store, c.target.id, message, replicas, holders)
		}
	}
}
