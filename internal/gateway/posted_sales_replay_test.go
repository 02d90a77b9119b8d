package gateway

import (
	"testing"
	"time"
)

// See journal/bugs/gateway-recovery.md#unreplayed-joined-day-becomes-refund.
func TestReplayThatOmitsAJoinedDayAddsNoRefund(t *testing.T) {
	const noon = 12 * time.Hour
	s := newTestStore(t)
	// The only sale of day 0 is posted to day 1, which joins the two days at the restore.
	s.advanceTo(noon)
	omitted := newSale("omitted", noon, 300)
	s.send(omitted)
	s.advanceTo(oneDay + noon)
	replayed := append(newSales("replayed", 20, oneDay+noon),
		newSale("cancelled", oneDay+noon, 500), newVoid("void", "cancelled", oneDay+noon))
	s.send(replayed...)
	replayed = append(replayed, s.tradeDays(2, 3)...)
	s.settle()
	s.syncCentral()
	expected := s.getRecorded()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(replayed...)
	s.settle()
	s.syncCentral()
	afterPartialReplay := s.getRecorded()
	s.send(omitted)
	s.settle()
	if recorded := s.getRecorded(); recorded != expected {
		t.Fatalf("recorded %+v after the replay of both days, expected %+v", recorded, expected)
	}
	if afterPartialReplay != expected {
		t.Fatalf("recorded %+v after the replay from day 1, expected %+v", afterPartialReplay, expected)
	}
}
