package importer

// One receipt reaches a gateway both from its till and from the till's journal, under two ids.

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
)

const (
	journalHeader = "Lane,Receipt,Time,Shopper,Category,Qty,Amount,Type,Original\n"
	// The receipts 10 to 19 have journalTotals.
	journalRow    = "3,%[1]d,2027-01-04T16:%[1]d:07Z,,milk,1,%[1]d.00,sale,"
	journalTotals = "2027-01-04,14500,0,10,10"
	liveSale      = `{"id":"T00%[1]d","type":"sale","time":"2027-01-04T16:%[1]d:07Z",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":%[1]d00}]}`
	liveVoid = `{"id":"T0090","type":"void","original_id":"T0010","time":"2027-01-05T16:00:07Z"}`
)

var journalMapping = readSample("cases/till.yaml") + "  original_receipt: Original\nreceipt_scope: store\n"

func (s *testStore) postLines(lines string) client.IngestReport {
	return must(s.gateway.SendJSONLines(s.Context(), []byte(lines)))
}

// closeDay also causes a release.
func (s *testStore) closeDay(date string, totals map[string]int) {
	must(0, s.gateway.Call(s.Context(), http.MethodPost, "/v1/days/"+date+"/close", totals, nil))
}

func TestResentSaleOfAnImportedJournalCountsOnce(t *testing.T) {
	journal := journalHeader + repeatRow(journalRow, 10, 10)
	for content, duplicateCount := range map[string]int{journal: 5, strings.ReplaceAll(journal, ":07Z", ":00Z"): 0} {
		s := newTestStore(t, testCatalog)
		s.checkImport("14500", "", journalMapping, content)
		if report := s.postLines(repeatRow(liveSale, 15, 5)); len(report.Rejected) != 5 {
			t.Fatalf("the resent sales of an unverified day give %+v, expected 5 conflicts", report)
		}
		s.checkExactness("2027-01-04", false)
		s.withTotals(journalTotals).checkImport("14500", "", journalMapping, content)
		if report := s.postLines(repeatRow(liveSale, 10, 5)); report.Duplicates != duplicateCount ||
			len(report.Rejected) != 5-duplicateCount {
			t.Fatalf("the resent sales of a verified day give %+v, expected %d duplicates", report, duplicateCount)
		}
		if duplicateCount == 0 { // A minute and an amount prove no duplicate, so the tills must state their totals again.
			s.checkExactness("2027-01-04", false)
			s.withTotals(journalTotals).checkImport("14500", "", journalMapping, content)
		}
		s.checkExactness("2027-01-04", true)
	}
}

func TestResentSaleWithItsShopperIsADuplicate(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.checkImport("1000", "", journalMapping, journalHeader+strings.Replace(repeatRow(journalRow, 10, 1), ",,", ",L7,", 1))
	line := strings.Replace(repeatRow(liveSale, 10, 2), `"lines"`, `"shopper":"L7","lines"`, 2)
	if report := s.postLines(line); report.Duplicates != 1 || report.Accepted != 1 {
		t.Fatalf("a resent sale and a new one give %+v", report)
	}
}

func TestResubmissionRecordsASaleThatOnlyResemblesAnImportedOne(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.checkImport("1000", "", journalMapping, journalHeader+repeatRow(journalRow, 10, 1))
	s.postLines(repeatRow(liveSale, 10, 1))
	must(0, s.gateway.Call(t.Context(), http.MethodPost, "/v1/rejected/resubmit", map[string]any{"id_suffix": "-b"}, nil))
	if report := s.postLines(repeatRow(liveSale, 10, 1)); report.Duplicates != 1 {
		t.Fatalf("the repeat of a resubmitted sale gives %+v", report)
	}
	s.checkImport("2000", "", journalMapping)
}

func TestTillsVoidOfAnImportedSaleIsAGapUntilItIsImported(t *testing.T) {
	journal := journalHeader + repeatRow(journalRow, 10, 10)
	for _, isVoidFirst := range []bool{false, true} {
		s := newTestStore(t, testCatalog)
		if isVoidFirst {
			s.postLines(liveVoid)
		}
		must(s.withTotals(journalTotals).importFiles(journalMapping, journal))
		s.postLines(liveVoid)
		s.closeDay("2027-01-04", map[string]int{})
		s.checkExactness("2027-01-04", false)
		must(s.withTotals("2027-01-05,0,0,0,1").importFiles(journalMapping,
			journalHeader+"3,90,2027-01-05T16:00:07Z,,,,,void,10\n"))
		s.checkImport("13500", "", journalMapping)
	}
}

