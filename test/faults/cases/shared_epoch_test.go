package cases

import (
	"fmt"
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
)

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
