package demo

import (
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestLastYearIsComparedAndEqualsTheOracle(t *testing.T) {
	options := newClusterOptions(t, simulate.Options{StoreCount: 1, BasketsPerDay: 400})
	end := time.Date(2027, 3, 16, 18, 0, 0, 0, time.UTC)
	start, closure := planLastYear(time.Date(2027, 3, 7, 3, 0, 0, 0, time.UTC), end)
	options.closure = closure
	ctx := t.Context()
	err := runSession(ctx, options, start, func(s *session) error {
		s.skipPartialDay()
		if err := s.replayLastYear(ctx); err != nil {
			return err
		}
		if err := s.replayHistory(ctx, end); err != nil {
			return err
		}
		counts, err := s.checkClosedDays(ctx)
		if err != nil {
			return err
		}
		result, err := s.analyst.Query(ctx, &client.Query{From: "2027-03-14", To: "2027-03-15", CompareDays: 364})
		if err != nil {
			return err
		}
		oracle := s.Stores[0].Oracle
		expected := oracle.GetTillTotals("2026-03-15").SalesCents + oracle.GetTillTotals("2026-03-16").SalesCents
		actual := result.GetTotal("sales_cents_previous")
		if counts.ExactCount != 3+9 || actual != expected || expected == 0 {
			t.Errorf("got %+v and %d cents a year earlier, expected 12 exact days and %d", counts, actual, expected)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
