// Package changes answers GET /v1/changes. It keeps no history and nothing about a consumer: the cursor summarizes what
// the consumer has of each store, and a page holds the store-days that may differ from that.
// docs/internals/formats/changes.md has the formats and the rules.
package changes

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// A page takes no further store after defaultPageBytes, or maxPageDuration of work.
	defaultPageBytes = 2 << 20
	maxPageDuration  = time.Second
	// maxClockLead is how far a cursor's clock may be ahead of this node's and still count. A larger lead is an error
	// of some clock, which must not persist in the cursor.
	maxClockLead = time.Hour
)

// Node is the part of query.Node that a Service uses.
type Node interface {
	GetID() string
	GetCatalog() *chain.Catalog
	CallPeer(ctx context.Context, nodeID string, request []byte) ([]byte, error)
	IsPeerResponsive(nodeID string) bool
}

// Cuts is a *query.Coordinator, except in tests.
type Cuts interface {
	ConfirmCuts(ctx context.Context, shards []chain.ShardCode) (query.ConfirmedCuts, error)
	AwaitOwnedCut(ctx context.Context, shard chain.ShardCode, id cut.ID) (*reader.OwnedCut, error)
}

// Service reads pages on one aggregator. It is safe for concurrent use.
type Service struct {
	Node    Node
	Cuts    Cuts
	Budget  *budget.Budget
	GetTime func() time.Time

	mutex    sync.Mutex
	revision *revision
}

// Scope is the part of the chain that a caller may see.
type Scope interface {
	HasStore(*chain.Store) bool
	IsWholeChain() bool
}

// Page is a model.Changes in its binary encoding.
type Page struct {
	// Parts are concatenated.
	Parts    [][]byte
	RowCount int
	// Revision is that of the catalog whose stores the Scope was applied to.
	Revision uint64
}

// reservePage admits the work and the memory of a page as bulk, which yields to interactive queries.
func reservePage(reservation *budget.Reservation) error {
	const usualDuration, sizeFactor = 50 * time.Millisecond, 6
	if err := reservation.ReserveBulk(usualDuration); err != nil {
		return err
	}
	return reservation.ReserveStreamBytes(sizeFactor * defaultPageBytes)
}

func (s *Service) runBulk(ctx context.Context, reservation *budget.Reservation, work func() error) error {
	permit, err := reservation.AcquirePermit(ctx, budget.Bulk)
	if err == nil {
		defer permit.Release()
		budget.Bulk.RunAtPriority(func() { err = s.Budget.CatchPanic(work) })
	}
	return err
}

// pageBuilder holds one page in progress.
type pageBuilder struct {
	*revision
	*cursor
	header model.Changes
	// request holds the fields that all shards share, and what remains of the page's limits.
	request shardRequest
	shards  []chain.ShardCode // Aligned with cursor.stores.
}

// ReadPage returns the page after the cursor in text, of about targetBytes or, for 0, of the default size.
func (s *Service) ReadPage(
	ctx context.Context, reservation *budget.Reservation, scope Scope, text string, targetBytes int,
) (*Page, error) {
	if err := reservePage(reservation); err != nil {
		return nil, err
	}
	b := &pageBuilder{request: shardRequest{TargetBytes: defaultPageBytes, MaxDuration: maxPageDuration}}
	if targetBytes > 0 {
		b.request.TargetBytes = min(targetBytes, defaultPageBytes)
	}
	cuts, err := s.confirmCuts(ctx, listVisibleShards(s.Node.GetCatalog(), scope))
	if err != nil {
		return nil, err
	}
	catalog := cuts.Catalog
	err = s.runBulk(ctx, reservation, func() (err error) {
		b.revision = s.getRevision()
		if b.layout.Catalog != catalog || catalog.IsDrained(s.Node.GetID()) {
			return errRevisionChanged
		}
		b.cursor, err = decodeCursor(text, reservation.ReserveBytes)
		if err != nil {
			return err
		}
		if text != "" && b.chainID != catalog.ChainID {
			return refusal.New(refusal.Invalid, "the cursor belongs to another chain; load this one into an empty destination")
		}
		b.startPage(scope, cuts.Status.Statuses, s.GetTime())
		return nil
	})
	if err != nil {
		return nil, err
	}
	page, storeDayCount := &Page{Parts: make([][]byte, 1), Revision: catalog.Revision}, 0
	err = b.visitShards(func() (*shardResponse, error) {
		response, err := s.readShard(ctx, reservation, b.revision, &b.request)
		if err == nil {
			page.Parts, page.RowCount = append(page.Parts, response.StoreDays), page.RowCount+response.RowCount
			storeDayCount += response.StoreDayCount
		}
		return response, err
	})
	if err != nil {
		return nil, err
	}
	return page, s.runBulk(ctx, reservation, func() error {
		for _, store := range b.stores {
			if store.IsUnavailable {
				b.header.Unavailable = append(b.header.Unavailable, store.ID)
			}
		}
		b.header.Cursor = b.encode()
		page.Parts[0] = model.AppendChangesHeader(nil, b.header, storeDayCount)
		return nil
	})
}

