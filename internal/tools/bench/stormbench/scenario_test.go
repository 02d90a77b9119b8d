package stormbench

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// runScenario requires right answers, and an acknowledged and visible release of each store.
func runScenario(t *testing.T, name string, configure func(*Options, *LocalOptions)) *Report {
	t.Helper()
	options, local := buildTestOptions(t)
	options.Scenario, options.WarmUp = name, 0
	if configure != nil {
		configure(&options, &local)
	}
	report, err := RunLocal(t.Context(), options, local)
	if err != nil {
		t.Fatal(err)
	}
	if err := report.CheckAnswers(); err != nil || report.CheckedAnswerCount == 0 || report.DrainMs <= 0 ||
		report.OfflineAcks.Count+report.BurstAcks.Count != options.Stores-1 {
		t.Errorf("got %s with the acks %+v and %+v: %v", report.FormatSummary(), report.OfflineAcks, report.BurstAcks, err)
	}
	return report
}

func TestBurstScenarios(t *testing.T) {
	t.Parallel()
	// Each function returns the scenario's cells, and a lower bound that the ordinary storm does not reach.
	for name, countCells := range map[string]func(*Report) (cellCount, minCount int64){
		ScenarioDayClose: func(r *Report) (int64, int64) { return r.BurstCells, r.CellsPerDay / 3 },
		ScenarioRecall:   func(r *Report) (int64, int64) { return r.BurstCells, 50 * int64(r.BurstAcks.Count) },
		ScenarioBacklog:  func(r *Report) (int64, int64) { return r.OfflineCells, r.CellsPerDay },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runScenario(t, name, func(options *Options, _ *LocalOptions) { options.ReturnsPerRelease = 0 })
			if cellCount, minCount := countCells(report); cellCount < minCount ||
				(report.OfflineAcks.Count > 0) != (name == ScenarioBacklog) {
				t.Errorf("got %d cells from %d offline stores, expected at least %d", cellCount, report.OfflineAcks.Count, minCount)
			}
		})
	}
}

func TestRollingRestartTimesEachNode(t *testing.T) {
	t.Parallel()
	report := runScenario(t, ScenarioRollingRestart, nil)
	if len(report.Restarts) != 3 || len(report.Local.ReadyMs) != 3 {
		t.Fatalf("got the restarts %+v and ready_ms=%v, expected 3 each", report.Restarts, report.Local.ReadyMs)
	}
	for _, restart := range report.Restarts {
		if restart.BaselineMs <= 0 || restart.FullSpeedMs <= 0 || restart.StormOffsetMs > 1e3*report.WindowSeconds {
			t.Errorf("got %+v, expected a restart within window_s=%g", restart, report.WindowSeconds)
		}
	}
}

func TestMondayReportsEachRole(t *testing.T) {
	t.Parallel()
	report := runScenario(t, ScenarioMonday, func(options *Options, local *LocalOptions) {
		options.ViewerScale, local.Fault, local.SiteRoundTrips = 8, FaultKill, []time.Duration{0, 0, 0}
	})
	for _, role := range []workload.Role{
		workload.StoreManager, workload.DistrictManager, workload.Analyst, workload.Supplier, workload.Wallboard,
	} {
		if !strings.Contains(report.FormatSummary(), " "+string(role)+"_refused=") {
			t.Errorf("got %s, expected the figures of %s", report.FormatSummary(), role)
		}
	}
	if report.Current.Count != 120 || report.Current.MaxMs <= 0 || report.Current.MaxMs >= toMilliseconds(currentTimeout) {
		t.Errorf("got current_after_drain=%+v and the refusals %q, expected 120 dashboards that became current",
			report.Current, report.Refusals)
	}
	if report.FeedDayCount == 0 || report.Queries[workload.Extract].Count == 0 {
		t.Errorf("got feed_day_count=%d and the requests %+v, expected a feed and extracts",
			report.FeedDayCount, report.Queries)
	}
}

func TestOracleFindsWrongBulkReads(t *testing.T) {
	t.Parallel()
	options, localOptions := buildTestOptions(t)
	local, err := StartLocal(t.Context(), options, localOptions)
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	for _, query := range []*workload.Query{local.Model.BuildExtract(0), {Kind: workload.Changes}} {
		if local.sender.sendAndRecord(t.Context(), query, time.Now(), nil).refusal != nil {
			t.Fatal(listRefusals(local.sender.samples))
		}
	}
	countFailures := func(model *workload.Model) (extractCount, feedCount int) {
		oracle := check.NewOracle(model)
		return len(local.findWrongExtracts(oracle)), len(oracle.FindWrongFeedDays(local.sender.feedDays, model.GetVersion()))
	}
	if extractCount, feedCount := countFailures(local.Model); extractCount+feedCount > 0 {
		t.Errorf("got %d wrong extracts and %d wrong store-days, expected none", extractCount, feedCount)
	}
	other := *local.Model
	other.Seed++
	if extractCount, feedCount := countFailures(&other); extractCount == 0 || feedCount == 0 {
		t.Errorf("another seed gave %d wrong extracts and %d wrong store-days, expected both", extractCount, feedCount)
	}
}
