package aggregator

// A gateway that reconnects can push before it has read the catalog. Only its next version says which days it has
// booked under outdated categories or an outdated calendar, so no earlier one may become visible.

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/wire"
)

// findMinPushRevision returns the earliest revision known to book a transaction as active does. previous may be nil.
// Other edits, such as the steps of a shard's move, must not make a slow upload start again. A gateway may have a
// revision that this node has skipped, whose content is unknown.
func findMinPushRevision(previous, active *activeCatalog) uint64 {
	catalog, revision := active.catalog, active.getGatewayVersion().revision
	if previous == nil || hasSkippedRevision(previous, active) {
		return revision
	}
	earlier := previous.catalog
	isSameProduct := func(a, b chain.Product) bool { return a.Retired == b.Retired }
	isSameRule := func(a, b calendar.CalendarRule) bool {
		return a.From == b.From && a.TimeZone == b.TimeZone && a.StartHour == b.StartHour
	}
	isSameCalendar := func(a, b chain.Store) bool { return slices.EqualFunc(a.Calendar, b.Calendar, isSameRule) }
	if slices.EqualFunc(earlier.Products, catalog.Products, isSameProduct) &&
		slices.EqualFunc(earlier.Stores, catalog.Stores[:len(earlier.Stores)], isSameCalendar) &&
		reflect.DeepEqual(earlier.TimeZones, catalog.TimeZones) {
		return previous.minPushRevision
	}
	return revision
}

func hasSkippedRevision(previous, active *activeCatalog) bool {
	before, after := previous.getGatewayVersion(), active.getGatewayVersion()
	if previous.snapshot == nil {
		return after.revision > before.revision+1
	}
	return after != before && !slices.Equal(active.snapshot.Head().Parents, []signed.Hash{before.header})
}

// checkPushRevision refuses request if it is a push of an outdated revision.
func (v *activeCatalog) checkPushRevision(request *wire.GatewayMessage) error {
	revision := request.GetPush().GetSummary().GetChainRevision()
	if revision == 0 || revision >= v.minPushRevision {
		return nil
	}
	return fmt.Errorf("the push is of chain revision %d, whose categories or calendar may be outdated; "+
		"install revision %d first", revision, v.minPushRevision)
}
