// Package clearing applies the operator's decisions in the catalog, a store's closed date, its clearings and the
// accepted loss of a restore, to the summary of a gateway that is no longer there to apply them itself. Coverage,
// comparisons and store health all read the adjusted summary, so they agree. Nothing here is stored or replicated:
// every aggregator derives the same result from one catalog revision and one store version.
package clearing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// CloseAllowance is the longest time that a gateway takes to close a day after its late window.
const CloseAllowance = time.Hour

// AdjustSummary returns summary, which may be nil, or a copy with the catalog's decisions about store applied.
func AdjustSummary(summary *wire.Summary, store *chain.Store) *wire.Summary {
	if summary.GetEpoch() < store.AcceptedEpoch {
		summary = AddRestoreGap(summary, store)
	}
	if summary == nil {
		summary = buildLostSummary(store)
	}
	silenceGaps := listRemovedClosureGaps(summary, store)
	if summary == nil || store.Closed == nil && len(store.Clearings)+len(silenceGaps) == 0 {
		return summary
	}
	a := adjuster{summary: proto.CloneOf(summary), store: store, cleared: map[cell.Day]wire.Gap_Reason{}}
	a.summary.Gaps = append(a.summary.Gaps, silenceGaps...)
	if store.Closed != nil {
		a.applyClosedDate(*store.Closed)
	}
	for _, entry := range store.Clearings {
		// Any other version may have a loss that the operator has not seen, or the missing sales themselves.
		if entry.Version == summary.Version {
			a.clearDays(entry.DayRange)
		}
	}
	a.appendClearedGaps()
	a.markRevisableDays(summary)
	return a.summary
}

// listRemovedClosureGaps returns the silent closures of summary that are now trading days of store.
func listRemovedClosureGaps(summary *wire.Summary, store *chain.Store) (gaps []*wire.Gap) {
	for _, days := range summary.GetSilentClosures() {
		for day := days.First; day <= days.Last; day++ {
			if !store.IsTradingDay(cell.Day(day)) {
				continue
			}
			if len(gaps) == 0 || gaps[len(gaps)-1].Last+1 != day {
				gaps = append(gaps, &wire.Gap{First: day, Reason: wire.Gap_NO_TRANSACTIONS})
			}
			gaps[len(gaps)-1].Last = day
		}
	}
	return gaps
}

// buildLostSummary returns nil unless store, which has no state, is removed and has clearings for version 0. The
// summary then lists each day up to the last of them as a gap, so that they apply as to any other.
func buildLostSummary(store *chain.Store) *wire.Summary {
	last := cell.Day(-1)
	for _, entry := range store.Clearings {
		if entry.Version == 0 && store.Removed {
			last = max(last, entry.Last)
		}
	}
	first := *cmp.Or(store.Opened, new(cell.Day))
	if last < first {
		return nil
	}
	_, end := store.Calendar.GetDayBounds(last)
	gap := &wire.Gap{First: int32(first), Last: int32(last), Reason: wire.Gap_GATEWAY_REPLACED}
	if store.AcceptedEpoch > 0 {
		gap.Reason = wire.Gap_RESTORED_BACKUP
	}
	return &wire.Summary{ReleasedThrough: end.Unix(), Gaps: []*wire.Gap{gap}}
}

// FindUnfinishedDays returns the range that encloses the days that an adjusted summary withholds, and the days up to
// last that it has not released.
func FindUnfinishedDays(summary *wire.Summary, store *chain.Store, last cell.Day) (days cell.DayRange, found bool) {
	days = cell.DayRange{First: cell.MaxDay}
	if first := findUnreleasedDay(summary, store, last); first <= last {
		days, found = cell.DayRange{First: first, Last: last}, true
	}
	for _, withheld := range summary.Withholding {
		days.First, days.Last = min(days.First, cell.Day(withheld.First)), max(days.Last, cell.Day(withheld.Last))
		found = true
	}
	return days, found
}

// findUnreleasedDay returns the first day with an unreleased hour, or a day after last if none is up to last.
func findUnreleasedDay(summary *wire.Summary, store *chain.Store, last cell.Day) cell.Day {
	day, _ := store.Calendar.GetSlot(time.Unix(summary.ReleasedThrough, 0))
	for day <= last && !store.IsWithinDates(day) {
		day++
	}
	return day
}

type adjuster struct {
	summary *wire.Summary
	store   *chain.Store
	cleared map[cell.Day]wire.Gap_Reason
	// lastLostDay is the last cleared day that may have had an unreported refund or late upload, or 0.
	lastLostDay cell.Day
}

// applyClosedDate explains the silence after closed. It drops no withheld day, since a summary does not say whether an
// open day has sales: a gateway that knows the date omits the empty ones itself.
func (a *adjuster) applyClosedDate(closed cell.Day) {
	after := cell.DayRange{First: closed + 1, Last: cell.MaxDay}
	a.removeGaps(after, func(reason wire.Gap_Reason) bool { return reason == wire.Gap_NO_TRANSACTIONS })
	if a.summary.ReleasedThrough < a.getDayEnd(closed) {
		return
	}
	// Late sales await a later day. No answer expects a later day of this store, so they are withheld on their own.
	for _, day := range a.summary.PostedLate.GetAwaitingDays() {
		a.summary.Withholding = append(a.summary.Withholding, &wire.DayRange{First: day, Last: day})
	}
}

