package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// newStoreWithOldOutbox has day 1 from an outbox of 0.5.0, which is upgraded on day 2. If isDelivered is false, that
// precedes the delivery.
func newStoreWithOldOutbox(t *testing.T, idFormat string, isDelivered bool) *laneStore {
	s := newLaneStore(t)
	s.a.lines, s.a.isOfProtocol1 = newReceipts(idFormat), isDelivered
	for index := 0; index < len(s.a.lines) && !isDelivered; index++ {
		s.a.confirmations = append(s.a.confirmations, lane.Confirmation{IsEstimate: true})
	}
	s.reportUntil(oneDay+3*time.Hour, s.a, s.b)
	s.a.isOfProtocol1, s.a.confirmations = false, nil
	s.reportUntil(2*oneDay+2*time.Hour, s.a, s.b)
	return s
}

func TestDatedIDsOfAnOldOutboxAreAWatchersOnceOneContinuesThem(t *testing.T) {
	refundTime := 2*oneDay + time.Hour
	newDatedReturn := func(idFormat string) simulate.Transaction {
		return newReturn(formatReceiptID(idFormat, 2, 1), formatReceiptID("7-%s-%d", 1, 999), refundTime, 100)
	}
	for name, example := range map[string]struct {
		idFormat  string
		refund    simulate.Transaction
		isWatched bool
		expected  []int
	}{
		"the same watcher":          {derivedIDFormat, newDatedReturn(derivedIDFormat), true, nil},
		"a watcher of another lane": {derivedIDFormat, newDatedReturn("4-%s-%d"), true, []int{1, 2}},
		"a watcher after a till":    {tillIDFormat, newDatedReturn(derivedIDFormat), true, []int{1, 2}},
		"the same till":             {derivedIDFormat, newDatedReturn(derivedIDFormat), false, nil},
		"the same till with zeros":  {derivedIDFormat, newDatedReturn("3-%s-%04d"), false, nil},
		"a till with other ids":     {derivedIDFormat, newReturn("return", "T0010", refundTime, 100), false, []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isDelivered := range []bool{true, false} {
				s := newStoreWithOldOutbox(t, example.idFormat, isDelivered)
				if example.isWatched {
					s.a.watchedID = example.refund.ID
				}
				s.sendThrough(s.a, example.refund)
				s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
				s.reportUntil(3*oneDay+8*time.Hour, s.a, s.b)
				s.settle()
				var flagged []int
				for offset := range 3 {
					if s.engine.state.listUnlinkedDays().contains(getTestDay(offset)) {
						flagged = append(flagged, offset)
					}
				}
				if !slices.Equal(flagged, example.expected) {
					t.Errorf("the days %d have an unlinked refund, expected %d", flagged, example.expected)
				}
			}
		})
	}
}

func TestRefundOfAnOldWatcherFlagsTheDayOfATillsSale(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 1 has no flag`) {
		return
	}
	s := newLaneStore(t)
	s.a.lines, s.b.isOfProtocol1 = newReceipts(tillIDFormat), true
	s.reportUntil(2*oneDay+2*time.Hour, s.a, s.b)
	s.sendThrough(s.b,
		newReturn(formatReceiptID(derivedIDFormat, 2, 1), formatReceiptID(derivedIDFormat, 1, 10), 2*oneDay+time.Hour, 100))
	s.reportUntil(3*oneDay+8*time.Hour, s.a, s.b)
	s.settle()
	if !s.engine.state.listUnlinkedDays().contains(getTestDay(1)) {
		t.Error("day 1 has no flag, although a refund names its sale under another id")
	}
}

func TestUnknownOriginalFlagsNoUndatedIDsOfTheSameWatcher(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 1 is flagged`) {
		return
	}
	const undatedFormat = "%.0s3-%d"
	s := newStoreWithOldOutbox(t, undatedFormat, true)
	s.a.watchedID = formatReceiptID(undatedFormat, 2, 21)
	s.sendThrough(s.a, newReturn(s.a.watchedID, "7-999", 2*oneDay+time.Hour, 100))
	s.reportUntil(3*oneDay+8*time.Hour, s.a, s.b)
	s.settle()
	if s.engine.state.listUnlinkedDays().contains(getTestDay(1)) {
		t.Error("day 1 is flagged, although one watcher has derived all ids")
	}
}

// An import of 0.5.0 that is past its first request sends history without derived_ids.
func TestRefundFlagsTheDayOfAnOldImportThatSpansTheUpgrade(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 1 has no flag`) {
		return
	}
	s := newTestStore(t)
	s.advanceTo(2*oneDay + 2*time.Hour)
	s.upgradeFromUnmarkedLog()
	s.sendForCodes(true, newReceipts(derivedIDFormat)...)
	s.send(newReturn("return", "T0010", 2*oneDay+time.Hour, 100))
	s.advanceTo(3*oneDay + 8*time.Hour)
	s.settle()
	if !s.engine.state.listUnlinkedDays().contains(getTestDay(1)) {
		t.Error("day 1 has no flag, although a refund names its sale under another id")
	}
}

// See journal/bugs/tills-dated-ids-count-as-watched.md.
func TestUnknownOriginalFlagsNoDatedIDsOfTheSameTill(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 1 is flagged`) {
		return
	}
	s := newStoreWithOldOutbox(t, derivedIDFormat, true)
	s.sendThrough(s.a, newReturn("return", "other-store-7", 2*oneDay+time.Hour, 100))
	s.reportUntil(3*oneDay+8*time.Hour, s.a, s.b)
	s.settle()
	if s.engine.state.listUnlinkedDays().contains(getTestDay(1)) {
		t.Error("day 1 is flagged, although one till has sent all ids")
	}
}
