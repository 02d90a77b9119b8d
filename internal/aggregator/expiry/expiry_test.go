package expiry

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
)

var seedCount = flag.Int("seeds", 20, "seeds of TestReplicasAgreeOnExpiredHours")

const (
	storeCount          = 3
	today      cell.Day = 20089
)

// cluster has three replicas of one shard.
type cluster struct {
	*testing.T
	catalog   *chain.Catalog
	replicas  map[string]*replica
	cells     [storeCount]map[cell.Key]cell.Values
	versions  [storeCount]uint64
	callCount int
}

type replica struct {
	*cluster
	Service
	id         string
	disk       *memfs.Directory
	isCutOff   bool
	clockError time.Duration
}

func (r *replica) GetID() string              { return r.id }
func (r *replica) GetCatalog() *chain.Catalog { return r.catalog }
func (*replica) IsPeerResponsive(string) bool { return true }

func (r *replica) CallPeer(ctx context.Context, nodeID string, request []byte) ([]byte, error) {
	r.callCount++
	if r.isCutOff || r.replicas[nodeID].isCutOff {
		return nil, errors.New("the link is cut")
	}
	return r.replicas[nodeID].WrapPeerHandler(nil)(ctx, request)
}

func (c *cluster) requireNoError(errs ...error) {
	c.Helper()
	if err := errors.Join(errs...); err != nil {
		c.Fatal(err)
	}
}

func newCluster(t *testing.T) *cluster {
	ids := []string{"a", "b", "c"}
	c := &cluster{T: t, replicas: map[string]*replica{}, catalog: &chain.Catalog{
		ChainID: "test", Revision: 1, Products: make([]chain.Product, 1), CorrectionWindowDays: 2, HourlyRetentionDays: 40,
		Privacy: chain.Privacy{MinShoppers: 10}, Placement: chain.Placement{Shards: []chain.Shard{{Replicas: ids}}},
	}}
	for code := range chain.StoreCode(storeCount) {
		c.catalog.Stores, c.cells[code] = append(c.catalog.Stores, chain.Store{Code: code}), map[cell.Key]cell.Values{}
	}
	for _, id := range ids {
		r := &replica{cluster: c, id: id, disk: memfs.New(nil)}
		r.Node, r.Logger, c.replicas[id] = r, slog.New(slog.DiscardHandler), r
		r.openStorage()
		t.Cleanup(func() { r.DB.Close() })
	}
	return c
}

func (r *replica) openStorage() {
	var err error
	r.DB, err = storage.OpenDirectory(r.disk, storage.Options{
		Catalog: r.catalog, DisableWorkers: true, Limits: storage.Limits{WALFileBytes: 64 << 10},
		GetTime: func() time.Time { return today.Time().Add(r.clockError) },
	})
	r.requireNoError(err)
	for code := range chain.StoreCode(storeCount) {
		r.publishStore(code)
	}
}

func (r *replica) publishStore(code chain.StoreCode) {
	if summary := r.DB.GetRecord(code).Summary; summary != nil {
		r.DB.Publish([]crdt.StoreHead{{Store: code, Head: crdt.GetHead(summary)}})
	}
}

func (c *cluster) setRetention(dayCount int) {
	edited := *c.catalog
	edited.EarlierHourlyRetentionDays = min(dayCount, edited.GetLowestRetentionDays())
	edited.HourlyRetentionDays = dayCount
	edited.Revision++
	c.catalog = &edited
	for _, r := range c.replicas {
		r.DB.SetCatalog(c.catalog)
	}
}

// addSale gives every replica the whole day, with one more sale of 100 cents at slot.
func (c *cluster) addSale(code chain.StoreCode, day cell.Day, slot uint8) {
	key := cell.Key{Day: day, Slot: cell.Slot(slot)}
	c.cells[code][key] = cell.Values{cell.SalesCents: c.cells[code][key][cell.SalesCents] + 100, cell.Shoppers: 10}
	var cells []cell.Cell
	for key, values := range c.cells[code] {
		cells = append(cells, cell.Cell{Key: key, Values: values})
	}
	slices.SortFunc(cells, cell.Compare)
	c.versions[code]++
	summary := &wire.Summary{
		Epoch: 1, Version: c.versions[code], Digest: cell.SumHashes(cells), ReleasedThrough: today.Time().Unix(),
	}
	blocks := crdt.EncodeBlocks(slices.DeleteFunc(cells, func(c cell.Cell) bool { return c.Day != day }), summary.Version)
	blocks[0].Replace = true
	for _, r := range c.replicas {
		delta := &wire.Delta{Store: code, FromVersion: summary.Version - 1, Summary: summary, Blocks: blocks}
		c.requireNoError(r.DB.Stage(delta), r.DB.Sync())
		r.publishStore(code)
	}
}

