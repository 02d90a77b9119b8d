package cohort

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

// An edit of a store's dates, closures or hours changes a shard's sums without a cut, so no frame has that change. A
// view therefore records the stores' digest of each shard. Wherever that changes between two frames, or after the last,
// a replica computes the difference at that cut. Sums are additive, so the view follows later frames meanwhile.

const (
	// patchTimeout is how long a view tries to load a patch before it drops the shard. A replica keeps a cut for 2 s.
	patchTimeout = 3 * time.Second
	// A node keeps up to maxCatalogCount catalogs, each for catalogLifetime after the next one has replaced it.
	maxCatalogCount = 4
	catalogLifetime = 30 * time.Second
	// maxPatchLoadCount is the number of patches that a node loads at once.
	maxPatchLoadCount = 4
)

var errUnknownCatalog = errors.New("the replica does not have the catalog of a patch")

// patch names the sums of a shard at a cut with the stores' digest next, minus those with base.
type patch struct {
	shard      chain.ShardCode
	cut        cut.ID
	base, next storeDigest
	deadline   time.Time
}

// addPatch records that the view lacks a patch at its cut of shard. It changes a view that is not yet shared.
func (v *View) addPatch(shard chain.ShardCode, base, next storeDigest) {
	v.patches = append(slices.Clip(v.patches), &patch{shard, v.cuts[shard], base, next, time.Now().Add(patchTimeout)})
	v.dropLayers()
	v.requestCompletion()
}

// isComplete reports whether the view has all of a shard's sums under c, unless it has dropped that shard.
func (v *View) isComplete(shard chain.ShardCode, c *catalog) bool {
	s := v.getStamp(shard)
	return s != nil && c.hasStores(shard, s.stores) &&
		!slices.ContainsFunc(v.patches, func(p *patch) bool { return p.shard == shard })
}

func (v *View) hasCompleteShards(c *catalog) bool {
	for shard := range chain.ShardCode(len(c.Shards)) {
		if len(c.Shards[shard].Stores) > 0 && !v.isComplete(shard, c) {
			return false
		}
	}
	return true
}

// adoptCatalog gives v, which is not yet shared, the shards and the stores of c. cuts has those of the last frames.
func (v *View) adoptCatalog(c *catalog, cuts []cut.ID) {
	for shard := range chain.ShardCode(min(len(c.Shards), len(cuts))) {
		var next stamp
		if old := v.getStamp(shard); old != nil {
			next = *old
			if v.cuts[shard] == (cut.ID{}) || c.hasStores(shard, old.stores) || old.revision > c.Catalog.Revision {
				continue
			}
		} else if cuts[shard] == (cut.ID{}) {
			continue
		}
		base := next.stores
		next.stores, next.revision = c.getStoreDigest(shard), c.Catalog.Revision
		v.setShard(shard, cuts[shard], next)
		v.addPatch(shard, base, next.stores)
	}
}

// loadPatches brings the view in slot to the node's catalog.
func (p *Part) loadPatches(ctx context.Context, owners reader.Owners, slot int) error {
	c := p.getCatalog()
	if v := p.views[slot].Load(); len(v.patches) == 0 && v.hasCompleteShards(c) {
		return nil
	}
	for shard := range chain.ShardCode(len(c.Shards)) {
		c.getStoreDigest(shard) // The mutex is not held for that.
	}
	c.listCohorts()
	p.editView(slot, func(v *View) { v.adoptCatalog(c, p.cuts) })
	v := p.views[slot].Load()
	var loads errgroup.Group
	loads.SetLimit(maxPatchLoadCount)
	for _, missing := range v.patches {
		loads.Go(func() error {
			s, err := missing.loadSection(ctx, owners, c, &v.scope)
			p.editView(slot, func(current *View) { current.finishPatch(missing, s) })
			return err
		})
	}
	return loads.Wait()
}

// loadSection returns nil with an error.
func (p *patch) loadSection(
	ctx context.Context, owners reader.Owners, c *catalog, scope *sums.Scope,
) (*section, error) {
	request := appendStoreDigests(appendScope([]byte{patchRequest}, scope), p.base, p.next)
	reply, err := owners.Load(ctx, []chain.ShardCode{p.shard}, []cut.ID{p.cut}, request)
	if err != nil {
		return nil, err
	}
	s, _, err := decodeSection(p.shard, reply)
	if err != nil {
		return nil, err
	}
	s.catalog = c
	return s, nil
}

// finishPatch adds s, which is nil after a failure, to a view that is not yet shared, if that lacks p.
func (v *View) finishPatch(p *patch, s *section) {
	switch index := slices.Index(v.patches, p); {
	case index >= 0 && s != nil:
		v.patches = slices.Delete(slices.Clone(v.patches), index, index+1)
		if last := v.stamps[p.shard]; v.cuts[p.shard] == p.cut && last.stores == p.next {
			next := s.stamp
			next.stores, next.revision = last.stores, last.revision
			v.setShard(p.shard, p.cut, next)
		}
		v.addSection(s)
	case index >= 0 && time.Now().After(p.deadline):
		v.dropShard(p.shard)
	}
}

// servePatch answers a patchRequest with its section.
func (p *Part) servePatch(owned *reader.OwnedCut, d *decoder) ([]byte, error) {
	scope, digests := d.readScope(), [...]storeDigest{d.readStoreDigest(), d.readStoreDigest()}
	if err := d.finish(); err != nil {
		return nil, err
	}
	var states [len(digests)]*shardState
	for index, digest := range digests {
		isEmpty, edited := digest == storeDigest{}, *owned
		if !isEmpty && !getCatalog(owned.Layout).hasStores(owned.Cut.Shard, digest) {
			earlier := p.catalogs.findCatalog(owned.Cut.Shard, digest)
			if earlier == nil {
				return nil, errUnknownCatalog
			}
			edited.Sums = owned.GetEarlierSums(earlier.Layout)
		}
		state, err := newShardState(&edited)
		if err != nil {
			return nil, err
		}
		if isEmpty {
			state.Excluded = sums.AppendFirstIndexes(nil, len(state.Schema.Stores))
		} else if index == 0 && state.dependsOnExpiry(&scope) {
			return nil, errExpiredPairs
		}
		states[index] = state
	}
	return appendSection(nil, states[0], states[1], &scope)
}

// recentCatalogs holds the node's last catalogs, the newest last. It is safe for concurrent use.
type recentCatalogs struct {
	mutex    sync.Mutex
	catalogs []*catalog
	editTime time.Time
}

// getCatalog returns the node's current catalog, and records it among the recent ones.
func (p *Part) getCatalog() *catalog {
	c, r := getCatalog(p.options.GetLayout()), &p.catalogs
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keptCount := maxCatalogCount
	if !slices.Contains(r.catalogs, c) {
		r.catalogs, r.editTime = append(r.catalogs, c), time.Now()
	} else if len(r.catalogs) > 1 && time.Since(r.editTime) > catalogLifetime {
		keptCount = 1
	}
	r.catalogs = slices.Delete(r.catalogs, 0, max(0, len(r.catalogs)-keptCount))
	return c
}

// findCatalog returns a catalog under which a shard's sums have digest, or nil.
func (r *recentCatalogs) findCatalog(shard chain.ShardCode, digest storeDigest) *catalog {
	r.mutex.Lock()
	catalogs := slices.Clone(r.catalogs)
	r.mutex.Unlock()
	for _, c := range catalogs {
		if c.hasStores(shard, digest) {
			return c
		}
	}
	return nil
}
