package gateway

import (
	"slices"
	"testing"
	"time"
)

func TestClearedDayOfArrivalKeepsTheSalesGapUntilTheReturnIsSaved(t *testing.T) {
	for _, outcome := range []string{"saved", "listed", "evicted", "cleared"} {
		t.Run(outcome, func(t *testing.T) {
			s := newTestStore(t)
			sale := s.tradeDays(0, 1)[0]
			s.syncCentral()
			refund := newReturn("return", sale.ID, oneDay+7*time.Hour, 50)
			malformed := refund
			malformed.Lines = nil
			s.sendForCodes(false, malformed)
			s.advanceTo(3 * oneDay)
			s.clearDay(2)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			switch outcome {
			case "saved":
				s.send(refund)
				s.closeWithCount(1, 21)
			case "cleared":
				s.clearDay(1)
			case "evicted":
				s.advanceTo(41 * oneDay)
				fallthrough
			default: // These totals show that the return is of the cleared day.
				s.closeWithCount(1, 20)
			}
			s.closeWithCount(0, 20)
			isGap := slices.ContainsFunc(s.GetStatus().Gaps,
				func(gap Gap) bool { return gap.Reason == "rejected_transactions" && gap.First == getTestDay(0) })
			if isGap == (outcome == "saved") {
				t.Errorf("gaps are %q, expected one on day 0 unless the return is saved", s.formatGaps())
			}
		})
	}
}
