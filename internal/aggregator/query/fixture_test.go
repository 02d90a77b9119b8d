package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// storeState is the plain copy of one store's published state.
type storeState struct {
	summary *wire.Summary
	cells   map[cell.Key]cell.Values
}

// testCluster is a set of coordinators whose nodes share one real storage.DB.
type testCluster struct {
	t                        testing.TB
	db                       *storage.DB
	directory, sumsDirectory string
	sumsGuard                creationGuard
	catalog                  *chain.Catalog
	index                    *chain.Index
	nodes                    []*testNode
	stores                   []storeState
	// now is every node's clock. The zero value leaves the time to the median store.
	now       time.Time
	conflicts atomic.Pointer[replica.Conflicts]
	cuts      testCuts
	// registries and coordinators hold those of the last newCoordinator for each node id.
	registries   map[string]*prometheus.Registry
	coordinators map[string]*Coordinator
	// restartMutex guards db and the Coordinators during restartNodes, since a cancelled hedge can outlive its query.
	restartMutex sync.RWMutex
}

// testNode implements Node. Tests set its fields between queries.
type testNode struct {
	*Coordinator
	cluster *testCluster
	id      string
	catalog atomic.Pointer[chain.Catalog]
	// isDown fails calls to the node, and isPaused blocks them.
	isDown, isPaused, isUnresponsive, isRecovering, isSlow atomic.Bool
	// isLagging keeps the node from publishing cuts.
	isConfirmationBlocked, isLagging atomic.Bool
	// unavailable has the stores for which this replica is not ready.
	unavailable sync.Map // chain.StoreCode to nil.
	// panicMethod names a method of Node that panics.
	panicMethod                     atomic.Value
	confirmationCount, requestCount atomic.Int64
	onConfirmation                  func() // May be nil.
}

func parseDay(t testing.TB, text string) cell.Day {
	t.Helper()
	day, err := cell.ParseDay(text)
	if err != nil {
		t.Fatal(err)
	}
	return day
}

func compileFile(t testing.TB, file *chainfile.File, previous *chain.Catalog) *chain.Catalog {
	t.Helper()
	if file.Aggregators == nil {
		file.Aggregators = buildAggregators(1)
	}
	catalog, err := chainfile.Compile(file, previous)
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

// buildAggregators returns chain file entries whose addresses no test uses.
func buildAggregators(count int) (aggregators []chainfile.FileAggregator) {
	for index := range count {
		aggregators = append(aggregators, chainfile.FileAggregator{
			ID: fmt.Sprint("node-", index), SyncAddress: fmt.Sprint(
				"127.0.0.1:", 100+index,
			), HTTPAddress: fmt.Sprint("127.0.0.1:", 200+index),
		})
	}
	return aggregators
}

// placeShards gives shard s the replicas s, s+1 and s+2, modulo nodeCount.
func placeShards(catalog *chain.Catalog, nodeCount, shardCount int, getShard func(code int) int) {
	catalog.Placement.Shards = make([]chain.Shard, shardCount)
	for shard := range shardCount {
		for offset := range min(3, nodeCount) {
			replicas := &catalog.Placement.Shards[shard].Replicas
			*replicas = append(*replicas, fmt.Sprint("node-", (shard+offset)%nodeCount))
		}
	}
	for code := range catalog.Stores {
		catalog.Stores[code].Shard = chain.ShardCode(getShard(code))
	}
}

func newTestCluster(t testing.TB, directory string, catalog *chain.Catalog, nodeCount int) *testCluster {
	t.Helper()
	db, err := storage.Open(directory, storage.Options{Catalog: catalog})
	if err != nil {
		t.Fatal(err)
	}
	c := &testCluster{
		t: t, db: db, directory: directory, sumsDirectory: t.TempDir(), catalog: catalog, index: chain.NewIndex(catalog),
		stores: make([]storeState, len(catalog.Stores)),
	}
	c.cuts.sealed, c.cuts.readers = map[chain.ShardCode]sealedCut{}, map[readerShard]*readerCuts{}
	c.coordinators = map[string]*Coordinator{}
	c.conflicts.Store(&replica.Conflicts{})
	c.registries = map[string]*prometheus.Registry{}
	t.Cleanup(func() { c.db.Close() })
	t.Cleanup(c.sumsGuard.close)
	for index := range nodeCount {
		node := &testNode{cluster: c, id: fmt.Sprint("node-", index)}
		node.catalog.Store(catalog)
		node.Coordinator = c.newCoordinator(node)
		c.nodes = append(c.nodes, node)
	}
	return c
}

func (c *testCluster) newCoordinator(node Node) *Coordinator {
	getTime := func() time.Time { return cmp.Or(c.now, time.Unix(0, 0)) }
	files, err := vfs.Lock(filepath.Join(c.sumsDirectory, node.GetID()))
	if err != nil {
		c.t.Fatal(err)
	}
	c.registries[node.GetID()] = prometheus.NewRegistry()
	files.Close() // A test may replace a node's Coordinator.
	guardedFiles := testDirectory{files, &c.sumsGuard}
	directory := sums.NewDirectory(guardedFiles, slog.New(slog.DiscardHandler), c.registries[node.GetID()])
	coordinator := NewCoordinator(node, Options{
		Budget: budget.New(4, nil), Sums: directory, GetTime: getTime, GetCacheBytes: func() int { return math.MaxInt },
	})
	c.coordinators[node.GetID()] = coordinator
	return coordinator
}

// Execute admits and answers query.
func (n *testNode) Execute(ctx context.Context, query *model.Query) (*model.Result, error) {
	reservation, err := n.budget.AdmitRequest()
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	return n.Coordinator.Execute(ctx, reservation, query)
}

// planBatch returns a run whose queries are planned.
func (c *Coordinator) planBatch(t testing.TB, reservation *budget.Reservation, queries ...model.Query) *batchRun {
	_, err := c.ConfirmCuts(context.Background(), nil) // The reader then has the chain's time.
	assertEqual(t, err, nil)
	run := c.newBatchRun(reservation, queries, &retryState{})
	assertEqual(t, run.planQueries(context.Background()), nil)
	run.releasePermit()
	return run
}

// planExecution returns the execution that has owners serve queries at the current cuts.
func (c *Coordinator) planExecution(t testing.TB, reservation *budget.Reservation, queries ...model.Query) *execution {
	run := c.planBatch(t, reservation, queries...)
	assertEqual(t, run.pinCuts(context.Background()), nil)
	run.release()
	return &execution{
		Coordinator: c, revision: run.revision, reservation: reservation, jobs: listJobs(run.listEntries(false)),
		cutIDs: run.cuts.IDs, unavailable: run.cuts.Unavailable,
	}
}

// admitRequest returns a reservation that lasts until the test ends.
func (n *testNode) admitRequest() *budget.Reservation {
	reservation, err := n.budget.AdmitRequest()
	if err != nil {
		n.cluster.t.Fatal(err)
	}
	n.cluster.t.Cleanup(reservation.Release)
	return reservation
}

// publish sends a store's next version, in which changes replace their keys' values.
func (c *testCluster) publish(code chain.StoreCode, summary *wire.Summary, changes map[cell.Key]cell.Values) {
	c.t.Helper()
	state := &c.stores[code]
	if state.cells == nil {
		state.cells = map[cell.Key]cell.Values{}
	}
	maps.Copy(state.cells, changes)
	maps.DeleteFunc(state.cells, func(_ cell.Key, values cell.Values) bool { return values.IsEmpty() })
	fromVersion := state.summary.GetVersion()
	summary.Epoch, summary.Version, summary.Digest = 1, fromVersion+1, cell.SumHashes(sortCells(state.cells))
	delta := &wire.Delta{
		Store: code, FromVersion: fromVersion, Summary: summary,
		Blocks: crdt.EncodeBlocks(sortCells(changes), summary.Version),
	}
	if err := errors.Join(c.db.Stage(delta), c.db.Sync()); err != nil {
		c.t.Fatal(err)
	}
	c.cuts.mutex.Lock()
	defer c.cuts.mutex.Unlock()
	c.db.Publish([]crdt.StoreHead{{Store: code, Head: crdt.GetHead(summary)}})
	state.summary = summary
}

func sortCells(cells map[cell.Key]cell.Values) []cell.Cell {
	var sorted []cell.Cell
	for key, values := range cells {
		sorted = append(sorted, cell.Cell{Key: key, Values: values})
	}
	slices.SortFunc(sorted, cell.Compare)
	return sorted
}

func (c *testCluster) execute(nodeIndex int, query *model.Query) *model.Result {
	c.t.Helper()
	result, err := c.nodes[nodeIndex].Execute(c.t.Context(), query)
	if err != nil {
		c.t.Fatalf("query %+v on node %d: %v", query, nodeIndex, err)
	}
	return result
}

func (c *testCluster) getNode(id string) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.id == id })]
}

