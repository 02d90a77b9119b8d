package importer

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/gatewaytest"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

var gatewayTime = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)

func startGateway(t *testing.T, catalog *chain.Catalog) *client.Gateway {
	disk := memfs.New(nil)
	node := must(gateway.Open(gateway.Config{
		Directory: disk, Catalog: catalog, ManualTime: gatewayTime, Logger: slog.New(slog.DiscardHandler),
		Standby: gatewaytest.CurrentStandby{Directory: disk},
	}))
	httpServer := httptest.NewServer(server.NewHandler(server.Config{
		Gateway: node, AdminToken: "admin", Metrics: prometheus.NewRegistry(),
		GetSyncStatus: func() server.SyncStatus { return server.SyncStatus{} },
	}))
	t.Cleanup(httpServer.Close)
	return client.NewGateway(httpServer.URL, "admin")
}

func sendImport(t *testing.T, store *client.Gateway, result *Import) *Report {
	return must(result.Send(t.Context(), store, SendOptions{OnProgress: func(int) {}}))
}

// describeGateway returns the recorded totals, and the first day of each gap of rejected transactions.
func describeGateway(t *testing.T, store *client.Gateway) string {
	var status struct {
		Gaps []struct{ From, Reason string }
	}
	must(0, store.Call(t.Context(), http.MethodGet, "/v1/status", nil, &status))
	description := formatTotals(must(store.GetTotals(t.Context())).Recorded)
	for _, gap := range status.Gaps {
		if gap.Reason == "rejected_transactions" {
			description += " gap " + gap.From
		}
	}
	return description
}

func TestSequencesOfImports(t *testing.T) {
	type step struct{ names, mappingEdit, state, message string }
	const ten = "{1000 10 0 0 10}"
	for name, steps := range map[string][]step{
		"scope widened": {
			{"till.yaml no_lane.csv", "", "{300 1 0 0 1} gap 2027-01-04", `"Lane" is empty`},
			{"store_scope.yaml no_lane.csv", "", "{500 2 0 0 2} gap 2027-01-04", "stays a gap"},
		},
		"scope narrowed": {
			{"store_scope.yaml one_sale.csv", "", "{300 1 0 0 1}", ""},
			{"till.yaml one_sale.csv", "", "{300 1 0 0 1}", ""},
			{"till.yaml one_sale.csv", "receipt_scope: time", "{300 1 0 0 1}", ""},
		},
		"respelled ids": {
			{"till.yaml one_sale.csv", "", "{300 1 0 0 1}", ""},
			{"till.yaml one_sale_float_ids.csv", "", "{300 1 0 0 1}", ""},
			{"till.yaml one_sale.csv", "categories: {milk: bread}", "{300 1 0 0 1}", ""},
		},
		"time zone changed": {
			{"till.yaml utc_times.csv", "time_zone: America/Chicago", ten, ""},
			{"till.yaml utc_times.csv", "time_zone: Asia/Tokyo", ten + " gap 2027-01-03", "already recorded"},
		},
		"rejected receipt": {
			{"till.yaml ten_shoppers.csv rejected_receipt.csv", "", ten + " gap 2027-01-04", "500.005"},
			{"till.yaml ten_shoppers.csv", "", ten + " gap 2027-01-04", "stays a gap"},
		},
		"row without a lane": {
			{"till.yaml empty_lane.csv", "", "{0 0 0 0 0} gap 2027-01-04", `"Lane" is empty`},
			{"till.yaml empty_lane_corrected.csv", "", "{500 2 0 0 1} gap 2027-01-04", "stays a gap"},
		},
		"reset clock": {
			{"till.yaml ten_shoppers.csv clock_reset.csv", "", ten + " gap 2027-01-04 gap 2027-01-07",
				"when the store opened"},
		},
	} {
		store := startGateway(t, caseCatalog)
		for index, step := range steps {
			report := sendImport(t, store, must(readCase(t, caseInput{step.names, step.mappingEdit})))
			checkOutcome(t, fmt.Sprint(name, index), describeGateway(t, store), joinMessages(report), step.state,
				step.message)
		}
	}
}

func TestReportAgreesWithTheGatewayAfterVoids(t *testing.T) {
	for names, expected := range map[string]string{
		"linked.yaml void_of_exchange.csv":  "{0 0 0 0 0}",
		"linked.yaml void_after_return.csv": "{1000 2 1000 2 1}",
		"till.yaml void_of_return.jsonl":    "{1000 2 0 0 1}",
		"linked.yaml void_in_report.csv":    "{0 0 0 0 0}",
	} {
		store := startGateway(t, caseCatalog)
		for range 2 {
			report := sendImport(t, store, must(readCase(t, caseInput{names: names})))
			checkOutcome(t, names, describeGateway(t, store), joinMessages(report), expected, "")
			if formatTotals(report.Totals) != expected || len(report.Voids) != 1 {
				t.Errorf("%s: the report is %+v, expected %s and one void", names, report, expected)
			}
		}
	}
}

