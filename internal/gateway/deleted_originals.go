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
	// A refund's entry has the hash of its id, the link.HashID of its original's, and the day of a return's sale or 0.
	refundBytes = idHashBytes + 8 + 4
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
	// Refunds has the entries of the linked returns and of the voids. Hashes has each of its hours.
	Refunds idHashes `json:"refunds,omitempty"`
}

func encodeIDHash(id string) []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(link.HashID(id)))
}

func newDeletedIDs(unlistedThrough int64) deletedIDs {
	return deletedIDs{idHashes{}, unlistedThrough, idHashes{}}
}

func (d deletedIDs) addRecord(r *link.Record) {
	hour := r.Time / cell.SecondsPerHour
	addRefund := func(id string, saleDay cell.Day) {
		entry := binary.LittleEndian.AppendUint64(encodeIDHash(id), link.HashID(r.OriginalID))
		d.Refunds[hour] = append(d.Refunds[hour], binary.LittleEndian.AppendUint32(entry, uint32(saleDay))...)
	}
	if r.Kind == link.KindVoid && !r.IsDerived() {
		addRefund(r.ID, 0)
	}
	for _, id := range slices.Compact([]string{r.ID, r.ID[:len(r.ID)-r.SuffixBytes], r.GetReceiptID()}) {
		if id != "" && (r.Kind == link.KindSale || r.Kind == link.KindReturn) {
			d.Hashes[hour] = append(d.Hashes[hour], encodeIDHash(id)...)
		}
		if id != "" && r.Kind == link.KindReturn && r.SaleDay != 0 {
			addRefund(id, r.SaleDay)
		}
	}
}

// addDeletedIDs precedes the deletion of the transactions of added.
func (e *engine) addDeletedIDs(added deletedIDs) {
	deleted := &e.state.Lanes.Losses.DeletedIDs
	if len(deleted.Hashes) == 0 {
		*deleted = newDeletedIDs(e.state.DeletedThrough)
	} else if deleted.Refunds == nil {
		deleted.Refunds = idHashes{}
	}
	for hour, hashes := range added.Hashes {
		deleted.Hashes[hour] = append(deleted.Hashes[hour], hashes...)
	}
	for hour, entries := range added.Refunds {
		deleted.Refunds[hour] = append(deleted.Refunds[hour], entries...)
		if deleted.Hashes[hour] == nil {
			deleted.Hashes[hour] = []byte{}
		}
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
		byteCount += len(deleted.Hashes[hour]) + len(deleted.Refunds[hour])
		if end < windowStart || byteCount > maxDeletedIDBytes {
			delete(deleted.Hashes, hour)
			delete(deleted.Refunds, hour)
			deleted.UnlistedThrough, e.needsCheckpoint = max(deleted.UnlistedThrough, end), true
		}
	}
}

// findDeletedDays returns the days that refund changes if its original is deleted. It is empty if none can be.
func (e *engine) findDeletedDays(refund unappliedRefund) (days daySet, _ error) {
	if refund.earliestTime > e.state.DeletedThrough {
		return nil, nil
	}
	addDays := func(since, through int64) {
		for day := e.getDay(since); since <= through && day <= e.getDay(through); day++ {
			if _, isDeleted := e.state.Deleted[day]; isDeleted {
				days.add(day, day)
			}
		}
	}
	deleted, last := &e.state.Lanes.Losses.DeletedIDs, min(refund.latestTime, e.state.DeletedThrough)
	unlistedThrough := last
	if len(deleted.Hashes) > 0 {
		unlistedThrough = min(last, deleted.UnlistedThrough)
	}
	addDays(refund.earliestTime, unlistedThrough)
	if len(days) > 0 && refund.isVoid { // The original can be a return.
		addDays(e.getEarliestSaleTime(refund.earliestTime), refund.earliestTime)
	}
	days.addAll(e.listLaterVoidDays(days)) // No id tells which sale's void has refunded what the returns left.
	expected, saleHashes := encodeIDHash(refund.sentID), []uint64{link.HashID(refund.savedID)}
	for hour, hashes := range deleted.Hashes {
		since, through := max(hour*cell.SecondsPerHour, refund.earliestTime), min((hour+1)*cell.SecondsPerHour-1, last)
		if since > through {
			continue
		}
		for hash := range slices.Chunk(hashes, idHashBytes) {
			if slices.Equal(hash, expected) {
				addDays(since, through)
			}
		}
		for entry := range slices.Chunk(deleted.Refunds[hour], refundBytes) {
			if hash, saleHash, saleDay := decodeRefund(entry); refund.isVoid && saleDay != 0 && slices.Equal(hash, expected) {
				days.add(saleDay, saleDay)
				saleHashes = append(saleHashes, saleHash)
			}
		}
	}
	if len(days) == 0 {
		return nil, nil
	}
	voidDays, err := e.findVoidDays(saleHashes)
	days.addAll(voidDays)
	return days, err
}

