package importer

import (
	"net/http"
	"strings"
	"testing"
	"time"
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
	importRefund(t, datedMapping, "return", "2027-01-05,0,1000,0,1").checkExactness("2027-01-04", false)
}

func TestWatchedReceiptDiffersFromAnImportedOneByItsID(t *testing.T) {
	s, dropSeconds := newTestStore(t, testCatalog), strings.NewReplacer(":07Z", ":00Z").Replace
	s.checkImport("1000", "", datedMapping,
		strings.Replace(journalHeader, "\n", ",OriginalDate\n", 1)+dropSeconds(repeatRow(journalRow+",", 10, 1)))
	for id, expected := range map[string]int{"4-20270104-10": 1, "3-20270104-11": 1, "20270104-10": 0} {
		line := strings.TrimSpace(strings.Replace(dropSeconds(repeatRow(liveSale, 10, 1)), "T0010", id, 1))
		if report := s.postLines(string(MarkDerivedID([]byte(line)))); report.Accepted != expected {
			t.Errorf("the id %s gives %+v, expected %d accepted", id, report, expected)
		}
	}
}

func TestResemblingSaleIsNeverLostOnAnExactDay(t *testing.T) {
	journal := journalHeader + repeatRow(journalRow, 10, 10)
	identified := strings.ReplaceAll(journal, ",,milk", ",L7,milk")
	for name, c := range map[string]struct {
		content, shopper string
		isAsserted       bool
		acceptedCount    int
	}{
		"other shopper":             {strings.ReplaceAll(identified, ":07Z", ":00Z"), "L8", false, 1},
		"other shopper, one second": {identified, "L8", false, 0},
		"no seconds":                {strings.ReplaceAll(journal, ":07Z", ":00Z"), "", false, 0},
		"asserted totals":           {journal, "", true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t, testCatalog)
			if c.isAsserted {
				s.withTrust().checkImport("14500", "", journalMapping, c.content)
			} else {
				s.withTotals(journalTotals).checkImport("14500", "", journalMapping, c.content)
			}
			report := s.postLines(strings.Replace(repeatRow(liveSale, 10, 1), `"lines"`, `"shopper":"`+c.shopper+`","lines"`, 1))
			if report.Duplicates != 0 || report.Accepted != c.acceptedCount {
				t.Errorf("the sale gives %+v, expected no duplicate and %d accepted", report, c.acceptedCount)
			}
			s.closeDay("2027-01-05", map[string]int{})
			s.checkExactness("2027-01-04", false)
		})
	}
}

// formatPresentLine returns a transaction of 1000 cents with fields, which is dated at delay after the gateway's time.
func (s *testStore) formatPresentLine(fields string, delay time.Duration) string {
	var status struct {
		Time time.Time `json:"time"`
	}
	must(0, s.gateway.Call(s.Context(), http.MethodGet, "/v1/status", nil, &status))
	return `{` + fields + `,"time":"` + status.Time.Add(delay).Format(time.RFC3339) +
		`","lines":[{"category":"milk","units":1,"amount_cents":1000}]}`
}

const returnFields = `"id":"r","type":"return","original_id":"T0010"`

func TestImportsMarkDoesNotNameTheSaleOfALaterReturn(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.withTrust().checkImport("14500", "", journalMapping, repeatRow(liveSale, 10, 10))
	must(s.importFiles(journalMapping, s.formatPresentLine(`"id":"s","type":"sale"`, 0)))
	if report := s.postLines(s.formatPresentLine(returnFields, time.Minute)); report.Accepted != 1 {
		t.Fatalf("the return gives %+v", report)
	}
	s.closeDay("2027-01-05", map[string]int{})
	s.checkExactness("2027-01-04", true)
}

func TestUnverifiedRefundOfAFastClockMakesItsSalesDayUnverified(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.withTrust().checkImport("14500", "", journalMapping, repeatRow(liveSale, 10, 10))
	s.checkImport("13500", "", journalMapping, s.formatPresentLine(returnFields, time.Minute))
	s.closeDay("2027-01-05", map[string]int{})
	s.checkExactness("2027-01-04", false)
}

// JSON Lines have the tills' own ids, so their unknown original is on no day of the tills.
func TestRejectedVoidFlagsOnlyTheDaysOfOtherOrigins(t *testing.T) {
	const brokenRow = "3,90,2027-01-05T16:00:07Z,,milk,x,10.00,return,77\n"
	unknownVoid := strings.Replace(liveVoid, "T0010", "T0077", 1) + "\n"
	for content, isExact := range map[string]bool{
		unknownVoid: true, strings.Replace(unknownVoid, `"id":"T0090",`, "", 1): true, journalHeader + brokenRow: false,
	} {
		for _, isWatched := range []bool{false, true} {
			s := newTestStore(t, testCatalog)
			s.withTrust().checkImport("14500", "", journalMapping, repeatRow(liveSale, 10, 10))
			if isWatched {
				s.postWatched(journalMapping, content)
			} else {
				must(s.importFiles(journalMapping, content))
			}
			s.closeDay("2027-01-05", map[string]int{})
			if s.isExact("2027-01-04") != isExact {
				t.Errorf("isExact is %t after %q with isWatched=%t, expected %t", !isExact, content, isWatched, isExact)
			}
		}
	}
}

func TestImportOfTheNamedSaleVerifiesTheDaysOfAnUnlinkedReturn(t *testing.T) {
	s := importRefund(t, datedMapping, "return", "2027-01-05,0,1000,0,1")
	s.checkExactness("2027-01-05", false)
	s.checkImport("14500", "", journalMapping, strings.Replace(repeatRow(liveSale, 10, 1), "T0010", "3-20270104-10", 1))
	s.closeDay("2027-01-05", map[string]int{})
	s.checkExactness("2027-01-04", true)
	s.checkExactness("2027-01-05", true)
}