func TestJournalOfPostedReceiptsNeedsTheTillsTotals(t *testing.T) {
	for _, idFormat := range []string{"T00%[1]d", "lane3-20270104-00%[1]d"} {
		s, journal := newTestStore(t, testCatalog), journalHeader+repeatRow(journalRow, 10, 10)
		s.postLines(repeatRow(strings.Replace(liveSale, "T00%[1]d", idFormat, 1), 16, 4))
		mapping := strings.Replace(journalMapping, "receipt_scope: store", "", 1)
		mapping = strings.Replace(mapping, "  original_receipt: Original\n", "", 1)
		if report := s.withTrust().checkImport("14500", "only --totals", mapping, journal); report.Duplicates != 4 {
			t.Errorf("%s: %d duplicates, expected 4", idFormat, report.Duplicates)
		}
		s.checkExactness("2027-01-04", false)
		s.withTotals(journalTotals).checkImport("14500", "", mapping, journal)
		s.checkExactness("2027-01-04", true)
	}
}

func TestUnverifiedRefundMakesItsSalesDayUnverified(t *testing.T) {
	for _, kind := range []string{"return", "void"} {
		s := newTestStore(t, testCatalog)
		s.withTotals(journalTotals).checkImport("14500", "", journalMapping, journalHeader+repeatRow(journalRow, 10, 10))
		must(s.importFiles(journalMapping,
			journalHeader+fmt.Sprintf("3,90,2027-01-05T16:00:07Z,,milk,1,10.00,%s,10\n", kind)))
		s.checkExactness("2027-01-04", false)
		must(s.withTotals("2027-01-05,0,10,0,1").importFiles(journalMapping))
		s.checkExactness("2027-01-04", false)
		must(s.withTotals("2027-01-05,0,1000,0,1").importFiles(journalMapping))
		s.checkExactness("2027-01-04", true)
	}
}

func TestTrustedFilesNeverReplaceTheTillsTotals(t *testing.T) {
	s, half := newTestStore(t, testCatalog), journalHeader+repeatRow(journalRow, 10, 5)
	s.withTrust().checkImport("6000", "", journalMapping, half)
	s.closeDay("2027-01-04", map[string]int{"sales_cents": 14500, "refund_cents": 0})
	s.withTrust().checkImport("6000 2027-01-04", "2027-01-04", journalMapping, half)
	s.withTotals("2027-01-04,14500,0,10,").checkImport("14500", "", journalMapping,
		journalHeader+repeatRow(journalRow, 10, 10))
	s.checkExactness("2027-01-04", true)
}

func TestVoidOfAnUnknownIDIsARefundInEverySum(t *testing.T) {
	const unknownVoid = `{"id":"v","type":"void","original_id":"unknown","time":"2027-01-05T15:00:00Z",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":700}]}` + "\n"
	s := newTestStore(t, testCatalog)
	s.withTrust().checkImport("14500", "", journalMapping, repeatRow(liveSale, 10, 10))
	s.withTrust().checkImport("12800", "", journalMapping, unknownVoid+liveVoid)
	s.withTotals("2027-01-05,2000,700,1,3").checkImport("14800", "", journalMapping,
		strings.Replace(repeatRow(liveSale, 20, 1), "01-04", "01-05", 1))
}

func TestTillsReturnOfAnImportedSaleFlagsItsDay(t *testing.T) {
	s := newTestStore(t, testCatalog)
	must(s.withTotals(journalTotals).importFiles(journalMapping, journalHeader+repeatRow(journalRow, 10, 10)))
	s.postLines(`{"id":"T0090","type":"return","original_id":"T0010","time":"2027-01-05T16:00:07Z",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":1000}]}`)
	s.closeDay("2027-01-05", map[string]int{})
	s.checkExactness("2027-01-04", false)
}
