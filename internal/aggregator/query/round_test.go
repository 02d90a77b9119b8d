package query

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/chain"
)

// emptyPart is a Part of a chain without sales. It has loaded once an owner has replied.
type emptyPart struct {
	reader.Part
	isLoaded  atomic.Bool
	pinCount  atomic.Int64
	scanError error
}

func (*emptyPart) ApplyChanges(chain.ShardCode, cut.ID, cut.ID, any) {}
func (p *emptyPart) Pin() any                                        { p.pinCount.Add(1); return p }
func (p *emptyPart) Unpin(any)                                       { p.pinCount.Add(-1) }
func (p *emptyPart) IsLoaded() bool                                  { return p.isLoaded.Load() }

func (*emptyPart) ServeLoad(_ context.Context, _ []*reader.OwnedCut, request []byte) ([]byte, error) {
	return request, nil
}

func (p *emptyPart) Maintain(ctx context.Context, owners reader.Owners) {
	reply, err := owners.Load(ctx, []chain.ShardCode{1}, owners.ListCuts()[1:2], []byte("sums"))
	p.isLoaded.Store(err == nil && string(reply) == "sums")
}

func (p *emptyPart) CanScanGroup(*scan.Group, *scan.ReaderInput) bool { return p.IsLoaded() }
func (p *emptyPart) ScanGroup(*scan.Scanner, *scan.ReaderInput) error { return p.scanError }

func (*emptyPart) AddLeftOutStores(*scan.Plan, *scan.ReaderInput, *[2]model.LeftOutStores) bool {
	return false
}

func TestOwnersServeOnlyWhatThePartsDecline(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	parts := make([]emptyPart, len(c.nodes))
	for index, node := range c.nodes {
		node.setParts([]readerPart{{&parts[index], func(view any) scan.ReaderSums { return view.(*emptyPart) }}})
	}
	assertRows(t, c.execute(0, query), "[11111]")
	c.maintainParts()
	for deadline := time.Now().Add(time.Minute); !parts[0].IsLoaded() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}

	// Only the first query of a compared scope needs the owners, for its left-out stores.
	compared, byDay := *query, *query
	compared.CompareDays, byDay.CompareDays, byDay.GroupBy = 7, 7, []string{"day"}
	batch := c.executeBatch(0, 0, *query, compared, byDay)
	totals := make([]int64, len(batch.Results))
	for index, result := range batch.Results {
		totals[index] = result.GetTotal("sales_cents")
	}
	assertEqual(t, fmt.Sprint(totals), "[0 11111 0]")

	parts[0].scanError = scan.ErrDeclined
	assertRows(t, c.execute(0, query), "[11111]")

	parts[0].scanError = nil
	for _, peer := range c.nodes[1:] {
		peer.isDown.Store(true)
	}
	result := c.execute(0, query)
	assertEqual(t, fmt.Sprint(result.Status, result.ListVersions()), "completemap[S0:1 S1:1 S2:1 S3:1 S4:1]")
	assertEqual(t, parts[0].pinCount.Load(), 0)
}
