package gateway

import (
	"testing"
	"time"
)

func TestDamageBeforeTheReleaseKeepsTheDayOfARejectedRefundsSale(t *testing.T) {
	const refundTime = 2*oneDay + 12*time.Hour
	for _, isCheckpointed := range []bool{false, true} {
		s := newTestStore(t)
		journal := s.tradeDays(0, 1)
		s.advanceTo(refundTime)
		s.sendForCodes(false, newReturn("refund", journal[0].ID, refundTime, -100))
		if isCheckpointed {
			_, err := s.MarkUnverified(ImportMark{})
			s.requireNoError(err)
		}
		s.damageRejectedList()
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.tradeDays(2, 2)
		s.closeWithCounts(journal, 0, 1)
		s.requireGaps("rejected_transactions 0..0, rejected_transactions 2..2")
		s.closeWithCount(2, 20) // The tills state that they have no such refund.
		s.requireGaps("")
	}
}

func TestDamageBeforeTheReleaseKeepsTheDaysOfARefusedDirectPost(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.postDirectly(newReturn("refund", firstLaneSaleID, directPostTime, 100))
	s.damageRejectedList()
	s.reportUntil(3*oneDay, s.a, s.b)
	s.requireGaps("rejected_transactions 0..1")
}

func TestDamageAfterTheReleaseRestoresNoGapOfAResolvedRefund(t *testing.T) {
	s := newSyncedLaneStore(t)
	refund := newReturn("refund", firstLaneSaleID, directPostTime, 100)
	s.postDirectly(refund)
	s.sendThrough(s.a, refund)
	s.reportUntil(2*oneDay, s.a, s.b)
	s.damageRejectedList()
	s.reportUntil(3*oneDay, s.a, s.b)
	s.requireGaps("")
}
