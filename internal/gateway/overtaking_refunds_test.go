package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestReusedIDCountsAlthoughItsReturnHasOvertakenIt(t *testing.T) {
	for _, earlierOwnerCount := range []time.Duration{1, 2} {
		reuseTime := earlierOwnerCount*40*oneDay + 9*time.Hour
		refundTime, reuseDay := reuseTime+oneDay, int(reuseTime/oneDay)
		for _, refund := range []simulate.Transaction{
			newReturn("refund", "wrapped", refundTime, 700), newVoid("refund", "wrapped", refundTime),
		} {
			s := newLaneStore(t) // It has no ack, so like a successor it deletes no raw data.
			for index := range earlierOwnerCount {
				s.confirmInRelay(s.a, s.a, index*40*oneDay, newSale("wrapped", index*40*oneDay, 500))
			}
			s.reportUntil(refundTime, s.a, s.b)
			s.sendThrough(s.b, append(newSales("next", 20, refundTime), refund)...)
			sales := append(newSales("other", 20, reuseTime), newSale("wrapped", reuseTime, 700))
			s.confirmInRelay(s.a, s.a, reuseTime, sales...)
			s.sendThrough(s.a)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			s.reportUntil(refundTime+2*oneDay, s.a, s.b)
			s.settle()
			s.syncAsNewProcess()
			entries, err := s.ListRejected()
			s.requireNoError(err)
			onDay, total := s.sumCentralDay(reuseDay)[cell.RefundCents], s.getRecorded().RefundCents
			if len(entries) > 0 || onDay != 700 || total != 700 {
				t.Errorf("%s after %d owners: %d of %d cents are refunded on the sale's day, expected 700; rejected: %+v",
					refund.Type, earlierOwnerCount, onDay, total, entries)
			}
		}
	}
}

func TestVoidOfADistantOwnerNeedsAResubmission(t *testing.T) {
	const voidTime = 40*oneDay + 9*time.Hour
	s := newLaneStore(t)
	s.sendThrough(s.a, newSale("sale", 0, 900), newReturn("wrapped", "sale", 0, 500))
	s.reportUntil(voidTime, s.a, s.b)
	s.sendThrough(s.b, newVoid("void", "wrapped", voidTime))
	s.sendThrough(s.b, s.a.lines[1]) // A copy of the old owner is no later one.
	s.requireRecordedNet(400)
	s.requireGaps("rejected_transactions 0..0, rejected_transactions 40..40")
	s.resubmitAfterCopy(ResubmitOptions{})
	s.requireRecordedNet(900)
}

// The id's first owner is deleted, so the third is saved without a suffix, while the return has gone to the second.
func TestReturnThatOvertakesAFreedIDReachesItsSale(t *testing.T) {
	const secondTime, thirdTime = 40*oneDay + 9*time.Hour, 80*oneDay + 9*time.Hour
	s := newLaneStore(t)
	s.confirmInRelay(s.a, s.a, 0, append(newSales("first", 20, 0), newSale("wrapped", 0, 500))...)
	s.reportUntil(time.Hour, s.a, s.b)
	s.reportUntil(secondTime, s.a, s.b)
	s.confirmInRelay(s.a, s.a, secondTime, newSale("wrapped", secondTime, 600))
	s.sendHeartbeats()
	s.settle()
	s.syncAsNewProcess()
	s.reportUntil(secondTime+2*oneDay, s.a, s.b)
	s.config.ManualTime = testStart.Add(secondTime + 3*oneDay)
	s.restart(s.disk.CopyFiles()) // Until its next claim, it deletes nothing more.
	s.reportUntil(thirdTime+oneDay, s.a, s.b)
	owners, err := s.engine.links.ListOwners("wrapped")
	if err != nil || len(owners) != 1 || owners[0].SuffixBytes == 0 {
		t.Fatalf("the owners are %+v with the error %v, expected only the second", owners, err)
	}
	s.sendThrough(s.b, newSales("next", 20, thirdTime+oneDay)...)
	s.sendThrough(s.b, newReturn("refund", "wrapped", thirdTime+oneDay, 700))
	s.confirmInRelay(s.a, s.a, thirdTime, append(newSales("other", 20, thirdTime), newSale("wrapped", thirdTime, 700))...)
	s.reportUntil(thirdTime+3*oneDay, s.a, s.b)
	s.settle()
	s.syncAsNewProcess()
	if cents := s.sumCentralDay(80)[cell.RefundCents]; cents != 700 {
		t.Errorf("the sale's day has refunds of %d cents, expected 700", cents)
	}
}