// clearDays accepts the gaps, the withheld days and the unreleased days among days. Calls ascend by days.First.
func (a *adjuster) clearDays(days cell.DayRange) {
	for _, gap := range a.removeGaps(days, func(wire.Gap_Reason) bool { return true }) {
		a.markCleared(crdt.ToDayRange(gap), gap.Reason.IsSilence())
	}
	for _, withheld := range a.removeWithholding(days) {
		a.markCleared(withheld, false)
		if a.summary.HasPendingReturns {
			a.lastLostDay = max(a.lastLostDay, withheld.Last)
		}
	}
	// One time divides the released from the unreleased, so it cannot pass a day that is not cleared.
	first := findUnreleasedDay(a.summary, a.store, days.Last)
	if !days.Contains(first) {
		return
	}
	for day := first; day <= days.Last; day++ {
		if a.store.IsWithinDates(day) {
			a.markCleared(cell.DayRange{First: day, Last: day}, false)
			a.lastLostDay = max(a.lastLostDay, day)
		}
	}
	a.summary.ReleasedThrough = a.getDayEnd(days.Last)
}

// markRevisableDays marks the days that the transactions after reported, which will never arrive, could have changed.
// A late sale or a return reaches back one correction window, and the void of a return another.
func (a *adjuster) markRevisableDays(reported *wire.Summary) {
	if a.lastLostDay == 0 || reported.RecordingSince == 0 {
		return
	}
	first, _ := a.store.Calendar.GetSlot(time.Unix(reported.RecordingSince, 0))
	if revisableSince := cell.Day(reported.RevisableSince); revisableSince != 0 {
		releasedDay, _ := a.store.Calendar.GetSlot(time.Unix(reported.ReleasedThrough, 0))
		first = max(first, revisableSince-max(releasedDay-revisableSince, cell.Day(reported.LongerWindowDays)))
	}
	a.summary.Caveats = append(a.summary.Caveats, &wire.Caveat{
		Kind: wire.Caveat_UNVERIFIED, First: int32(min(first, a.lastLostDay)), Last: int32(a.lastLostDay),
		IsUnconditional: true,
	})
}

func (a *adjuster) getDayEnd(day cell.Day) int64 {
	_, end := a.store.Calendar.GetDayBounds(day)
	return end.Unix()
}

func (a *adjuster) markCleared(days cell.DayRange, isSilence bool) {
	for day := days.First; day <= days.Last; day++ {
		if !isSilence {
			a.cleared[day] = wire.Gap_CLEARED
		} else if a.cleared[day] != wire.Gap_CLEARED {
			a.cleared[day] = wire.Gap_CLEARED_SILENCE
		}
	}
}

func (a *adjuster) appendClearedGaps() {
	var gap *wire.Gap
	for _, day := range slices.Sorted(maps.Keys(a.cleared)) {
		if gap == nil || gap.Last+1 != int32(day) || gap.Reason != a.cleared[day] {
			gap = &wire.Gap{First: int32(day), Reason: a.cleared[day]}
			a.summary.Gaps = append(a.summary.Gaps, gap)
		}
		gap.Last = int32(day)
	}
}

// removeGaps removes days from the gaps whose reason isSelected, and returns the removed parts.
func (a *adjuster) removeGaps(days cell.DayRange, isSelected func(wire.Gap_Reason) bool) (removed []*wire.Gap) {
	var kept []*wire.Gap
	for _, gap := range a.summary.Gaps {
		if !isSelected(gap.Reason) {
			kept = append(kept, gap)
			continue
		}
		for _, part := range splitRange(crdt.ToDayRange(gap), days) {
			entry := &wire.Gap{First: int32(part.First), Last: int32(part.Last), Reason: gap.Reason}
			if days.Contains(part.First) {
				removed = append(removed, entry)
			} else {
				kept = append(kept, entry)
			}
		}
	}
	a.summary.Gaps = kept
	return removed
}

// removeWithholding removes days from the withheld ranges, and returns the removed parts.
func (a *adjuster) removeWithholding(days cell.DayRange) (removed []cell.DayRange) {
	var kept []*wire.DayRange
	for _, withheld := range a.summary.Withholding {
		for _, part := range splitRange(crdt.ToDayRange(withheld), days) {
			if days.Contains(part.First) {
				removed = append(removed, part)
			} else {
				kept = append(kept, &wire.DayRange{First: int32(part.First), Last: int32(part.Last)})
			}
		}
	}
	a.summary.Withholding = kept
	return removed
}

// splitRange returns the parts of whole that are before, within and after days, without the empty ones.
func splitRange(whole, days cell.DayRange) []cell.DayRange {
	if !whole.Overlaps(days) {
		return []cell.DayRange{whole}
	}
	return slices.DeleteFunc([]cell.DayRange{
		{First: whole.First, Last: days.First - 1},
		{First: max(whole.First, days.First), Last: min(whole.Last, days.Last)},
		{First: days.Last + 1, Last: whole.Last},
	}, func(part cell.DayRange) bool { return part.Last < part.First })
}
