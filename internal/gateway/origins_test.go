package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// newReceipts returns 20 anonymous sales of day 1, whose ids are idFormat with the day's date and their numbers.
func newReceipts(idFormat string) (sales []simulate.Transaction) {
	for number := range 20 {
		sale := newSale(formatReceiptID(idFormat, 1, number), oneDay+time.Hour+time.Duration(61*number+1)*time.Second,
			int64(100+number))
		sale.Shopper = ""
		sales = append(sales, sale)
	}
	return sales
}

func formatReceiptID(idFormat string, offset, number int) string {
	return fmt.Sprintf(idFormat, getTestDay(offset).Time().Format("20060102"), number)
}

const derivedIDFormat, tillIDFormat = "3-%s-%d", "lane3-%s-%04d"

func (s *testStore) sendFrom(origin originSet, transactions ...simulate.Transaction) {
	s.t.Helper()
	lines, ingest := encodeLines(s.t, transactions), s.Ingest
	for index := range lines {
		lines[index].HasDerivedID = origin == originWatcher
	}
	if origin == originImport {
		ingest = s.IngestDerived
	}
	_, err := ingest(lines, false)
	s.requireNoError(err)
}

func (s *testStore) requireFlaggedDays(lastOffset int, expected ...int) {
	s.t.Helper()
	var offsets []int
	for offset := 1; offset <= lastOffset; offset++ {
		if daySet(s.GetStatus().Unverified).contains(getTestDay(offset)) {
			offsets = append(offsets, offset)
		}
	}
	if !slices.Equal(offsets, expected) {
		s.t.Errorf("the days %d are unverified, expected %d", offsets, expected)
	}
}

// newStoreWithOrigin has the days 1 to 3 from origin, and a till's day 4.
func newStoreWithOrigin(t *testing.T, origin originSet) *testStore {
	s := newTestStore(t)
	s.tradeOnDay(0)
	for offset := 1; offset <= 3; offset++ {
		s.advanceTo(time.Duration(offset)*oneDay + time.Hour)
		s.sendFrom(origin, newSales(fmt.Sprint("other-", offset), 20, time.Duration(offset)*oneDay+time.Hour)...)
	}
	s.tradeOnDay(4)
	if origin == originWatcher {
		s.closeWithRecordedCounts(1, 3)
	}
	return s
}

func TestReturnOfAnUnknownIDFlagsTheDaysOfOtherOrigins(t *testing.T) {
	for _, c := range []struct {
		origin     originSet
		originalID string
		expected   []int
	}{
		{originImport, "T0010", []int{1, 2, 3, 4}},
		{originWatcher, "T0010", []int{1, 2, 3, 4}},
		{originImport, formatReceiptID(tillIDFormat, 1, 10), []int{1, 4}},
		{originImport, formatReceiptID(tillIDFormat, -5, 10), nil},
		{originImport, "other-2-0", nil},
		{originTill, "T0010", nil},
	} {
		s := newStoreWithOrigin(t, c.origin)
		s.send(newReturn("return", c.originalID, 4*oneDay+time.Hour, 100))
		s.advanceTo(4*oneDay + 4*time.Hour)
		s.requireFlaggedDays(4) // The mark would give the hour of the return.
		s.advanceTo(5*oneDay + 8*time.Hour)
		s.settle()
		s.requireFlaggedDays(4, c.expected...)
		s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
		for offset := 6; offset < 40 && c.originalID == "T0010"; offset++ {
			s.tradeOnDay(offset)
		}
		s.requireFlaggedDays(4, c.expected...)
	}
}

func TestArrivalOfTheOriginalEndsTheFlagOfAnUnlinkedReturn(t *testing.T) {
	s := newStoreWithOrigin(t, originImport)
	s.send(newReturn("return", "T0010", 4*oneDay+time.Hour, 100))
	s.advanceTo(5*oneDay + 8*time.Hour)
	s.requireFlaggedDays(4, 1, 2, 3, 4)
	s.send(newSale("T0010", 4*oneDay, 100))
	s.settle()
	s.requireFlaggedDays(4)
}

func TestTillsVoidOfAWatchedSaleIsAGap(t *testing.T) {
	s := newStoreWithOrigin(t, originWatcher)
	s.sendForCodes(false, newVoid("void", "T0010", 4*oneDay+time.Hour))
	s.settle()
	if !s.hasGapOnDay(2) {
		t.Error("day 2 is no gap, although the void can mean one of its watched sales")
	}
}
