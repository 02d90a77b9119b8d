package importer

import (
	"testing"
	"time"
)

// The return is dated before an unverified import that has no refund, and arrives after it.
func TestImportsMarkDoesNotNameTheSaleOfABacklogReturn(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.withTrust().checkImport("14500", "", journalMapping, repeatRow(liveSale, 10, 10))
	must(s.importFiles(journalMapping, s.formatPresentLine(`"id":"s","type":"sale"`, 0)))
	if report := s.postLines(s.formatPresentLine(returnFields, -10*time.Minute)); report.Accepted != 1 {
		t.Fatalf("the return gives %+v", report)
	}
	s.closeDay("2027-01-05", map[string]int{})
	s.checkExactness("2027-01-04", true)
}

// The gateway derives the record that gives a void its effect.
func TestUnverifiedVoidOfAFastClockMakesItsSalesDayUnverified(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.withTrust().checkImport("14500", "", journalMapping, repeatRow(liveSale, 10, 10))
	s.checkImport("13500", "", journalMapping,
		s.formatPresentLine(`"id":"v","type":"void","original_id":"T0010"`, time.Minute))
	s.closeDay("2027-01-05", map[string]int{})
	s.checkExactness("2027-01-04", false)
}
