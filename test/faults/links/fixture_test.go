package links

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/shaper"
	"github.com/storesum/storesum/internal/transport"
)

const (
	aggregatorCount = 3
	categoryCount   = 500
	// firstDay is shortly before the start of simulated time.
	firstDay cell.Day = 10880
)

// fixture is a chain of one store and three aggregators.
type fixture struct {
	*testing.T
	ctx       context.Context
	workers   sync.WaitGroup
	directory string
	listeners map[string]*bufconn.Listener // By sync address.
	nodes     [aggregatorCount]*aggregator.Node
	sums      [aggregatorCount]fakeSums
	// signed holds the results of signCatalog.
	signed []*signed.Snapshot
}

func formatAddress(index int) string { return fmt.Sprintf("agg-%d.test:7400", index) }

func runFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		f := &fixture{T: t, ctx: ctx, directory: t.TempDir(), listeners: map[string]*bufconn.Listener{}}
		defer time.Sleep(time.Minute) // Lets the links drain.
		defer f.workers.Wait()
		defer stop()
		for index := range aggregatorCount {
			f.listeners[formatAddress(index)] = bufconn.Listen(64 << 10)
		}
		_, err := bundle.Init(f.writeChainFile(categoryCount), f.directory)
		f.requireNoError(err)
		test(f)
	})
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) writeChainFile(categoryCount int) string {
	text := "regions: [{id: north}]\nstores: [{id: S1, region: north, time_zone: UTC}]\naggregators:\n"
	for index := range aggregatorCount {
		text += fmt.Sprintf("- {id: agg-%d, sync_address: %q, http_address: \"agg-%[1]d.test:7500\"}\n",
			index, formatAddress(index))
	}
	text += "departments: [{id: food}]\ncategories:\n"
	for index := range categoryCount {
		text += fmt.Sprintf("- {id: category-%d, department: food}\n", index)
	}
	path := filepath.Join(f.TempDir(), "chain.yaml")
	f.requireNoError(os.WriteFile(path, []byte(text), 0o600))
	return path
}

// compileCategories returns the bundles' catalog with categoryCount categories, under the next revision.
func (f *fixture) compileCategories(categoryCount int) *chain.Catalog {
	file, err := chainfile.ReadFile(f.writeChainFile(categoryCount))
	f.requireNoError(err)
	catalog, err := chainfile.Compile(file, f.loadBundle("aggregators/agg-0").Catalog)
	f.requireNoError(err)
	return catalog
}

// signCatalog returns catalog as a child of the last one that it has signed with a lower revision, or of the bundles'.
func (f *fixture) signCatalog(catalog *chain.Catalog) *signed.Snapshot {
	directory, err := bundle.OpenDirectory(f.directory)
	f.requireNoError(err)
	defer directory.Close()
	parent := directory.Snapshot
	for _, earlier := range f.signed {
		if revision := earlier.Head().Revision; parent.Head().Revision < revision && revision < catalog.Revision {
			parent = earlier
		}
	}
	snapshot, err := signed.Sign(parent, catalog, directory.GetSigner())
	f.requireNoError(err)
	f.signed = append(f.signed, snapshot)
	return snapshot
}

// installCatalog installs catalog on one node, from which it spreads.
func (f *fixture) installCatalog(index int, catalog *chain.Catalog) {
	_, err := f.nodes[index].GetRegister().Recover(f.ctx, f.signCatalog(catalog).BuildUpdate(nil))
	f.requireNoError(err)
}

func (f *fixture) loadBundle(path string) *bundle.Bundle {
	bundle, err := bundle.Load(filepath.Join(f.directory, path))
	f.requireNoError(err)
	return bundle
}

func (f *fixture) dialDirectly(ctx context.Context, address string) (net.Conn, error) {
	return f.listeners[address].DialContext(ctx)
}

// startAggregators starts the nodes. The last one reaches the others, and they it, through remoteLink unless it is nil.
func (f *fixture) startAggregators(remoteLink *link) {
	const remote = aggregatorCount - 1
	for index := range f.nodes {
		f.startAggregator(index, func(ctx context.Context, address string) (net.Conn, error) {
			if remoteLink != nil && (index == remote || address == formatAddress(remote)) {
				return remoteLink.dial(ctx, address)
			}
			return f.dialDirectly(ctx, address)
		})
	}
	for _, node := range f.nodes {
		f.waitUntil(node.GetID()+" is ready", node.IsServing)
	}
}

func (f *fixture) startAggregator(index int, dial transport.DialFunc) {
	node, err := aggregator.Open(aggregator.Config{
		Bundle: f.loadBundle(fmt.Sprint("aggregators/agg-", index)), DataDirectory: f.TempDir(), Dial: dial,
		Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(), Budget: budget.New(2, nil),
	})
	f.requireNoError(err)
	f.nodes[index] = node
	node.SetSums(&f.sums[index])
	f.workers.Go(func() {
		node.Run(f.ctx, f.listeners[formatAddress(index)], nil)
		if err := node.Close(); err != nil {
			f.Error(err)
		}
	})
}

