// Package oracle computes expected totals by summing raw transactions. It shares no code with folding,
// the business calendar or merging, so that it can check them.
package oracle

import (
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// correctionWindow is the chain file's default.
const correctionWindow = 30 * 24 * time.Hour

// Totals holds the additive measures.
type Totals client.Totals

// Add adds other to t.
func (t *Totals) Add(other Totals) {
	t.SalesCents += other.SalesCents
	t.Units += other.Units
	t.RefundCents += other.RefundCents
	t.RefundUnits += other.RefundUnits
	t.Footfall += other.Footfall
}

// sale is what a later void or return needs of a sale. Other transactions have the zero value.
type sale struct {
	time         int64 // Unix seconds.
	cents, units int64
}

// Store sums the transactions of one store whose business day starts at local midnight. It assumes that
// each void arrives before its sale is released, as a simulate.Feed ensures. It is not safe for concurrent use.
type Store struct {
	// LinkedRefundCents sums the returns that revise a sale.
	LinkedRefundCents int64

	location                 *time.Location
	sales                    map[string]sale // By transaction id.
	bySaleDate, byReturnDate dailyTotals
	// shoppers holds, by date, up to MaxShopperCount shopper ids.
	shoppers map[string][]string
}

// MaxShopperCount is the highest result of CountShoppers.
const MaxShopperCount = 20

type dailyTotals map[string]Totals

func (d dailyTotals) add(date string, added Totals) {
	added.Add(d[date])
	d[date] = added
}

// NewStore returns an empty Store in location.
func NewStore(location *time.Location) *Store {
	return &Store{
		location: location, sales: map[string]sale{}, shoppers: map[string][]string{},
		bySaleDate: dailyTotals{}, byReturnDate: dailyTotals{},
	}
}

// Record adds transactions in upload order, and returns those whose ids are new.
func (s *Store) Record(transactions []simulate.Transaction) (added []simulate.Transaction) {
	for _, transaction := range transactions {
		if _, isDuplicate := s.sales[transaction.ID]; !isDuplicate {
			s.recordTransaction(&transaction)
			added = append(added, transaction)
		}
	}
	return added
}

func (s *Store) recordTransaction(transaction *simulate.Transaction) {
	var cents, units int64
	for _, line := range transaction.Lines {
		cents += line.AmountCents
		units += line.Units
	}
	date, original := s.formatDate(transaction.Time), s.sales[transaction.OriginalID]
	s.sales[transaction.ID] = sale{}
	switch {
	case transaction.Type == client.TypeSale:
		s.sales[transaction.ID] = sale{transaction.Time.Unix(), cents, units}
		s.addSales(date, Totals{SalesCents: cents, Units: units, Footfall: 1})
		shoppers := s.shoppers[date]
		if transaction.Shopper != "" && len(shoppers) < MaxShopperCount && !slices.Contains(shoppers, transaction.Shopper) {
			s.shoppers[date] = append(shoppers, transaction.Shopper)
		}
	case transaction.Type == client.TypeReturn:
		refund := Totals{RefundCents: cents, RefundUnits: units}
		bookedAt, isLinked := s.GetBookingTime(transaction)
		s.byReturnDate.add(date, refund)
		s.bySaleDate.add(s.formatDate(bookedAt), refund)
		if isLinked {
			s.LinkedRefundCents += cents
		}
	case original != sale{}:
		s.sales[transaction.OriginalID] = sale{}
		s.addSales(s.formatDate(time.Unix(original.time, 0)),
			Totals{SalesCents: -original.cents, Units: -original.units, Footfall: -1})
	}
}

// GetBookingTime returns the time of the sale that refund revises, or else its own.
func (s *Store) GetBookingTime(refund *simulate.Transaction) (bookedAt time.Time, isLinked bool) {
	soldAt := time.Unix(s.sales[refund.OriginalID].time, 0)
	if refund.Time.Sub(soldAt) < correctionWindow {
		return soldAt, true
	}
	return refund.Time, false
}

func (s *Store) addSales(date string, sales Totals) {
	s.bySaleDate.add(date, sales)
	s.byReturnDate.add(date, sales)
}

func (s *Store) formatDate(instant time.Time) string {
	return instant.In(s.location).Format(time.DateOnly)
}

// SumTotals returns the totals of everything recorded.
func (s *Store) SumTotals() (totals Totals) {
	for _, day := range s.bySaleDate {
		totals.Add(day)
	}
	return totals
}

// SumDays returns the totals by local date (YYYY-MM-DD). A linked return counts on the date of its sale.
func (s *Store) SumDays() map[string]Totals { return maps.Clone(s.bySaleDate) }

// GetTillTotals returns the sales of a local date, and the refunds paid on it.
func (s *Store) GetTillTotals(date string) Totals { return s.byReturnDate[date] }

// CountShoppers returns the number of identified buyers on a local date, up to MaxShopperCount.
func (s *Store) CountShoppers(date string) int { return len(s.shoppers[date]) }
