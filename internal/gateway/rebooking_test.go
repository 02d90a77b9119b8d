package gateway

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
)

func TestTakeoverKeepsARefundedVoidBesideManyNewRefunds(t *testing.T) {
	requireBookingBesideReturns(t, true, 140)
}

// The new refunds are lower than the refunded voids, so a cancellation would lower the acked refunds.
func TestTakeoverAddsManySmallRefundsBesideARefundedVoid(t *testing.T) {
	requireBookingBesideReturns(t, true, 40)
}

func TestReplayKeepsARefundedVoidBesideManyNewRefunds(t *testing.T) {
	requireBookingBesideReturns(t, false, 140)
}

func TestReplayAddsManySmallRefundsBesideARefundedVoid(t *testing.T) {
	requireBookingBesideReturns(t, false, 40)
}

// Two of the late returns sum to the refunded voids, in cents and in units.
func TestReplayKeepsARefundedVoidBesideEqualRefunds(t *testing.T) {
	if knownbug.ExpectFailure(t, `SalesCents:21807 .* after the takeover, expected .SalesCents:22411`) {
		return
	}
	requireBookingBesideReturns(t, false, 296)
}

// requireBookingBesideReturns is requireBookingAfterReplay for 12 late sales, and 12 returns of minCents or more.
func requireBookingBesideReturns(t *testing.T, hasCopy bool, minCents int64) {
	t.Helper()
	late := newSales("late", 12, voidedSaleTime)
	for index := range int64(12) {
		late = append(late, newReturn(fmt.Sprint("return-", index), "", voidedSaleTime, minCents+index))
	}
	requireBookingAfterReplay(t, hasCopy, late)
}

// The first failback archives the deleted day, which has a refunded void, and its replay cancels that sale instead.
func TestSecondFailbackKeepsAnArchivedDayWithARefundedVoid(t *testing.T) {
	s := newLaneStore(t)
	s.setCorrectionWindow(4)
	for day := range time.Duration(8) {
		s.tradeInBothLanes(day*oneDay + 9*time.Hour)
		if day == 1 {
			s.tradeInBothLanes(oneDay + 11*time.Hour)
			s.sendThrough(s.b, newVoid("void", "a33h0m0s-0", oneDay+9*time.Hour))
		}
		s.syncAsNewProcess()
	}
	s.requireDeleted("void")
	expected := s.sumCentralDay(1)
	if expected[cell.RefundCents] != 100 {
		t.Fatalf("day 1 has %v before the takeovers, expected refunds of 100 cents", expected)
	}
	for _, failbackDay := range []time.Duration{8, 22} { // The second follows the replay period of day 1.
		standby, day := s.disk.CopyFiles(), s.clock.now.Sub(testStart)/oneDay+1
		s.recoverAt(day*oneDay + 7*time.Hour)
		for ; day < failbackDay; day++ {
			s.tradeInBothLanes(day*oneDay + 9*time.Hour)
			s.syncAsNewProcess()
		}
		// This damages a sale of day 8, and so discards the cursors, which would prove day 1 again.
		for name, content := range standby {
			standby[name] = bytes.ReplaceAll(content, []byte("a201h0m0s-7"), []byte("a201h0m0s-?"))
		}
		s.replaceDisk(standby)
		s.syncAsNewProcess()
		s.tradeInBothLanes(day*oneDay + 9*time.Hour)
		s.settle()
		s.syncAsNewProcess()
		s.closeAfterLoss()
		if actual := s.sumCentralDay(1); actual != expected || s.isFlagged(1) {
			t.Fatalf("failback on day %d: day 1 has %v and isFlagged=%t, expected %v", day, actual, s.isFlagged(1), expected)
		}
	}
}

// Cells have no ids, so the import can be a replay of the acked return.
func TestImportedReturnStandsForALostOneOnlyUnderAFlag(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 0)
	acked, imported := newReturn("acked", "", oneDay+12*time.Hour, 400), newReturn("new", "", oneDay+9*time.Hour, 600)
	s.advanceTo(oneDay + 13*time.Hour)
	journal := append(newSales("a", 20, oneDay+12*time.Hour), acked)
	s.send(journal...)
	s.advanceTo(2*oneDay + 8*time.Hour)
	s.requireRefunds(1, "400")
	s.replaceDisk(nil)
	s.syncCentral()
	s.sendForCodes(true, imported)
	s.requireRefunds(1, "600 inexact")
	s.sendForCodes(true, journal...)
	s.requireRefunds(1, "1000 inexact")
}
