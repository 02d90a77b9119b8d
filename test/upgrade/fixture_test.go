package upgrade

import (
	"context"
	"errors"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/demo"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	storeCount        = 6
	monitoredDayCount = 14
	stepsPerDay       = 4
	// smallStoreBasketCount is below the privacy threshold, so that a release covers several days.
	smallStoreBasketCount = 4
	// testTimeout ends a test that would otherwise hang.
	testTimeout = 4 * time.Minute
)

// startTime follows the grace period of an hour.
var (
	startTime = time.Date(2026, time.June, 1, 15, 6, 0, 0, time.UTC)
	firstDay  = cell.GetDay(startTime) + 1
)

// fixture is a chain that a released binary has created and started.
type fixture struct {
	*localcluster.Cluster
	t        *testing.T
	ctx      context.Context
	previous release
	now      time.Time
	stores   []*store
	readers  []reader
	history  *history
	// stopMonitor returns once the last query of startMonitor has ended.
	stopMonitor func()
	// checkedRowCount counts the rows that checkBounds has compared with the tills.
	checkedRowCount int
}

// store is one store's tills, their oracle, and its gateway.
type store struct {
	*localcluster.Gateway
	readUploads func(end time.Time) []simulate.Transaction
	journal     []simulate.Transaction
	oracle      *oracle.Store
	isOffline   bool
	// needsReplay means that the gateway has lost transactions of journal.
	needsReplay bool
	// totals is the gateway's last report.
	totals client.GatewayTotals
}

// startFixture returns a chain whose first store is small.
func startFixture(t *testing.T, previous release, aggregatorCount int) *fixture {
	model := simulate.NewChain(simulate.Options{Seed: 1, StoreCount: storeCount, BasketsPerDay: 400})
	f := startChain(t, previous, aggregatorCount, model)
	f.stores[0].readUploads = newSmallFeed(model)
	f.openReaders()
	f.startMonitor()
	return f
}

