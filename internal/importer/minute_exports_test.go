package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestExportWithoutSecondsRepeatsATillsDay(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.postLines(repeatRow(liveSale, 10, 10))
	journal := journalHeader + strings.ReplaceAll(repeatRow(journalRow, 10, 10), ":07Z", ":00Z")
	s.withTotals(journalTotals).checkImport("14500", "", journalMapping, journal)
	s.checkExactness("2027-01-04", true)
}

func TestExportWithoutSecondsIsNoRepeatOfABusyLaneWithItsPrices(t *testing.T) {
	s := newTestStore(t, testCatalog)
	var lines, rows strings.Builder
	for minute := 10; minute < 30; minute++ {
		for price := 1; price <= 3; price++ {
			fmt.Fprintf(&lines, `{"id":"T%[1]dx%[2]d","type":"sale","time":"2027-01-04T16:%[1]d:07Z",`+
				`"lines":[{"category":"milk","units":1,"amount_cents":%[2]d00}]}`+"\n", minute, price)
		}
		fmt.Fprintf(&rows, "3,%[1]d,2027-01-04T16:%[1]d:00Z,,milk,1,%[2]d.00,sale,\n", minute, 1+minute%3)
	}
	s.postLines(lines.String())
	if _, err := s.importFiles(journalMapping, journalHeader+rows.String()); err == nil ||
		!strings.Contains(err.Error(), "already recorded under other ids") {
		t.Errorf("the import returned %v, expected a refusal", err)
	}
}

func TestExportWithoutSecondsRepeatsWatchedReceiptsOfOnePrice(t *testing.T) {
	s := newTestStore(t, testCatalog)
	header := strings.Replace(journalHeader, "\n", ",OriginalDate\n", 1)
	s.postWatched(datedMapping, header+repeatRow("1,%[1]d,2027-01-04T16:%[1]d:07Z,L%[1]d,milk,1,10.00,sale,,", 10, 10))
	_, err := s.importFiles(datedMapping,
		header+repeatRow("Front,50%[1]d,2027-01-04T16:%[1]d:00Z,L%[1]d,milk,1,10.00,sale,,", 10, 10))
	if cents := must(s.gateway.GetTotals(s.Context())).Recorded.SalesCents; cents != 10000 {
		t.Errorf("the sales are %d cents, expected 10000; the import returned %v", cents, err)
	}
}
