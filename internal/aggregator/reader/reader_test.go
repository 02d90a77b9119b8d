package reader

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const testStoreCount = 3

// testNode has one shard. Its sums have only the fields that a Reader uses.
type testNode struct {
	*Reader
	t      testing.TB
	id     string
	layout *layout.Layout
	db     *storage.DB
	sums   *sums.Snapshot
	part   testPart
	// replicas lists the nodes that serve loads. isDown fails the calls to this one, and isPaused blocks them.
	replicas         []*testNode
	isDown, isPaused bool
}

// testPart sends the sequences of a frame's cuts, and records what it is given.
type testPart struct {
	Part
	applied     []string
	appendError error
	loadReply   []byte
}

func (p *testPart) AppendChanges(section []byte, base, next *OwnedCut) ([]byte, error) {
	return fmt.Append(section, base.Cut.ID.Sequence, next.Cut.ID.Sequence), p.appendError
}

func (*testPart) StageChanges(_ chain.ShardCode, section []byte) (any, int, error) {
	return string(section), len(section), nil
}

func (p *testPart) ApplyChanges(_ chain.ShardCode, _, _ cut.ID, staged any) {
	p.applied = append(p.applied, fmt.Sprint(staged))
}

func (p *testPart) ServeLoad(_ context.Context, cuts []*OwnedCut, request []byte) ([]byte, error) {
	return slices.Concat(fmt.Append(request, cuts[0].State.Stores[0].Summary.GetVersion()), p.loadReply), nil
}

func newTestNode(t testing.TB, id string) *testNode {
	file := &chainfile.File{
		Aggregators: []chainfile.FileAggregator{{ID: "a", SyncAddress: "127.0.0.1:100", HTTPAddress: "127.0.0.1:200"}},
		Regions:     []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "dairy"}},
		Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
	}
	for index := range testStoreCount {
		file.Stores = append(file.Stores, chainfile.FileStore{ID: fmt.Sprint("S", index), Region: "north", TimeZone: "UTC"})
	}
	catalog, err := chainfile.Compile(file, nil)
	requireNoError(t, err)
	catalog.Placement.Shards = catalog.Placement.Shards[:1]
	for code := range catalog.Stores {
		catalog.Stores[code].Shard = 0
	}
	n := &testNode{t: t, id: id, layout: layout.New(catalog)}
	n.db, err = storage.Open(t.TempDir(), storage.Options{Catalog: catalog, DisableWorkers: true})
	requireNoError(t, err)
	t.Cleanup(func() { n.db.Close() })
	n.Reader = New(testHost{n}, []Part{&n.part}, slog.New(slog.DiscardHandler))
	return n
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func assertEqual[T comparable](t testing.TB, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("got %.300v, expected %.300v", actual, expected)
	}
}

// publishVersion gives a store its next version.
func (n *testNode) publishVersion(code chain.StoreCode) {
	version := n.db.GetSnapshot(0).GetVersions()[code]
	summary := &wire.Summary{Epoch: 1, Version: version + 1, RecordingSince: 3600}
	delta := &wire.Delta{Store: code, FromVersion: version, Summary: summary}
	requireNoError(n.t, errors.Join(n.db.Stage(delta), n.db.Sync()))
	n.db.Publish([]crdt.StoreHead{{Store: code, Head: crdt.GetHead(summary)}})
}

func buildCut(sequence uint64) *cut.Cut {
	c := &cut.Cut{Stamp: cut.Stamp{ID: cut.ID{Incarnation: 1, Sequence: sequence}}, IsComplete: true}
	for code := range chain.StoreCode(testStoreCount) {
		c.Stores = append(c.Stores, cut.StoreState{Store: code})
	}
	return c
}

// keepCut keeps the current versions as the cut with sequence.
func (n *testNode) keepCut(sequence uint64) *cut.Cut {
	c := buildCut(sequence)
	requireNoError(n.t, n.KeepCut(c))
	return c
}

// testHost implements Node.
type testHost struct{ n *testNode }

func (h testHost) GetID() string                                          { return h.n.id }
func (h testHost) GetCatalog() *chain.Catalog                             { return h.n.layout.Catalog }
func (h testHost) GetLayout() *layout.Layout                              { return h.n.layout }
func (h testHost) GetSums(*layout.Layout, chain.ShardCode) *sums.Snapshot { return h.n.sums }
func (h testHost) IsPeerResponsive(id string) bool                        { return !h.findPeer(id).isPaused }

func (h testHost) GetSnapshot(shard chain.ShardCode) *storage.ShardSnapshot {
	return h.n.db.GetSnapshot(shard)
}

func (h testHost) AdvanceSums(shard chain.ShardCode) {
	h.n.sums = &sums.Snapshot{Cells: h.GetSnapshot(shard), Schema: h.n.layout.Shards[shard].Schema}
}

func (h testHost) ListReplicas(chain.ShardCode) (ids []string) {
	for _, replica := range h.n.replicas {
		ids = append(ids, replica.id)
	}
	return ids
}

func (h testHost) findPeer(id string) *testNode {
	return h.n.replicas[slices.Index(h.ListReplicas(0), id)]
}

func (h testHost) CallPeer(ctx context.Context, id string, request []byte) ([]byte, error) {
	switch peer := h.findPeer(id); {
	case peer.isDown:
		return nil, errors.New("connection refused")
	case peer.isPaused:
		<-ctx.Done()
		return nil, ctx.Err()
	default:
		return peer.HandleLoad(ctx, request)
	}
}
