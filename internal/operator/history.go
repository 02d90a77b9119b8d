package operator

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// checkRecordedDays refuses a calendar that would reinterpret a store's cells. The compiler takes the opened date for
// the first day that can have any, but an earlier edit may have moved that date past them.
func (o *Operator) checkRecordedDays(ctx context.Context, installed, next *chain.Catalog) error {
	for _, store := range installed.Stores {
		calendar := next.Stores[store.Code].Calendar
		changedDay, isChanged := store.Calendar.FindChangedDay(calendar, 0, time.Now())
		if !isChanged || store.HasPlaceholderID() || o.hasNoSalesSinceRemoval(ctx, &store, calendar, changedDay) {
			continue
		}
		query := client.Query{
			From: cell.Day(0).String(), To: cell.MaxDay.String(), Filter: client.Filter{Store: []string{store.ID}},
		}
		var result struct {
			Coverage struct {
				FirstDay *cell.Day `json:"no_data_before"`
			}
		}
		if err := o.callAny(ctx, http.MethodPost, queryPath, query, &result); err != nil {
			return fmt.Errorf("cannot tell whether store %q has sales on the days whose calendar changes: %w", store.ID, err)
		}
		if firstDay := result.Coverage.FirstDay; firstDay != nil {
			if _, isChanged := store.Calendar.FindChangedDay(calendar, *firstDay, time.Now()); isChanged {
				return fmt.Errorf("store %q has recorded sales since %s, so its time zone and start hour can change only from "+
					"a future date; use time_zone_changes or business_day_start_hour_changes", store.ID, firstDay)
			}
		}
	}
	return nil
}

// hasNoSalesSinceRemoval reports whether a removed store has no cell that calendar, which differs from changedDay on,
// would reinterpret. The day before keeps its hours unless it gets shorter.
func (o *Operator) hasNoSalesSinceRemoval(
	ctx context.Context, store *chain.Store, calendar calendar.Calendar, changedDay cell.Day,
) bool {
	if !store.IsAfterRemoval(changedDay) {
		return false
	}
	previousStart, _ := store.Calendar.GetDayBounds(changedDay)
	if start, _ := calendar.GetDayBounds(changedDay); start.Before(previousStart) {
		changedDay--
	}
	query := client.Query{
		From: changedDay.String(), To: cell.MaxDay.String(), Filter: client.Filter{Store: []string{store.ID}},
	}
	var result struct{ Total client.Totals }
	return o.callAny(ctx, http.MethodPost, queryPath, query, &result) == nil && result.Total == client.Totals{}
}
