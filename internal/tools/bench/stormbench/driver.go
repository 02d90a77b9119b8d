package stormbench

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// StoreHostArguments are the arguments with which the storesum executable runs storehost.Serve.
var StoreHostArguments = []string{"bench", "storm-hour", "store-host"}

// Target names running aggregators that hold the benchmark's history.
type Target struct {
	// InitDirectory is the output directory of storesum init. Its catalog has the aggregators' addresses.
	InitDirectory string
	// DebugAddresses holds each aggregator's --debug-listen address, in the order of the catalog, or is empty.
	DebugAddresses []string
	// injectFault, unless nil, is called shortly after the storm starts.
	injectFault func()
	// waitForRepair, unless nil, prolongs the window until it returns.
	waitForRepair func(ctx context.Context, faultTime time.Time) error
	// prepareRename and restartInTurn are nil unless the aggregators are local.
	restartInTurn func(context.Context) error
	prepareRename func() (applyChain func(context.Context) error, err error)
}

// Driver generates the load on a Target.
type Driver struct {
	Model *workload.Model

	options  Options
	scenario scenario
	target   Target
	// newClient returns a client of some of the aggregators.
	newClient  func(addresses ...string) *client.Analyst
	httpClient *http.Client
	sender     sender
	// historyDigests is nil unless the bulk loader has reported the stores' digests.
	historyDigests []uint64
	round          workload.Round
}

func newDriver(options Options, target Target) (*Driver, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.Scenario == ScenarioRename && target.prepareRename == nil {
		return nil, fmt.Errorf("scenario=%s needs local aggregators", ScenarioRename)
	}
	catalog, catalogError := catalogfile.Read(filepath.Join(target.InitDirectory, catalogfile.FileName))
	token, tokenError := bundle.ReadToken(filepath.Join(target.InitDirectory, bundle.AnalystTokenFile))
	roots, rootsError := bundle.ReadRoots(filepath.Join(target.InitDirectory, bundle.AuthorityFile))
	err := cmp.Or(catalogError, tokenError, rootsError)
	if err != nil {
		return nil, fmt.Errorf("expected the output directory of storesum init: %w", err)
	}
	if count := len(target.DebugAddresses); options.ProfileDirectory != "" && count != len(catalog.Aggregators) {
		return nil, fmt.Errorf("profiles need %d debug addresses, got %d", len(catalog.Aggregators), count)
	}
	options.reportProgress("generating %s cells for %d stores", options.Cells, options.Stores)
	driver := &Driver{options: options, scenario: scenarios[options.Scenario], target: target}
	driver.Model, err = workload.NewModel(options.Shape, catalog)
	if err != nil {
		return nil, err
	}
	tlsConfig := &tls.Config{RootCAs: roots}
	var addresses []string
	for _, aggregator := range catalog.Aggregators {
		addresses = append(addresses, aggregator.HTTPAddress)
	}
	driver.sender.checkEvery = int64(options.CheckEvery)
	driver.newClient = func(addresses ...string) *client.Analyst {
		return client.NewAnalyst(addresses, token, client.WithTLS(tlsConfig))
	}
	driver.sender.analyst, driver.sender.newAnalyst = driver.newClient(addresses...), driver.newClient(addresses...)
	directoryQuery := driver.Model.BuildReferenceQuery(workload.Probe, 0).Query
	directoryQuery.Filter.Store = []string{catalog.Stores[0].ID}
	driver.sender.directoryQuery = []client.Query{directoryQuery}
	driver.httpClient = &http.Client{
		Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone(), DisableCompression: true},
	}
	return driver, nil
}

func (d *Driver) close() {
	d.sender.analyst.Close()
	d.sender.newAnalyst.Close()
	d.httpClient.CloseIdleConnections()
}

// DriveCluster runs the benchmark against running aggregators. Each call continues from the versions that the last one
// left.
func DriveCluster(ctx context.Context, options Options, target Target) (*Report, error) {
	driver, err := newDriver(options, target)
	if err != nil {
		return nil, err
	}
	defer driver.close()
	report, err := driver.RunWindow(ctx)
	if err != nil {
		return nil, err
	}
	return report, driver.Finish(ctx, report)
}

// RunQuery runs one query, whose answer Finish checks.
func (d *Driver) RunQuery(ctx context.Context, query *workload.Query) (*check.Answer, error) {
	return d.sender.runQuery(ctx, query)
}

// Finish runs the rate search, if there is one, and then checks every answer that the driver has received.
func (d *Driver) Finish(ctx context.Context, report *Report) error {
	err := d.sendLastQueries(ctx, report)
	if err == nil {
		d.checkAnswers(report)
	}
	return err
}

func (d *Driver) sendLastQueries(ctx context.Context, report *Report) error {
	if d.options.Mix != workload.QueryMix && d.options.Rate > 0 && d.options.MachineNumber == 0 {
		if err := d.measureRefresh(ctx, report); err != nil {
			return err
		}
	}
	if d.options.SearchesRate {
		return d.searchRate(ctx, report)
	}
	return nil
}

