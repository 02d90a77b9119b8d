package gateway

import (
	"testing"
	"time"
)

// The replay starts on day 1, whose void names a sale of day 0. The loss flags days 5 to 8.
func TestReplayOfTwoWindowsEndsEveryFlag(t *testing.T) {
	s := newTestStore(t)
	s.setCorrectionWindow(2)
	journal := s.tradeDays(0, 1)
	void := newVoid("v", journal[0].ID, oneDay+13*time.Hour)
	s.send(void)
	journal = append(append(journal, void), s.tradeDays(2, 7)...)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireUnverifiedDays("5..8")
	s.sendForCodes(true, journal[20:]...)
	s.advanceTo(9 * oneDay)
	s.closeWithTotals(1, 2210, 100, 20)
	s.closeWithCounts(journal, 1, 8)
	s.requireUnverifiedDays("")
	s.requireGaps("") // The usual 20 sales are under minUsualCount.
	s.requireRefunds(0, "100")
}
