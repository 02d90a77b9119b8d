package gateway

// The rejected list is bounded in bytes and in time. The gaps of an entry outlast it.

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
)

// evictRejections evicts the entries that were rejected before windowStart. One that a slow clock rejected stays while
// its own day is in the window, so that it can be resubmitted. A void stays while its original can still arrive.
func (e *engine) evictRejections(windowStart time.Time) {
	window := cell.DayRange{First: e.getDay(windowStart.Unix()), Last: e.getDay(e.clock.now.Add(maxFutureTime).Unix())}
	isExpired := func(entry *RejectedEntry) bool {
		isAwaited := entry.isWaitingVoid() && !entry.Transaction.Time.Add(link.MaxVoidLead).Before(windowStart)
		return entry.RejectedAt.Before(windowStart) && !window.Contains(entry.OtherDay) && !isAwaited
	}
	for index := range e.rejected.Entries {
		if entry := &e.rejected.Entries[index]; entry.isWaitingVoid() && isExpired(entry) {
			e.state.Received.add(e.getDay(entry.Transaction.Time.Unix()), dayTotals{EvictedVoidCount: 1})
			e.needsCheckpoint = true
		}
	}
	e.rejected.evictEntries(isExpired)
}

// evictOldest frees an eighth of the list at a time, which keeps a flood of rejections linear. Waiting voids may keep
// half of it. The original of an evicted one would count, on any day of the window before it, so those days become
// gaps.
func (l *rejectedList) evictOldest(windowDays int) {
	var voidBytes int
	for index := range l.Entries {
		if entry := &l.Entries[index]; entry.isWaitingVoid() {
			voidBytes += entry.getSize()
		}
	}
	var originalDays daySet
	l.evictEntries(func(entry *RejectedEntry) bool {
		if l.byteCount <= maxRejectedBytes/8*7 || entry.isWaitingVoid() && voidBytes <= maxRejectedBytes/2 {
			return false
		}
		if entry.isWaitingVoid() {
			voidBytes -= entry.getSize()
			originalDays.add(max(entry.Day-cell.Day(windowDays), 0), entry.Day)
		}
		return true
	})
	l.addLostDays(originalDays)
}

func (l *rejectedList) evictEntries(isSelected func(*RejectedEntry) bool) {
	previousCount := len(l.Entries)
	voidDays := l.listVoidDays()
	l.addEvictedDays(l.removeEntries(isSelected))
	voidDays.removeAll(l.listVoidDays())
	l.addUnverifiedDays(voidDays)
	l.needsSnapshot = l.needsSnapshot || len(l.Entries) < previousCount
}

func (l *rejectedList) addEvictedDays(days daySet) {
	if len(days) == 0 {
		return
	}
	l.EvictedDays.addAll(days)
	l.EvictedDays.coalesceRanges(maxRangesPerReason)
	l.needsSnapshot = true
}

// addLostDays follows the loss of the entries behind the gaps of days. No earlier control totals account for those.
func (l *rejectedList) addLostDays(days daySet) {
	l.addEvictedDays(days)
	l.addUnverifiedDays(days)
}

// forgetEvictedDays follows control totals that account for the evicted entries of days.
func (l *rejectedList) forgetEvictedDays(days daySet) {
	previous := slices.Clone(l.EvictedDays)
	l.EvictedDays.removeAll(days)
	l.needsSnapshot = l.needsSnapshot || !slices.Equal(previous, l.EvictedDays)
}
