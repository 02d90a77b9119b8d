package gateway

import (
	"testing"
	"time"
)

// A gateway cannot know that another one has fenced it before it sends its next version.
func TestUnackedCellsMayDifferAfterAClaim(t *testing.T) {
	s := newTestStore(t)
	s.syncCentral()
	s.send(newSales("a", 30, 10*time.Hour)...)
	s.advanceTo(oneDay + 7*time.Hour)
	beforeAck := s.MayDifferFromCentral()
	s.syncCentral()
	if !beforeAck || s.MayDifferFromCentral() {
		t.Errorf("MayDifferFromCentral is %t before the ack, and %t after it", beforeAck, s.MayDifferFromCentral())
	}
}