// listLaterVoidDays returns the days on which a sale of saleDays was voided.
func (e *engine) listLaterVoidDays(saleDays daySet) (days daySet) {
	for saleDay := range saleDays.iterateDays {
		for _, voids := range e.state.Received[saleDay].LaterVoids {
			if voids.Sales != (voidTotals{}) { // Its time can be rounded down.
				days.add(e.getDay(voids.Time), e.getDay(voids.Time+laterVoidSeconds-1))
			}
		}
	}
	return days
}

func decodeRefund(entry []byte) (idHash []byte, originalHash uint64, saleDay cell.Day) {
	return entry[:idHashBytes], binary.LittleEndian.Uint64(entry[idHashBytes:]),
		cell.Day(binary.LittleEndian.Uint32(entry[idHashBytes+8:]))
}

// findVoidDays returns the days of the voids of the deleted sales with saleHashes. Each refunds what the returns leave.
func (e *engine) findVoidDays(saleHashes []uint64) (days daySet, _ error) {
	for hour, entries := range e.state.Lanes.Losses.DeletedIDs.Refunds {
		for entry := range slices.Chunk(entries, refundBytes) {
			if _, originalHash, saleDay := decodeRefund(entry); saleDay == 0 && slices.Contains(saleHashes, originalHash) {
				days.add(e.getDay(hour*cell.SecondsPerHour), e.getDay((hour+1)*cell.SecondsPerHour-1))
			}
		}
	}
	for _, saleHash := range saleHashes {
		void, err := e.links.FindFirstRecord(link.GetVoidKey(saleHash), func(r *link.Record) bool {
			return r.Kind == link.KindVoid && link.HashID(r.OriginalID) == saleHash
		})
		if err != nil {
			return nil, err
		} else if void != nil {
			days.add(void.Day, void.Day)
		}
	}
	return days, nil
}

// reportDeletedOriginal follows the first verdict on line, which is nil if that records it. If its original may be
// deleted, it lists that as rejected, with the days that the refund could have changed. No control totals count a
// refund on those days, so only the original's arrival or the operator ends their gaps.
func (e *engine) reportDeletedOriginal(line *pos.Line, verdict *Rejection, arrived *arrival) error {
	if !arrived.isFromLane || line.Type == pos.Sale || line.OriginalID == "" {
		return nil
	}
	if verdict != nil && arrived.mayBeRepeated() && e.isConfirmationClaimed(arrived) {
		return nil // A waiting void is listed again, but this disk has judged it when its origin delivered it.
	}
	confirmedAt := arrived.windowEnd // The lane has confirmed a line without a confirmation after this.
	if arrived.hasConfirmation() {
		confirmedAt = arrived.getVerdictClock().getEarliest()
	}
	instant := line.Time
	if instant.IsZero() || verdict != nil && verdict.isMisdated {
		instant = confirmedAt
	}
	latestTime := instant.Add(link.MaxVoidLead)
	refund := unappliedRefund{
		sentID: line.OriginalID, savedID: arrived.originalID, isVoid: line.Type != pos.Return,
		earliestTime: e.getEarliestSaleTime(maxTime(instant, confirmedAt).Unix()), latestTime: latestTime.Unix(),
	}
	if refund.earliestTime > e.state.DeletedThrough {
		return nil
	}
	deletedDays, isRetained, err := e.findChangedDays(refund)
	if err != nil || isRetained || len(deletedDays) == 0 {
		return err
	}
	e.rejected.addEntry(RejectedEntry{
		ID: line.OriginalID, Code: CodeTooOld, Day: e.getDay(instant.Unix()), RejectedAt: arrived.now.UTC(),
		ClearedRefundDays: deletedDays, OriginalBefore: latestTime.UTC(),
		Message: fmt.Sprintf("a lane has delivered the refund %q late, and the raw data of its original may be deleted, "+
			"so the original's day can lack the refund; clear the gaps", line.ID),
	}, e.catalog.CorrectionWindowDays)
	return nil
}