type storeDay struct {
	store int
	day   cell.Day
}

// listExpired also requires the sales of each store-day.
func (r *replica) listExpired() map[storeDay]bool {
	snapshot, expired, cents := r.DB.GetSnapshot(0), map[storeDay]bool{}, map[storeDay]int64{}
	for store, cells := range r.cells {
		for key, values := range cells {
			cents[storeDay{store, key.Day}] += values[cell.SalesCents]
		}
	}
	for key, expected := range cents {
		isExpired, err := snapshot.IsExpired(key.store, key.day)
		total, sumError := snapshot.SumCells(key.store, key.day, key.day)
		r.requireNoError(err, sumError)
		if total[cell.SalesCents] != expected {
			r.Fatalf("replica %s has %d cents for %v, expected %d", r.id, total[cell.SalesCents], key, expected)
		}
		if isExpired {
			expired[key] = true
		}
	}
	return expired
}

// requireAgreement requires that one round gives each replica the store-days that any had expired, and no other that
// is within the retention.
func (c *cluster) requireAgreement() {
	c.Helper()
	expected := map[storeDay]bool{}
	for _, r := range c.replicas {
		r.isCutOff = false
		maps.Copy(expected, r.listExpired())
	}
	for _, id := range []string{"a", "b", "c"} {
		r := c.replicas[id]
		c.requireNoError(r.FollowPeers(c.Context()))
		actual := r.listExpired()
		maps.DeleteFunc(actual, func(key storeDay, _ bool) bool {
			return !expected[key] && key.day < today-1-cell.Day(c.catalog.HourlyRetentionDays)
		})
		if !maps.Equal(actual, expected) {
			c.Fatalf("replica %s has expired %v, expected %v", id, actual, expected)
		}
	}
}

func TestReplicasAgreeOnExpiredHours(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c, random := newCluster(t), rand.New(rand.NewPCG(seed, 0))
			for step := range 120 {
				switch r := c.replicas[string(rune('a'+random.IntN(3)))]; random.IntN(10) {
				case 0:
					c.setRetention([]int{5, 12, 40, 40}[random.IntN(4)])
				case 1:
					c.requireNoError(r.DB.Checkpoint())
				case 2:
					c.requireNoError(r.FollowPeers(t.Context()))
				case 3:
					r.isCutOff = !r.isCutOff
				case 4:
					c.requireNoError(r.DB.Close())
					r.openStorage()
				default:
					c.addSale(random.Uint32N(storeCount), today-cell.Day(random.IntN(20)), uint8(9+random.IntN(3)))
				}
				if step%30 == 29 {
					c.requireAgreement()
				}
			}
		})
	}
}

// The store's clock and that of replica a are 50 days fast.
func TestExpiryUnderAFastClockDoesNotSpread(t *testing.T) {
	c := newCluster(t)
	c.addSale(0, today-1, 9)
	fast := c.replicas["a"]
	fast.clockError = 50 * 24 * time.Hour
	digest := fast.DB.GetRecord(0).Summary.Digest
	summary := &wire.Summary{Epoch: 1, Version: 2, Digest: digest, ReleasedThrough: (today + 50).Time().Unix()}
	for _, r := range c.replicas {
		c.requireNoError(r.DB.Stage(&wire.Delta{FromVersion: 1, Summary: summary}), r.DB.Sync())
		r.publishStore(0)
		c.requireNoError(r.DB.Checkpoint())
	}
	c.requireNoError(c.replicas["b"].FollowPeers(t.Context()))
	if fastCount, count := len(fast.listExpired()), len(c.replicas["b"].listExpired()); fastCount != 1 || count != 0 {
		t.Errorf("the replicas a and b have expired %d and %d store-days, expected 1 and 0", fastCount, count)
	}
}

func TestUneditedRetentionNeedsNoRequest(t *testing.T) {
	c := newCluster(t)
	for day := today - 45; day <= today; day++ {
		c.addSale(0, day, 9)
	}
	c.requireNoError(c.replicas["a"].DB.Checkpoint(), c.replicas["a"].FollowPeers(t.Context()))
	if c.callCount != 0 {
		t.Errorf("the replica has sent %d requests, expected 0", c.callCount)
	}
}
