package rollup

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// Kind says which cells of each store-day a Subset has. Missing and Unpaired are disjoint, and small on a healthy
// chain. A side of a comparison is Everything minus Missing, and for like-for-like also minus Unpaired.
type Kind uint8

// The kinds of Subset.
const (
	Everything Kind = iota
	// Missing has the cells whose slot is not known on both days of the pair.
	Missing
	// Unpaired has the other cells of a pair in which the store has no sales, or is not comparable, on one day.
	Unpaired
	// Undated has the cells without an hour, in a pair of which only some hours are known.
	Undated
	// PairedUndated has those of them that are not in a pair of the kind Unpaired.
	PairedUndated
	// Pairs has no cells. Its column AllProducts counts store-hours and store-days, in the measures below. It is the
	// only kind besides Everything with the offset 0, which pairs each day with itself and takes all its slots as known.
	Pairs
)

// The measures of the kind Pairs.
const (
	// KnownHours counts the store-hours that are known on both days.
	KnownHours cell.Measure = iota
	// PairedHours counts those that are compared like for like.
	PairedHours
	// OpenHours counts the known store-hours that may still gain sales, on either day.
	OpenHours
	// PairedDays counts the store-days that are compared like for like. Like OwnCount, which they are the divisors of,
	// this measure and the next two count store-hours instead in a sum by slot.
	PairedDays
	// LaterDays and EarlierDays count the known pairs that have sales on that side.
	LaterDays
	EarlierDays
)

// Subset selects cells by pairing each store-day with the same store's day Offset days earlier. Reads address it by the
// later day of each pair. The zero value selects every cell.
type Subset struct {
	Kind   Kind
	Offset cell.Day
	// IsEarlier selects the cells of the earlier day.
	IsEarlier bool
}

// getShift returns the number of days by which the subset's cells precede the day that addresses them.
func (s Subset) getShift() cell.Day {
	if s.IsEarlier {
		return s.Offset
	}
	return 0
}

func listSubsets(offset cell.Day) []Subset {
	if offset == 0 {
		return []Subset{{Kind: Everything}, {Kind: Pairs}}
	}
	subsets := []Subset{{Kind: Pairs, Offset: offset}}
	for _, kind := range []Kind{Missing, Unpaired, Undated, PairedUndated} {
		subsets = append(subsets, Subset{kind, offset, false}, Subset{kind, offset, true})
	}
	return subsets
}

// dayState is what pairing needs to know about one store-day.
type dayState struct {
	// known has the slots whose cells have all arrived, apart from withheld sales.
	known block.SlotSet
	// isComparable is false if the store was shut or silent, so that the day counts only in the total comparison.
	isComparable bool
	isOpen       bool
	hasSales     bool
}

const (
	undatedSlots block.SlotSet = 1<<cell.NoSlot | 1<<block.RefundsPaidSlot
	// The masks of the kind Pairs have flags above their slots.
	earlierSalesFlag block.SlotSet = 1 << 60
	laterSalesFlag   block.SlotSet = 1 << 61
	pairedFlag       block.SlotSet = 1 << 62
	openFlag         block.SlotSet = 1 << 63
)

// getMask returns the slots that the kind selects from either day of a pair.
func (k Kind) getMask(later, earlier dayState) block.SlotSet {
	known := later.known & earlier.known
	isPaired := later.isComparable && later.hasSales && earlier.isComparable && earlier.hasSales
	switch {
	case k == Missing:
		return block.AllSlots &^ known
	case known == 0:
	case k == Unpaired && !isPaired:
		return known
	case k == Undated || k == PairedUndated && isPaired:
		return undatedSlots &^ known
	case k == Pairs && (later.hasSales || earlier.hasSales):
		return known | keepFlag(pairedFlag, isPaired) | keepFlag(openFlag, later.isOpen || earlier.isOpen) |
			keepFlag(laterSalesFlag, later.hasSales) | keepFlag(earlierSalesFlag, earlier.hasSales)
	}
	return 0
}

func keepFlag(flag block.SlotSet, isSet bool) block.SlotSet {
	if isSet {
		return flag
	}
	return 0
}

const (
	secondsPerDay = 86400
	// closeAllowance is the longest time, in seconds, that a gateway takes to close a day after its late window.
	closeAllowance = 3600
	// maxZoneDays bounds the distance between a business day's bounds and midnight UTC of its date.
	maxZoneDays = 3
)

