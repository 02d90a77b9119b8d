package demo

import (
	"context"
	"fmt"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/oracle"
)

// ClosedDays counts the closed store-days.
type ClosedDays struct {
	Count int `json:"count"`
	// ExactCount counts those that are complete and equal the oracle in sales, footfall and refunds by return day.
	ExactCount      int `json:"exact_count"`
	PostedLateCount int `json:"posted_late_count"`
}

// checkClosedDays requires that every closed store-day is complete and equals the oracle. With very late uploads, a
// day may differ if it is listed as posted late. A store with days near the privacy threshold may also be listed as
// withholding, or with gaps for days without a sale.
func (s *session) checkClosedDays(ctx context.Context) (counts ClosedDays, err error) {
	if err := waitUntilAcked(ctx, s.Stores); err != nil {
		return counts, err
	}
	for _, store := range s.Stores {
		var days []cell.Day
		isSparse := false
		for day := s.getFirstWholeDay(store); day < store.getFirstOpenDay(s.Now); day++ {
			if s.closure == nil || day < s.closure.First || day > s.closure.Last {
				days = append(days, day)
				isSparse = isSparse || store.Oracle.CountShoppers(day.String()) < oracle.MaxShopperCount
			}
		}
		for _, day := range days {
			if err := s.checkClosedDay(ctx, store, day.String(), isSparse, &counts); err != nil {
				return counts, fmt.Errorf("store %s on %s: %w", store.ID, day, err)
			}
		}
	}
	return counts, nil
}

func (s *session) checkClosedDay(ctx context.Context, store *Store, date string, isSparse bool, sum *ClosedDays) error {
	result, err := s.analyst.Query(ctx, &client.Query{
		From: date, To: date, Filter: client.Filter{Store: []string{store.ID}}, RefundBasis: "return_date",
	})
	if err != nil {
		return err
	}
	var actual oracle.Totals
	for row := range result.IterateRows() {
		actual.Add(ReadTotals(row))
	}
	expected := store.Oracle.GetTillTotals(date)
	isComplete, isPostedLate := result.Status == client.StatusComplete, result.Coverage.PostedLate.Count() > 0
	sum.Count++
	sum.PostedLateCount += result.Coverage.PostedLate.Count()
	switch {
	case !isComplete && !isSparse:
		return fmt.Errorf("the closed day has status %s, with coverage %+v", result.Status, result.Coverage)
	case result.Coverage.Unverified.Count() > 0 && !isSparse:
		return fmt.Errorf("the closed day is unverified, with coverage %+v", result.Coverage)
	// A takeover can post a small correction late.
	case isPostedLate && !isSparse && !s.hasVeryLateUploads && store.pair == nil:
		return fmt.Errorf("the day is listed as posted late, although every upload came within %s", closeDelay)
	case isComplete && actual == expected:
		sum.ExactCount++
	case isComplete && !isPostedLate:
		return fmt.Errorf("a complete query gives %+v, but the oracle has %+v", actual, expected)
	}
	return nil
}
