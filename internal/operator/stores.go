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
	"github.com/storesum/storesum/internal/pki"
)

func (o *Operator) listStores(ctx context.Context) (list client.StoreList, err error) {
	err = o.callAny(ctx, http.MethodGet, storesPath, nil, &list)
	return list, err
}

// ClearGaps declares a store's days as complete as they will get. A connected gateway clears its own gaps. For any
// other store the catalog records the decision, which also covers the days that it withholds or has not released,
// and accepts what a restore from a backup has lost.
func (o *Operator) ClearGaps(ctx context.Context, storeID string, days cell.DayRange) error {
	if _, err := o.syncCache(ctx, 0); err != nil {
		return err
	}
	code, isKnown := chain.NewIndex(o.directory.Catalog).Stores[storeID]
	if !isKnown {
		return fmt.Errorf("the chain has no store %q", storeID)
	}
	health, err := o.getStoreHealth(ctx, storeID)
	switch {
	case err != nil:
		return err
	case slices.Contains(health.Problems, client.ProblemUnavailable):
		return fmt.Errorf("no replica of store %q responds", storeID)
	case health.Store == "":
		o.printLine("%s is not in the chain file, and has nothing left to clear", storeID)
		return nil
	case health.IsConnected && health.RestoredEpoch == 0:
		request := map[string]string{"store": storeID, "from": days.First.String(), "to": days.Last.String()}
		if err := o.callAny(ctx, http.MethodPost, clearGapsPath, request, &health); err != nil {
			return err
		}
		o.printLine("%s has no gap from %s to %s; a cleared day stays partial until the store's next hourly release, "+
			"and is never exact", storeID, days.First, days.Last)
	default:
		if err := o.publishClearing(ctx, code, health, days); err != nil {
			return err
		}
		o.printLine("%s is not connected, so the catalog clears %s to %s for its version %d. A cleared day is never "+
			"exact. If a gateway syncs for the store again, its own state replaces this.",
			storeID, days.First, days.Last, health.Version)
		health, err = o.getStoreHealth(ctx, storeID)
		if err != nil {
			return err
		}
	}
	o.reportRemainingDays(code, health, days)
	return nil
}

// getStoreHealth returns the zero value for a removed store that needs no action.
func (o *Operator) getStoreHealth(ctx context.Context, storeID string) (client.StoreHealth, error) {
	list, err := o.listStores(ctx)
	index := slices.IndexFunc(list.Stores, func(health client.StoreHealth) bool { return health.Store == storeID })
	if index < 0 {
		return client.StoreHealth{}, err
	}
	return list.Stores[index], nil
}

func (o *Operator) publishClearing(
	ctx context.Context, code chain.StoreCode, health client.StoreHealth, days cell.DayRange,
) error {
	clearing := chain.Clearing{DayRange: days, Version: health.Version}
	store := o.directory.Catalog.GetStore(code)
	today, _ := store.Calendar.GetSlot(time.Now())
	switch {
	case clearing.Version == 0 && health.RestoredEpoch == 0 && !store.Removed:
		return fmt.Errorf("the aggregators have no state of store %q; if it has never synced, correct its opened date "+
			"in the chain file instead; if they lost their disks, restore a backup or replace its gateway", store.ID)
	case clearing.Last >= today:
		return fmt.Errorf("store %q is not connected, and its business day %s has not ended", store.ID, clearing.Last)
	}
	return o.editCatalog(ctx, func(next *chain.Catalog) error {
		if health.RestoredEpoch > 0 {
			next.AcceptRestore(code, health.RestoredEpoch)
		}
		if clearing.Version > 0 || store.Removed {
			next.AddClearing(code, clearing)
		}
		return nil
	})
}

// PurgeStore makes answers stop expecting a store that has never traded: a mistyped id that the chain file no longer
// lists, or a placeholder whose gateway will not return. It retires the store, whose code is never
// allocated again. isConfirmed is the operator's statement that its gateway has recorded no sale.
func (o *Operator) PurgeStore(ctx context.Context, storeID string, isConfirmed bool) error {
	err := o.editCatalog(ctx, func(next *chain.Catalog) error {
		code, isKnown := chain.NewIndex(next).Stores[storeID]
		if !isKnown {
			return fmt.Errorf("the chain has no store %q", storeID)
		}
		store := &next.Stores[code]
		if store.HasPlaceholderID() {
			store.IsMissing, store.Removed, store.Closed = false, true, new(cell.Day)
			store.AcceptedEpoch, store.Retirement.IsPurged = next.MinEpoch, true
			retireStore(next, store)
			return nil
		} else if !store.Removed {
			return fmt.Errorf("the chain file still lists store %q; delete its entry, and apply the file first", storeID)
		}
		if err := o.checkNoSales(ctx, storeID, isConfirmed || store.Retirement.IsPurged); err != nil {
			return err
		}
		store.HasHistory, store.Retirement.IsPurged = false, true
		retireStore(next, store)
		revokeSerials(next, o.directory.ListSerials(pki.Node{ID: storeID})...)
		return nil
	})
	if err == nil {
		o.printLine("no answer expects %s any more", storeID)
	}
	return err
}

// checkNoSales returns an error if a purge may discard sales. No summary shows those that a gateway has recorded since
// its last release, so only the operator can rule them out.
func (o *Operator) checkNoSales(ctx context.Context, storeID string, isConfirmed bool) error {
	history, err := o.queryHistory(ctx, storeID)
	switch {
	case err != nil:
		return fmt.Errorf("cannot tell whether store %q has sales: %w", storeID, err)
	case history.hasSales():
		return fmt.Errorf("store %q has sales, so its history stays", storeID)
	case history.Versions[storeID] > 0 && !isConfirmed:
		return fmt.Errorf("the gateway of store %q has synced, and may hold sales that it has not released; if GET "+
			"/v1/totals on its machine shows nothing recorded, switch it off and rerun with --confirm-no-sales", storeID)
	}
	return nil
}

func (o *Operator) reportRemainingDays(code chain.StoreCode, health client.StoreHealth, cleared cell.DayRange) {
	for _, gap := range health.Gaps {
		o.printLine("  remaining gap: %s to %s, %s", gap.From, gap.To, gap.Reason)
	}
	if days := health.Unfinished; days.From != "" {
		o.printLine("  still unfinished: %s to %s", days.From, days.To)
	}
	store := o.directory.Catalog.GetStore(code)
	day, _ := store.Calendar.GetSlot(health.ReleasedThrough)
	if store.Closed == nil && !health.IsConnected && health.Version > 0 && day < cleared.First {
		o.printLine("  still behind: it has not released %s; start --from there", day)
	}
}