// first_release.jsonl holds what the first release sent for first_release.csv: ids in the file's spelling, a discount
// prorated in row order, and returns numbered in row order.
func TestReceiptsOfTheFirstReleaseCountOnce(t *testing.T) {
	store, mapping := startGateway(t, testCatalog), readSample("cases/linked.yaml")
	must(store.SendJSONLines(t.Context(), []byte(readSample("first_release.jsonl"))))
	content := readSample("first_release.csv")
	report := sendImport(t, store, must(readContent(t, mapping, content)))
	checkOutcome(t, "repeat", describeGateway(t, store), joinMessages(report), "{900 4 300 2 3}", "")
	if report.Accepted != 0 || report.Duplicates != 5 {
		t.Errorf("the report is %+v, expected 5 duplicates", report)
	}
	header, _, _ := strings.Cut(content, "\n")
	void := header + "\n1,9,2027-01-05 12:00,,,,,void,2,2027-01-04,3\n"
	report = sendImport(t, store, must(readContent(t, mapping, void)))
	recorded := must(store.GetTotals(t.Context())).Recorded
	checkOutcome(t, "void", fmt.Sprint(recorded.SalesCents-recorded.RefundCents), joinMessages(report), "200", "")
}

func TestChangedReceiptIsRejectedWhole(t *testing.T) {
	store, mapping := startGateway(t, testCatalog), readSample("cases/till.yaml")
	const returned = "H|A:bread,-1,-8.00,return|"
	sendImport(t, store, must(readContent(t, mapping, expandRows(returned))))
	report := sendImport(t, store, must(readContent(t, mapping, expandRows(returned+"A:milk,1,3.00,sale|"))))
	checkOutcome(t, "exchange", describeGateway(t, store), joinMessages(report),
		"{0 0 800 1 0} gap 2027-01-04", "already recorded")
}

func TestCopyWithoutSecondsCountsOnce(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "receipt_scope: time"
	exact := tillHeader + "1,7,2027-01-04 09:10:21,,milk,1,3.00,sale\n1,8,2027-01-04 09:25:47,,milk,2,6.00,sale\n"
	cut := strings.NewReplacer(":21", "", ":47", "").Replace(exact)
	rounded := strings.NewReplacer(":21", ":00", "25:47", "26:00").Replace(exact)
	const refund, total = "1,7,2027-01-04 09:10:50,,milk,1,3.00,return\n", "{900 3 0 0 2}"
	merged := cut + strings.Replace(refund, ":50", "", 1)
	for name, test := range map[string]struct {
		imports        [][]string
		state, message string
	}{
		"exact first":        {[][]string{{exact}, {cut}}, total, ""},
		"cut first":          {[][]string{{cut}, {exact}}, total, ""},
		"rounded":            {[][]string{{exact}, {rounded}}, total, ""},
		"one import":         {[][]string{{cut, exact, rounded}}, total, ""},
		"joined":             {[][]string{{cut + exact}}, total, ""},
		"merged later":       {[][]string{{exact + refund}, {merged}}, "{900 3 300 1 2} gap 2027-01-04", "already recorded"},
		"merged first":       {[][]string{{merged}, {exact + refund}}, "{900 3 300 1 2} gap 2027-01-04", "already recorded"},
		"merged in one run":  {[][]string{{merged, exact + refund}}, "{900 3 300 1 2} gap 2027-01-04", "keep that copy"},
		"refund in a minute": {[][]string{{strings.Replace(exact, ":21", ":00", 1) + refund}}, "{900 3 300 1 2}", ""},
	} {
		store := startGateway(t, testCatalog)
		var report *Report
		for _, files := range test.imports {
			report = sendImport(t, store, must(readContent(t, mapping, files...)))
		}
		checkOutcome(t, name, describeGateway(t, store), joinMessages(report), test.state, test.message)
	}
}

func TestConflictingJSONLineMakesAGap(t *testing.T) {
	store := startGateway(t, testCatalog)
	sale, _, _ := strings.Cut(readSample("cases/void_of_return.jsonl"), "\n")
	result := must(readContent(t, "shopper_id: none", sale+"\n"+strings.Replace(sale, "1000", "2000", 1)))
	report := sendImport(t, store, result)
	checkOutcome(t, "conflict", describeGateway(t, store), joinMessages(report),
		"{1000 2 0 0 1} gap 2027-01-04 gap 2027-01-07", "other content")
}

