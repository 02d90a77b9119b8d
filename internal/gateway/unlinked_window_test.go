package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestAmbiguousDateWithinAnUnknownIDNarrowsNoFlaggedDays(t *testing.T) {
	// Each id is of a sale of day 1, whose number has the digits of the month and day of day 3.
	saleDate, number := getTestDay(1).Time(), getTestDay(3).Time().Format("0102")
	for _, layout := range []string{"02012006", "01022006", "02.01.2006", "2006"} {
		t.Run(layout, func(t *testing.T) {
			s := newStoreWithOrigin(t, originImport)
			s.send(newReturn("return", "T"+saleDate.Format(layout)+number, 4*oneDay+time.Hour, 100))
			s.advanceTo(5*oneDay + 8*time.Hour)
			s.settle()
			s.requireFlaggedDays(4, 1, 2, 3, 4)
		})
	}
}

// newStoreWithUnlinkedReturn has the imported days 1 to 3, and a till's return of originalID on the open day 10.
func newStoreWithUnlinkedReturn(t *testing.T, originalID string) *testStore {
	s := newStoreWithOrigin(t, originImport)
	s.tradeOnDay(10)
	s.send(newReturn("return", originalID, 10*oneDay+time.Hour, 100))
	return s
}

func TestLoweredWindowKeepsTheFlagsOfAnUnlinkedReturn(t *testing.T) {
	for originalID, expected := range map[string][]int{
		formatReceiptID(tillIDFormat, 1, 10): {1, 10}, "T0010": {1, 2, 3, 10},
	} {
		for _, windowDays := range []int{5, 8} { // With 8, day 1 is the last day before the window.
			s := newStoreWithUnlinkedReturn(t, originalID)
			s.tradeOnDay(11)
			s.settle()
			s.requireFlaggedDays(10, expected...)
			s.setCorrectionWindow(windowDays)
			for offset := 12; offset <= 22; offset++ {
				s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
				s.tradeOnDay(offset)
				s.settle()
				s.syncCentral()
				s.requireFlaggedDays(10, expected...)
			}
		}
	}
}

func TestWindowLoweredOnTheDayOfAnUnlinkedReturnFlagsBothDays(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are unverified, expected \[1 10\]`) {
		return
	}
	s := newStoreWithUnlinkedReturn(t, formatReceiptID(tillIDFormat, 1, 10))
	s.setCorrectionWindow(5)
	s.tradeOnDay(11)
	s.settle()
	s.requireFlaggedDays(10, 1, 10)
}
