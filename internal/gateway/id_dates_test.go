package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestDeletedDayLosesTheFlagThatOnlyHidAWithheldReturn(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	last := s.engine.catalog.CorrectionWindowDays + 3
	for offset := 1; offset < last; offset++ {
		instant := time.Duration(offset)*oneDay + time.Hour
		s.advanceTo(instant)
		s.sendFrom(originImport, newSales(fmt.Sprint("other-", offset), 20, instant)...)
		s.settle()
		s.syncCentral()
	}
	instant := time.Duration(last)*oneDay + time.Hour
	s.advanceTo(instant)
	s.send(newSale("only", instant, 100), newReturn("return", formatReceiptID(tillIDFormat, last-2, 10), instant, 100))
	s.advanceTo(instant + oneDay)
	if !s.isFlagged(4) {
		t.Fatal("day 4 is exact, so the flags show the day of a withheld return's sale")
	}
	for offset := last + 1; offset < last+8; offset++ {
		s.syncCentral()
		s.advanceTo(time.Duration(offset)*oneDay + 2*time.Hour)
		if offset > last+2 {
			s.send(newSales(fmt.Sprint("till-", offset), 20, time.Duration(offset)*oneDay+2*time.Hour)...)
		}
	}
	s.requireDeleted("other-4-0")
	s.settle()
	s.requireFlaggedDays(last - 4)
	if !s.isFlagged(last - 2) {
		t.Error("the day of the sale is exact")
	}
}

func TestDateWithinAnUnknownIDFollowsTheLagOfTheRecordedIDs(t *testing.T) {
	s := newStoreWithOrigin(t, originImport)
	for number := range 20 { // The till's date is one day behind.
		s.send(newSale(formatReceiptID("T42%s%04d", 3, number), 4*oneDay+time.Hour, 100))
	}
	s.send(newReturn("return", formatReceiptID("T42%s%04d", 1, 10), 4*oneDay+time.Hour, 100))
	s.advanceTo(5*oneDay + 8*time.Hour)
	for number := range 20 {
		s.send(newSale(formatReceiptID("T42%s%04d", 4, number), 5*oneDay+time.Hour, 100))
	}
	s.advanceTo(6*oneDay + 8*time.Hour)
	s.settle()
	s.requireFlaggedDays(4, 1, 2, 4)
}

// See journal/bugs/return-without-a-date-flags-every-imported-day.md, for the next test too.
func TestReturnOfAnUndatedIDFlagsOnlyItsSalesDay(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[1 2 3 4\] are unverified, expected \[2 4\]`) {
		return
	}
	s := newStoreWithOrigin(t, originImport)
	s.send(newReturn("return", "T0010", 4*oneDay+time.Hour, 100)) // It means a sale of day 2.
	s.advanceTo(5*oneDay + 8*time.Hour)
	s.settle()
	s.requireFlaggedDays(4, 2, 4)
}

func TestDateWithinTheFirstUnknownIDNarrowsTheFlaggedDays(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[1 2 3 4\] are unverified, expected \[1 4\]`) {
		return
	}
	s := newStoreWithOrigin(t, originImport)
	s.send(newReturn("return", formatReceiptID("T42%s%04d", 1, 10), 4*oneDay+time.Hour, 100))
	s.advanceTo(5*oneDay + 8*time.Hour)
	s.settle()
	s.requireFlaggedDays(4, 1, 4)
}

// The till's ids are a counter of ten digits, whose first eight happen to be the date on day 4.
func TestCounterThatResemblesADateFlagsTheDayOfItsSale(t *testing.T) {
	const idFormat, instant = "%s%02d", 4*oneDay + time.Hour
	s := newStoreWithOrigin(t, originImport)
	for number := range 20 {
		s.send(newSale(formatReceiptID(idFormat, 4, number), instant, 100))
	}
	s.send(newReturn("return", formatReceiptID(idFormat, 3, 50), instant, 100)) // 50 receipts earlier, on day 1.
	for offset := range time.Duration(2) {
		s.advanceTo((5+offset)*oneDay + 8*time.Hour)
		s.settle()
		if !s.isFlagged(1) {
			t.Errorf("on day %d, day 1 is exact without the return", 5+offset)
		}
		for number := range 20 {
			s.send(newSale(formatReceiptID(idFormat, 4, 20*int(offset+1)+number), instant+(offset+1)*oneDay, 100))
		}
	}
}
