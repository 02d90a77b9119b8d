package importer

import (
	"strings"
	"testing"
)

func TestWatchedCopyWithARespelledIDCountsOnce(t *testing.T) {
	for _, test := range []struct {
		id, shopper                   string
		acceptedCount, duplicateCount int
	}{
		{"POS3-20270104-10", "L7", 0, 1},
		{"Front-20270104-10", "L7", 0, 1},
		{"3-20270103-10", "L7", 0, 1},
		{"3-20270104-5010", "L7", 0, 0}, // The shopper can have bought the same twice.
		{"POS03-20270104-10", "", 0, 0},
		{"3-20270103-10", "", 0, 0},
		{"POS4-20270104-10", "", 1, 0},
		{"POS3-20270104-11", "", 1, 0},
	} {
		s := newTestStore(t, testCatalog)
		row := strings.Replace(repeatRow(journalRow+",", 10, 1), ",,milk", ","+test.shopper+",milk", 1)
		row = strings.Replace(row, ":07Z", ":00Z", 1) // An equal second would make each of them a conflict.
		s.checkImport("1000", "", datedMapping, strings.Replace(journalHeader, "\n", ",OriginalDate\n", 1)+row)
		line := strings.TrimSpace(strings.Replace(repeatRow(liveSale, 10, 1), "T0010", test.id, 1))
		line = strings.Replace(line, ":07Z", ":00Z", 1)
		if test.shopper != "" {
			line = strings.Replace(line, `"lines"`, `"shopper":"`+test.shopper+`","lines"`, 1)
		}
		report := s.postLines(string(MarkDerivedID([]byte(line))))
		if report.Accepted != test.acceptedCount || report.Duplicates != test.duplicateCount {
			t.Errorf("the report is %+v, expected the counts of %+v", report, test)
		}
	}
}

func TestAnonymousWatchedCopyWithAnUnrelatedLaneNameCountsOnce(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.checkImport("1000", "", datedMapping,
		strings.Replace(journalHeader, "\n", ",OriginalDate\n", 1)+repeatRow(journalRow+",", 10, 1))
	for _, id := range []string{"Front-20270104-10", "103-20270104-10", "3-20270104-5010", "Front-20270104-5010"} {
		line := strings.TrimSpace(strings.Replace(repeatRow(liveSale, 10, 1), "T0010", id, 1))
		report := s.postLines(string(MarkDerivedID([]byte(line))))
		if report.Accepted != 0 || report.Duplicates != 0 || len(report.Rejected) != 1 ||
			report.Rejected[0].Code != "conflict" {
			t.Errorf("the report for %s is %+v, expected one conflict", id, report)
		}
	}
}

func TestWatchedCopyCountsOnceIfOneFileLacksSeconds(t *testing.T) {
	header := strings.Replace(journalHeader, "\n", ",OriginalDate\n", 1)
	const row = "3,10,2027-01-04T16:10:07Z,L7,milk,1,10.00,sale,,\n"
	for _, isImportRounded := range []bool{true, false} {
		for prefix, expected := range map[string]string{"Front,10,": "1000", "3,1010,": "1000 2027-01-04"} {
			s := newTestStore(t, testCatalog)
			imported, watched := row, strings.Replace(row, ":07Z", ":00Z", 1)
			if isImportRounded {
				imported, watched = watched, imported
			}
			s.checkImport("1000", "", datedMapping, header+imported)
			s.postWatched(datedMapping, header+strings.Replace(watched, "3,10,", prefix, 1))
			s.checkImport(expected, "", datedMapping)
		}
	}
}
