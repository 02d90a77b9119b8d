package cases

import "testing"

func TestReplacementOfAGatewayThatNeverSyncedListsItsFirstDay(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	s.Link.Cut()
	f.requireNoError(f.Start(f.ctx))
	s.sendTransactions(s.generateHour())
	f.requireNoError(s.Wipe())
	f.runClusterCommand("replace-gateway", s.ID)
	f.applyChain() // The mark outlasts an edit.

	s.Link.Restore()
	f.requireNoError(s.Restart(f.ctx))
	s.sellDays(1)
	s.waitUntilAcked()
	if gaps := f.listGaps(); len(gaps) != 1 || gaps[0].Reason != "gateway_replaced" || gaps[0].From != formatDate(0) {
		t.Fatalf("gaps are %+v, expected gateway_replaced on %s", gaps, formatDate(0))
	}
	s.replayJournal(formatDate(0))
	f.requireOracleTotalsWithoutGaps()
}
