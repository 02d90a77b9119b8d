package gateway

import (
	"testing"
	"time"
)

func TestReplayOfJoinedDaysKeepsTheCaveatOfAnUnmovedRefund(t *testing.T) {
	const returnTime = 2*oneDay + 8*time.Hour
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	// The late sale is posted from day 0 to day 2, which joins days 0 to 2 at the next restore.
	added := append(newSales("late", 1, 12*time.Hour), newReturn("r", journal[20].ID, returnTime, 65))
	s.advanceTo(returnTime)
	s.send(journal[:20]...)
	s.send(added...)
	journal = append(append(journal, added...), s.tradeDays(2, 3)...)
	s.requireRefunds(1, "0 inexact")
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.settle()
	s.syncCentral()
	s.requireGaps("")
	if !s.listUnverifiedDays().contains(getTestDay(1)) {
		s.requireRefunds(1, "65")
	}
}
