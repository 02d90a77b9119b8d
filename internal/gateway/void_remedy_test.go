package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestRefundOfARejectedVoidThatIsSentAsAReturnCountsOnce(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.advanceTo(oneDay + 8*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	voidTime := 2*oneDay + 12*time.Hour
	s.advanceTo(voidTime)
	s.send(newSales("new", 20, voidTime)...)
	s.sendForCodes(false, newVoidWithLines("v", "other-store", voidTime, 70))
	entries, err := s.ListRejected()
	s.requireNoError(err)
	if !strings.Contains(entries[0].Message, "as a return with the void's id") {
		t.Fatalf("the message is %q, expected the advice to keep the id", entries[0].Message)
	}
	s.send(newReturn("v", "", voidTime, 70))
	s.send(journal...)
	s.advanceTo(3*oneDay + 8*time.Hour)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 70 {
		t.Errorf("refunds are %d cents, expected 70; gaps are %q", cents, s.formatGaps())
	}
}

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