func (n *testNode) getCoordinator() *Coordinator {
	n.cluster.restartMutex.RLock()
	defer n.cluster.restartMutex.RUnlock()
	return n.cluster.coordinators[n.id]
}

func (n *testNode) injectPanic(method string) {
	if n.panicMethod.Load() == method {
		panic("injected into " + method)
	}
}

func (n *testNode) GetID() string              { return n.id }
func (n *testNode) GetCatalog() *chain.Catalog { return n.catalog.Load() }
func (n *testNode) IsServing() bool            { return !n.isRecovering.Load() }

func (n *testNode) IsSlow(id string) bool { return n.cluster.getNode(id).isSlow.Load() }

func (n *testNode) IsPeerResponsive(id string) bool {
	n.injectPanic("IsPeerResponsive")
	return !n.cluster.getNode(id).isUnresponsive.Load()
}

func (n *testNode) GetSnapshot(shard chain.ShardCode) *storage.ShardSnapshot {
	n.injectPanic("GetSnapshot")
	n.cluster.restartMutex.RLock()
	defer n.cluster.restartMutex.RUnlock()
	return n.cluster.db.GetSnapshot(shard)
}

func (n *testNode) CallPeer(ctx context.Context, id string, request []byte) ([]byte, error) {
	n.injectPanic("CallPeer")
	peer := n.cluster.getNode(id)
	peer.requestCount.Add(1)
	if peer.isDown.Load() {
		return nil, errors.New("connection refused")
	}
	if peer.isPaused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return peer.getCoordinator().HandlePeerRequest(ctx, request)
}

// formatRows returns one line per row, with the labels and values in column order.
func formatRows(result *model.Result) []string {
	lines := make([]string, result.RowCount)
	for index := range lines {
		var fields []string
		for _, column := range result.Dimensions {
			label, found := column.GetLabel(index)
			if !found {
				label = nullLabel
			}
			fields = append(fields, label)
		}
		for _, column := range result.Measures {
			fields = append(fields, formatValue(column.Values[index]))
		}
		lines[index] = fmt.Sprint(fields)
	}
	return lines
}

// nullLabel sorts after every label in the tests.
const nullLabel = "~"

func formatValue(value int64) string {
	if value == model.Null {
		return nullLabel
	}
	return fmt.Sprint(value)
}

// formatTotals returns name=total/unallocated for each measure.
func formatTotals(result *model.Result) string {
	var fields []string
	for _, column := range result.Measures {
		fields = append(fields, column.Name+"="+formatValue(column.Total)+"/"+formatValue(column.Unallocated))
	}
	return fmt.Sprint(fields)
}
