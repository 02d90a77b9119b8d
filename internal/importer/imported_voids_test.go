package importer

import (
	"net/http"
	"strings"
	"testing"
)

const (
	importedVoid = `{"id":"imported-void","type":"void","original_id":"imported","time":"2027-01-04T18:00:07Z"}`
	importedSale = `{"id":"imported","type":"sale","time":"2027-01-04T16:10:07Z",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":1000}]}`
)

func TestTillsCopyOfAnImportedVoidCountsOnce(t *testing.T) {
	totals := map[string]int{"sales_cents": 1000, "refund_cents": 1000, "transaction_count": 2}
	for name, c := range map[string]struct{ hasLines, followsTotals bool }{
		"with lines": {true, true}, "before the totals": {false, false}, "with lines, before the totals": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t, testCatalog)
			path := "/v1/transactions?history=true&derived_ids=true"
			must(0, s.gateway.Call(s.Context(), http.MethodPost, path, []byte(importedSale+"\n"+importedVoid), nil))
			if c.followsTotals {
				s.closeDay("2027-01-04", totals)
			}
			void := importedVoid
			if c.hasLines {
				void = strings.Replace(void, `"time"`, `"lines":[{"category":"milk","units":1,"amount_cents":1000}],"time"`, 1)
			}
			if report := s.postLines(strings.ReplaceAll(importedSale+"\n"+void, "imported", "till")); report.Accepted > 0 {
				t.Errorf("the copies give %+v, expected none accepted", report)
			}
			s.closeDay("2027-01-04", totals)
			s.checkExactness("2027-01-04", true)
		})
	}
}

func TestMismatchOfAssertedSumsQuotesOnlyTheDifference(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.withTotals("2027-01-04,6000,0,5,5").checkImport("6000", "", journalMapping,
		journalHeader+repeatRow(journalRow, 10, 5))
	report := must(s.withTrust().importFiles(journalMapping, journalHeader+repeatRow(journalRow, 10, 10)))
	if len(report.Mismatches) != 1 || !strings.Contains(report.Mismatches[0].String(), "footfall differs by +5") {
		t.Errorf("the mismatches are %v, expected a footfall that differs by +5", report.Mismatches)
	}
}

func TestClearedMismatchKeepsTheDaysOfItsRefundsUnverified(t *testing.T) {
	catalog := testCatalog.Clone()
	catalog.Stores[0].TillsRetry = true // Otherwise each imported day is marked as preceding the recording.
	s := newTestStore(t, catalog)
	s.withTrust().checkImport("14500", "", journalMapping, repeatRow(liveSale, 10, 10))
	s.closeDay("2027-01-05", map[string]int{"transaction_count": 0})
	must(s.importFiles(journalMapping, `{"id":"r","type":"return","original_id":"T0010","time":"2027-01-05T16:00:07Z",`+
		`"lines":[{"category":"milk","units":1,"amount_cents":1000}]}`))
	s.closeDay("2027-01-05", map[string]int{})
	s.checkExactness("2027-01-04", false)
	must(0, s.gateway.Call(s.Context(), http.MethodDelete, "/v1/gaps?from=2027-01-05&to=2027-01-05", nil, nil))
	s.closeDay("2027-01-05", map[string]int{})
	s.checkExactness("2027-01-04", false)
}
