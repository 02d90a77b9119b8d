package cases

import (
	"fmt"
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
)

func TestFencedGatewayKeepsItsDaysPartial(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	f.sellAndSync(3)
	fenced := s.Gateway
	fenced.Link.Cut()
	writer := s.startSecondGateway()
	clock := s.now
	s.Gateway = writer
	s.recordHours(56)
	s.waitUntilAcked()
	writer.Kill() // From here on, only the aggregators can list the gap.

	query := buildQuery()
	query.From, query.To = formatDate(1), formatDate(1)
	if result := f.waitForAnswer(f.Aggregators[0], query); result.Status != client.StatusComplete {
		t.Fatalf("the answer before the fenced gateway's report is %+v, expected complete", result)
	}
	checkGap := func() error {
		for _, aggregator := range f.Aggregators {
			result := f.waitForAnswer(aggregator, query)
			isConflict := func(gap client.Gap) bool { return gap.Reason == "second_gateway" }
			if result.Status != client.StatusPartial || !slices.ContainsFunc(result.Coverage.Gaps, isConflict) {
				return fmt.Errorf("%s answers %+v, expected a second_gateway gap", aggregator.ID, result)
			}
		}
		return nil
	}
	s.Gateway, s.now = fenced, clock
	s.recordHours(49)
	fenced.Link.Restore()
	f.waitUntil(checkGap)

	fenced.Kill()
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
		f.requireNoError(aggregator.Restart(f.ctx))
	}
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(checkGap())

	// The writer takes the gap over.
	s.Gateway = writer
	f.requireNoError(writer.Restart(f.ctx))
	s.waitForStatus("listing a gap", func(status gatewayStatus) bool {
		return slices.ContainsFunc(status.Gaps, func(gap client.Gap) bool { return gap.To >= query.To })
	})
	s.waitUntilAcked()
	f.requireNoError(checkGap())
}

// Empty aggregators grant epoch 1 to a spare, while the offline gateway still has that epoch or a higher one.
func TestSecondGatewayAfterACentralLossIsFencedAndListed(t *testing.T) {
	t.Parallel()
	for restartCount := range 2 {
		t.Run(fmt.Sprint("restarts ", restartCount), func(t *testing.T) {
			f := newFixture(t, fixtureOptions{storeCount: 1})
			f.requireNoError(f.Start(f.ctx))
			s := f.stores[0]
			// The spare reuses version numbers, so the fixture's history must not record these acks.
			isAcked := func(status gatewayStatus) bool {
				return status.Connected && status.AckedVersion == s.getTotals().Version
			}
			for range restartCount {
				s.waitForStatus("acked", isAcked)
				f.requireNoError(s.Restart(f.ctx))
			}
			s.sellDays(2)
			s.waitForStatus("acked", isAcked)
			s.Link.Cut()
			for _, aggregator := range f.Aggregators {
				f.requireNoError(aggregator.Wipe())
			}
			f.requireNoError(f.StartAggregators(f.ctx))
			first, spare := s.Gateway, s.startSecondGateway()
			s.Gateway = spare
			s.sellDays(2)
			s.waitForStatus("acked", isAcked)

			first.Link.Restore()
			fenced, lostDate := first, formatDate(0)
			if restartCount > 0 {
				s.Gateway = first
				s.waitForStatus("acked", isAcked)
				fenced, lostDate = spare, formatDate(2)
			}
			s.Gateway = fenced
			s.advanceClock(oneDay)
			s.waitForStatus("fenced", func(status gatewayStatus) bool { return status.IsFenced })
			f.waitUntil(func() error {
				gaps := f.listGaps()
				if !slices.ContainsFunc(gaps, func(gap client.Gap) bool {
					return gap.Reason == "second_gateway" && gap.From <= lostDate && lostDate <= gap.To
				}) {
					return fmt.Errorf("gaps are %+v, expected second_gateway on %s", gaps, lostDate)
				}
				return nil
			})
		})
	}
}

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

// The gateway is killed before its claim, and after it. A kill during the claim can skip an epoch, as a copy does.
func TestMoveOfAStoppedGatewayIsNoGap(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 12))
	f.requireNoError(s.Stop())
	f.replaceDisk(s.Node, f.copyDirectory(s.DataDirectory))
	s.Link.Cut()
	f.requireNoError(s.Restart(f.ctx))
	s.tradeUntil(getTime(1, 13))
	s.Kill()
	s.Link.Restore()
	f.requireNoError(s.Restart(f.ctx))
	s.waitUntilAcked()
	s.tradeUntil(getTime(1, 15))
	s.Kill()
	f.requireNoError(s.Restart(f.ctx))
	s.tradeUntil(getTime(2, 7))
	s.requireAckedDay(1, "exact")
}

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
