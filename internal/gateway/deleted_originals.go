package gateway

// Retention follows the gateway's clock, whatever the lanes have yet to deliver. So a lane that is late can bring a
// refund which was confirmed while its original was retained, after the deletion of that original.

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
)

const (
	idHashBytes = 4
	// maxDeletedIDBytes bounds deletedIDs, to about a week of a store with 20,000 baskets a day.
	maxDeletedIDBytes = 512 << 10
)

// idHashes has, by Unix hour, the concatenated hashes of the ids that a refund can name.
type idHashes map[int64][]byte

// deletedIDs tells the refund of a deleted transaction from that of an unknown receipt, while a lane is late.
type deletedIDs struct {
	// Hashes, unless empty, has each deleted transaction that is dated after UnlistedThrough, in Unix seconds.
	Hashes          idHashes `json:"hashes,omitempty"`
	UnlistedThrough int64    `json:"unlisted_through,omitempty"`
}

func encodeIDHash(id string) []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(link.HashID(id)))
}

func (h idHashes) addRecord(r *link.Record) {
	hour := r.Time / cell.SecondsPerHour
	for _, id := range slices.Compact([]string{r.ID, r.ID[:len(r.ID)-r.SuffixBytes], r.GetReceiptID()}) {
		if id != "" && (r.Kind == link.KindSale || r.Kind == link.KindReturn) {
			h[hour] = append(h[hour], encodeIDHash(id)...)
		}
	}
}

// addDeletedIDs precedes the deletion of the transactions of added.
func (e *engine) addDeletedIDs(added idHashes) {
	deleted := &e.state.Lanes.Losses.DeletedIDs
	if len(deleted.Hashes) == 0 {
		*deleted = deletedIDs{idHashes{}, e.state.DeletedThrough}
	}
	for hour, hashes := range added {
		deleted.Hashes[hour] = append(deleted.Hashes[hour], hashes...)
	}
}

// pruneDeletedIDs keeps the latest hours within maxDeletedIDBytes that a lane can have refunded since its last claim.
func (e *engine) pruneDeletedIDs() {
	deleted, claimTime, today := &e.state.Lanes.Losses.DeletedIDs, e.clock.now.UnixMilli(), e.getDay(e.clock.now.Unix())
	for _, listed := range e.store.Lanes {
		if listed.IsExpected(today) || listed.IsExpected(today-1) {
			claimTime = min(claimTime, e.state.Lanes.Cursors[listed.ID].ClaimTime)
		}
	}
	windowStart, byteCount := time.UnixMilli(claimTime).Add(-e.getWindow()).Unix(), 0
	for _, hour := range slices.Backward(slices.Sorted(maps.Keys(deleted.Hashes))) {
		end := min((hour+1)*cell.SecondsPerHour-1, e.state.DeletedThrough)
		byteCount += len(deleted.Hashes[hour])
		if end < windowStart || byteCount > maxDeletedIDBytes {
			delete(deleted.Hashes, hour)
			deleted.UnlistedThrough, e.needsCheckpoint = max(deleted.UnlistedThrough, end), true
		}
	}
}

// findDeletedDays returns the days on which a deleted transaction can have had id, and a Unix time from first to last.
func (e *engine) findDeletedDays(id string, first, last int64) (days daySet) {
	addDays := func(since, through int64) {
		since, through = max(since, first), min(through, last, e.state.DeletedThrough)
		for day := e.getDay(since); since <= through && day <= e.getDay(through); day++ {
			if _, isDeleted := e.state.Deleted[day]; isDeleted {
				days.add(day, day)
			}
		}
	}
	deleted := &e.state.Lanes.Losses.DeletedIDs
	if len(deleted.Hashes) == 0 || first > e.state.DeletedThrough {
		addDays(first, last)
		return days
	}
	addDays(first, deleted.UnlistedThrough)
	expected := encodeIDHash(id)
	for hour, hashes := range deleted.Hashes {
		for hash := range slices.Chunk(hashes, idHashBytes) {
			if slices.Equal(hash, expected) {
				addDays(hour*cell.SecondsPerHour, (hour+1)*cell.SecondsPerHour-1)
			}
		}
	}
	return days
}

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
	windowStart := e.getEarliestSaleTime(maxTime(line.Time, confirmedAt).Unix())
	latestTime := line.Time.Add(link.MaxVoidLead)
	deletedDays := e.findDeletedDays(line.OriginalID, windowStart, latestTime.Unix())
	if len(deletedDays) == 0 {
		return nil
	}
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
