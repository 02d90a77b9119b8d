package aggregator

// A gateway that reconnects pushes before it has read the catalog. Only its next version says which days it has booked
// under outdated categories or an outdated calendar, so no earlier one may become visible.

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// findMinPushRevision returns the earliest revision known to book a transaction as catalog does. previous may be nil.
// Other edits, such as the steps of a shard's move, must not make a slow upload start again. A gateway may have a
// revision that this node has skipped, whose content is unknown.
func findMinPushRevision(previous *activeCatalog, catalog *chain.Catalog) uint64 {
	if previous == nil || catalog.Revision > previous.catalog.Revision+1 {
		return catalog.Revision
	}
	earlier := previous.catalog
	isSameProduct := func(a, b chain.Product) bool { return a.Retired == b.Retired }
	isSameRule := func(a, b chain.CalendarRule) bool {
		return a.From == b.From && a.TimeZone == b.TimeZone && a.StartHour == b.StartHour
	}
	isSameCalendar := func(a, b chain.Store) bool { return slices.EqualFunc(a.Calendar, b.Calendar, isSameRule) }
	if slices.EqualFunc(earlier.Products, catalog.Products, isSameProduct) &&
		slices.EqualFunc(earlier.Stores, catalog.Stores[:len(earlier.Stores)], isSameCalendar) &&
		reflect.DeepEqual(earlier.TimeZones, catalog.TimeZones) {
		return previous.minPushRevision
	}
	return catalog.Revision
}

// buildRevisionRefusal returns a refusal if request is a push of an outdated revision, and otherwise nil. The gateway
// has been sent the catalog before it reads the refusal.
func (s *gatewaySession) buildRevisionRefusal(request *wire.GatewayMessage) *wire.AggregatorMessage {
	revision, minRevision := request.GetPush().GetSummary().GetChainRevision(), s.node.active.Load().minPushRevision
	if revision == 0 || revision >= minRevision {
		return nil
	}
	refusal := &wire.Refusal{Message: fmt.Sprintf("the push is of chain revision %d, whose categories or calendar may "+
		"be outdated; install revision %d first", revision, minRevision)}
	return &wire.AggregatorMessage{RequestId: request.RequestId, Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}}
}
