package cases

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	oneDay = 24 * time.Hour
	// testTimeout ends a test that would otherwise hang.
	testTimeout = 90 * time.Second
)

// startTime is the first time of each manual clock: just after the grace period of midnight UTC, three days ago.
// It follows the real date because replace-gateway does. The sales do not depend on the date.
var startTime = time.Now().UTC().Truncate(oneDay).Add(-3*oneDay + 6*time.Minute)

func formatDate(dayOffset int) string {
	return startTime.AddDate(0, 0, dayOffset).Format(time.DateOnly)
}

type fixtureOptions struct {
	tillsRetry             bool
	storeCount             int    // Default 2.
	aggregatorCount        int    // Default 3.
	correctionWindowDays   int    // Default 30.
	replicationFactor      int    // Default 3.
	binary                 string // Default clustertest.GetBinary.
	plannedAggregatorCount int
	// spareCount adds spares to aggregatorCount, which is then required, and selects the shortest replace_after.
	spareCount int
	// useProxy routes all sync and peer traffic through fixture.proxy. Otherwise each gateway has a Link.
	useProxy bool
	// hasManualAggregatorClock starts the aggregators at startTime too.
	hasManualAggregatorClock bool
}

// fixture is a chain of real processes whose stores are all in UTC.
type fixture struct {
	*localcluster.Cluster
	t       *testing.T
	ctx     context.Context
	stores  []*store
	history *history
	proxy   *clustertest.Proxy
}

// newFixture returns a chain whose nodes are not started, and marks the test as parallel.
func newFixture(t *testing.T, options fixtureOptions) *fixture {
	t.Parallel()
	file := &chainfile.File{
		Regions:     []chain.Named{{ID: "north"}, {ID: "south"}},
		Departments: []chain.Named{{ID: "dairy"}, {ID: "bakery"}},
		TillsRetry:  options.tillsRetry,
	}
	file.CorrectionWindowDays, file.ReplicationFactor = options.correctionWindowDays, options.replicationFactor
	file.PlannedAggregators = options.plannedAggregatorCount
	for index, id := range categoryIDs {
		file.Categories = append(file.Categories, chainfile.FileCategory{ID: id, Department: file.Departments[index%2].ID})
	}
	for index := range cmp.Or(options.storeCount, 2) {
		file.Stores = append(file.Stores, chainfile.FileStore{
			ID: fmt.Sprint("S", index), Region: "north", TimeZone: "UTC", Opened: formatDate(0),
		})
	}
	for index := 0; options.spareCount > 0 && index < options.aggregatorCount+options.spareCount; index++ {
		entry := chainfile.FileAggregator{ID: fmt.Sprint("agg-", index), Spare: index >= options.aggregatorCount}
		file.Aggregators, file.ReplaceAfter = append(file.Aggregators, entry), "5s"
	}
	var aggregatorClock time.Time
	if options.hasManualAggregatorClock {
		aggregatorClock = startTime
	}
	cluster := clustertest.New(t, localcluster.Options{
		Chain: file, AggregatorCount: options.aggregatorCount, Binary: options.binary,
		ManualClock: startTime, AggregatorClock: aggregatorClock, UseLinks: !options.useProxy,
	})
	clustertest.GetBinary(t) // testTimeout does not cover its build, which options.binary has deferred.
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{Cluster: cluster, t: t, ctx: ctx, history: newHistory(t)}
	for _, gateway := range cluster.Gateways {
		f.addStore(gateway)
	}
	if options.useProxy {
		f.proxy = startProxy(f)
		f.proxy.ForwardsSubqueries.Store(options.spareCount > 0)
	}
	return f
}

// startFixture starts every node, waits until the gateways are connected, and monitors the aggregators' answers.
func startFixture(t *testing.T, options fixtureOptions) *fixture {
	f := newFixture(t, options)
	f.requireNoError(f.Start(f.ctx))
	for _, s := range f.stores {
		s.waitUntilAcked()
	}
	f.startMonitor()
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	f.requireNoError(localcluster.WaitUntil(f.ctx, check))
}

// callEndpoint sends one request on a new connection, because an idle one may belong to a killed process.
func (f *fixture) callEndpoint(node *localcluster.Node, token, method, path string, request, response any) error {
	endpoint := client.NewEndpoint(node.HTTPAddress, token)
	defer endpoint.Close()
	return endpoint.Call(f.ctx, method, path, request, response)
}

// requireRefusal fails unless err is an HTTP error with the status and the code.
func (f *fixture) requireRefusal(err error, status int, code string) {
	f.t.Helper()
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != status || refusal.Code != code {
		f.t.Fatalf("got error %v, expected status %d with code %s", err, status, code)
	}
}

func (f *fixture) requireUnready(node *localcluster.Node) {
	f.t.Helper()
	f.waitUntil(func() error { return f.callEndpoint(node, "", http.MethodGet, "/healthz", nil, nil) })
	f.requireRefusal(f.callEndpoint(node, "", http.MethodGet, "/readyz", nil, nil),
		http.StatusServiceUnavailable, client.CodeUnavailable)
}

