package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestWaitingVoidWithAReusedIDTakesEffect(t *testing.T) {
	if knownbug.ExpectFailure(t, `the net sales are 1200 cents.* Code:conflict`) {
		return
	}
	const reuseTime = 40*oneDay + 9*time.Hour
	s := newLaneStore(t) // It has no ack, so like a successor it deletes no raw data.
	s.confirmInRelay(s.a, s.a, 0, newSale("wrapped", 0, 500))
	s.reportUntil(reuseTime, s.a, s.b)
	s.confirmInRelay(s.b, s.b, reuseTime, newVoid("wrapped", "sale", reuseTime))
	s.sendThrough(s.b)
	s.confirmInRelay(s.a, s.a, reuseTime, newSale("sale", reuseTime, 700))
	s.reportUntil(reuseTime+oneDay, s.a, s.b)
	entries, err := s.ListRejected()
	s.requireNoError(err)
	if totals := s.getRecorded(); totals.SalesCents-totals.RefundCents != 500 || len(entries) > 0 {
		t.Errorf("the net sales are %d cents, expected 500; rejected: %+v", totals.SalesCents-totals.RefundCents, entries)
	}
}
