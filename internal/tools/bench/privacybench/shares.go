// Package privacybench measures how much detail folding keeps on simulated baskets.
package privacybench

import (
	"context"
	"errors"

	"github.com/storesum/storesum/internal/cell"
)

// firstDay is 2027-01-04.
const firstDay cell.Day = 20822

// Options describes one simulated store.
type Options struct {
	Seed          uint64
	DayCount      int
	BasketsPerDay int
	// IdentifiedShare is the fraction of baskets with a shopper id, above 0.
	IdentifiedShare float64
}

// Shares gives the fractions, by amount, that are released under their own category.
type Shares struct {
	BasketsPerDay       int     `json:"baskets_per_day"`
	HourlyCategoryShare float64 `json:"hourly_category_share"`
	DailyCategoryShare  float64 `json:"daily_category_share"`
	// CellRefundShare and DayRefundShare are those of linked refunds at day grain, by privacy.refund_detail.
	CellRefundShare float64 `json:"cell_refund_category_share"`
	DayRefundShare  float64 `json:"day_refund_category_share"`
}

// MeasureShares folds the store's traffic on the gateway's schedule. The sales shares are those of equal days with no
// late upload. The refund shares come from a simulate.Feed, with its weekdays and late uploads. Amounts that are still
// withheld when the last day has closed count as folded.
func MeasureShares(ctx context.Context, options Options) (Shares, error) {
	shares := Shares{BasketsPerDay: options.BasketsPerDay}
	s, err := foldDays(ctx, options, false, (*store).generateSales)
	if err != nil {
		return Shares{}, err
	}
	shares.HourlyCategoryShare, shares.DailyCategoryShare = s.getCategoryShares(cell.SalesCents)
	for isByDay, share := range map[bool]*float64{false: &shares.CellRefundShare, true: &shares.DayRefundShare} {
		s, err := foldDays(ctx, options, isByDay, (*store).readUploads)
		if err != nil {
			return Shares{}, err
		}
		_, *share = s.getCategoryShares(cell.RefundCents)
	}
	return shares, nil
}

// foldDays returns a store that has closed options.DayCount days of listUploads.
func foldDays(
	ctx context.Context, options Options, refundsByDay bool, listUploads func(*store, cell.Day) []upload,
) (*store, error) {
	s, err := newStore(options)
	if err != nil {
		return nil, err
	}
	s.catalog.Privacy.RefundsByDay = refundsByDay
	lastDay := firstDay + cell.Day(options.DayCount) - 1
	for day := firstDay; day <= lastDay; day++ {
		if err := errors.Join(ctx.Err(), s.addUploads(listUploads(s, day))); err != nil {
			return nil, err
		}
	}
	return s, s.runUntilClosed(lastDay)
}

// getCategoryShares returns the fractions of measure that have their own category, by hour and by day.
func (s *store) getCategoryShares(measure cell.Measure) (hourlyShare, dailyShare float64) {
	sums, recorded := s.released.SumMeasure(s.catalog, measure), float64(max(s.recorded[measure], 1))
	return float64(sums.WithHourAndCategory) / recorded, float64(sums.WithCategory) / recorded
}