func (d *Driver) checkAnswers(report *Report) {
	answers, checked := d.sender.answers, d.sender.checkedAnswers
	oracle := check.NewOracle(d.Model)
	oracle.AcceptsOldWeekRule = d.options.AcceptsOldWeekRule
	d.options.reportProgress("checking the versions and totals of %d answers", len(answers))
	failures := oracle.FindWrongTotals(answers, d.round.Single)
	failures = append(failures, check.FindVersionRegressions(answers, d.Model.Stores)...)
	d.options.reportProgress("checking %d answers in full", len(checked))
	failures = append(failures, oracle.FindWrongAnswers(checked, d.round.Single)...)
	failures = slices.Concat(failures, d.findWrongExtracts(oracle),
		oracle.FindWrongFeedDays(d.sender.feedDays, d.round.Single))
	report.AnswerCount, report.CheckedAnswerCount = len(answers), len(checked)
	report.FeedDayCount = len(d.sender.feedDays)
	report.WrongAnswerCount, report.WrongAnswers = len(failures), listDistinctErrors(failures)
}

// measureRefresh records the body sizes of the default page, and of its refresh if nothing has changed.
func (d *Driver) measureRefresh(ctx context.Context, report *Report) (err error) {
	var batch *client.Batch
	for _, bodyBytes := range []*int{&report.DefaultPageBytes, &report.UnchangedPageBytes} {
		batch, err = d.sender.analyst.QueryBatch(ctx, d.newSchedule(1).BuildDefaultPage().Batch, batch)
		if err != nil {
			return fmt.Errorf("load the default page: %w", err)
		}
		*bodyBytes = batch.BodyBytes
	}
	return nil
}

func (d *Driver) newSchedule(rate float64) *workload.Schedule {
	return d.Model.NewSchedule(d.options.Mix, d.round.Today, rate)
}

// readVersions returns each store's current version of the model.
func (d *Driver) readVersions(ctx context.Context) ([]uint64, error) {
	answer, err := d.RunQuery(ctx, d.Model.BuildReferenceQuery(workload.Probe, 0))
	if err != nil {
		return nil, fmt.Errorf("read the stores' versions: %w", err)
	}
	if err := d.sender.refreshDirectories(ctx); err != nil {
		return nil, err
	}
	versions := make([]uint64, d.Model.Stores)
	for store, version := range answer.Versions.IterateVersions() {
		versions[store] = d.Model.GetModelVersion(store, version)
	}
	lowest, highest := slices.Min(versions), slices.Max(versions)
	if lowest < d.Model.GetVersion() || highest > d.Model.GetVersion()+maxReleasedHours {
		return nil, fmt.Errorf("store versions are %d to %d, but a history of days=%d ends at %d; "+
			"use the same data flags for every step, and delete a cached history of another storage format",
			lowest, highest, d.Model.Days, d.Model.GetVersion())
	}
	return versions, nil
}

// maxReleasedHours bounds the releases that earlier runs can plausibly have added to the history.
const maxReleasedHours = 10000

// buildScripts pre-generates the hosted stores' deltas for the driver's round, and records their size in report.
func (d *Driver) buildScripts(versions []uint64, report *Report) ([]storehost.Script, error) {
	model := d.Model
	scripts := make([]storehost.Script, model.Stores)
	var offlineCells, burstCells, stormBytes atomic.Int64
	err := forEachStore(model, func(store chain.StoreCode) (err error) {
		if !d.options.hostsStore(store) || model.Profiles[store].IsDisconnected {
			return nil
		}
		script := &scripts[store]
		script.BundleDirectory = filepath.Join(d.target.InitDirectory, "stores", model.Catalog.Stores[store].ID)
		script.IsOffline = d.isOffline(store)
		script.LacksTickets = model.LacksTickets(store)
		summary := model.BuildSummary(store, model.GetVersion(), d.getHistoryDigest(store))
		if versions[store] > summary.Version {
			delta, _ := model.BuildDelta(store, summary, versions[store])
			summary = delta.Summary
		}
		start := proto.CloneOf(summary)
		start.Version = model.GetWireVersion(store, start.Version)
		script.Start, err = proto.Marshal(start)
		if err != nil {
			return err
		}
		steps, stormCells := []uint64{d.round.Live, d.round.Storm, d.round.Single}, &burstCells
		if script.IsOffline {
			steps, stormCells = []uint64{d.round.Offline, d.round.Storm}, &offlineCells
		}
		for _, version := range steps {
			delta, cellCount := model.BuildDelta(store, summary, version)
			summary = proto.CloneOf(delta.Summary)
			model.SetWireVersions(delta)
			encoded, err := proto.Marshal(delta)
			if err != nil {
				return err
			}
			script.Deltas = append(script.Deltas, encoded)
			if version == d.round.Storm && d.isInStorm(store) {
				stormCells.Add(int64(cellCount))
				stormBytes.Add(int64(len(encoded)))
			}
		}
		return nil
	})
	report.OfflineCells, report.BurstCells, report.StormBytes = offlineCells.Load(), burstCells.Load(), stormBytes.Load()
	return slices.DeleteFunc(scripts, func(script storehost.Script) bool { return script.Deltas == nil }), err
}

func (d *Driver) getHistoryDigest(store chain.StoreCode) uint64 {
	if d.historyDigests != nil {
		return d.historyDigests[store]
	}
	return d.Model.ComputeHistoryDigest(store)
}
