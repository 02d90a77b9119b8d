package gateway

// The rejected list is bounded in bytes and in time. The gaps of an entry outlast it.

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/wire"
)

// maxEvictedVoidCount bounds rejectedList.EvictedVoids. The earliest are kept, since history precedes the recording.
const maxEvictedVoidCount = 1 << 14

// evictedRefunds stands for the evicted returns and voids of one day. The control totals of their originals' days do
// not count them, so all of Days are gaps until those of their own day do.
type evictedRefunds struct {
	Days daySet `json:"days"`
	// HasVoid is set if only a transaction count shows that the day has them all.
	HasVoid bool `json:"has_void,omitempty"`
	// MayHaveVoid is set for lost entries, whose types are unknown.
	MayHaveVoid bool `json:"may_have_void,omitempty"`
}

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
			void := entry.Transaction
			e.state.Received.add(e.getDay(void.Time.Unix()), dayTotals{EvictedVoidCount: 1})
			e.needsCheckpoint = true
			if !e.rejected.addEvictedVoid(void.OriginalID, e.getDay(void.Time.Add(link.MaxVoidLead).Unix())) {
				e.rejected.DroppedVoidDays.add(e.getDay(void.Time.Unix()), e.getDay(void.Time.Unix()))
				e.rejected.DroppedVoidDays.coalesceRanges(maxRangesPerReason)
			}
		}
	}
	e.rejected.evictEntries(isExpired)
	e.rejected.forgetRemovedConflicts(e.state.DeletedThrough)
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
	refundDays := l.EvictedDays.subtract(l.RefundFreeDays)
	days := l.removeEntries(func(entry *RejectedEntry) bool {
		isEvicted := isSelected(entry)
		if isEvicted && entry.isUnlistedPost() {
			l.listDirectPost(entry)
		}
		if isEvicted {
			l.addEvictedRefund(entry)
			if entry.lacksOriginalDay() {
				entry.addDaysTo(&refundDays)
			}
			l.ClearedRefundDays.addAll(entry.ClearedRefundDays)
		}
		return isEvicted
	})
	l.addEvictedDays(days)
	l.RefundFreeDays.addAll(days.subtract(refundDays))
	voidDays.removeAll(l.listVoidDays())
	l.addUnverifiedDays(voidDays)
	l.needsSnapshot = l.needsSnapshot || len(l.Entries) < previousCount
}

// addEvictedDays takes the entries of days for possible refunds.
func (l *rejectedList) addEvictedDays(days daySet) {
	if len(days) == 0 {
		return
	}
	l.RefundFreeDays = l.RefundFreeDays.intersect(l.EvictedDays).subtract(days)
	l.EvictedDays.addAll(days)
	l.EvictedDays.coalesceRanges(maxRangesPerReason)
	l.needsSnapshot = true
}

// addLostDays follows the loss of the entries behind the gaps of days. No earlier control totals account for those.
func (l *rejectedList) addLostDays(days daySet) {
	l.addEvictedDays(days)
	l.addUnverifiedDays(days)
}

// addLostRefunds follows the loss of the entries behind the gaps of days. Those of refundDays may have been refunds.
func (e *engine) addLostRefunds(days, refundDays daySet) {
	for day := range refundDays.iterateDays {
		e.addPossibleRefund(day, days)
	}
	for day := range e.builder.gaps[wire.Gap_CLEARED].iterateDays { // It stands for a lost ClearedRefundDays.
		e.addPossibleRefund(day, days)
	}
}

// listPossibleSaleDays returns the days that a refund of day can revise. A slow clock can date it before its sale.
func (e *engine) listPossibleSaleDays(day cell.Day) daySet {
	_, dayEnd := e.store.Calendar.GetDayBounds(day)
	lastDay := e.getDay(dayEnd.Add(link.MaxRefundLead).Unix() - 1)
	return daySet{{First: day - cell.Day(e.catalog.CorrectionWindowDays) - 1, Last: lastDay}}
}

// addPossibleRefund makes the gapDays that a lost refund of day can revise wait for the control totals of day, since
// their own do not count it. It can be a void that no lane replays.
func (e *engine) addPossibleRefund(day cell.Day, gapDays daySet) {
	changedDays := gapDays.intersect(e.listPossibleSaleDays(day))
	if len(changedDays.subtract(daySet{{First: day, Last: day}})) == 0 {
		return
	}
	refunds := e.rejected.EvictedRefunds[day]
	refunds.Days.addAll(changedDays)
	refunds.MayHaveVoid = true
	e.rejected.addUnverifiedDays(daySet{{First: day, Last: day}})
	e.rejected.EvictedRefunds[day], e.rejected.needsSnapshot = refunds, true
}

