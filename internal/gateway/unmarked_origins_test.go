package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestOneLateSaleMakesNoUnmarkedImport(t *testing.T) {
	// Only the first sale is over 10 minutes late.
	s := newUpgradedStore(t, oneDay+time.Hour+11*time.Minute, newReceipts("5%.0s%d"))
	s.tradeOnDay(3)
	s.send(newReturn("7", "8", 3*oneDay+time.Hour, 100))
	s.advanceTo(4*oneDay + 8*time.Hour)
	s.settle()
	s.requireFlaggedDays(3)
}

func TestUnmarkedReturnOfAnUnmarkedImportFlagsBothDays(t *testing.T) {
	for idFormat, expected := range map[string][]int{tillIDFormat: {1, 2}, derivedIDFormat: nil} {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.tradeOnDay(2)
		s.send(newReceipts(derivedIDFormat)...)
		s.closeWithCount(1, 20)
		s.send(newReturn("return", formatReceiptID(idFormat, 1, 99), 2*oneDay+time.Hour, 100))
		s.upgradeFromUnmarkedLog()
		s.advanceTo(3*oneDay + 8*time.Hour)
		s.settle()
		s.requireFlaggedDays(2, expected...)
	}
}

func TestTillWithTheSpellingOfAWatcherKeepsItsUnmarkedDaysExact(t *testing.T) {
	s := newUpgradedStore(t, 0, newReceipts(derivedIDFormat))
	s.sendForCodes(false, newVoid(formatReceiptID(derivedIDFormat, 2, 1), "T0010", 2*oneDay+8*time.Hour))
	s.settle()
	if s.isFlagged(1) {
		t.Error("day 1 is flagged, although its ids are spelled like that of the void")
	}
}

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

func TestVoidWithAPlainNumberFlagsTheDayOfAnUnmarkedWatchedSale(t *testing.T) {
	s := newUpgradedStore(t, 0, newReceipts(derivedIDFormat))
	s.sendForCodes(false, newVoid(formatReceiptID("9-%s-%d", 2, 1), "5010", 2*oneDay+8*time.Hour))
	s.settle()
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the void")
	}
}

func TestTillThatContinuesAnUnmarkedSeriesKeepsItsDaysExactOnlyIfItIsLettered(t *testing.T) {
	for idFormat, expected := range map[string][]int{"T%.0s%d": nil, derivedIDFormat: {1}, "5%.0s%d": {1}} {
		s := newUpgradedStore(t, 2*oneDay, newReceipts(idFormat))
		s.tradeOnDay(3)
		s.send(newSale(formatReceiptID(idFormat, 3, 77), 3*oneDay+time.Hour, 100),
			newReturn("R1", "NO-RECEIPT", 3*oneDay+time.Hour, 100))
		s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
		s.advanceTo(4*oneDay + 8*time.Hour)
		s.settle()
		s.requireFlaggedDays(2, expected...)
	}
}

func TestLateDayOfATimelySeriesIsNoUnmarkedImport(t *testing.T) {
	s := newUpgradedStore(t, 2*oneDay, newReceipts("T%.0s%d"), newSale("T20", 2*oneDay+8*time.Hour, 100))
	s.sendForCodes(false, newVoid("V1", "NO-RECEIPT", 2*oneDay+8*time.Hour))
	s.settle()
	if s.isFlagged(1) {
		t.Error("day 1 is flagged, although a till has posted its series on day 2")
	}
}

func TestNightlyUploadOfRandomIDsIsNoUnmarkedImport(t *testing.T) {
	sales := newReceipts("%.0sa1b%dc")
	sales[0].ID = "ab123456"
	s := newUpgradedStore(t, 2*oneDay, sales)
	s.sendForCodes(false, newVoid("c4d5e6f7", "f7e6d5c4", 2*oneDay+8*time.Hour))
	s.settle()
	s.requireFlaggedDays(2)
	if s.isFlagged(1) {
		t.Error("day 1 is flagged, although only one of its ids is letters and a number")
	}
}

