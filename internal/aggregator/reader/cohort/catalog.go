package cohort

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/memo"
)

// catalog holds what this package derives from one layout, each on its first use.
type catalog struct {
	*layout.Layout
	listCohorts func() []layout.Cohort
	// getMembership leaves out the cohorts that equal an earlier one.
	getMembership func() *membership
	// listStoreDigests holds, by shard, the digest of its first stores for each number of them.
	listStoreDigests []func() []uint64
	// listClosedCalendars returns those of the stores with a closed date.
	listClosedCalendars func() []*layout.Calendar

	columnHashes memo.Cache[[2]uint64]
	frameScopes  memo.Cache[*sums.Scope]
	clocks       memo.Cache[clock]
}

func getCatalog(l *layout.Layout) *catalog {
	if l.Cohorts.Load() == nil {
		c := &catalog{Layout: l, listCohorts: sync.OnceValue(l.ListCohorts)}
		c.getMembership, c.listClosedCalendars = sync.OnceValue(c.buildMembership), sync.OnceValue(c.findClosedCalendars)
		for shard := range l.Shards {
			c.listStoreDigests = append(c.listStoreDigests, sync.OnceValue(func() []uint64 { return c.hashStores(shard) }))
		}
		l.Cohorts.CompareAndSwap(nil, c)
	}
	return l.Cohorts.Load().(*catalog)
}

func (c *catalog) buildMembership() *membership {
	var distinct []layout.Cohort
	for _, cohort := range c.listCohorts() {
		isSame := func(other layout.Cohort) bool { return slices.Equal(other.Stores, cohort.Stores) }
		if !slices.ContainsFunc(distinct, isSame) {
			distinct = append(distinct, cohort)
		}
	}
	return newMembership(distinct, len(c.StoreLayouts))
}

func (c *catalog) findClosedCalendars() (calendars []*layout.Calendar) {
	for _, store := range c.StoreLayouts {
		if store.Closed != cell.MaxDay && !slices.Contains(calendars, store.Calendar) {
			calendars = append(calendars, store.Calendar)
		}
	}
	return calendars
}

func (c *catalog) hashStores(shard int) []uint64 {
	schema := c.Shards[shard].Schema
	settings := fmt.Append(nil, schema.LateWindow, schema.HourlyRetentionDays, schema.FirstRetainedDay)
	digests := []uint64{xxh3.Hash(settings)}
	for index, entry := range schema.Stores {
		store := *entry // A new field counts, unless it is cleared here.
		store.Named, store.Region, store.Attributes, store.Weight, store.HasSimilarID = chain.Named{}, 0, nil, 0, false
		store.Lanes, store.LaneEdits, store.GatewayHosts, store.TillsRetry = nil, nil, nil, false
		store.FormerRegions, store.OwnClosures = nil, nil // Closures and WeeklyClosures have their effect.
		encoded, _ := json.Marshal(&store)                // The catalog is stored in this form.
		digests = append(digests, xxh3.HashSeed(encoded, digests[index]))
	}
	return digests
}

func (c *catalog) getColumnHashes(productCount int) [2]uint64 {
	var key [binary.MaxVarintLen64]byte
	return c.columnHashes.GetValue(binary.AppendUvarint(key[:0], uint64(productCount)), func() ([2]uint64, int) {
		numbers, departments := c.Columns.ComputeDigests(productCount)
		return [...]uint64{numbers, departments}, 0
	})
}

// storeDigest describes all that one shard's sums depend on in a catalog, apart from the columns. The zero value stands
// for sums without any store.
type storeDigest struct {
	storeCount int
	hash       uint64
}

func (c *catalog) getStoreDigest(shard chain.ShardCode) storeDigest {
	count := len(c.Shards[shard].Stores)
	return storeDigest{count, c.listStoreDigests[shard]()[count]}
}

// hasStores reports whether sums with d are valid under c, which may have added stores, or changed names, cohorts and
// placement.
func (c *catalog) hasStores(shard chain.ShardCode, d storeDigest) bool {
	return int(shard) < len(c.Shards) && d.storeCount <= len(c.Shards[shard].Stores) &&
		c.listStoreDigests[shard]()[d.storeCount] == d.hash
}

// columnDigest describes the columns under which some sums were computed.
type columnDigest struct {
	productCount int
	// hashes holds the results of sums.Columns.ComputeDigests.
	hashes             [2]uint64
	hasUnknownProducts bool
}

func (c *catalog) getColumnDigest(snapshot *sums.Snapshot) columnDigest {
	count := len(c.Columns.Products)
	return columnDigest{count, c.getColumnHashes(count), snapshot.MayHaveUnknownProducts()}
}

// columnSet has the digest of each part of a view's sums. It is immutable.
type columnSet struct {
	digests []columnDigest
	lastFit atomic.Pointer[columnFit]
}

// columnFit says which columns are valid under a catalog. hasDepartments implies hasProducts.
type columnFit struct {
	columns                     *sums.Columns
	hasProducts, hasDepartments bool
}

func (s *columnSet) copyWith(digests []columnDigest) *columnSet {
	for _, digest := range digests {
		if !slices.Contains(s.digests, digest) {
			s = &columnSet{digests: append(slices.Clip(s.digests), digest)}
		}
	}
	return s
}

func (s *columnSet) getFit(c *catalog) *columnFit {
	if fit := s.lastFit.Load(); fit != nil && fit.columns == c.Columns {
		return fit
	}
	fit := &columnFit{columns: c.Columns, hasProducts: true, hasDepartments: true}
	for _, d := range s.digests {
		addedCount := len(c.Columns.Products) - d.productCount
		hashes := c.getColumnHashes(min(d.productCount, len(c.Columns.Products)))
		fit.hasProducts = fit.hasProducts && hashes[0] == d.hashes[0] &&
			(addedCount == 0 || addedCount > 0 && !d.hasUnknownProducts)
		fit.hasDepartments = fit.hasDepartments && fit.hasProducts && hashes[1] == d.hashes[1]
	}
	s.lastFit.Store(fit)
	return fit
}