// forgetEvictedDays follows control totals that account for the evicted entries of days.
func (l *rejectedList) forgetEvictedDays(days daySet) {
	previous := slices.Clone(l.EvictedDays)
	l.EvictedDays.removeAll(days)
	l.needsSnapshot = l.needsSnapshot || !slices.Equal(previous, l.EvictedDays)
}

func (l *rejectedList) addEvictedRefund(entry *RejectedEntry) {
	if entry.HidesNoAmount || !entry.isAnyVoid() && entry.OriginalDay == 0 {
		return
	}
	refunds := l.EvictedRefunds[entry.Day]
	entry.addDaysTo(&refunds.Days)
	refunds.HasVoid = refunds.HasVoid || entry.isAnyVoid()
	l.EvictedRefunds[entry.Day] = refunds
}

// forgetEvictedRefunds follows control totals that count the evicted refunds of their days.
func (e *engine) forgetEvictedRefunds(reconciledDays daySet) {
	for day, refunds := range e.rejected.EvictedRefunds {
		if reconciledDays.contains(day) && e.areVoidsCounted(day, refunds) {
			delete(e.rejected.EvictedRefunds, day)
			e.rejected.needsSnapshot = true
		}
	}
}

// areVoidsCounted reports whether the control totals of day show that it lacks no void of refunds. A count that agrees
// only with the waiting voids shows that a known void is still missing. It rules out a possible one, unless that may be
// waiting for a deleted original.
func (e *engine) areVoidsCounted(day cell.Day, refunds evictedRefunds) bool {
	count, receivedCount := e.state.ControlTotals[day].TransactionCount, e.state.Received[day].TransactionCount
	if !refunds.HasVoid && !refunds.MayHaveVoid || count != nil && *count == receivedCount {
		return true
	}
	for changedDay := range refunds.Days.iterateDays {
		_, isDeleted := e.state.Deleted[changedDay]
		_, isArchived := e.state.Recovery.Archived[changedDay]
		if isDeleted || isArchived {
			return false
		}
	}
	return !refunds.HasVoid && count != nil && *count == receivedCount+e.countWaitingVoids()[day]
}

// clearEvictedRefunds accepts the gaps of days. The other days of a cleared day's refunds need their own clearing.
func (l *rejectedList) clearEvictedRefunds(days cell.DayRange) {
	for day, refunds := range l.EvictedRefunds {
		refunds.Days.remove(days.First, days.Last)
		l.EvictedRefunds[day] = refunds
		if days.Contains(day) {
			l.ClearedRefundDays.addAll(refunds.Days)
			delete(l.EvictedRefunds, day)
		}
	}
}

func (l *rejectedList) addEvictedVoid(originalID string, day cell.Day) (isAdded bool) {
	if len(l.EvictedVoids) >= maxEvictedVoidCount {
		return false
	}
	l.EvictedVoids[link.HashID(originalID)] = max(day, l.EvictedVoids[link.HashID(originalID)])
	return true
}

// addDroppedVoidGaps makes a gap of the day of added, a new sale or return, for each dropped void that can name it.
func (e *engine) addDroppedVoidGaps(added *link.Record) {
	l := e.rejected
	if len(l.DroppedVoidDays) == 0 {
		return
	}
	later := daySet{{First: e.getDay(added.Time - int64(link.MaxVoidLead/time.Second)), Last: cell.MaxDay}}
	for voidDay := range l.DroppedVoidDays.intersect(later).iterateDays {
		refunds := l.EvictedRefunds[voidDay]
		if refunds.HasVoid && refunds.Days.contains(added.Day) {
			continue
		}
		refunds.Days.add(added.Day, added.Day)
		refunds.HasVoid = true
		l.EvictedRefunds[voidDay], l.needsSnapshot = refunds, true
	}
}

// reportEvictedVoid lists the void of added, a new record, as rejected if it has waited for added and was evicted.
func (e *engine) reportEvictedVoid(added *link.Record, now time.Time) {
	if added.Kind == link.KindVoid {
		return
	}
	e.addDroppedVoidGaps(added)
	if e.state.Recovery.IsProven(added.Day) { // Otherwise added may be replayed.
		e.noteLateOriginal(added.Day)
	}
	if len(e.rejected.EvictedVoids) == 0 {
		return
	}
	voidDay, found := e.rejected.EvictedVoids[link.HashID(added.ID)]
	if !found || voidDay < added.Day {
		return
	}
	delete(e.rejected.EvictedVoids, link.HashID(added.ID))
	e.rejected.needsSnapshot = true
	e.rejected.numberEntry(RejectedEntry{
		Code: CodeTooOld, Day: voidDay, OtherDay: added.Day, RejectedAt: now.UTC(), IsMalformedVoid: true,
		VoidedID: added.ID, ReceiptID: added.ID,
		Message: fmt.Sprintf("a void of %q waited for longer than the correction window; send it again", added.ID),
	}, e.catalog.CorrectionWindowDays)
}
