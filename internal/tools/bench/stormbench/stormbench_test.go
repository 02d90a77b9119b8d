package stormbench

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func buildTestOptions(t *testing.T) (Options, LocalOptions) {
	t.Helper()
	options, local, err := GetPreset("small")
	if err != nil {
		t.Fatal(err)
	}
	options.Stores, options.OfflineStores, options.Days = 24, 6, 3
	options.Cells, options.BasketsPerStore = workload.FoldedCells, 1000
	options.Rate, options.Window, options.Binary = 50, time.Second, clustertest.GetBinary(t)
	local.CoresPerAggregator, local.WorkDirectory = 0, t.TempDir()
	return options, local
}

func checkReport(t *testing.T, options Options, report *Report) {
	t.Helper()
	if err := report.CheckAnswers(); err != nil || report.CheckedAnswerCount < report.Queries[workload.Page].Count+1 ||
		report.PageRate == 0 || report.NewClientPages.Count > report.Queries[workload.Page].Count/10+1 {
		t.Errorf("checked %d answers: %v", report.CheckedAnswerCount, err)
	}
	if report.OfflineAcks.Count == 0 || report.OfflineAcks.Count+report.BurstAcks.Count != options.Stores-1 {
		t.Errorf("got acks %+v and %+v, expected one for each store but the stalled one",
			report.OfflineAcks, report.BurstAcks)
	}
	if runtime.GOOS == "linux" && (report.AnonymousMB <= 0 || report.AnonymousMB >= report.ResidentMB) {
		t.Errorf("got anonymous_mb=%g, expected a part of resident_mb=%g", report.AnonymousMB, report.ResidentMB)
	}
	if report.VisibilityP99Ms <= 0 || report.DrainMs < report.VisibilityP99Ms {
		t.Errorf("got visibility_p99_ms=%g and drain_ms=%g", report.VisibilityP99Ms, report.DrainMs)
	}
}

func TestLocalRunWithKillAndRebuild(t *testing.T) {
	t.Parallel()
	options, local := buildTestOptions(t)
	local.Fault, local.MeasuresRebuild = FaultKill, true
	report, err := RunLocal(t.Context(), options, local)
	if err != nil {
		t.Fatal(err)
	}
	checkReport(t, options, report)
	if report.Nodes[0].ResidentMB != 0 || report.Local.RestartMs <= 0 || report.Local.RebuildMs <= 0 {
		t.Errorf("got %+v and %+v, expected a node that was down, restarted and rebuilt", report.Nodes[0], report.Local)
	}
}

func TestRenameCostsEachStoreOneHeader(t *testing.T) {
	t.Parallel()
	options, local := buildTestOptions(t)
	options.Scenario = ScenarioRename
	report, err := RunLocal(t.Context(), options, local)
	if err != nil {
		t.Fatal(err)
	}
	// The renamed store also gets its entry and its time zone.
	const maxBytesPerStore, maxEntryBytes = 1000, 4000
	if r := report.Rename; r.StoreCount != options.Stores-1 || r.DialCount != 0 || r.ReceivedBytes == 0 ||
		r.ReceivedBytes > int64(r.StoreCount*maxBytesPerStore+maxEntryBytes) {
		t.Errorf("got %+v, expected no dial and at most %d bytes for each store", r, maxBytesPerStore)
	}
	if err := report.CheckAnswers(); err != nil || report.RefusedCount > 0 {
		t.Errorf("got the refusals %q and the error %v, expected none", report.Refusals, err)
	}
}

func TestExploreMix(t *testing.T) {
	t.Parallel()
	options, local := buildTestOptions(t)
	options.Mix, options.Days, options.Rate = workload.ExploreMix, 40, 150
	report, err := RunLocal(t.Context(), options, local)
	if err != nil {
		t.Fatal(err)
	}
	checkReport(t, options, report)
}

// The dashboard's mix can order a full leaderboard by a measure that the oracle does not predict.
func TestDashboardMix(t *testing.T) {
	t.Parallel()
	options, local := buildTestOptions(t)
	options.Mix, options.Rate = workload.DashboardMix, 300
	report, err := RunLocal(t.Context(), options, local)
	if err != nil {
		t.Fatal(err)
	}
	checkReport(t, options, report)
}