func (s *Service) confirmCuts(ctx context.Context, shards []chain.ShardCode) (query.ConfirmedCuts, error) {
	cuts, err := s.Cuts.ConfirmCuts(ctx, shards)
	if err != nil {
		return cuts, cmp.Or(ctx.Err(), errRevisionChanged)
	}
	return cuts, nil
}

// listVisibleShards returns the shards that have a store of scope, ascending.
func listVisibleShards(catalog *chain.Catalog, scope Scope) (shards []chain.ShardCode) {
	isVisible := make([]bool, len(catalog.Placement.Shards))
	for code := range catalog.Stores {
		store := &catalog.Stores[code]
		isVisible[store.Shard] = isVisible[store.Shard] || scope.HasStore(store)
	}
	for shard := range isVisible {
		if isVisible[shard] {
			shards = append(shards, chain.ShardCode(shard))
		}
	}
	return shards
}

// startPage gives the cursor the current time and stores, and the header what has changed about them.
func (b *pageBuilder) startPage(scope Scope, statuses []*coverage.Status, now time.Time) {
	catalog := b.layout.Catalog
	if lead := b.clock - now.Unix(); lead > 0 && lead <= int64(maxClockLead.Seconds()) {
		now = time.Unix(b.clock, 0)
	}
	chainTime := coverage.NewClockOnlyTime(now)
	if scope.IsWholeChain() {
		chainTime = coverage.NewChainTime(now, statuses)
	}
	known := make(map[string]storeCursor, len(b.stores))
	for _, store := range b.stores {
		known[store.ID] = store
	}
	b.stores = b.stores[:0]
	today := cell.GetDay(time.Unix(chainTime.GetLatest(), 0).UTC())
	var visible model.StoreSet
	for shard := range b.layout.Shards {
		for index, code := range b.layout.Shards[shard].Stores {
			if !scope.HasStore(&catalog.Stores[code]) {
				continue
			}
			store, isKnown := known[catalog.Stores[code].ID]
			if !isKnown {
				store = storeCursor{ID: catalog.Stores[code].ID, Segments: make([]segment, 1)}
			}
			delete(known, store.ID)
			visible.Add(code)
			b.stores, b.shards = append(b.stores, store), append(b.shards, chain.ShardCode(shard))
			if statuses[shard] != nil {
				b.firstDay = min(b.firstDay, max(0, cell.Day(statuses[shard].FirstDays[index])))
			}
		}
	}
	for id := range known {
		b.header.DeletedStores = append(b.header.DeletedStores, id)
	}
	slices.Sort(b.header.DeletedStores)
	firstDay := min(b.firstDay, today) // The cursor must not keep the day of a slow clock.
	firstYear := max(0, catalog.GetWeekStart(firstDay)).Time().Year()
	if dimensions := b.getDimensions(visible, firstYear, today.Time().Year()+1); dimensions.hash != b.dimensionsHash {
		b.header.Dimensions, b.dimensionsHash = dimensions.Dimensions, dimensions.hash
	}
	b.chainID, b.clock = catalog.ChainID, chainTime.Clock
	b.request.Revision, b.request.Time, b.request.FirstDay = catalog.Revision, chainTime, firstDay
}

// visitShards calls readShard with b.request set to each run of stores of one shard, in a circle from nextStore, until
// the page is full. A pass starts at the first store. Once it has reached the last, only a page full of changes has
// more: a chain can be too large for any page to check every store in its time.
func (b *pageBuilder) visitShards(readShard func() (*shardResponse, error)) error {
	start := max(0, slices.IndexFunc(b.stores, func(store storeCursor) bool { return store.ID == b.nextStore }))
	b.nextStore = ""
	hasEndedPass := false
	for remainingCount := len(b.stores); remainingCount > 0; {
		end := start + 1
		for end < min(len(b.stores), start+remainingCount) && b.shards[end] == b.shards[start] {
			end++
		}
		b.request.Shard, b.request.Stores = b.shards[start], b.stores[start:end]
		startTime := time.Now()
		response, err := readShard()
		if err != nil {
			return err
		}
		copy(b.stores[start:end], response.Stores)
		isCut := response.FinishedCount < end-start
		hasEndedPass = hasEndedPass || start+response.FinishedCount == len(b.stores)
		start, remainingCount = (start+response.FinishedCount)%len(b.stores), remainingCount-response.FinishedCount
		b.request.TargetBytes -= len(response.StoreDays)
		b.request.MaxDuration -= max(response.Duration, time.Since(startTime)) // A shard can wait for its quorum.
		if isCut || remainingCount > 0 && (b.request.TargetBytes <= 0 || b.request.MaxDuration <= 0) {
			if !hasEndedPass || b.request.TargetBytes <= 0 {
				b.header.HasMore, b.nextStore = true, b.stores[start].ID
			}
			break
		}
	}
	return nil
}