// startChain returns a chain without readers, whose stores open on firstDay.
func startChain(t *testing.T, previous release, aggregatorCount int, model *simulate.Chain) *fixture {
	file := model.BuildFile()
	file.HourlyRetentionDays = 10_000 // Retention follows the aggregators' real clock.
	for index := range file.Stores {
		file.Stores[index].Opened = firstDay.String()
		if previous.isFirst {
			file.StoreGroups, file.Stores[index].Attributes = nil, nil
		}
	}
	cluster := clustertest.Start(t, localcluster.Options{
		Binary: previous.binary, Chain: file, AggregatorCount: aggregatorCount, ManualClock: startTime, UseLinks: true,
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{Cluster: cluster, t: t, ctx: ctx, previous: previous, now: startTime, history: newHistory(t)}
	for index, gateway := range cluster.Gateways {
		location := model.Stores[index].Location
		opening, err := time.ParseInLocation(time.DateOnly, firstDay.String(), location)
		requireNoError(t, err)
		feed := model.NewFeed(index, opening)
		f.stores = append(f.stores, &store{Gateway: gateway, readUploads: feed.ReadUntil, oracle: oracle.NewStore(location)})
	}
	return f
}

func newSmallFeed(model *simulate.Chain) func(end time.Time) []simulate.Transaction {
	var sales []simulate.Transaction
	for day := firstDay; day < firstDay+2*monitoredDayCount; day++ {
		sales = append(sales, model.GenerateExactSales(0, day, smallStoreBasketCount)...)
	}
	return func(end time.Time) (uploads []simulate.Transaction) {
		count := slices.IndexFunc(sales, func(sale simulate.Transaction) bool { return !sale.Time.Before(end) })
		uploads, sales = sales[:count], sales[count:]
		return uploads
	}
}

// runSteps trades at every store for stepCount steps, and waits for the acks of the stores that are online.
func (f *fixture) runSteps(stepCount int) error {
	for range stepCount {
		f.now = f.now.Add(24 * time.Hour / stepsPerDay)
		var group errgroup.Group
		for _, s := range f.stores {
			group.Go(func() error { return f.runStep(s) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// runStep sends each hour's uploads before the gateway's clock closes that hour.
func (f *fixture) runStep(s *store) error {
	for hoursLeft := 24/stepsPerDay - 1; hoursLeft >= 0; hoursLeft-- {
		instant := f.now.Add(-time.Duration(hoursLeft) * time.Hour)
		uploads := s.readUploads(instant.Truncate(time.Hour))
		s.journal = append(s.journal, s.oracle.Record(uploads)...)
		if err := demo.SendTransactions(f.ctx, s.Client, uploads); err != nil {
			return err
		}
		if _, err := s.SetClock(f.ctx, instant); err != nil {
			return err
		}
		if err := f.recordGateway(s); err != nil {
			return err
		}
	}
	if s.isOffline {
		return nil
	}
	return s.Client.WaitUntilAcked(f.ctx, s.totals.Version)
}

func (f *fixture) recordGateway(s *store) (err error) {
	s.totals, err = s.Client.GetTotals(f.ctx)
	if err == nil {
		f.history.recordGateway(storeVersion{s.ID, s.totals.Version}, s.totals.Released, s.oracle.SumDays())
	}
	return err
}

func (s *store) setOffline(isOffline bool) {
	s.isOffline = isOffline
	if isOffline {
		s.Link.Cut()
	} else {
		s.Link.Restore()
	}
}

// waitForAnswer returns the reader's first answer that is not a refusal.
func (f *fixture) waitForAnswer(r reader, query client.Query) (result *answer) {
	f.t.Helper()
	requireNoError(f.t, localcluster.WaitUntil(f.ctx, func() (err error) {
		result, err = f.history.runQuery(r, query)
		return err
	}))
	return result
}

// requireAgreement requires the readers to give each online store's released totals, and the same categories.
func (f *fixture) requireAgreement() {
	f.t.Helper()
	categoryQuery := buildAllTimeQuery(client.DimensionCategory)
	categories := f.waitForAnswer(f.readers[0], categoryQuery)
	for _, r := range f.readers {
		result := f.waitForAnswer(r, buildAllTimeQuery(client.DimensionStore))
		for _, s := range f.stores {
			if totals := result.getTotals(s.ID); !s.isOffline && totals != s.totals.Released {
				f.t.Fatalf("%s answers %+v for store %s, expected %+v", r.name, totals, s.ID, s.totals.Released)
			}
		}
		// A push that was in flight when its store went offline can arrive between two answers.
		result = f.waitForAnswer(r, categoryQuery)
		if maps.Equal(result.Versions, categories.Versions) && !slices.Equal(result.Rows, categories.Rows) {
			f.t.Fatalf("%s answers the categories %+v, and %s %+v", r.name, result.Rows, f.readers[0].name, categories.Rows)
		}
	}
	for _, s := range f.stores {
		for day := firstDay; day <= cell.GetDay(f.now); day++ {
			f.waitForAnswer(f.readers[int(day)%len(f.Aggregators)], buildDayQuery(s.ID, day)) // The history checks it.
		}
	}
}

// runCommand returns the standard output of a command that must succeed.
func (f *fixture) runCommand(binary string, arguments ...string) string {
	f.t.Helper()
	var standardError strings.Builder
	command := exec.CommandContext(f.ctx, binary, arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		f.t.Fatalf("%s %v: %v\n%s%s", binary, arguments, err, output, &standardError)
	}
	return string(output)
}

func (f *fixture) tradeAndCompare(stepCount int) {
	f.t.Helper()
	requireNoError(f.t, f.runSteps(stepCount))
	f.requireAgreement()
}

// applyChainFile runs cluster apply with the current f.Chain.
func (f *fixture) applyChainFile(binary string) {
	f.t.Helper()
	if binary == clustertest.GetBinary(f.t) { // The default would withdraw the bounds that the tests check.
		f.Chain.BoundsFrom = firstDay.String()
	}
	content, err := yaml.Marshal(f.Chain)
	requireNoError(f.t, errors.Join(err, os.WriteFile(f.ChainPath, content, 0o600)))
	f.runCommand(binary, "cluster", "apply", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
}
