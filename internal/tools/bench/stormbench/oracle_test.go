package stormbench

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// With most stores offline, the median store is 8 hours behind the live ones, whose clocks then count as wrong.
func TestOracleAgreesOnWrongClocks(t *testing.T) {
	t.Parallel()
	options, local := buildTestOptions(t)
	options.OfflineStores, options.Rate = 18, 150
	report, err := RunLocal(t.Context(), options, local)
	if err != nil {
		t.Fatal(err)
	}
	checkReport(t, options, report)
}

func TestOracleAgreesOnAClosedStore(t *testing.T) {
	t.Parallel()
	options, localOptions := buildTestOptions(t)
	options.Stores = 100
	local, err := StartLocal(t.Context(), options, localOptions)
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	closedIndex := slices.IndexFunc(local.Model.Profiles, func(profile workload.Profile) bool {
		return profile.TradingDays.Last < workload.StormDay
	})
	page := &workload.Query{Kind: workload.Page}
	for _, day := range []cell.Day{workload.StormDay - 1, workload.StormDay} {
		page.Batch = append(page.Batch, client.Query{
			From: day.String(), To: day.String(), Columns: []string{client.MeasureSalesCents},
			Filter: client.Filter{Store: []string{local.Model.Catalog.Stores[closedIndex].ID}},
		})
	}
	answer, err := local.RunQuery(t.Context(), page)
	if err != nil {
		t.Fatal(err)
	}
	for _, failure := range check.NewOracle(local.Model).FindWrongAnswers([]*check.Answer{answer}, options.GetVersion()) {
		t.Error(failure)
	}
}

func TestOracleRejectsWrongTotals(t *testing.T) {
	t.Parallel()
	options, localOptions := buildTestOptions(t)
	options.Days = 16
	local, err := StartLocal(t.Context(), options, localOptions)
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	if err := local.releaseFirstHours(t.Context()); err != nil {
		t.Fatal(err)
	}
	oracle, schedule := check.NewOracle(local.Model), local.newSchedule(1)
	for range 50 {
		page := schedule.BuildDashboardQuery()
		batch, err := local.sender.analyst.QueryBatch(t.Context(), page.Batch, nil)
		if err != nil {
			t.Fatal(err)
		}
		findFailures := func(maxVersion uint64) []error {
			answer := new(check.Recorder).RecordPage(page, batch.Results, time.Now(), time.Now(), false)
			return oracle.FindWrongTotals([]*check.Answer{answer}, maxVersion)
		}
		for _, failure := range findFailures(local.round.Live) {
			t.Error(failure)
		}
		if batch.Results[0].Versions[0].Stores == nil && findFailures(local.round.Live-1) == nil {
			t.Errorf("%s: the oracle accepts an unreleased version", page.Describe())
		}
		for index, result := range batch.Results {
			for _, name := range []string{"sales_cents", "refund_cents", "footfall", "sales_cents_previous"} {
				if column := result.GetMeasure(name); column != nil {
					column.Total++
					if findFailures(local.round.Live) == nil {
						t.Errorf("%s: the oracle accepts a wrong %s in query %d", page.Describe(), name, index)
					}
					column.Total--
				}
			}
		}
	}
}

func TestOracleRejectsWrongPages(t *testing.T) {
	t.Parallel()
	options, localOptions := buildTestOptions(t)
	options.IsUniform = true
	local, err := StartLocal(t.Context(), options, localOptions)
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	yesterday := (workload.StormDay - 1).String()
	page := &workload.Query{Kind: workload.Page, Batch: []client.Query{{
		From: yesterday, To: yesterday, CompareDays: 1, GroupBy: []string{client.DimensionCategory},
		Columns: []string{"sales_cents_change", client.MeasureSalesCents}, OrderBy: "-" + client.MeasureSalesCents,
	}}}
	oracle := check.NewOracle(local.Model)
	for name, mutate := range map[string]func(*client.Result){
		"":                 func(*client.Result) {},
		"one more cent":    func(r *client.Result) { r.Measures[0].Values[1]++ },
		"a null change":    func(r *client.Result) { r.Measures[0].Values[1] = client.Null },
		"a partial status": func(r *client.Result) { r.Status = client.StatusPartial },
		"a store behind":   func(r *client.Result) { r.Coverage.Behind.Add(3) },
	} {
		batch, err := local.sender.analyst.QueryBatch(t.Context(), page.Batch, nil)
		if err != nil {
			t.Fatal(err)
		}
		mutate(batch.Results[0])
		answer := new(check.Recorder).RecordPage(page, batch.Results, time.Now(), time.Now(), true)
		failures := oracle.FindWrongAnswers([]*check.Answer{answer}, options.GetVersion())
		if isMutated := name != ""; isMutated != (len(failures) > 0) {
			t.Errorf("mutation %q gave the failures %v", name, failures)
		}
	}
}
