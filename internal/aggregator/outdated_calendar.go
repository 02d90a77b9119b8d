package aggregator

import (
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

// buildCalendarRefusal returns a refusal if request is a push that may precede a change of the store's calendar, and
// otherwise nil. A gateway that reconnects pushes before it has read the catalog. Its next version lists the days that
// it has booked under the earlier calendar.
func (s *gatewaySession) buildCalendarRefusal(request *wire.GatewayMessage) *wire.AggregatorMessage {
	catalog, summary := s.node.GetCatalog(), request.GetPush().GetSummary()
	calendar := catalog.Stores[s.store].Calendar
	if revision := summary.GetChainRevision(); revision == 0 || revision >= catalog.Revision || len(calendar) == 1 {
		return nil
	}
	// A change also moves the end of the day before it, and a settle releases past the released-through time.
	if day, _ := calendar.GetSlot(time.Unix(summary.ReleasedThrough, 0)); day+2 < calendar[1].From {
		return nil
	}
	refusal := &wire.Refusal{Message: fmt.Sprintf(
		"the push is of chain revision %d, whose calendar may be outdated; install revision %d first",
		summary.ChainRevision, catalog.Revision)}
	return &wire.AggregatorMessage{RequestId: request.RequestId, Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}}
}
