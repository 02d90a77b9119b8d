package check

import (
	"fmt"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// CheckHistorySales compares salesCents with the chain's sales in the range of query, which must end before
// workload.StormDay. No later release changes them.
func (o *Oracle) CheckHistorySales(query *client.Query, salesCents int64) error {
	version := o.model.GetVersion()
	checker := o.newTotalsChecker(query, version)
	var expected Figures
	for store := range chain.StoreCode(o.model.Stores) {
		expected.add(checker.sumStore(comparisonOperand{}, o.getTimeline(storeVersion{store, version})))
	}
	if salesCents != expected[salesIndex] {
		return fmt.Errorf("the sales are %d, expected %d", salesCents, expected[salesIndex])
	}
	return nil
}

// FeedDay is the record of one store-day of the change feed.
type FeedDay struct {
	store, day string
	version    uint64
	figures    Figures
}

// NewFeedDay returns the record of day, which it does not retain.
func NewFeedDay(day *client.StoreDay) FeedDay {
	figures := Figures{salesIndex: day.SalesCents, refundIndex: day.RefundCents, footfallIndex: day.Footfall}
	return FeedDay{day.Store, day.Day, day.Version, figures}
}

// FindWrongFeedDays returns one error for each store-day that differs from the oracle at its version, or whose store
// has not released that version by maxVersion.
func (o *Oracle) FindWrongFeedDays(days []FeedDay, maxVersion uint64) (failures []error) {
	checker := o.newTotalsChecker(&client.Query{}, maxVersion)
	for _, actual := range days {
		store, isStore := o.index.Stores[actual.store]
		version := o.model.GetModelVersion(store, actual.version)
		day, err := cell.ParseDay(actual.day)
		if err != nil || !isStore || version < o.model.GetVersion() || version > maxVersion {
			failures = append(failures, fmt.Errorf("the feed has %+v, which no store has released", actual))
			continue
		}
		checker.days = cell.DayRange{First: day, Last: day}
		expected := checker.sumStore(comparisonOperand{}, o.getTimeline(storeVersion{store, version}))
		if actual.figures != expected {
			failures = append(failures, fmt.Errorf("the feed has %+v, expected the figures %v", actual, expected))
		}
	}
	return failures
}
