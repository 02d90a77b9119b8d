package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// publicationTimeout bounds the wait for a cut that this replica has yet to publish. A quorum can confirm one first.
const publicationTimeout = 200 * time.Millisecond

// retentionTime covers the longest queue of bulk work, and a scan.
const retentionTime = 10 * time.Second

// ErrCutNotKept means that a replica has released a cut, has not published it, or has no sums of it under the layout.
var ErrCutNotKept = errors.New("the replica does not have the cut")

// keptCut is one published cut.
type keptCut struct {
	cut   *cut.Cut
	state *coverage.ShardState
	// retainedUntil is nil, or the time before which a release is deferred.
	retainedUntil atomic.Pointer[time.Time]
	// mutex orders the updates of sums.
	mutex sync.Mutex
	sums  atomic.Pointer[keptSums]
}

// keptSums is the outcome of comparing a keptCut with the shard's sums at one time.
type keptSums struct {
	examined *sums.Snapshot
	// owned is nil, or has the last sums that showed the cut.
	owned *OwnedCut
}

// keptCuts lists the cuts of each shard in the order of publication. Requests read it without a lock.
type keptCuts struct {
	mutex   sync.Mutex
	current atomic.Pointer[keptList]
}

// keptEntry repeats the id, so that a search reads no cut.
type keptEntry struct {
	id cut.ID
	*keptCut
}

// keptList is immutable. isReplaced is closed once it has a successor, if anyone waits for that.
type keptList struct {
	byShard    [][]keptEntry
	isReplaced chan struct{}
}

func (k *keptCuts) listCuts(shard chain.ShardCode) []keptEntry {
	if list := k.current.Load(); list != nil && int(shard) < len(list.byShard) {
		return list.byShard[shard]
	}
	return nil
}

func (k *keptCuts) findCut(shard chain.ShardCode, id cut.ID) *keptCut {
	for _, kept := range slices.Backward(k.listCuts(shard)) {
		if kept.id == id {
			return kept.keptCut
		}
	}
	return nil
}

// replaceCut takes removed from the cuts of shard, and appends added. Either may be nil.
func (k *keptCuts) replaceCut(shard chain.ShardCode, removed, added *keptCut) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	cuts := slices.DeleteFunc(slices.Clone(k.listCuts(shard)), func(e keptEntry) bool { return e.keptCut == removed })
	if added != nil {
		cuts = append(cuts, keptEntry{added.cut.ID, added})
	}
	old, next := cmp.Or(k.current.Load(), &keptList{}), &keptList{}
	next.byShard = make([][]keptEntry, max(len(old.byShard), int(shard)+1))
	copy(next.byShard, old.byShard)
	next.byShard[shard] = cuts
	k.current.Store(next)
	if old.isReplaced != nil {
		close(old.isReplaced)
	}
}

// watchChanges returns a channel that the next change closes.
func (k *keptCuts) watchChanges() <-chan struct{} {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.current.CompareAndSwap(nil, &keptList{})
	list := k.current.Load()
	if list.isReplaced == nil {
		list.isReplaced = make(chan struct{})
	}
	return list.isReplaced
}

// KeepCut implements cut.Data.
func (r *Reader) KeepCut(c *cut.Cut) error {
	cells := r.node.GetSnapshot(c.Shard)
	if cells == nil {
		return fmt.Errorf("storage does not have shard %d", c.Shard)
	}
	for index, code := range cells.GetStoreCodes()[:min(len(c.Stores), len(cells.GetStoreCodes()))] {
		if c.Stores[index].Store != code {
			return fmt.Errorf("store index %d of shard %d has code %d, and %d in the cut",
				index, c.Shard, code, c.Stores[index].Store)
		}
	}
	var previous *coverage.ShardState
	if cuts := r.kept.listCuts(c.Shard); len(cuts) > 0 {
		previous = cuts[len(cuts)-1].state
	}
	kept := &keptCut{cut: c, state: coverage.NewShardState(c, cells, previous)}
	r.node.AdvanceSums(c.Shard)
	r.refreshSums(r.node.GetLayout(), kept)
	r.kept.replaceCut(c.Shard, r.kept.findCut(c.Shard, c.ID), kept)
	return nil
}

// ReleaseCut implements cut.Data.
func (r *Reader) ReleaseCut(c *cut.Cut) {
	kept := r.kept.findCut(c.Shard, c.ID)
	if kept == nil {
		return
	}
	release := func() { r.kept.replaceCut(c.Shard, kept, nil) }
	if end := kept.retainedUntil.Load(); end != nil && time.Now().Before(*end) {
		time.AfterFunc(time.Until(*end), release)
	} else {
		release()
	}
}

