package sums

import (
	"cmp"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// StoreSummary is what the day states of a store follow from, apart from the catalog.
type StoreSummary struct {
	StoreIndex int
	// Summary is nil for a store without a state, and Conflict unless a fenced gateway has days that Summary lacks.
	Summary  *wire.Summary
	Conflict *cell.DayRange
}

// DaySales lists the stores that have sales or footfall on a day.
type DaySales struct {
	Day    cell.Day
	Stores Bitmap
}

// salesPeriod holds the DaySales of one period. It is immutable.
type salesPeriod struct {
	first  cell.Day
	stores [PeriodDays]Bitmap
}

// salesDays ascends. Successors share the periods that have not changed.
type salesDays []*salesPeriod

func (s salesDays) findPeriod(day cell.Day) (index int, found bool) {
	return slices.BinarySearchFunc(s, getPeriodStart(day), func(p *salesPeriod, first cell.Day) int {
		return cmp.Compare(p.first, first)
	})
}

func (s salesDays) getStores(day cell.Day) Bitmap {
	if index, found := s.findPeriod(day); found && day >= 0 {
		return s[index].stores[day-s[index].first]
	}
	return nil
}

func (s salesDays) copyWith(changes []DaySales) salesDays {
	if len(changes) > 0 {
		s = slices.Clone(s)
	}
	for _, change := range changes {
		index, found := s.findPeriod(change.Day)
		if found {
			s[index] = new(*s[index])
		} else {
			s = slices.Insert(s, index, &salesPeriod{first: getPeriodStart(change.Day)})
		}
		s[index].stores[change.Day-s[index].first] = change.Stores
	}
	return s
}

func (s salesDays) findFirstSalesDay(store int) cell.Day {
	for _, p := range s {
		if index := slices.IndexFunc(p.stores[:], func(stores Bitmap) bool { return stores.Contains(store) }); index >= 0 {
			return p.first + cell.Day(index)
		}
	}
	return endOfDays
}

// findFirstDifference returns the first day on which other has other stores, or endOfDays.
func (s salesDays) findFirstDifference(other salesDays) cell.Day {
	for ; len(s) > 0 && len(other) > 0 && s[0].first == other[0].first; s, other = s[1:], other[1:] {
		for index := 0; index < PeriodDays && s[0] != other[0]; index++ {
			if !slices.Equal(s[0].stores[index], other[0].stores[index]) {
				return s[0].first + cell.Day(index)
			}
		}
	}
	first := endOfDays
	for _, rest := range [...]salesDays{s, other} {
		if len(rest) > 0 {
			first = min(first, rest[0].first)
		}
	}
	return first
}

// pairedStore is one store of a PairingState. runs is nil while the schema lacks the store.
type pairedStore struct {
	StoreSummary
	runs []stateRun
}

// PairingState pairs the store-days of a shard on a node that has none of its cells, by the rules of a Snapshot. It is
// immutable.
type PairingState struct {
	// snapshot has states and sales, and no cells.
	snapshot *Snapshot
	stores   []*pairedStore
	cache    *comparisonCache
}

// GetSchema returns the schema of the last Advance.
func (p *PairingState) GetSchema() *Schema { return p.snapshot.Schema }

// GetSalesStores returns DaySales.Stores of day. The caller must not modify it. p may be nil.
func (p *PairingState) GetSalesStores(day cell.Day) Bitmap {
	if p == nil {
		return nil
	}
	return p.snapshot.sales.getStores(day)
}

// Advance returns the state under schema in which summaries and sales have replaced their predecessors. A nil p has
// neither. schema may lack some of the stores. Its cost follows the changes, unless schema is a new one.
func (p *PairingState) Advance(schema *Schema, summaries []StoreSummary, sales []DaySales) *PairingState {
	if p == nil {
		empty := &Snapshot{states: timeline{starts: []cell.Day{0}, states: []*dayStates{{}}}}
		p = &PairingState{snapshot: empty, cache: &comparisonCache{}}
	}
	old := p.snapshot
	if old.Schema == schema && len(summaries)+len(sales) == 0 {
		return p
	}
	s := &Snapshot{
		Cells: &storage.ShardSnapshot{}, Schema: schema, states: old.states.clone(), sales: old.sales.copyWith(sales),
	}
	next := &PairingState{s, slices.Clone(p.stores), p.cache}
	for _, summary := range summaries {
		next.replaceStore(summary)
	}
	if old.Schema != schema {
		s.states.storeGroups = groupStores(schema)
		for store := range max(len(next.stores), len(schema.Stores)) {
			next.replaceStore(next.getStore(store).StoreSummary)
		}
	}
	s.finishChanges(0)
	return next
}

func (p *PairingState) getStore(store int) pairedStore {
	if store < len(p.stores) && p.stores[store] != nil {
		return *p.stores[store]
	}
	return pairedStore{StoreSummary: StoreSummary{StoreIndex: store}}
}

// replaceStore changes a state that is not published yet.
func (p *PairingState) replaceStore(summary StoreSummary) {
	s, store, next := p.snapshot, summary.StoreIndex, &pairedStore{StoreSummary: summary}
	if store < len(s.Schema.Stores) {
		history := s.Schema.newStoreHistory(store, summary.Summary, s.sales.findFirstSalesDay)
		if days := summary.Conflict; days != nil && history.summary != nil {
			history.addGap(&wire.Gap{First: int32(days.First), Last: int32(days.Last), Reason: wire.Gap_SECOND_GATEWAY})
		}
		next.runs = history.listRuns()
	}
	getRuns := func(runs []stateRun) []stateRun {
		if runs == nil {
			return []stateRun{{}}
		}
		return runs
	}
	s.states.replaceRuns(store, getRuns(p.getStore(store).runs), getRuns(next.runs))
	p.stores = append(p.stores, make([]*pairedStore, max(0, store+1-len(p.stores)))...)
	p.stores[store] = next
}

// IterateUnfinishedDays yields each day of which only some hours are known, with some of those stores.
func (p *PairingState) IterateUnfinishedDays(yield func(cell.Day, Bitmap) bool) {
	t := &p.snapshot.states
	for entry := 0; entry+1 < len(t.starts); entry++ {
		for _, group := range t.states[entry].unfinished {
			for day := t.starts[entry]; day < t.starts[entry+1]; day++ {
				if !yield(day, group.stores) {
					return
				}
			}
		}
	}
}

const (
	// maxCachedComparisonDays bounds the days of all comparisons that a shard caches, at 1.5 bytes for each store. The
	// presets have about 2,100.
	maxCachedComparisonDays = 2600
	// maxRepeatedDays is the number of days after a change that are paired for each state, before all are cached again.
	maxRepeatedDays = PeriodDays
)

// comparisonCache holds comparisons of a PairingState and its successors, the most recently used first.
type comparisonCache struct {
	mutex   sync.Mutex
	entries []*cachedComparison
}

// cachedComparison holds the comparisons of one offset. last is that of lastOrigin, and takes from whole, which is that
// of wholeOrigin, the days before the first on which the two snapshots differ.
type cachedComparison struct {
	whole, last             *Comparison
	wholeOrigin, lastOrigin *Snapshot
}

func (c *Comparison) hasDays(days cell.DayRange) bool {
	return c.Days.First <= days.First && days.Last <= c.Days.Last
}

// Compare is Snapshot.Compare after Snapshot.CopyAtTimes.
func (p *PairingState) Compare(days cell.DayRange, offset cell.Day, chainTime, overdueThrough int64) *Comparison {
	s, cache := p.snapshot.CopyAtTimes(chainTime, overdueThrough), p.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	index := slices.IndexFunc(cache.entries, func(e *cachedComparison) bool { return e.whole.Offset == offset })
	if index < 0 {
		index, cache.entries = len(cache.entries), append(cache.entries, &cachedComparison{})
	}
	entry := cache.entries[index]
	copy(cache.entries[1:], cache.entries[:index])
	cache.entries[0] = entry
	if entry.lastOrigin != s || !entry.last.hasDays(days) {
		entry.update(s, days, offset)
		dayCount := 0
		cache.entries = slices.DeleteFunc(cache.entries, func(e *cachedComparison) bool {
			dayCount += e.whole.Days.CountDays() + maxRepeatedDays
			return e != entry && dayCount > maxCachedComparisonDays
		})
	}
	return entry.last
}

// update makes e.last a comparison of s that has days. Without periods, no build fails.
func (e *cachedComparison) update(s *Snapshot, days cell.DayRange, offset cell.Day) {
	withPrefix := *s
	if old := e.wholeOrigin; old != nil {
		union := cell.DayRange{First: min(days.First, e.last.Days.First), Last: max(days.Last, e.last.Days.Last)}
		if union.CountDays() <= maxCachedComparisonDays/3 {
			days = union
		}
		if old.Schema == s.Schema && old.firstHourlyDay == s.firstHourlyDay && e.whole.Days.First <= days.First {
			withPrefix.preparedEnd = min(
				old.states.findFirstChange(&s.states), old.sales.findFirstDifference(s.sales), e.whole.Days.Last+1)
		}
	}
	e.lastOrigin = s
	if withPrefix.preparedEnd > max(days.First, days.Last-maxRepeatedDays) {
		e.last, _ = withPrefix.buildComparison(days, offset, e.whole, nil)
		return
	}
	e.last, _ = s.buildComparison(days, offset, nil, nil)
	e.whole, e.wholeOrigin = e.last, s
}

// AddPairCounts is Reader.Add for a source of the kind CountedPairs, whose comparison is a result of Compare.
func (p *PairingState) AddPairCounts(r *Reader, output *Vector, source Source, stores Bitmap, axis Axis) error {
	r.Snapshot = p.snapshot
	return r.Add(output, source, stores, p.snapshot.Schema.Columns.GetCountColumns(), axis)
}

// SelectSlots returns the slots that a kind with cells has of the pair of a store on laterDay. c may be nil for
// Everything.
func (c *Comparison) SelectSlots(kind Kind, laterDay cell.Day, store int) block.SlotSet {
	if kind == Everything {
		return block.AllSlots
	}
	return c.getPair(laterDay, store).selectSlots(kind)
}

// HasUnfinishedPairs reports whether one of days has a pair of which only some hours are known.
func (c *Comparison) HasUnfinishedPairs(days cell.DayRange) bool {
	for day := min(days.Last, c.unfinishedDays.Last); day >= max(days.First, c.unfinishedDays.First); day-- {
		if len(c.getUnfinished(day)) > 0 {
			return true
		}
	}
	return false
}

// VisitUnfinishedPairs calls visit with the slots that kind has of those pairs of stores on days of which only some
// hours are known. During each call, buffer, which is as long as stores, has the stores with those slots.
func (c *Comparison) VisitUnfinishedPairs(
	kind Kind, days cell.DayRange, stores, buffer Bitmap, visit func(laterDay cell.Day, slots block.SlotSet),
) {
	for day := max(days.First, c.unfinishedDays.First); day <= min(days.Last, c.unfinishedDays.Last); day++ {
		for _, group := range c.getUnfinished(day) {
			pairedSlots := pairState{group.slots, true}.selectSlots(kind)
			otherSlots := pairState{group.slots, false}.selectSlots(kind)
			buffer.setIntersection(stores, group.stores)
			switch paired := c.getStores(day, PairedHours); { // A kind has the same slots of both, or of only one.
			case pairedSlots == 0:
				buffer.setDifference(buffer, paired)
			case otherSlots == 0:
				buffer.setIntersection(buffer, paired)
			}
			if !buffer.isEmpty() {
				visit(day, pairedSlots|otherSlots)
			}
		}
	}
}

// VisitLeftOutRuns calls visit with each run of days, within days, on which kind has the whole pair of one of stores.
// kind is Missing or Unpaired.
func (c *Comparison) VisitLeftOutRuns(
	kind Kind, days cell.DayRange, stores Bitmap, visit func(store int, laterDays cell.DayRange),
) {
	bitmap := unpairedStores
	if kind == Missing {
		bitmap = missingStores
	}
	for word, members := range stores[:min(len(stores), c.wordCount)] {
		if members == 0 {
			continue
		}
		var starts [64]cell.Day
		var previous uint64
		switchRuns := func(day cell.Day, current uint64) {
			for bit := range (Bitmap{previous ^ current}).IterateStores {
				if previous>>bit&1 != 0 {
					visit(64*word+bit, cell.DayRange{First: starts[bit], Last: day - 1})
				}
				starts[bit] = day
			}
			previous = current
		}
		for _, part := range c.splitDays(days) {
			words := c.getFrom(part.First, bitmap)
			for day, index := part.First, word; day <= part.Last; day, index = day+1, index+c.wordCount {
				if words[index]&members != previous {
					switchRuns(day, words[index]&members)
				}
			}
		}
		switchRuns(days.Last+1, 0)
	}
}