func TestManagerMixPollsWithEntityTags(t *testing.T) {
	t.Parallel()
	options, local := buildTestOptions(t)
	options.Mix, options.Rate, options.WarmUp = workload.ManagerMix, 300, 0
	report, err := RunLocal(t.Context(), options, local)
	if err != nil {
		t.Fatal(err)
	}
	pageCount := report.Queries[workload.Page].Count
	if err := report.CheckAnswers(); err != nil || report.UnchangedPageCount == 0 ||
		report.UnchangedPageCount == pageCount {
		t.Errorf("%d of %d pages were unchanged, expected some but not all: %v", report.UnchangedPageCount, pageCount, err)
	}
}

func TestCachedHistoryServesBothMixes(t *testing.T) {
	t.Parallel()
	options, localOptions := buildTestOptions(t)
	localOptions.CacheDirectory, localOptions.WorkDirectory = t.TempDir(), ""
	for _, options.Mix = range []string{workload.PageMix, workload.ExploreMix} {
		local, err := StartLocal(t.Context(), options, localOptions)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := local.readVersions(t.Context()); err != nil {
			t.Error(err)
		}
		local.Close()
	}
	if entries, err := os.ReadDir(localOptions.CacheDirectory); err != nil || len(entries) != 1 {
		t.Errorf("the cache has %v, expected one history: %v", entries, err)
	}
}

func TestPrepareAndDriveTwice(t *testing.T) {
	t.Parallel()
	options, _ := buildTestOptions(t)
	cluster := clustertest.New(t, localcluster.Options{
		Chain: options.BuildChainFile(), AggregatorCount: 4, OmitGateways: true,
	})
	for _, node := range cluster.Aggregators {
		if _, err := Prepare(options.History, node.BundleDirectory, node.DataDirectory); err != nil {
			t.Fatal(err)
		}
	}
	if err := cluster.StartAggregators(t.Context()); err != nil {
		t.Fatal(err)
	}
	target := Target{InitDirectory: cluster.BundleDirectory}
	for range 2 {
		report, err := DriveCluster(t.Context(), options, target)
		if err != nil {
			t.Fatal(err)
		}
		checkReport(t, options, report)
	}
	options.Days *= 2
	_, err := DriveCluster(t.Context(), options, target)
	if err == nil || !strings.Contains(err.Error(), "same data flags") {
		t.Errorf("another history returned %v", err)
	}
}

func TestRefusalsCountAsMisses(t *testing.T) {
	samples := make([]sample, 100)
	for index := range samples {
		samples[index] = sample{Query: &workload.Query{Kind: workload.Q1}, latency: time.Millisecond}
	}
	for index := range 2 {
		samples[index].latency, samples[index].refusal = answerTimeout, errTooManyInFlight
	}
	var report Report
	report.addSamples(samples, time.Second)
	if report.RefusedCount != 2 || report.DashboardP50Ms != 1 || report.DashboardP99Ms != toMilliseconds(answerTimeout) {
		t.Errorf("got %d refusals, p50 %g ms and p99 %g ms",
			report.RefusedCount, report.DashboardP50Ms, report.DashboardP99Ms)
	}
}

func TestSlowestPagesStartAtTheP99(t *testing.T) {
	stormStart := time.Now()
	page := &workload.Query{Kind: workload.Page, View: "measure=net", Batch: []client.Query{{
		From: "2055-01-01", To: "2055-01-03", CompareDays: 7, Filter: client.Filter{Store: []string{"S1", "S2"}},
	}}}
	samples := make([]sample, 200)
	for index := range samples {
		latency := time.Duration(index+1) * time.Millisecond
		samples[index] = sample{Query: page, scheduled: stormStart.Add(-latency), latency: latency}
	}
	samples[197].reply = reply{client.Timing{Queue: 8 * time.Millisecond, Scan: 90 * time.Millisecond}, 500, false}
	samples[199].refusal = errTooManyInFlight
	expected := SlowPage{
		StormOffsetMs: -198, LatencyMs: summarizeSamples(samples, isPage).P99Ms, ReplyBytes: 500,
		LatencyParts: LatencyParts{Network: 100, Queue: 8, Scan: 90},
		View:         "page of 3 days to 2055-01-03, against -7, 2 stores from S1, ?measure=net",
	}
	if slowest := listSlowestPages(samples, stormStart); len(slowest) != 3 || slowest[2] != expected ||
		slowest[0].Refusal == "" {
		t.Errorf("got %+v, expected three pages from a refusal to %+v", slowest, expected)
	}
}
