package gateway

// A lane can deliver a line again after the cause of its rejection has ended, and after it was entered under another
// id. A cursor alone does not prove that this disk has had the line, so it never decides that a line is not saved.

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/link"
)

// checkRepeatedConflict rejects added, whose id is free, if it was a conflict when its lane confirmed it. Retention has
// since deleted the id's owner.
func (e *engine) checkRepeatedConflict(added *link.Record, arrived *arrival) *Rejection {
	isKnown, isPossible := e.matchRepeatedConflict(added, arrived)
	if isClaimed := isPossible && arrived.mayBeRepeated() && e.isConfirmationClaimed(arrived); !isKnown && !isClaimed {
		return nil
	}
	return newRejection(CodeConflict, "id %q belonged to another transaction when a lane first delivered this one; "+
		"resolve it if it was entered under another id, and otherwise resubmit it", added.ID)
}

// matchRepeatedConflict reports whether a lane repeats a conflict with added. isPossible is set if only a conflictRange
// says so, which matches the valid lines of other ids too.
func (e *engine) matchRepeatedConflict(added *link.Record, arrived *arrival) (isKnown, isPossible bool) {
	if !arrived.isFromLane || added.SuffixBytes > 0 || added.Kind == link.KindVoid && len(added.Lines) == 0 {
		return false, false
	}
	isRepeated := func(rejectedAt int64) bool {
		if arrived.hasConfirmation() {
			return rejectedAt != 0 && arrived.confirmation.Time <= rejectedAt+int64(clockTolerance/time.Second)
		}
		return rejectedAt != 0 && (arrived.isHistory || arrived.isCopy)
	}
	ownTime, sharedTime := e.rejected.findConflictRejectionTimes(added)
	return isRepeated(ownTime), isRepeated(sharedTime)
}

// findConflictRejectionTimes returns when a conflict that may be added was rejected, in Unix seconds, or 0. ownTime is
// of a conflict with its id, and sharedTime of a conflictRange.
func (l *rejectedList) findConflictRejectionTimes(added *link.Record) (ownTime, sharedTime int64) {
	if len(l.RemovedConflicts)+len(l.ConflictRanges)+len(l.Entries) == 0 {
		return 0, 0
	}
	idHash, unixTime := hashConflictID(added.ID, added.Kind == link.KindVoid, added.OriginalID), added.Time
	if shared, found := l.ConflictRanges[uint16(idHash)]; found && shared.First <= unixTime && unixTime <= shared.Last {
		sharedTime = shared.RejectedAt
	}
	if removed := l.RemovedConflicts[idHash]; slices.Contains(removed.Times, unixTime) {
		ownTime = removed.RejectedAt
	} else if len(removed.Times) == maxComparedConflictCount {
		ownTime = sharedTime
	}
	for _, sequence := range l.sequencesByID[added.ID] {
		entry := l.getEntry(sequence)
		if entry.canCountTwice() && entry.Transaction.Time.Unix() == unixTime && entry.getConflictTime().IDHash == idHash {
			return max(ownTime, entry.RejectedAt.Unix()), sharedTime
		}
	}
	return ownTime, sharedTime
}

// isConfirmationClaimed reports whether the cursor of the line's origin covers the second of its confirmation.
func (e *engine) isConfirmationClaimed(arrived *arrival) bool {
	second := time.Unix(arrived.confirmation.Time, 0)
	return e.state.Lanes.Cursors[arrived.confirmation.Origin].Covers(second, second.Add(time.Second))
}

// noteChangedVerdict follows the saving of added. If a gateway may have rejected it before, its day and that of a
// return's sale are unverified. noteUnrepeatableRejection marks the day of each such rejection. A gateway of 0.5.0
// marked none, and can have judged each line with an estimated confirmation.
func (e *engine) noteChangedVerdict(member *batch, added *link.Record, arrived *arrival) {
	mayBeRejected := arrived.confirmation.IsEstimate ||
		arrived.mayBeRepeated() && e.isConfirmationClaimed(arrived) && e.listOutsideDays().contains(added.Day)
	_, mayBeConflict := e.matchRepeatedConflict(added, arrived)
	if !mayBeRejected && !mayBeConflict {
		return
	}
	member.lane.changedDays.add(added.Day, added.Day)
	if added.Kind == link.KindReturn && added.SaleDay != 0 {
		member.lane.changedDays.add(added.SaleDay, added.SaleDay)
	}
}
