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

// The pairs include a closed store's unfinished and future day, and a store that is behind in the earlier range.
func TestOracleAgreesOnTotalComparisons(t *testing.T) {
	t.Parallel()
	options, localOptions := buildTestOptions(t)
	options.Stores = 100
	local, err := StartLocal(t.Context(), options, localOptions)
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	hasClosed := func(profile workload.Profile) bool { return profile.TradingDays.Last < cell.MaxDay }
	if !slices.ContainsFunc(local.Model.Profiles, hasClosed) {
		t.Fatal("the chain has no closed store")
	}
	oracle := check.NewOracle(local.Model)
	for day := local.Model.GetFirstDay(); day <= workload.StormDay+1; day++ {
		for compareDays := 1; compareDays <= 12; compareDays++ {
			page := &workload.Query{Kind: workload.Page, Batch: []client.Query{{
				From: day.String(), To: day.String(), CompareDays: compareDays, GroupBy: []string{client.DimensionStore},
				Columns: []string{"sales_cents_previous_total", "sales_cents_total_change", "sales_cents_change"},
			}}}
			batch, err := local.sender.analyst.QueryBatch(t.Context(), page.Batch, nil)
			if err != nil {
				t.Fatal(err)
			}
			findFailures := func() []error {
				answer := new(check.Recorder).RecordPage(page, batch.Results, time.Now(), time.Now(), true)
				return oracle.FindWrongAnswers([]*check.Answer{answer}, options.GetVersion())
			}
			for _, failure := range findFailures() {
				t.Error(failure)
			}
			batch.Results[0].Measures[0].Total++
			if len(findFailures()) == 0 {
				t.Errorf("%s: the oracle accepts a wrong sales_cents_previous_total", page.Describe())
			}
		}
	}
}

func TestOracleChecksARankingByABound(t *testing.T) {
	t.Parallel()
	options, localOptions := buildTestOptions(t)
	options.IsUniform = true
	local, err := StartLocal(t.Context(), options, localOptions)
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	oracle, yesterday := check.NewOracle(local.Model), (workload.StormDay - 1).String()
	for _, orderBy := range []string{"-sales_cents_change_bp_low", "sales_cents_change_bp_high"} {
		query := client.Query{
			From: yesterday, To: yesterday, CompareDays: 1, GroupBy: []string{client.DimensionStore}, Limit: 5,
			Columns: []string{"sales_cents_change_bp", "sales_cents_change_bp_low", "sales_cents_change_bp_high"},
			OrderBy: orderBy,
		}
		page := &workload.Query{Kind: workload.Page, Batch: []client.Query{query}}
		for query.Offset = range 2 { // An offset of 1 omits the page's first row.
			batch, err := local.sender.analyst.QueryBatch(t.Context(), []client.Query{query}, nil)
			if err != nil {
				t.Fatal(err)
			}
			answer := new(check.Recorder).RecordPage(page, batch.Results, time.Now(), time.Now(), true)
			failures := oracle.FindWrongAnswers([]*check.Answer{answer}, options.GetVersion())
			if len(failures) != query.Offset {
				t.Errorf("order_by=%s and offset=%d gave the failures %v", orderBy, query.Offset, failures)
			}
		}
	}
}
