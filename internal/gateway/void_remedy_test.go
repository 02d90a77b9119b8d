package gateway

import (
	"testing"
	"time"
)

func TestControlTotalsEndTheGapOfACorrectedVoidWithoutAnID(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	line := []byte(`{"type":"void","original_id":"d0-0","time":"2027-01-05T01:00:00Z"}`)
	report, err := s.Ingest(parseLines(t, line), false)
	if err != nil || len(report.Rejected) != 1 {
		t.Fatalf("Ingest: %+v, %v; expected one rejection", report, err)
	}
	s.tradeOnDay(2)
	s.closeWithTotals(0, 2000, 0, 20)
	s.restart(s.disk.CopyFiles())
	s.requireGaps("rejected_transactions 0..1")
	s.send(newVoid("v", "d0-0", oneDay+time.Hour))
	s.closeWithTotals(0, 2000, 0, 20)
	s.closeWithTotals(1, 2000, 100, 20)
	if gaps := s.formatGaps(); gaps != "" {
		t.Errorf("the void is corrected, and the gaps are %q", gaps)
	}
}
