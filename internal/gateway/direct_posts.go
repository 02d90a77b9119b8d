package gateway

// On a day with lanes, a till's batch without one is refused: no outbox would bring it back after a loss, and the lanes
// would still prove the day. The till may not send it again, so its new transactions enter the rejected list, until a
// lane delivers them. Their gaps wait for a release, since an earlier version would time a basket.

import "github.com/storesum/storesum/internal/refusal"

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

// findUnlistedPostDays returns the days that listDirectPosts will make gaps of.
func (l *rejectedList) findUnlistedPostDays() (days daySet) {
	for index := range l.Entries {
		if entry := &l.Entries[index]; entry.isUnlistedPost() {
			listed := *entry
			listed.HidesNoAmount = false
			listed.addDaysTo(&days)
		}
	}
	return days
}
