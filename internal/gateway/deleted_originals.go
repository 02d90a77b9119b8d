package gateway

// Retention follows the gateway's clock, whatever the lanes have yet to deliver. So a lane that is late can bring a
// refund which was confirmed while its original was retained, after the deletion of that original.

import (
	"fmt"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// reportDeletedOriginal follows the first verdict that records line, or lets it wait for its original. If that
// original may be deleted, it lists it as rejected, with the deleted days that the refund could have revised. No
// control totals count a refund on those days, so only the original's arrival or the operator ends their gaps.
func (e *engine) reportDeletedOriginal(line *pos.Line, arrived *arrival) error {
	if !arrived.isFromLane || line.Type == pos.Sale || line.OriginalID == "" {
		return nil
	}
	confirmedAt := arrived.windowEnd // The lane has confirmed a line without a confirmation after this.
	if arrived.hasConfirmation() {
		confirmedAt = arrived.getVerdictClock().getEarliest()
	}
	windowStart := maxTime(line.Time, confirmedAt).Add(-e.getWindow()).Unix()
	var deletedDays daySet
	for day := e.getDay(windowStart); windowStart <= e.state.DeletedThrough && day <= e.getDay(line.Time.Unix()); day++ {
		if _, isDeleted := e.state.Deleted[day]; isDeleted {
			deletedDays.add(day, day)
		}
	}
	if len(deletedDays) == 0 {
		return nil
	}
	latestTime := line.Time.Add(link.MaxVoidLead)
	original, err := e.links.FindOriginal(arrived.originalID)
	if err != nil || original != nil && original.Time <= latestTime.Unix() {
		return err
	}
	e.rejected.addEntry(RejectedEntry{
		ID: line.OriginalID, Code: CodeTooOld, Day: e.getDay(line.Time.Unix()), RejectedAt: arrived.now.UTC(),
		ClearedRefundDays: deletedDays, OriginalBefore: latestTime.UTC(),
		Message: fmt.Sprintf("a lane has delivered the refund %q late, and the raw data of its original may be deleted, "+
			"so the original's day can lack the refund; clear the gaps", line.ID),
	}, e.catalog.CorrectionWindowDays)
	return nil
}
