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

	columnDigests memo.Cache[[2]uint64]
	frameScopes   memo.Cache[*sums.Scope]
	clocks        memo.Cache[clock]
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

func (c *catalog) getColumnDigests(productCount int) [2]uint64 {
	var key [binary.MaxVarintLen64]byte
	return c.columnDigests.GetValue(binary.AppendUvarint(key[:0], uint64(productCount)), func() ([2]uint64, int) {
		numbers, departments := c.Columns.ComputeDigests(productCount)
		return [...]uint64{numbers, departments}, 0
	})
}

// catalogDigest describes all that one shard's sums depend on in a catalog. The sums are also valid under each later
// catalog that only adds stores and products, or changes names, cohorts and placement.
type catalogDigest struct {
	shard                    chain.ShardCode
	storeCount, productCount int
	stores                   uint64
	// columns holds the results of sums.Columns.ComputeDigests.
	columns            [2]uint64
	hasUnknownProducts bool
}

func (c *catalog) computeDigest(shard chain.ShardCode, snapshot *sums.Snapshot) catalogDigest {
	d := catalogDigest{shard: shard, storeCount: len(c.Shards[shard].Stores), productCount: len(c.Columns.Products)}
	d.stores, d.columns = c.listStoreDigests[shard]()[d.storeCount], c.getColumnDigests(d.productCount)
	d.hasUnknownProducts = snapshot.MayHaveUnknownProducts()
	return d
}

// digestSet has the digest of each catalog under which some of a view's sums were computed. It is immutable.
type digestSet struct {
	digests []catalogDigest
	lastFit atomic.Pointer[catalogFit]
}

// catalogFit says which sums are valid under a catalog.
type catalogFit struct {
	catalog *catalog
	// staleShards has those whose stores have changed.
	staleShards sums.Bitmap
	// hasDepartments implies hasColumns.
	hasColumns, hasDepartments bool
}

func (s *digestSet) copyWith(digests []catalogDigest) *digestSet {
	for _, digest := range digests {
		if !slices.Contains(s.digests, digest) {
			s = &digestSet{digests: append(slices.Clip(s.digests), digest)}
		}
	}
	return s
}

func (s *digestSet) getFit(c *catalog) *catalogFit {
	if fit := s.lastFit.Load(); fit != nil && fit.catalog == c {
		return fit
	}
	fit, productCount := &catalogFit{catalog: c, hasColumns: true, hasDepartments: true}, len(c.Columns.Products)
	for _, d := range s.digests {
		if int(d.shard) >= len(c.Shards) || d.storeCount > len(c.Shards[d.shard].Stores) ||
			c.listStoreDigests[d.shard]()[d.storeCount] != d.stores || d.hasUnknownProducts && d.productCount < productCount {
			fit.staleShards.Add(int(d.shard))
		}
		var columns [2]uint64
		if d.productCount <= productCount {
			columns = c.getColumnDigests(d.productCount)
		}
		fit.hasColumns = fit.hasColumns && d.productCount <= productCount && columns[0] == d.columns[0]
		fit.hasDepartments = fit.hasDepartments && fit.hasColumns && columns[1] == d.columns[1]
	}
	s.lastFit.Store(fit)
	return fit
}