// getUnsettledDays returns a range before which every day had closed at a Unix time, and after which none had begun.
func (s *Schema) getUnsettledDays(instant int64) cell.DayRange {
	day := cell.Day(min(max(instant/secondsPerDay, 0), int64(cell.MaxDay)))
	windowDays := cell.Day(s.LateWindow.Seconds()+closeAllowance) / secondsPerDay
	return cell.DayRange{First: day - maxZoneDays - windowDays, Last: day + 1}
}

func containsDay[Range crdt.WireRange](ranges []Range, day cell.Day) bool {
	return slices.ContainsFunc(ranges, func(r Range) bool { return crdt.ToDayRange(r).Contains(day) })
}

// describeDay returns the state of a store-day, without hasSales. If medianRelease is not 0, it is the state after the
// store has reached that time and released one more hour.
func (x *forest) describeDay(storeIndex int, day cell.Day, medianRelease int64) dayState {
	if !x.schema.Stores[storeIndex].IsTradingDay(day) {
		return dayState{known: block.AllSlots}
	}
	summary, calendar := x.cells.GetSummary(storeIndex), x.schema.Calendars[storeIndex]
	released := summary.GetReleasedThrough()
	if medianRelease != 0 {
		released = max(released, medianRelease) + secondsPerHour
	}
	unsettled := x.schema.getUnsettledDays(released)
	isSilent, hasLoss := describeGaps(summary, day)
	if day > unsettled.Last || !x.isRecorded(storeIndex, summary, day) || hasLoss || hasMajorPosting(summary, day) {
		return dayState{}
	}
	state := dayState{known: block.AllSlots, isComparable: !isSilent, isOpen: containsDay(summary.Withholding, day)}
	isOverdue := summary.OverdueDays != nil && crdt.ToDayRange(summary.OverdueDays).Contains(day) && state.isOpen
	if day < unsettled.First && !isOverdue {
		return state
	}
	end := calendar.GetDayEnd(day)
	if released < end || isOverdue || state.isOpen && released < end+int64(x.schema.LateWindow.Seconds())+closeAllowance {
		// The reserve, the day cell and the breakdown are complete only at the close. Comparing them with those of a
		// closed day would show a fall.
		for _, start := range summary.ReservedHours {
			if calendar.GetDayEnd(day-1) <= start && start < end {
				released = min(released, start)
			}
		}
		state.known, state.isOpen = calendar.ListSlots(day, released), true
		state.known |= min(state.known, 1) << block.DaySlot
	}
	return state
}

// describeGaps reports whether day is in a gap of silence, whose cells may well be all that the store sold, and whether
// it is in a gap of any other reason, which means that sales were lost.
func describeGaps(summary *wire.Summary, day cell.Day) (isSilent, hasLoss bool) {
	for _, gap := range summary.GetGaps() {
		if crdt.ToDayRange(gap).Contains(day) {
			isSilent = isSilent || gap.Reason.IsSilence()
			hasLoss = hasLoss || !gap.Reason.IsSilence()
		}
	}
	return isSilent, hasLoss
}

// hasMajorPosting reports whether day has sales that are booked on another day, or is booked with another day's, unless
// the gateway reports that they are too few to matter.
func hasMajorPosting(summary *wire.Summary, day cell.Day) bool {
	posted := summary.GetPostedLate()
	bit := int(day) - int(posted.GetFirstDay())
	hasBit := func(bitmap []byte) bool { return bit >= 0 && bit/8 < len(bitmap) && bitmap[bit/8]>>(bit%8)&1 != 0 }
	return hasBit(posted.GetDays()) && !hasBit(posted.GetMinorDays())
}

// isRecorded reports whether a store's recording began before its sales on day did.
func (x *forest) isRecorded(storeIndex int, summary *wire.Summary, day cell.Day) bool {
	if summary == nil {
		return false
	}
	opened, since := x.schema.Stores[storeIndex].Opened, summary.RecordingSince
	if opened == nil || *opened != day {
		day-- // Only on its opening day is a store known to have had no sales before its recording began.
	}
	if since == 0 {
		return x.firstSalesDays[storeIndex] <= day
	}
	return since < int64(day-maxZoneDays)*secondsPerDay || since <= x.schema.Calendars[storeIndex].GetDayEnd(day)
}