func TestLaterOwnerOfItsIDResolvesNoReplayedRejection(t *testing.T) {
	const reuseTime = 40 * oneDay
	for _, rejected := range []simulate.Transaction{
		newVoid("wrapped", "sale", time.Hour), newSale("wrapped", 9*oneDay, 300),
	} {
		s := newLaneStore(t)
		s.advanceTo(reuseTime)
		s.confirmInRelay(s.a, s.a, reuseTime, newSale("sale", reuseTime, 700))
		s.sendThrough(s.a)
		s.confirmInRelay(s.b, s.b, time.Hour, rejected)
		s.sendThrough(s.b)
		s.confirmInRelay(s.b, s.b, reuseTime, newSale("wrapped", reuseTime, 500))
		s.sendThrough(s.b)
		if !s.hasGapOnDay(0) {
			t.Errorf("the rejected %s is no gap; the gaps are %q", rejected.Type, s.formatGaps())
		}
	}
}

func TestWaitingVoidIsRetriedForEachOwnerOfItsOriginalID(t *testing.T) {
	const reuseTime = 40*oneDay + 9*time.Hour
	s := newLaneStore(t)
	first := newSale("wrapped", 0, 500)
	s.confirmInRelay(s.a, s.a, 0, append(newSales("first", 20, 0), first)...)
	s.reportUntil(reuseTime, s.a, s.b)
	s.confirmInRelay(s.b, s.b, reuseTime, newVoid("void", "wrapped", reuseTime))
	s.sendThrough(s.b)
	s.confirmInRelay(s.b, s.a, 0, first)
	s.sendThrough(s.b)
	s.confirmInRelay(s.a, s.a, reuseTime, newSale("wrapped", reuseTime, 700))
	s.sendThrough(s.a)
	s.requireRecordedNet(2500)
}

// newStoreWithWrappedIDs has 2,900 cents on day 0, with the ids "sale" and "void". It has no ack, so it deletes none.
func newStoreWithWrappedIDs(t *testing.T, reuseTime time.Duration) *laneStore {
	s := newLaneStore(t)
	s.confirmInRelay(s.a, s.a, 0, append(newSales("first", 20, 0), newSale("sale", 0, 500), newSale("void", 0, 400))...)
	s.reportUntil(time.Hour, s.a, s.b)
	s.reportUntil(reuseTime, s.a, s.b)
	return s
}

func TestEarlierOwnerOfItsIDResolvesNoWaitingVoid(t *testing.T) {
	const reuseTime = 40 * oneDay
	s := newStoreWithWrappedIDs(t, reuseTime)
	s.confirmInRelay(s.b, s.b, reuseTime, newVoid("void", "sale", reuseTime))
	s.sendThrough(s.b)
	s.confirmInRelay(s.b, s.a, 0, newSale("void", 0, 400))
	s.sendThrough(s.b)
	s.confirmInRelay(s.a, s.a, reuseTime, newSale("sale", reuseTime, 700))
	s.reportUntil(reuseTime+2*oneDay, s.a, s.b)
	s.requireRecordedNet(2900)
}

func TestVoidOfAMovedReturnRevisesTheVoidOfItsSale(t *testing.T) {
	const reuseTime = 40 * oneDay
	s := newStoreWithWrappedIDs(t, reuseTime)
	s.sendThrough(s.b, newReturn("return", "sale", reuseTime, 100))
	s.confirmInRelay(s.a, s.a, reuseTime, newSale("sale", reuseTime, 700))
	s.reportUntil(reuseTime+oneDay, s.a, s.b)
	s.sendThrough(s.b, newVoid("void-of-sale", "sale", reuseTime+oneDay))
	s.sendThrough(s.b, newVoid("void-of-return", "return", reuseTime+oneDay))
	s.reportUntil(reuseTime+3*oneDay, s.a, s.b)
	s.requireRecordedNet(2900)
}
