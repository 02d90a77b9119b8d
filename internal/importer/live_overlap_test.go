package importer

import (
	"strings"
	"testing"
)

func TestHistoryThatOverlapsLiveSalesAddsNoCopy(t *testing.T) {
	const line = `{"id":"live-%[1]d","type":"sale","time":"2027-01-04T10:%[1]d:07-05:00",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":%[1]d00}]}`
	const row = "1,%[1]d,2027-01-04 10:%[1]d:07,,milk,1,%[1]d.00,sale"
	var scattered string
	for number := 10; number < 60; number += 7 {
		scattered += repeatRow(line, number, 1)
	}
	for _, test := range []struct {
		name, live, row string
		isRefused       bool
		duplicateCount  int
	}{
		{"last receipts", repeatRow(line, 57, 3), row, false, 3},
		{"one till of several", scattered, row, false, 8},
		{"no seconds", repeatRow(line, 48, 12), strings.Replace(row, ":07", "", 1), true, 0},
		{"coincidences", repeatRow(line, 20, 2) + repeatRow(line, 40, 1), row, false, 0},
		{"coincidences without seconds", repeatRow(line, 20, 4), strings.Replace(row, ":07", "", 1), false, 0},
	} {
		s := newTestStore(t, testCatalog)
		must(s.gateway.SendJSONLines(t.Context(), []byte(test.live)))
		report, err := s.importFiles(readSample("cases/till.yaml"), tillHeader+repeatRow(test.row, 10, 50))
		if err == nil && (report.Duplicates != test.duplicateCount || report.Accepted != 50-test.duplicateCount ||
			s.isExact("2027-01-04")) {
			t.Errorf("%s: %+v, expected %d duplicates and an unverified day", test.name, report, test.duplicateCount)
		}
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "under other ids") {
			t.Errorf("%s: Send returned %v, expected a refusal: %t", test.name, err, test.isRefused)
		}
	}
}

func TestNextDaysReceiptsDoNotEndTheGapOfARowWithADate(t *testing.T) {
	const damaged, next = "1,2,2027-01-04 noon,,milk,1,9.00,sale\n", "1,%[1]d,2027-01-05 10:0%[1]d,,milk,1,1.00,sale"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("100 2027-01-04 2027-01-05", "time of day", mapping, tillHeader+damaged+repeatRow(next, 1, 1))
	s.checkImport("300 2027-01-04 2027-01-05", "stays a gap", mapping, tillHeader+repeatRow(next, 1, 3))
	s.checkCorrection("1200", mapping, tillHeader+strings.Replace(damaged, "noon", "23:00", 1)+repeatRow(next, 1, 3))
}

func TestReceiptAtAWholeMinuteUnderAnotherZoneIsAConflict(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("square")
	first := squareHeader + formatSquareRow("09:00:00", "T1", "1.00", "Payment")
	s.checkImport("300", "", mapping+"time_zone: America/Chicago",
		first+formatSquareRow("08:00:07", "T0", "2.00", "Payment"))
	s.checkImport("1000 2027-01-04", "already recorded", mapping,
		first+formatSquareRow("09:10:07", "T2", "3.00", "Payment")+formatSquareRow("09:20:07", "T3", "4.00", "Payment"))
}

func TestReceiptAfterMidnightEndsTheGapOfItsRowWithoutATime(t *testing.T) {
	s, mapping := newTestStore(t, caseCatalog), readReadyMapping("square")
	s.checkImport("100 2027-01-03 2027-01-04", "time of day", mapping, squareHeader+
		strings.Replace(formatSquareRow("20:00:07", "T1", "1.00", "Payment"), "01-04", "01-03", 1)+
		formatSquareRow("night", "T2", "2.00", "Payment"))
	s.withTotals("2027-01-03,300,0,2", "2027-01-04,0,0,0").checkImport("300", "", mapping,
		squareHeader+formatSquareRow("01:00:07", "T2", "2.00", "Payment"))
}

func TestRefundWithinAMinuteDoesNotEndItsPaymentsGap(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("square")
	s.checkImport("0 2027-01-04", "is not a number", mapping,
		squareHeader+formatSquareRow("11:59:10", "T", "x", "Payment"))
	s.checkImport("-200 2027-01-04", "stays a gap", mapping,
		squareHeader+formatSquareRow("11:59:30", "T", "-2.00", "Refund"))
}

func TestRowWithoutANumberNeedsAReceiptAtItsTime(t *testing.T) {
	const unnumbered, row = "1,,2027-01-04 09:00,,milk,1,9.00,sale\n", "1,%[1]d,2027-01-04 10:0%[1]d,,milk,1,1.00,sale"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("100 2027-01-04", "is empty", mapping, tillHeader+unnumbered+repeatRow(row, 2, 1))
	s.checkImport("300 2027-01-04", "stays a gap", mapping, tillHeader+repeatRow(row, 2, 3))
	s.checkCorrection("1200", mapping, tillHeader+strings.Replace(unnumbered, ",,", ",1,", 1)+repeatRow(row, 2, 3))
}
