package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
)

func TestControlTotalsEndNoGapOfAWatchedRefundOfALaterDay(t *testing.T) {
	for name, encodeLines := range map[string]func(s *testStore, saleTime, refundTime time.Time) [][]byte{
		"original under another id": func(_ *testStore, saleTime, _ time.Time) [][]byte {
			return [][]byte{importer.EncodeRefundGapLine("cause", saleTime)}
		},
		"unreadable original": func(s *testStore, _, refundTime time.Time) [][]byte {
			settings, err := mapping.NewSettings(s.engine.catalog, nil)
			s.requireNoError(err)
			return importer.EncodeRefundableLines(settings, "cause", refundTime, refundTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.tradeOnDay(0)
			s.tradeOnDay(1)
			saleTime, _ := s.engine.store.Calendar.GetDayBounds(getTestDay(0))
			var ids []string
			for _, line := range encodeLines(s, saleTime, saleTime.Add(oneDay)) {
				report, err := s.Ingest(parseLines(t, line), false)
				s.requireNoError(err)
				ids = append(ids, report.Rejected[0].ID)
			}
			s.advanceTo(2*oneDay + time.Hour)
			s.closeWithTotals(0, 2000, 0, 20)
			s.closeWithTotals(1, 2000, 0, 20)
			if !s.hasGapOnDay(0) {
				t.Errorf("the gaps after the totals are %q, expected day 0", s.formatGaps())
			}
			s.resolveRejections(ids...)
			s.requireGaps("")
		})
	}
}