func hasSales(values *block.Values) bool { return values[cell.SalesCents]|values[cell.Footfall] != 0 }

// pairer computes the masks of one forest, and caches the states that they need.
type pairer struct {
	*forest
	days  map[cell.Day]*pairerDay
	sums  block.Sums
	masks []block.SlotSet
	// medianRelease is passed to describeDay.
	medianRelease int64
	// err is the first failure of a read, after which the masks are invalid.
	err error
}

type pairerDay struct {
	day       cell.Day
	isExpired bool
	// states holds the state of every store, or is nil. Until then, storeStates holds those that were asked for.
	states      []dayState
	storeStates map[int]dayState
}

func newPairer(x *forest) *pairer { return &pairer{forest: x, days: map[cell.Day]*pairerDay{}} }

func (p *pairer) recordError(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *pairer) getDay(day cell.Day) *pairerDay {
	if p.days[day] == nil {
		_, isExpired := p.cells.FindExpiredDay(day, day)
		p.days[day] = &pairerDay{day: day, isExpired: isExpired, storeStates: map[int]dayState{}}
	}
	return p.days[day]
}

// readSales returns every store's sales and footfall on day.
func (p *pairer) readSales(day cell.Day) *block.Sums {
	resetSums(&p.sums, 1<<cell.SalesCents|1<<cell.Footfall)
	p.recordError(p.cells.AddStores(&p.sums, storage.AllProducts, day, day))
	return &p.sums
}

// loadDay is getDay for a caller that needs the states of most stores.
func (p *pairer) loadDay(day cell.Day) *pairerDay {
	d := p.getDay(day)
	if d.states != nil {
		return d
	}
	d.states = make([]dayState, len(p.schema.Stores))
	sales := p.readSales(day)
	for store := range d.states {
		d.states[store] = p.describeDay(store, day, p.medianRelease)
		d.states[store].hasSales = hasSales(new(sales.Get(store)))
	}
	return d
}

func (p *pairer) getState(d *pairerDay, store int) dayState {
	if d.states != nil {
		return d.states[store]
	}
	state, found := d.storeStates[store]
	if !found {
		values, err := p.cells.LookUpStoreTotal(store, storage.AllProducts, d.day)
		p.recordError(err)
		state = p.describeDay(store, d.day, p.medianRelease)
		state.hasSales = hasSales(&values)
		d.storeStates[store] = state
	}
	return state
}

// getMask returns the slots that kind selects from one store's pair of days.
func (p *pairer) getMask(kind Kind, store int, later, earlier *pairerDay) block.SlotSet {
	laterState, earlierState := p.getState(later, store), p.getState(earlier, store)
	if p.offset == 0 {
		laterState.known, earlierState.known = block.AllSlots, block.AllSlots
	}
	if (later.isExpired || earlier.isExpired) && !(laterState.known & earlierState.known).Has(int(cell.NoSlot)) {
		laterState.known = 0 // An expired day has no hours to select.
	}
	return kind.getMask(laterState, earlierState)
}

// needsFirstSalesDay reports whether a store's summary does not say when its recording began.
func needsFirstSalesDay(summary *wire.Summary) bool {
	return summary != nil && summary.RecordingSince == 0
}

// findFirstSalesDays returns, for each store that needs it, its first day with sales, or a day after all others.
func (p *pairer) findFirstSalesDays() []cell.Day {
	firstDays := slices.Repeat([]cell.Day{treeDays}, len(p.schema.Stores))
	var remaining []int
	for store := range firstDays {
		if needsFirstSalesDay(p.cells.GetSummary(store)) {
			remaining = append(remaining, store)
		}
	}
	for day, last := p.cells.GetDayRange(); day <= last && len(remaining) > 0; day++ {
		sales := p.readSales(day)
		if sales.Len() == 0 {
			continue
		}
		for _, store := range remaining {
			if hasSales(new(sales.Get(store))) {
				firstDays[store] = day
			}
		}
		remaining = slices.DeleteFunc(remaining, func(store int) bool { return firstDays[store] == day })
	}
	return firstDays
}

func resetSums(sums *block.Sums, measures block.MeasureSet) *block.Sums {
	sums.Reset()
	sums.Measures = measures
	return sums
}