func TestChangedDateOrderCountsOnce(t *testing.T) {
	store, content := startGateway(t, testCatalog), tillHeader+"1,1,11/12/2026 10:00,,milk,1,3.00,sale\n"
	sendImport(t, store, must(readContent(t, readSample("cases/till.yaml")+"date_order: mdy", content)))
	report := sendImport(t, store, must(readContent(t, readSample("cases/till.yaml")+"date_order: dmy", content)))
	checkOutcome(t, "dmy", describeGateway(t, store), joinMessages(report),
		"{300 1 0 0 1} gap 2026-11-12 gap 2026-12-11", "2026-11-12")
}

func TestRowWithoutATimeMakesItsNeighborsDayAGap(t *testing.T) {
	store, mapping := startGateway(t, testCatalog), readSample("cases/till.yaml")
	const item = "milk,1,3.00,sale|"
	for _, step := range []struct{ rows, state, message string }{
		{"H|A:" + item + "1,2,noon,," + item, "{300 1 0 0 1} gap 2027-01-04", "noon"},
		{"H|2,2,2027-01-04 11:00,,milk,1,4.00,sale|", "{700 2 0 0 2} gap 2027-01-04", "stays a gap"},
		{"H|B:" + item, "{1000 3 0 0 3} gap 2027-01-04", "stays a gap"},
	} {
		report := sendImport(t, store, must(readContent(t, mapping, expandRows(step.rows))))
		checkOutcome(t, step.rows, describeGateway(t, store), joinMessages(report), step.state, step.message)
	}
}

// generateLanes returns the rows of four lanes for 2027-01-05 and 06, with a basket discount on each receipt.
func generateLanes(random *rand.Rand) (lanes [4][]string) {
	for number := range 2000 {
		lane := random.IntN(len(lanes))
		instant := time.Date(2027, 1, 5+number/1000, 8, number%1000/2, 0, 0, time.UTC)
		start := fmt.Sprintf("%d,%d,%s,L%d,", lane, number, instant.Format(time.DateTime), random.IntN(500))
		for range 1 + random.IntN(4) {
			category := []string{"milk", "bread", "apples", "creme"}[min(int(random.ExpFloat64()*0.8), 3)]
			lanes[lane] = append(lanes[lane], fmt.Sprintf("%s%s,1,2.%02d,sale\n", start, category, random.IntN(100)))
		}
		lanes[lane] = append(lanes[lane], start+",,-0.37,discount\n")
	}
	return lanes
}

func TestFoldingDoesNotDependOnTheOrderOfFilesAndRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	lanes := generateLanes(random)
	var laneFiles []string
	for _, rows := range lanes {
		laneFiles = append(laneFiles, tillHeader+strings.Join(rows, ""))
	}
	rows := slices.Concat(lanes[:]...)
	random.Shuffle(len(rows), reflect.Swapper(rows))
	var results []client.GatewayCells
	for _, files := range [][]string{laneFiles, {tillHeader + strings.Join(rows, "")}} {
		store := startGateway(t, testCatalog)
		report := sendImport(t, store, must(readContent(t, readSample("cases/till.yaml"), files...)))
		if totals := must(store.GetTotals(t.Context())); totals.Released != report.Totals || report.Accepted != 2000 {
			t.Errorf("the gateway has %+v without a settle, expected all of %+v", totals, report)
		}
		results = append(results, must(store.GetCells(t.Context(), "2027-01-05", "2027-01-06")))
	}
	if !reflect.DeepEqual(results[0].Cells, results[1].Cells) {
		t.Errorf("one file a lane gives %s, and shuffled rows %s", results[0].Cells, results[1].Cells)
	}
}

func TestChangedReceiptColumnIsRefused(t *testing.T) {
	store, mapping := startGateway(t, testCatalog), readSample("cases/till.yaml")
	lanes := generateLanes(rand.New(rand.NewPCG(3, 4)))
	for _, rows := range lanes {
		sendImport(t, store, must(readContent(t, mapping, tillHeader+strings.Join(rows, ""))))
	}
	content := strings.ReplaceAll(tillHeader+strings.Join(lanes[1], ""), "\n1,", "\n1,order-")
	_, err := must(readContent(t, mapping, content)).Send(t.Context(), store, SendOptions{OnProgress: func(int) {}})
	if err == nil || !strings.Contains(err.Error(), "already recorded under other ids") {
		t.Errorf("Send returned %v, expected a refusal", err)
	}
}

func TestSendSelectsHistoryByTheGatewaysClock(t *testing.T) {
	content := tillHeader + "1,1,2026-06-01 10:00,,milk,1,3.00,sale\n"
	report := sendImport(t, startGateway(t, testCatalog), must(readContent(t, readSample("cases/till.yaml"), content)))
	if report.Accepted != 1 || !slices.Equal(report.ClosedDays, []string{"2026-06-01"}) {
		t.Errorf("the report is %+v, expected 1 accepted transaction and its day closed", report)
	}
}
