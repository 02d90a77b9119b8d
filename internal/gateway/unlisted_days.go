package gateway

// Some gaps of a rejection wait for the next release. Until then only its entry has their days, so the log repeats them
// in case the file of the rejected list is lost.

import "slices"

// unlistedDays are days that the release of UnixTime makes gaps of.
type unlistedDays struct {
	UnixTime int64  `json:"time"`
	Days     daySet `json:"days"`
}

// logUnlistedDays appends the unlistedDays of the entries that are new since its last call.
func (e *engine) logUnlistedDays() {
	l := e.rejected
	var unlisted unlistedDays
	for index := range slices.Backward(l.Entries) {
		entry := &l.Entries[index]
		if entry.Sequence <= l.loggedSequence {
			break
		}
		unlisted.UnixTime = max(unlisted.UnixTime, entry.RejectedAt.Unix())
		e.addUnlistedDays(entry, &unlisted.Days)
	}
	l.loggedSequence = l.LastSequence
	if len(unlisted.Days) > 0 {
		unlisted.Days.coalesceRanges(maxLoggedRangeCount)
		rejectedChanges{Unlisted: unlisted}.appendTo(e.log)
	}
}

// takeUnlistedDays returns the days of the replayed records that no release has followed.
func (e *engine) takeUnlistedDays() (days daySet) {
	l := e.rejected
	for _, unlisted := range l.replayedUnlisted {
		if unlisted.UnixTime >= e.builder.releasedThrough {
			days.addAll(unlisted.Days)
		}
	}
	l.replayedUnlisted, l.loggedSequence = nil, l.LastSequence
	return days
}