// tryCommand runs the binary and returns its output.
func (f *fixture) tryCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(f.ctx, clustertest.GetBinary(f.t), arguments...).CombinedOutput()
	return string(output), err
}

func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.tryCommand(arguments...)
	if err != nil {
		f.t.Fatalf("storesum %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
	return output
}

func (f *fixture) runClusterCommand(arguments ...string) string {
	f.t.Helper()
	return f.runCommand(append(append([]string{"cluster"}, arguments...), "--output-dir", f.BundleDirectory)...)
}

func (f *fixture) applyChain() {
	f.t.Helper()
	f.runOnEditedChain("apply")
}

// runOnEditedChain writes Chain to the chain file, and runs a subcommand of storesum cluster on it.
func (f *fixture) runOnEditedChain(arguments ...string) {
	f.t.Helper()
	f.writeChainFile()
	f.runClusterCommand(append(arguments, "--chain", f.ChainPath)...)
}

func (f *fixture) writeChainFile() {
	f.t.Helper()
	content, err := yaml.Marshal(f.Chain)
	f.requireNoError(err)
	f.requireNoError(os.WriteFile(f.ChainPath, content, 0o600))
}

// copyDirectory returns the path of a temporary copy of source.
func (f *fixture) copyDirectory(source string) string {
	f.t.Helper()
	target := filepath.Join(f.t.TempDir(), "copy")
	f.requireNoError(os.CopyFS(target, os.DirFS(source)))
	return target
}

// backUpDisk returns a copy of the node's data directory, and restarts the node.
func (f *fixture) backUpDisk(node *localcluster.Node) string {
	f.t.Helper()
	node.Kill()
	backup := f.copyDirectory(node.DataDirectory)
	f.requireNoError(node.Restart(f.ctx))
	return backup
}

// replaceDisk kills the node and replaces its data directory with backup or, if that is "", with nothing.
func (f *fixture) replaceDisk(node *localcluster.Node, backup string) {
	f.t.Helper()
	f.requireNoError(node.Wipe())
	if backup != "" {
		f.requireNoError(os.CopyFS(node.DataDirectory, os.DirFS(backup)))
	}
}

// runOnEmptyAndOldDisk runs test twice. Its backUp argument returns the backup to pass to replaceDisk.
func runOnEmptyAndOldDisk(
	t *testing.T, options fixtureOptions, test func(f *fixture, backUp func(*localcluster.Node) string),
) {
	t.Parallel()
	t.Run("old disk", func(t *testing.T) {
		f := startFixture(t, options)
		test(f, f.backUpDisk)
	})
	t.Run("empty disk", func(t *testing.T) {
		skipIfShort(t)
		test(startFixture(t, options), func(*localcluster.Node) string { return "" })
	})
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("skipped with -short")
	}
}

// sellAndSync advances every store by hourCount hours of sales, and waits until a majority has the result.
func (f *fixture) sellAndSync(hourCount int) {
	f.t.Helper()
	for _, s := range f.stores {
		s.recordHours(hourCount)
	}
	for _, s := range f.stores {
		s.waitUntilAcked()
	}
}

// requireOracleTotals settles every store, and compares the gateways and the running aggregators with the oracle.
func (f *fixture) requireOracleTotals() {
	f.t.Helper()
	for _, s := range f.stores {
		s.settle()
	}
	f.requireAckedState()
}

// requireAckedState requires each store's last acked state from every running aggregator: in its first answer that
// covers all stores, and in its own replica once that has the version.
func (f *fixture) requireAckedState() {
	f.t.Helper()
	for _, aggregator := range f.Aggregators {
		if aggregator.GetPID() == 0 {
			continue
		}
		f.requireStores(f.waitForAnswer(aggregator, buildQuery()), f.stores...)
		f.requireReplica(aggregator)
	}
}

// requireStores requires result to hold the last acked state of stores.
func (f *fixture) requireStores(result *answer, stores ...*store) {
	f.t.Helper()
	for _, s := range stores {
		version, totals := result.Versions[s.ID], result.getTotals(s.ID)
		if version < s.acked.Version || totals != s.acked.Released {
			f.t.Fatalf("store %s is answered with %+v at version %d, expected %+v at version %d",
				s.ID, totals, version, s.acked.Released, s.acked.Version)
		}
	}
}

func (f *fixture) requireReplica(aggregator *localcluster.Aggregator) {
	f.t.Helper()
	f.waitUntil(func() error {
		var replica client.ReplicaTotals
		err := f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodGet, "/v1/replica/totals", nil, &replica)
		if err != nil {
			return err
		}
		for _, held := range replica.Stores {
			var acked client.GatewayTotals
			if s := f.findStore(held.Store); s != nil {
				acked = s.acked
			}
			if held.Version < acked.Version {
				return fmt.Errorf("%s has version %d of store %s, expected %d",
					aggregator.ID, held.Version, held.Store, acked.Version)
			}
			if held.Totals != acked.Released {
				f.t.Fatalf("%s holds %+v, expected %+v", aggregator.ID, held, acked)
			}
		}
		return nil
	})
}
