package importer

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// datedMapping derives ids with a lane and a date.
var datedMapping = strings.Replace(journalMapping, "receipt_scope: store\n",
	"  original_lane: Lane\n  original_date: OriginalDate\n", 1)

// importRefund imports a refund of the till's first sale of the day before.
func importRefund(t *testing.T, mapping, kind, totals string) *testStore {
	s := newTestStore(t, testCatalog)
	s.withTotals("2027-01-03,1000,0,1,1").checkImport("1000", "", journalMapping,
		journalHeader+"3,1,2027-01-03T16:00:07Z,,milk,1,10.00,sale,\n")
	s.postLines(repeatRow(liveSale, 10, 10))
	s.withTotals(journalTotals).checkImport("15500", "", journalMapping, journalHeader+repeatRow(journalRow, 10, 10))
	s.checkExactness("2027-01-04", true)
	must(s.withTotals(totals).importFiles(mapping, strings.Replace(journalHeader, "\n", ",OriginalDate\n", 1)+
		"3,90,2027-01-05T16:00:07Z,,milk,1,10.00,"+kind+",10,2027-01-04\n"))
	s.closeDay("2027-01-05", map[string]int{})
	return s
}

func TestImportedVoidOfATillsSaleFlagsItsDay(t *testing.T) {
	for _, mapping := range []string{journalMapping, datedMapping} {
		s := importRefund(t, mapping, "void", "2027-01-05,0,0,0,1")
		s.checkExactness("2027-01-04", false)
		s.checkExactness("2027-01-03", true) // It has only derived ids.
	}
}

func TestImportedReturnOfATillsSaleFlagsItsDay(t *testing.T) {
	if knownbug.ExpectFailure(t, `isExact\(2027-01-04\) is true`) {
		return
	}
	importRefund(t, datedMapping, "return", "2027-01-05,0,1000,0,1").checkExactness("2027-01-04", false)
}

func TestWatchedReceiptDiffersFromAnImportedOneByItsID(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.checkImport("1000", "", datedMapping,
		strings.Replace(journalHeader, "\n", ",OriginalDate\n", 1)+repeatRow(journalRow+",", 10, 1))
	for id, expected := range map[string]int{"4-20270104-10": 1, "3-20270104-11": 1, "20270104-10": 0} {
		line := MarkDerivedID([]byte(strings.TrimSpace(strings.Replace(repeatRow(liveSale, 10, 1), "T0010", id, 1))))
		if report := s.postLines(string(line)); report.Accepted != expected {
			t.Errorf("the id %s gives %+v, expected %d accepted", id, report, expected)
		}
	}
}
