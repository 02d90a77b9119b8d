package gateway

import (
	"testing"
	"time"
)

func TestReportedRefundKeepsItsOriginalsDayAGap(t *testing.T) {
	for isVoid, expectedGaps := range map[bool]string{false: "", true: "rejected_transactions -2..-1"} {
		s := newTestStore(t)
		s.advanceTo(9 * time.Hour)
		s.send(append(newSales("a", 20, -2*oneDay), newSales("b", 20, -oneDay)...)...)
		_, err := s.ReportRejections([]RejectedReceipt{
			{ID: "row", Day: getTestDay(-1), OriginalID: "a-0", IsVoid: isVoid},
		})
		s.requireNoError(err)
		s.closeWithTotals(-2, 2000, 0, 20)
		s.requireGaps("rejected_transactions -2..-1")
		s.closeWithTotals(-1, 2000, 0, 20)
		s.requireGaps(expectedGaps)
	}
}
