package gateway

import (
	"testing"
	"time"
)

func TestMalformedVoidListsTheDayOfASaleThatArrivesLater(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	report, err := s.Ingest(parseLines(t, []byte(`{"id":"v","type":"void","original_id":"late",`+
		`"time":"2027-01-05T01:00:00Z","lines":[{"category":"c","units":1,"amount_cents":10.5}]}`)), false)
	if err != nil || len(report.Rejected) != 1 {
		t.Fatalf("Ingest: %+v, %v; expected one rejection", report, err)
	}
	s.send(append(newSales("lane", 20, time.Hour), newSale("late", time.Hour, 100))...)
	s.tradeOnDay(2)
	s.settle()
	if !s.hasGapOnDay(0) {
		t.Errorf("day 0 has the voided sale and is no gap; gaps are %q", s.formatGaps())
	}
}