// RetainCut defers the release of a cut, so that it outlasts a long scan and serves the batch's next round. It has no
// effect on a release that is already deferred.
func (r *Reader) RetainCut(shard chain.ShardCode, id cut.ID) {
	if kept := r.kept.findCut(shard, id); kept != nil {
		kept.retainedUntil.Store(new(time.Now().Add(retentionTime)))
	}
}

// getOwnedCut returns nil unless kept has sums under l.
func (r *Reader) getOwnedCut(l *layout.Layout, kept *keptCut) *OwnedCut {
	if owned := r.refreshSums(l, kept); owned != nil && owned.Layout == l {
		return owned
	}
	return nil
}

// refreshSums returns the last sums of kept under any layout, or nil. It takes the shard's current ones whenever they
// show the cut: an idle shard keeps its cut forever, while builds, checkpoints and new catalogs replace its sums.
func (r *Reader) refreshSums(l *layout.Layout, kept *keptCut) *OwnedCut {
	current, last := r.node.GetSums(l, kept.cut.Shard), kept.sums.Load()
	if current != nil && (last == nil || last.examined != current) {
		last = r.examineSums(l, kept)
	}
	if last == nil {
		return nil
	}
	return last.owned
}

func (r *Reader) examineSums(l *layout.Layout, kept *keptCut) *keptSums {
	kept.mutex.Lock()
	defer kept.mutex.Unlock()
	current, last := r.node.GetSums(l, kept.cut.Shard), kept.sums.Load()
	if current == nil || last != nil && last.examined == current {
		return last
	}
	next := &keptSums{examined: current}
	if kept.state.IsShownBy(current.Cells) {
		next.owned = &OwnedCut{Cut: kept.cut, Layout: l, Sums: addConflictGaps(current, kept.state), State: kept.state}
	} else if last != nil {
		next.owned = last.owned
	}
	kept.sums.Store(next)
	return next
}

// GetEarlierSums returns the sums of c under the stores' entries of an earlier layout.
func (c *OwnedCut) GetEarlierSums(earlier *layout.Layout) *sums.Snapshot {
	return addConflictGaps(c.Sums.CopyWithStores(earlier.Shards[c.Cut.Shard].Schema), c.State)
}

// addConflictGaps adds the gaps that no summary has yet.
func addConflictGaps(snapshot *sums.Snapshot, state *coverage.ShardState) *sums.Snapshot {
	for index := range snapshot.Schema.Stores {
		if store := state.GetStore(index); store.HasConflict {
			days := store.Conflict
			gap := &wire.Gap{First: int32(days.First), Last: int32(days.Last), Reason: wire.Gap_SECOND_GATEWAY}
			snapshot = snapshot.CopyWithGap(index, gap)
		}
	}
	return snapshot
}

// RefreshCuts lets the cuts of shard release the sums that have been replaced without a new version.
func (r *Reader) RefreshCuts(l *layout.Layout, shard chain.ShardCode) {
	for _, kept := range r.kept.listCuts(shard) {
		r.refreshSums(l, kept.keptCut)
	}
}

// IsKept reports whether AwaitCut would not wait for a publication.
func (r *Reader) IsKept(shard chain.ShardCode, id cut.ID) bool {
	return r.kept.findCut(shard, id) != nil
}

// AwaitCut returns this replica's data of one cut under l, or ErrCutNotKept.
func (r *Reader) AwaitCut(ctx context.Context, l *layout.Layout, shard chain.ShardCode, id cut.ID) (*OwnedCut, error) {
	kept := r.kept.findCut(shard, id)
	if kept == nil {
		kept = r.awaitPublication(ctx, shard, id)
	}
	if kept != nil {
		if owned := r.getOwnedCut(l, kept); owned != nil {
			return owned, nil
		}
	}
	return nil, errors.Join(ErrCutNotKept, ctx.Err())
}

// awaitPublication returns nil after a timeout, and at once if storage has passed the cut.
func (r *Reader) awaitPublication(ctx context.Context, shard chain.ShardCode, id cut.ID) *keptCut {
	timer := time.NewTimer(publicationTimeout)
	defer timer.Stop()
	for {
		isChanged := r.kept.watchChanges()
		isLater := func(other keptEntry) bool { return other.cut.Covers(id) }
		if kept := r.kept.findCut(shard, id); kept != nil || slices.ContainsFunc(r.kept.listCuts(shard), isLater) {
			return r.kept.findCut(shard, id)
		}
		select {
		case <-isChanged:
		case <-timer.C:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}
