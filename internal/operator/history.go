package operator

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// markRemovedHistory sets HasHistory in next for each removed store that has sales, or may have lost them in a restore.
// That includes one that storesum init has removed, which cannot ask the aggregators. It also marks each store that
// changes removes, and that the query cannot read.
//
// After a loss of all their disks, the aggregators have no version of a store that has synced. Their bundles tell
// it from one that never has. If those are lost too, only the operator can: by confirming its removal, in an edit that
// cannot be the correction of an id.
func (o *Operator) markRemovedHistory(ctx context.Context, next *chain.Catalog, changes *changeList) {
	isUnmarked := func(store chain.Store) bool { return store.Removed && !store.HasHistory }
	if !slices.ContainsFunc(next.Stores, isUnmarked) {
		return
	}
	type storeRow struct {
		Store string
		client.Totals
	}
	query := client.Query{From: cell.Day(0).String(), To: cell.MaxDay.String(), GroupBy: []string{client.DimensionStore}}
	var result struct {
		Versions map[string]uint64
		Rows     []storeRow
		Coverage struct{ Unavailable []string }
	}
	err := o.callAny(ctx, http.MethodPost, queryPath, query, &result)
	if err != nil { // Not at once, since an aggregator that is cut off would answer with every store unavailable.
		query.AllowPartial = true
		err = o.callAny(ctx, http.MethodPost, queryPath, query, &result)
	}
	for code, store := range next.Stores {
		hasSales := func(row storeRow) bool { return row.Store == store.ID && row.Totals != client.Totals{} }
		listsStore := func(status lossStatus) bool { return slices.Contains(status.LostStores, store.ID) }
		mayHaveLostSales := err != nil || slices.Contains(result.Coverage.Unavailable, store.ID) ||
			result.Versions[store.ID] == 0 && o.IsRemovalConfirmed && !changes.addsStore()
		// The catalog of an old bundle may lack the store, and changes then omits its removal.
		committed := o.directory.Catalog.GetStore(store.Code)
		isRemovedNow := slices.Contains(changes.removedStoreIDs, store.ID) || committed != nil && !committed.Removed
		if isUnmarked(store) {
			next.Stores[code].HasHistory = store.AcceptedEpoch > 0 || slices.ContainsFunc(result.Rows, hasSales) ||
				mayHaveLostSales && isRemovedNow || result.Versions[store.ID] == 0 && slices.ContainsFunc(o.statuses, listsStore)
		}
	}
}

func (c *changeList) addsStore() bool {
	return len(c.details[storeAdded])+len(c.details[storeAddedWithoutDate])+len(c.details[storeRestored]) > 0
}

// checkRecordedDays refuses a calendar that would reinterpret a store's cells. The compiler takes the opened date for
// the first day that can have any, but an earlier edit may have moved that date past them.
func (o *Operator) checkRecordedDays(ctx context.Context, installed, next *chain.Catalog) error {
	for _, store := range installed.Stores {
		calendar := next.Stores[store.Code].Calendar
		changedDay, isChanged := store.Calendar.FindChangedDay(calendar, 0, time.Now())
		if !isChanged || o.hasNoSalesSinceRemoval(ctx, &store, calendar, changedDay) {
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
	ctx context.Context, store *chain.Store, calendar chain.Calendar, changedDay cell.Day,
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
