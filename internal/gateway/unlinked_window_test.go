package gateway

import (
	"fmt"
	"strconv"
	"testing"
	"time"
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
	for _, hasRestart := range []bool{false, true} {
		s := newStoreWithUnlinkedReturn(t, formatReceiptID(tillIDFormat, 1, 10))
		s.setCorrectionWindow(5)
		for hour := time.Duration(2); hasRestart && hour < 6; hour++ { // These releases delete day 1.
			s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
			s.syncCentral()
			s.advanceTo(10*oneDay + hour*time.Hour)
		}
		s.tradeOnDay(11)
		s.settle()
		s.requireFlaggedDays(10, 1, 10)
	}
}

func TestDateWithinAnUnknownIDNarrowsTheFlaggedDays(t *testing.T) {
	formatID := func(layout string, offset, number int) string {
		return fmt.Sprintf("T42%s%04d", getTestDay(offset).Time().Format(layout), number)
	}
	for _, c := range []struct {
		layout    string
		saleCount int
		expected  []int
	}{
		{"20060102", 20, []int{1, 4}},
		{"02012006", 20, []int{1, 4}},
		{"01022006", 20, []int{1, 4}},
		{"20060102", minDatedIDCount - 1, []int{1, 2, 3, 4}},
	} {
		s := newStoreWithOrigin(t, originImport)
		for number := range c.saleCount {
			s.send(newSale(formatID(c.layout, 4, number), 4*oneDay+time.Hour, 100))
		}
		s.send(newReturn("return", formatID(c.layout, 1, 10), 4*oneDay+time.Hour, 100))
		s.advanceTo(5*oneDay + 8*time.Hour)
		s.settle()
		s.requireFlaggedDays(4, 1, 2, 3, 4) // The ids of one day can be a counter.
		for number := range 20 {
			s.send(newSale(formatID(c.layout, 5, number), 5*oneDay+time.Hour, 100))
		}
		s.advanceTo(6*oneDay + 8*time.Hour)
		s.settle()
		s.requireFlaggedDays(4, c.expected...)
	}
}

func TestYearAndRunningNumberOfATillsIDsAreNoDate(t *testing.T) {
	s := newStoreWithOrigin(t, originImport)
	today, err := strconv.Atoi(getTestDay(4).Time().Format("20060102"))
	s.requireNoError(err)
	for number := range 20 {
		s.send(newSale(fmt.Sprint("INV", today+number), 4*oneDay+time.Hour, 100))
	}
	s.send(newReturn("return", fmt.Sprint("INV", today-1), 4*oneDay+time.Hour, 100))
	s.advanceTo(5*oneDay + 8*time.Hour)
	s.settle()
	s.requireFlaggedDays(4, 1, 2, 3, 4)
}
