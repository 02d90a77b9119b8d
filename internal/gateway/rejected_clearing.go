package gateway

// A clearing accepts the rejections of its own days. It says nothing about the other days that they would have changed.

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// listOriginalsOfRejections makes gaps of the days that the rejected refunds would change, before a clearing removes
// them.
func (e *engine) listOriginalsOfRejections() error {
	err := e.findRejectedOriginals()
	e.listLateOriginals()
	e.listRejectedDays()
	return err
}

// clearDays forgets every rejection of days. An entry that has another day outside them stays for that day, and a
// void keeps waiting for its original. A refused post that is no gap yet stays too.
func (l *rejectedList) clearDays(days cell.DayRange) {
	for index := range l.Entries {
		entry := &l.Entries[index]
		if entry.isUnlistedPost() {
			continue
		}
		entry.ClearedRefundDays = slices.Clone(entry.ClearedRefundDays)
		if slices.ContainsFunc(append([]cell.Day{entry.Day, entry.OtherDay}, entry.PossibleDays...), days.Contains) {
			entry.ClearedRefundDays.addAll(entry.listChangedDays(days))
		}
		entry.ClearedRefundDays.remove(days.First, days.Last)
		if days.Contains(entry.OtherDay) {
			entry.OtherDay = 0
		} else if days.Contains(entry.Day) && entry.OtherDay != 0 {
			entry.Day, entry.OtherDay = entry.OtherDay, 0
		}
		entry.clearOriginalDay(days)
		entry.PossibleDays = slices.DeleteFunc(slices.Clone(entry.PossibleDays), days.Contains)
		if days.Contains(entry.Day) && len(entry.PossibleDays) > 0 {
			entry.Day, entry.PossibleDays = entry.PossibleDays[0], entry.PossibleDays[1:]
		}
		entry.RevisedDays = slices.DeleteFunc(slices.Clone(entry.RevisedDays), days.Contains)
		if entry.isWaitingVoid() && days.Contains(entry.Day) {
			entry.HidesNoAmount = true
		}
	}
	l.removeEntries(func(entry *RejectedEntry) bool {
		isRemoved := days.Contains(entry.Day) && !entry.isWaitingVoid() && !entry.isUnlistedPost()
		if isRemoved {
			l.ClearedRefundDays.addAll(entry.ClearedRefundDays)
		}
		return isRemoved
	})
	l.clearEvictedRefunds(days)
	l.ClearedRefundDays.remove(days.First, days.Last)
	l.EvictedDays.remove(days.First, days.Last)
	maps.DeleteFunc(l.ResentIDSums, func(day cell.Day, _ uint64) bool { return days.Contains(day) })
	l.needsSnapshot = true
}

// listChangedDays returns the days that the entry would change without being counted in their control totals. cleared
// has one of its days.
func (e *RejectedEntry) listChangedDays(cleared cell.DayRange) (days daySet) {
	if e.HidesNoAmount || e.isAnyVoid() && !cleared.Contains(e.Day) { // That void still waits for its correction.
		return nil
	}
	changed := append([]cell.Day{e.OriginalDay}, e.RevisedDays...)
	if e.isAnyVoid() {
		changed = append(changed, e.OtherDay)
	}
	for _, day := range changed {
		if day != 0 && day != e.Day {
			days.add(day, day)
		}
	}
	return days
}
