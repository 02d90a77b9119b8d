package sums

import (
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/clearing"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// dayState is what a comparison needs to know about one store-day, apart from whether it has sales.
type dayState struct {
	// known has the slots whose cells have all arrived, apart from withheld sales: all, none, or the day's first hours.
	known block.SlotSet
	// isComparable is false if the store was shut or silent, so that the day counts only in the total comparison.
	isComparable bool
	isOpen       bool
}

const (
	// maxZoneDays bounds the distance between a business day's bounds and midnight UTC of its date.
	maxZoneDays = 3
)

// storeHistory holds everything that a store's dayStates depend on.
type storeHistory struct {
	store    *chain.Store
	calendar Calendar
	summary  *wire.Summary
	// closeDelay is the longest time from a day's end to its close, in seconds.
	closeDelay int64
	// Every day before unsettled had closed at the store's last release, and none after it had begun.
	unsettled cell.DayRange
	// firstSalesDay is set if the summary does not say when the store's recording began.
	firstSalesDay cell.Day
	// replayedDays holds the days of each wire.Caveat_UNALLOCATED_REPLAY.
	replayedDays []cell.DayRange
}

func convertToDay(instant int64) cell.Day {
	return cell.Day(min(max(instant/cell.SecondsPerDay, 0), int64(cell.MaxDay)))
}

func (s *Snapshot) describeStore(store int) *storeHistory {
	return s.Schema.newStoreHistory(store, s.Cells.GetSummary(store), s.findFirstSalesDay)
}

func (s *Schema) newStoreHistory(store int, summary *wire.Summary, findFirstSalesDay func(int) cell.Day) *storeHistory {
	h := &storeHistory{
		store: s.Stores[store], calendar: s.Calendars[store], summary: clearing.AdjustSummary(summary, s.Stores[store]),
		closeDelay: int64((s.LateWindow + clearing.CloseAllowance).Seconds()),
	}
	day := convertToDay(h.summary.GetReleasedThrough())
	h.unsettled = cell.DayRange{First: day - maxZoneDays - cell.Day(h.closeDelay/cell.SecondsPerDay), Last: day + 1}
	if h.summary != nil && h.summary.RecordingSince == 0 {
		h.firstSalesDay = findFirstSalesDay(store)
	}
	for _, caveat := range h.summary.GetCaveats() {
		if caveat.Kind == wire.Caveat_UNALLOCATED_REPLAY {
			h.replayedDays = append(h.replayedDays, crdt.ToDayRange(caveat))
		}
	}
	return h
}

// addGap makes the store's days what they would be if its summary, which is not nil, had gap too.
func (h *storeHistory) addGap(gap *wire.Gap) {
	h.summary = proto.CloneOf(h.summary)
	h.summary.Gaps = append(h.summary.Gaps, gap)
}

// findFirstSalesDay returns endOfDays if the store has no sales. It skips unreadable days, which hide the store soon.
func (s *Snapshot) findFirstSalesDay(store int) cell.Day {
	for day := range s.Cells.IterateDays {
		if total, err := s.Cells.SumCells(store, day, day); err == nil && hasSales(&total) {
			return day
		}
	}
	return endOfDays
}

// hasSales takes the measures of storage.
func hasSales(total *block.Values) bool { return total[cell.SalesCents]|total[cell.Footfall] != 0 }

// describeDay holds the rules of docs/reference/queries.md. listChangeDays must list each day on which its result can
// change.
func (h *storeHistory) describeDay(day cell.Day) dayState {
	if opened := h.store.Opened; opened != nil && day < *opened {
		return dayState{known: block.AllSlots}
	}
	if closed := h.store.Closed; closed != nil && day > *closed {
		return dayState{known: block.AllSlots} // No release is expected, so only CopyAtTime can limit the hours.
	}
	// A store can trade despite a closure, so those days too are known only as far as they are released.
	isSilent, hasLoss := h.describeGaps(day)
	if day > h.unsettled.Last || !h.isRecorded(day) || hasLoss || h.hasMajorPosting(day) || h.hasUnallocatedReplay(day) {
		return dayState{}
	}
	isWithheld := func(days *wire.DayRange) bool { return crdt.ToDayRange(days).Contains(day) }
	isInDay := func(instant int64) bool {
		return h.calendar.GetDayEnd(day-1) <= instant && instant < h.calendar.GetDayEnd(day)
	}
	state := dayState{
		known: block.AllSlots, isComparable: !isSilent && h.store.IsTradingDay(day),
		isOpen: slices.ContainsFunc(h.summary.Withholding, isWithheld),
	}
	// The gateway may have another late window than the catalog, so its own signs of an open day come first.
	isOverdue := state.isOpen && (slices.ContainsFunc(h.summary.ReservedHours, isInDay) ||
		h.summary.OverdueDays != nil && crdt.ToDayRange(h.summary.OverdueDays).Contains(day))
	if day < h.unsettled.First && !isOverdue {
		return state
	}
	released, end := h.summary.ReleasedThrough, h.calendar.GetDayEnd(day)
	if released < end || isOverdue || state.isOpen && released < end+h.closeDelay {
		// The reserve, the day cell and the breakdown are complete only at the close. Comparing them with those of a
		// closed day would show a fall.
		for _, start := range h.summary.ReservedHours {
			if isInDay(start) {
				released = min(released, start)
			}
		}
		state.known, state.isOpen = h.calendar.ListSlots(day, released), true
	}
	return state
}

// describeGaps reports whether day is in a gap of silence, whose cells may well be all that the store sold, and whether
// it is in a gap of any other reason, which means that sales were lost.
func (h *storeHistory) describeGaps(day cell.Day) (isSilent, hasLoss bool) {
	for _, gap := range h.summary.GetGaps() {
		if crdt.ToDayRange(gap).Contains(day) {
			isSilent = isSilent || gap.Reason.IsSilence()
			hasLoss = hasLoss || !gap.Reason.IsSilence()
		}
	}
	return isSilent, hasLoss
}

// hasUnallocatedReplay reports whether a part of day's sales lost its hours and categories in a replay. Every hour and
// category would seem to fall. The day's total is left out with them, so that the rows of a comparison sum to it.
func (h *storeHistory) hasUnallocatedReplay(day cell.Day) bool {
	return slices.ContainsFunc(h.replayedDays, func(days cell.DayRange) bool { return days.Contains(day) })
}

// getMajorPostings returns one byte of the bitmap of the days that have sales booked on another day, or are booked with
// another day's, less those for which the gateway reports that they are too few to matter.
func (h *storeHistory) getMajorPostings(index int) byte {
	getByte := func(bitmap []byte) byte {
		if index < len(bitmap) {
			return bitmap[index]
		}
		return 0
	}
	return getByte(h.summary.GetPostedLate().GetDays()) &^ getByte(h.summary.GetPostedLate().GetMinorDays())
}

func (h *storeHistory) hasMajorPosting(day cell.Day) bool {
	bit := int(day) - int(h.summary.GetPostedLate().GetFirstDay())
	return bit >= 0 && h.getMajorPostings(bit/8)>>(bit%8)&1 != 0
}

// isRecorded reports whether the store's recording began before its sales on day did.
func (h *storeHistory) isRecorded(day cell.Day) bool {
	if h.summary == nil {
		return false
	}
	if opened := h.store.Opened; opened == nil || *opened != day {
		day-- // Only on its opening day is a store known to have had no sales before its recording began.
	}
	since := h.summary.RecordingSince
	if since == 0 {
		return h.firstSalesDay <= day
	}
	return since < int64(day-maxZoneDays)*cell.SecondsPerDay ||
		since <= int64(day+1+maxZoneDays)*cell.SecondsPerDay && since <= h.calendar.GetDayEnd(day)
}

// listChangeDays returns, in any order, at least the days whose state differs from that of the day before.
func (h *storeHistory) listChangeDays() []cell.Day {
	days := append(make([]cell.Day, 0, 48), 0, h.firstSalesDay, h.firstSalesDay+1)
	addEnds := func(r cell.DayRange) { days = append(days, r.First, r.Last+1) }
	for _, day := range [...]*cell.Day{h.store.Opened, h.store.Closed} {
		if day != nil {
			days = append(days, *day, *day+1)
		}
	}
	for _, closure := range h.store.Closures {
		addEnds(closure)
	}
	for _, replayed := range h.replayedDays {
		addEnds(replayed)
	}
	for _, gap := range h.summary.GetGaps() {
		addEnds(crdt.ToDayRange(gap))
	}
	for _, withheld := range h.summary.GetWithholding() {
		addEnds(crdt.ToDayRange(withheld))
	}
	for index := range h.summary.GetPostedLate().GetDays() {
		for marks := h.getMajorPostings(index); marks != 0; marks &= marks - 1 {
			day := cell.Day(int(h.summary.PostedLate.FirstDay) + 8*index + bits.TrailingZeros8(marks))
			days = append(days, day, day+1)
		}
	}
	recorded := convertToDay(h.summary.GetRecordingSince())
	ranges := append(make([]cell.DayRange, 0, 8), h.unsettled, crdt.ToDayRange(h.summary.GetOverdueDays()),
		cell.DayRange{First: recorded - maxZoneDays, Last: recorded + maxZoneDays})
	for _, start := range h.summary.GetReservedHours() {
		reserved := convertToDay(start)
		ranges = append(ranges, cell.DayRange{First: reserved - maxZoneDays, Last: reserved + maxZoneDays})
	}
	for _, r := range ranges {
		for day := max(r.First, 0); day <= min(r.Last, h.unsettled.Last)+1; day++ {
			days = append(days, day)
		}
	}
	return days
}

// listRuns ignores weekly closures.
func (h *storeHistory) listRuns() (runs []stateRun) {
	if len(h.store.WeeklyClosures) > 0 {
		h.store = new(*h.store)
		h.store.WeeklyClosures = nil
	}
	days := h.listChangeDays()
	slices.Sort(days)
	for _, day := range slices.Compact(days) {
		if day < 0 || day >= endOfDays {
			continue
		}
		if state := h.describeDay(day); day == 0 || state != runs[len(runs)-1].dayState {
			runs = append(runs, stateRun{day, state})
		}
	}
	return runs
}
