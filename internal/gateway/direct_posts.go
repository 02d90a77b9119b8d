package gateway

// On a day with lanes, a till's batch without one is refused: no outbox would bring it back after a loss, and the lanes
// would still prove the day. The till may not send it again, so its new transactions enter the rejected list, until a
// lane delivers them. Their gaps wait for a release, since an earlier version would time a basket.

import (
	"cmp"
	"math"

	"github.com/storesum/storesum/internal/refusal"
)

// checkDirectPost returns the refusal of member if that is such a batch.
func (s *session) checkDirectPost(member *batch) error {
	if member.lane != nil || member.isHistory || len(s.store.Lanes) == 0 {
		return nil
	}
	for index := range member.lines {
		if line := &member.lines[index]; line.Err == nil && s.hasLanes(s.getDay(line.Time.Unix())) {
			return refusal.New(refusal.Conflict, "line %d is dated %s, on which store %s has lanes; nothing was recorded; "+
				"send the batch to a relay, or through an outbox", line.Number, s.getDay(line.Time.Unix()), s.store.ID)
		}
	}
	return nil
}

func newDirectPostRejection() *Rejection {
	rejected := newRejection(CodeNoLane, "the batch had no lane, and the store has lanes; "+
		"send the transaction to a relay or through an outbox, or resubmit it")
	rejected.hidesNoAmount = true // See listDirectPosts.
	return rejected
}

// isUnlistedPost reports whether the entry is of a refused batch, and its days are no gaps yet.
func (e *RejectedEntry) isUnlistedPost() bool { return e.Code == CodeNoLane && e.HidesNoAmount }

// listDirectPosts makes gaps of the refused transactions that are dated or have arrived in a released hour.
func (e *engine) listDirectPosts() {
	for index := range e.rejected.Entries {
		entry := &e.rejected.Entries[index]
		if entry.isUnlistedPost() && minTime(entry.Transaction.Time, entry.RejectedAt).Unix() < e.builder.releasedThrough {
			e.rejected.listDirectPost(entry)
		}
	}
}

func (l *rejectedList) listDirectPost(entry *RejectedEntry) {
	entry.HidesNoAmount, l.needsSnapshot = false, true
	entry.addDaysTo(&l.UnverifiedDays)
	entry.addDaysTo(&l.UnverifiedRefundDays)
}

// findUnlistedPostDays returns the days that the next releases will make gaps of, for the lines that no relay replays.
// A successor lacks their entries, so an original that is not recorded yet can be of any day.
func (e *engine) findUnlistedPostDays() (days daySet) {
	for index := range e.rejected.Entries {
		entry := &e.rejected.Entries[index]
		if entry.isUnlistedPost() ||
			entry.ConfirmedAt.IsZero() && e.hasLanes(entry.Day) && entry.RejectedAt.Unix() >= e.builder.releasedThrough {
			e.addUnlistedDays(entry, &days)
		}
	}
	return days
}

// addUnlistedDays adds the days that only a release makes gaps of for entry.
func (e *engine) addUnlistedDays(entry *RejectedEntry, days *daySet) {
	if entry.isUnlistedPost() {
		listed := *entry
		listed.HidesNoAmount = false
		listed.addDaysTo(days)
	} else if entry.HidesNoAmount {
		return
	}
	if !entry.lacksOriginalDay() {
		return
	}
	id := cmp.Or(entry.ReceiptID, entry.OriginalID)
	changedDays, isRetained, err := e.findChangedDays(unappliedRefund{
		sentID: id, savedID: id, isVoid: entry.ReceiptID != "",
		earliestTime: e.getEarliestSaleTime(entry.RejectedAt.Unix()), latestTime: math.MaxInt64,
	})
	if err != nil || !isRetained && entry.isUnlistedPost() {
		changedDays = e.listRevisableDays(entry.Day)
	}
	days.addAll(changedDays)
}