// startGateway completes config and runs a sync client until stop.
func (f *fixture) startGateway(config uplink.Config) (client *uplink.Client, stop func()) {
	config.Bundle = f.loadBundle("stores/S1")
	if config.Catalog == nil {
		config.Catalog, config.Snapshot = config.Bundle.Catalog, config.Bundle.Snapshot
	}
	client = uplink.New(config)
	ctx, stop := context.WithCancel(f.ctx)
	f.workers.Go(func() { _ = client.Run(ctx) })
	return client, stop
}

// waitUntil returns the simulated time after which isDone first holds.
func (f *fixture) waitUntil(description string, isDone func() bool) time.Duration {
	f.Helper()
	start := time.Now()
	for !isDone() {
		if time.Since(start) > 15*time.Minute {
			f.Fatalf("timeout: expected that %s", description)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(start)
}

func (f *fixture) waitForAck(source *crdttest.Source) time.Duration {
	f.Helper()
	return f.waitUntil("the newest version is acked", func() bool {
		return source.GetAckedVersion() == source.GetSummary().Version
	})
}

// releaseDenseDays releases every category in every hour, and returns the encoded size of the source's state.
func releaseDenseDays(source *crdttest.Source, dayCount int) int {
	random := rand.New(rand.NewPCG(1, 2))
	cells := make([]cell.Cell, dayCount*24*categoryCount)
	for index := range cells {
		hour, baskets := index/categoryCount, 10+random.Int64N(50)
		key := cell.Key{Day: firstDay + cell.Day(hour/24), Slot: cell.Slot(hour % 24)}
		key.Product = cell.Product(index % categoryCount)
		cells[index] = cell.Cell{Key: key, Values: cell.Values{baskets * 900, baskets, baskets, baskets}}
	}
	source.Release(cells, 0)
	return proto.Size(source.GetState().ReadDelta(0, nil))
}

// releaseSale changes one cell of a day after the dense ones.
func releaseSale(source *crdttest.Source, salesCents int64) {
	values := cell.Values{cell.SalesCents: salesCents, cell.Shoppers: 10}
	source.Release([]cell.Cell{{Key: cell.Key{Day: firstDay + 10}, Values: values}}, 0)
}

// linkProfile describes a link that resets all its connections after each uptime, and then refuses new ones for
// downtime.
type linkProfile struct {
	shaper.Shape
	uptime, downtime time.Duration
}

// link is a network path whose conditions a test can change.
type link struct {
	fixture *fixture
	// nearBytes counts what the dialing end writes and reads, and farBytes what the listening end does.
	nearBytes, farBytes atomic.Int64

	mutex       sync.Mutex
	shaper      *shaper.Link
	isDown      bool
	connections []net.Conn
	// silentAddress is an aggregator whose replies are discarded, as if it were paused.
	silentAddress, lastAddress string
}

func (f *fixture) newLink() *link { return &link{fixture: f, shaper: &shaper.Link{}} }

func (l *link) dial(ctx context.Context, address string) (net.Conn, error) {
	l.mutex.Lock()
	current := l.shaper
	l.mutex.Unlock()
	time.Sleep(current.RoundTrip) // The TCP handshake.
	far, err := l.fixture.dialDirectly(ctx, address)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDown || l.shaper != current {
		return nil, errors.Join(errors.New("the link is down"), far.Close())
	}
	near := current.WrapConnection(countingConnection{silenceableConnection{far, l, address}, &l.farBytes})
	l.connections, l.lastAddress = append(l.connections, near, far), address
	return countingConnection{near, &l.nearBytes}, nil
}

// reset closes every connection, and discards the bytes in transit.
func (l *link) reset(shape shaper.Shape, isDown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, connection := range l.connections {
		connection.Close()
	}
	l.connections, l.shaper, l.isDown = nil, &shaper.Link{Shape: shape}, isDown
}

// applyProfile restarts the byte counts, and makes the link follow profile from now on.
func (l *link) applyProfile(profile linkProfile) {
	l.reset(profile.Shape, false)
	l.nearBytes.Store(0)
	l.farBytes.Store(0)
	l.fixture.workers.Go(func() {
		for l.fixture.ctx.Err() == nil {
			time.Sleep(profile.uptime)
			l.reset(profile.Shape, profile.downtime > 0)
			if profile.downtime > 0 {
				time.Sleep(profile.downtime)
				l.reset(profile.Shape, false)
			}
		}
	})
}

func (l *link) silenceLastAddress() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.silentAddress = l.lastAddress
}

type silenceableConnection struct {
	net.Conn
	link    *link
	address string
}

func (c silenceableConnection) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		c.link.mutex.Lock()
		isSilent := c.link.silentAddress == c.address
		c.link.mutex.Unlock()
		if err != nil || !isSilent {
			return count, err
		}
	}
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}

func (c countingConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}
