package cases

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// The lost sales are of an hour that has others, so no silence shows them.
func TestRestartFromACopyOfARunningGatewayIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `answers day 1 as "exact" with \d+ of \d+ cents`) {
		return
	}
	f, s := startTradingStore(t, getTime(1, 12))
	sales := s.sellUntil(getTime(1, 13))
	s.sendTransactions(sales[:len(sales)/2])
	s.Link.Cut()
	backup := f.backUpDisk(s.Node)
	s.sendTransactions(sales[len(sales)/2:])
	f.replaceDisk(s.Node, backup)
	s.Link.Restore()
	f.requireNoError(s.Restart(f.ctx))
	s.tradeUntil(getTime(2, 7))
	s.requireAckedDay(1, "partial gateway_replaced")
	s.requireDay(0, "exact")
	s.replayGaps()
}

func TestMoveOfAStoppedGatewayIsNoGap(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 12))
	f.requireNoError(s.Stop())
	f.replaceDisk(s.Node, f.copyDirectory(s.DataDirectory))
	f.requireNoError(s.Restart(f.ctx))
	s.tradeUntil(getTime(1, 15))
	s.Kill()
	f.requireNoError(s.Restart(f.ctx))
	s.tradeUntil(getTime(2, 7))
	s.requireAckedDay(1, "exact")
}
