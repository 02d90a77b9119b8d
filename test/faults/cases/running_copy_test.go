package cases

import (
	"testing"
)

// The lost sales are of an hour that has others, so no silence shows them.
func TestRestartFromACopyOfARunningGatewayIsAGap(t *testing.T) {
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
	s.requireDay(0, "complete") // Day 1 may have lost a refund of its sales.
	s.replayGaps()
	s.requireDay(0, "exact")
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
