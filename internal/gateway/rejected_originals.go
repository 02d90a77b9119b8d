package gateway

// A rejected void or return would have changed the day of its original, so that day is a gap too.

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/wire"
)

// findRejectedOriginals sets the OriginalDay of each entry whose original is on this disk by now. It precedes each new
// release, so no version has an original without that gap.
func (e *engine) findRejectedOriginals() error {
	if err := e.checkWaitingVoids(); err != nil {
		return err
	}
	for index := range e.rejected.Entries {
		entry := &e.rejected.Entries[index]
		if err := e.findRevisedDays(entry); err != nil {
			return err
		}
		if !entry.lacksOriginalDay() {
			continue
		}
		original, err := e.links.FindOriginal(entry.OriginalID)
		if err != nil {
			return err
		}
		if original != nil {
			entry.OriginalDay, entry.IsMalformedVoid = original.Day, entry.IsMalformedVoid || entry.VoidedID != ""
			e.rejected.addUnverifiedDays(daySet{{First: original.Day, Last: original.Day}})
			e.rejected.needsSnapshot = true
		} else {
			e.addPossibleOriginalDays(entry, entry.OriginalID)
		}
	}
	return nil
}

func (e *engine) findRevisedDays(entry *RejectedEntry) error {
	id := cmp.Or(entry.ReceiptID, entry.OriginalID)
	if id == "" {
		return nil
	}
	days, err := e.links.ListRevisedDays(id, entry.ReceiptID != "")
	for _, day := range days {
		if !slices.Contains(entry.RevisedDays, day) && !e.builder.gaps[wire.Gap_CLEARED].contains(day) {
			entry.RevisedDays, e.rejected.needsSnapshot = append(entry.RevisedDays, day), true
		}
	}
	return err
}

// listOverdueVoids makes a gap of each void that still lacks its original after every lane has reported its time. Lanes
// are not ordered among each other, and an earlier gap would outlast a takeover. Until then the day is not exact.
func (e *engine) listOverdueVoids() {
	for index := range e.rejected.Entries {
		entry := &e.rejected.Entries[index]
		if !entry.AwaitsLanes || entry.Transaction.Time.Unix() >= e.builder.releasedThrough {
			continue
		}
		day := e.getDay(entry.Transaction.Time.Unix())
		isReplayed := e.state.Recovery.IsProven(day) || e.isCoveredUntil(day, e.state.Lanes.LossTime)
		if !isReplayed || e.builder.gaps[wire.Gap_MISSING_LANE].contains(day) {
			continue
		}
		var days daySet
		entry.HidesNoAmount = entry.HidesNoAmount && e.wasVoidApplied(day)
		entry.addDaysTo(&days)
		e.rejected.addUnverifiedDays(days)
		entry.AwaitsLanes, e.rejected.needsSnapshot = false, true
	}
}

// listRefundsOfMissingSales returns the days with a refund whose unknown original may be a rejected transaction, or one
// that a lane has not delivered.
func (e *engine) listRefundsOfMissingSales() (days []cell.Day) {
	waitingVoidCounts, gaps := e.countWaitingVoids(), &e.builder.gaps
	for _, missing := range slices.Concat(gaps[wire.Gap_REJECTED_TRANSACTIONS], gaps[wire.Gap_MISSING_LANE]) {
		for day := missing.Last + 1; day <= missing.Last+cell.Day(e.catalog.CorrectionWindowDays); day++ {
			received := e.state.Received[day]
			if received.UnlinkedCount > 0 || !received.UnlinkedVoids.IsZero() || waitingVoidCounts[day] > 0 {
				days = append(days, day)
			}
		}
	}
	return days
}

func (e *RejectedEntry) lacksOriginalDay() bool { return e.OriginalID != "" && e.OriginalDay == 0 }

// hasOriginalDays reports whether the entry has the day of its original, or those on which that can be.
func (e *RejectedEntry) hasOriginalDays() bool {
	return e.OriginalDay != 0 || e.OriginalID != "" && len(e.RevisedDays) > 0
}

// addOriginalDays adds to gapDays the original's day of each entry whose own day it has. The control totals of the
// original's day do not count the refund, so only those of the entry's day can end that gap.
func (l *rejectedList) addOriginalDays(gapDays *daySet) {
	var originalDays daySet
	for index := range l.Entries {
		if entry := &l.Entries[index]; entry.hasOriginalDays() && gapDays.contains(entry.Day) {
			for _, day := range append([]cell.Day{cmp.Or(entry.OriginalDay, entry.Day)}, entry.RevisedDays...) {
				originalDays.add(day, day)
			}
		}
	}
	gapDays.addAll(originalDays)
}

// forgetReconciledOriginals forgets the original of each rejected return whose own days are all in reconciledDays.
// Their control totals count that refund, so it has been recorded.
func (l *rejectedList) forgetReconciledOriginals(reconciledDays daySet) {
	for index := range l.Entries {
		entry := &l.Entries[index]
		isReturn := !entry.isAnyVoid() && entry.VoidedID == "" && entry.Code != CodeConflict
		if isReturn && entry.hasOriginalDays() && reconciledDays.contains(entry.Day) &&
			(entry.OtherDay == 0 || reconciledDays.contains(entry.OtherDay)) {
			entry.OriginalID, entry.OriginalDay, entry.RevisedDays, l.needsSnapshot = "", 0, nil, true
		}
	}
}

// clearOriginalDay forgets the original if days has its day. If days has only the entry's day, the entry stays for the
// original's.
func (e *RejectedEntry) clearOriginalDay(days cell.DayRange) {
	if e.OriginalDay == 0 || !days.Contains(e.OriginalDay) && !days.Contains(e.Day) {
		return
	}
	if !days.Contains(e.OriginalDay) {
		e.Day = e.OriginalDay
	}
	e.OriginalID, e.OriginalDay = "", 0
}

// getUnknownOriginalID returns the id of the transaction whose day the rejection of line changes and does not name.
func getUnknownOriginalID(line *pos.Line, rejected *Rejection, originalID string) string {
	switch {
	case rejected.voidedID != "":
		return rejected.voidedID
	case line.Type == pos.Sale || rejected.lacksOriginal || rejected.originalDay != 0:
		return ""
	}
	return originalID
}
