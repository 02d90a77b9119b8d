package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// tradeWithWrappingIDs trades on a day with the ids of six days before. It has a return and a void of the day before.
func (s *laneStore) tradeWithWrappingIDs(day int) {
	s.t.Helper()
	getPrefix := func(day int) string { return fmt.Sprint("receipt-", day%6) }
	saleTime := time.Duration(day)*oneDay + 9*time.Hour
	transactions := newPricedSales(getPrefix(day), 20, saleTime, int64(100*(day+1)))
	if day > 0 {
		transactions = append(transactions, newReturn(getPrefix(day)+"-return", getPrefix(day-1)+"-0", saleTime, 50),
			newVoid(getPrefix(day)+"-void", getPrefix(day-1)+"-1", saleTime))
	}
	s.confirmInRelay(s.a, s.a, saleTime, transactions...)
	s.reportUntil(saleTime+90*time.Minute, s.a, s.b)
	s.syncAsNewProcess()
}

func TestTakeoverKeepsReusedIDsApart(t *testing.T) {
	var expected []Measures
	for _, hasTakeover := range []bool{false, true} {
		s := newLaneStore(t)
		s.setCorrectionWindow(3)
		for day := range 16 {
			s.tradeWithWrappingIDs(day)
			if hasTakeover && day == 8 {
				s.takeOverAt(8*oneDay + 12*time.Hour)
			}
		}
		s.a.id = "a2"
		s.reportUntil(17*oneDay, s.a, s.b)
		s.settle()
		s.syncAsNewProcess()
		s.requireGaps("")
		s.requireUnverifiedDays("")
		for day := range 16 {
			actual := convertTotals(s.sumCentralDay(day))
			if !hasTakeover {
				expected = append(expected, actual)
			} else if actual != expected[day] {
				t.Errorf("day %d has %v after a takeover, expected %v", day, actual, expected[day])
			}
		}
	}
}

func TestReusedIDIsAConflictIfItsRefundsAreAmbiguous(t *testing.T) {
	const reuseTime = 40*oneDay + 9*time.Hour
	reused := newSale("wrapped", reuseTime, 700)
	for name, transactions := range map[string][]simulate.Transaction{
		"void dated before the sale": {reused, newVoid("refund", "wrapped", reuseTime-time.Minute)},
		"other content":              {reused, newSale("wrapped", reuseTime, 800)},
	} {
		s := newLaneStore(t) // It has no ack, so it deletes no raw data.
		s.confirmInRelay(s.a, s.a, 0, newSale("wrapped", 0, 500))
		s.reportUntil(reuseTime+2*time.Hour, s.a, s.b)
		s.confirmInRelay(s.a, s.a, reuseTime+2*time.Hour, transactions...)
		if report := s.sendThrough(s.a); len(report.Rejected) != 1 || report.Rejected[0].Code != CodeConflict {
			t.Errorf("%s: the report is %+v, expected one conflict", name, report)
		}
	}
}
