package gateway

import (
	"testing"
	"time"
)

// The outboxes continue from the cursors of the old disk, so their lines are no replay.
func TestResolvedRejectionDoesNotReturnAtAStandbyWithOldCursors(t *testing.T) {
	for _, isOnline := range []bool{false, true} {
		s := newShutLaneStore(t)
		s.confirmInRelay(s.a, s.a, oneDay+10*time.Hour)
		s.sendHeartbeats()
		standby := s.disk.CopyFiles()
		s.reportUntil(oneDay+12*time.Hour, s.a, s.b)
		s.confirmInRelay(s.a, s.a, oneDay+12*time.Hour, newSale("misdated", 9*oneDay, 100))
		s.sendHeartbeats()
		s.resolveRejections("misdated")
		s.reportUntil(3*oneDay, s.a, s.b)
		s.syncAsNewProcess()
		s.replaceDisk(standby)
		if !isOnline {
			s.sendHeartbeats()
		}
		s.syncAsNewProcess()
		s.reportUntil(4*oneDay+7*time.Hour, s.a, s.b)
		s.requireGaps("")
	}
}