func TestImportedVoidFlagsTheUnmarkedDaysOfANightlyUpload(t *testing.T) {
	s := newUpgradedStore(t, 2*oneDay, newReceipts("T%.0s%d"))
	s.sendFrom(originImport,
		newVoid(formatReceiptID(derivedIDFormat, 2, 1), formatReceiptID(derivedIDFormat, 1, 10), 2*oneDay+8*time.Hour))
	s.settle()
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the void")
	}
}

func TestNightlyUploadOfPlainNumbersIsNoUnmarkedImport(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[1 3\] are unverified, expected \[\]`) {
		return
	}
	s := newUpgradedStore(t, 2*oneDay, newReceipts("5%.0s%d"))
	s.tradeOnDay(3)
	s.send(newReturn("7", "8", 3*oneDay+time.Hour, 100))
	s.advanceTo(4*oneDay + 8*time.Hour)
	s.settle()
	s.requireFlaggedDays(3)
}

// The log is that of TestNightlyUploadOfPlainNumbersIsNoUnmarkedImport, but an import has written it.
func TestVoidUnderOtherPlainNumbersFlagsTheDayOfAnUnmarkedImport(t *testing.T) {
	s := newUpgradedStore(t, 2*oneDay, newReceipts("5%.0s%d"))
	s.sendForCodes(false, newVoid("7", "8", 2*oneDay+8*time.Hour))
	s.settle()
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the void")
	}
}

// The till's numbers, before and after the upgrade, decide whether the late ids T50 to T519 are its own.
func TestTillOwnsALateDayOfLetteredIDsOnlyIfItContinuesItsNumbers(t *testing.T) {
	for id, isFlagged := range map[string]bool{"T7": true, "T520": false, "T619": false, "T620": true, "U520": true} {
		for _, isBeforeUpgrade := range []bool{true, false} {
			sales := []simulate.Transaction{newSale(id, 2*oneDay+8*time.Hour, 100)}
			var s *testStore
			if isBeforeUpgrade {
				s = newUpgradedStore(t, 2*oneDay, newReceipts("T5%.0s%d"), sales...)
			} else {
				s = newUpgradedStore(t, 2*oneDay, newReceipts("T5%.0s%d"))
				s.send(sales...)
			}
			s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
			s.sendForCodes(false, newVoid("V1", "T8", 2*oneDay+8*time.Hour))
			s.settle()
			if s.isFlagged(1) != isFlagged {
				t.Errorf("id=%s isBeforeUpgrade=%t: isFlagged(1) is %t", id, isBeforeUpgrade, !isFlagged)
			}
		}
	}
}

func TestTillContinuesEachNightlyUploadThroughTheNext(t *testing.T) {
	series := unmarkedSeries{LateNumbers: map[cell.Day]numberRange{1: {5000, 5400}, 2: {1, 900}, 3: {903, 1800}}}
	series.addTillNumbers(numberRange{1801, 1801})
	if !slices.Equal(series.ContinuedDays, daySet{{First: 2, Last: 3}}) {
		t.Errorf("the continued days are %v, expected days 2 and 3", series.ContinuedDays)
	}
}

func TestVoidUnderOtherNumbersOfOneLetterFlagsTheDayOfAnUnmarkedImport(t *testing.T) {
	s := newUpgradedStore(t, 2*oneDay, newReceipts("T5%.0s%d"))
	s.sendForCodes(false, newVoid("T7", "T8", 2*oneDay+8*time.Hour))
	s.settle()
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the void")
	}
}

func TestVoidWithLeadingZerosFlagsTheDayOfAnUnmarkedWatchedSale(t *testing.T) {
	const paddedFormat = "3-%s-%04d"
	s := newUpgradedStore(t, 0, newReceipts(derivedIDFormat))
	s.sendForCodes(false,
		newVoid(formatReceiptID(paddedFormat, 2, 1), formatReceiptID(paddedFormat, 1, 10), 2*oneDay+8*time.Hour))
	s.settle()
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the void")
	}
}

func TestCopyOfAnUnmarkedImportUnderOtherPlainNumbersCountsOnce(t *testing.T) {
	s := newUpgradedStore(t, 2*oneDay, newReceipts("5%.0s%d"))
	expected := s.getRecorded()
	s.send(newReceipts("7%.0s%d")...)
	if recorded := s.getRecorded(); recorded != expected {
		t.Errorf("the gateway has %v, expected %v", recorded, expected)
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
