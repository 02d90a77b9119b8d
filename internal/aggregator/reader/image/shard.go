package image

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// version is one cut of a shard. Only earlier versions refer to it, so its section lasts as long as a view or a load
// may need to undo or repeat it.
type version struct {
	// section leads to this version. It is nil in the first one.
	section *section
	next    atomic.Pointer[version]
	// pairing is set once the shard's sums have the section. pairingMutex orders its replacements under other schemas.
	pairing      atomic.Pointer[sums.PairingState]
	pairingMutex sync.Mutex
}

// getPairing returns the state of an applied version under schema.
func (v *version) getPairing(schema *sums.Schema) *sums.PairingState {
	if p := v.pairing.Load(); p.GetSchema() == schema {
		return p
	}
	v.pairingMutex.Lock()
	defer v.pairingMutex.Unlock()
	p := v.pairing.Load().Advance(schema, nil, nil)
	v.pairing.Store(p)
	return p
}

// mixedProductCounts is the productCount of sums that are right under no catalog.
const mixedProductCounts = -1

// shardSums holds the sums of a shard at the version applied.
type shardSums struct {
	mutex   sync.RWMutex
	applied *version
	// storeCount and firstHourlyDay are the largest of any shardHeader. Later stores have no cells.
	storeCount     int
	firstHourlyDay cell.Day
	// unavailable is that of the last shardHeader. A view of an earlier cut must not find rows that were loaded since.
	unavailable sums.Bitmap
	// productCount is 0 unless the folded sales are right only under a catalog with that many products.
	productCount int
	// days has at least the days with cells, and dayRange contains them.
	days     sums.Bitmap
	dayRange cell.DayRange
	totals   runningTotals
	hours    map[cell.Day]*hourTable
}

func newShardSums(v *version) *shardSums {
	return &shardSums{applied: v, dayRange: cell.DayRange{First: cell.MaxDay, Last: -1}, hours: map[cell.Day]*hourTable{}}
}

func (s *shardSums) hasDay(day cell.Day) bool { return s.days.Contains(int(day)) }

func (s *shardSums) addDay(day cell.Day) {
	s.days.Add(int(day))
	s.dayRange = cell.DayRange{First: min(s.dayRange.First, day), Last: max(s.dayRange.Last, day)}
}

// fitsSchema reports whether the folded sales are those under schema. The caller holds the mutex.
func (s *shardSums) fitsSchema(schema *sums.Schema) bool {
	return s.productCount == 0 || s.productCount == len(schema.Columns.Products)
}

func (s *shardSums) applyHeader(h *shardHeader) {
	for ; s.storeCount < h.storeCount; s.storeCount++ {
		for _, t := range s.hours {
			t.known.Add(s.storeCount)
		}
	}
	s.firstHourlyDay, s.unavailable = max(s.firstHourlyDay, h.firstHourlyDay), h.unavailable
	if s.productCount != 0 && s.productCount != h.productCount {
		s.productCount = mixedProductCounts
	} else if h.hasUnknownProducts {
		s.productCount = h.productCount
	}
}

// applyThrough applies the sections up to v, unless they have been applied.
func (s *shardSums) applyThrough(v *version) {
	if v.pairing.Load() != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for v.pairing.Load() == nil {
		next, pairing := s.applied.next.Load(), s.applied.pairing.Load()
		s.applyHeader(&next.section.shardHeader)
		for index := range next.section.changes {
			s.applyChange(&next.section.changes[index])
		}
		sales := s.listChangedSales(pairing, next.section.changes)
		s.applied = next
		next.pairing.Store(pairing.Advance(pairing.GetSchema(), next.section.summaries, sales))
	}
}

func (s *shardSums) applyChange(c *change) {
	if !s.hasDay(c.day) { // A new day needs no load, since all of its rows are empty.
		s.addDay(c.day)
		s.hours[c.day] = newHourTable()
		s.hours[c.day].known = sums.AppendFirstIndexes(nil, s.storeCount)
	}
	s.totals.addChange(c, s.storeCount)
	if t := s.hours[c.day]; t != nil {
		t.addChange(c)
	}
}

// hasSales is the rule of sums.DaySales, given the terms of one day.
func hasSales(terms []term, store int) bool {
	return sumTerms(terms, salesMeasure, store) != 0 || sumTerms(terms, footfallMeasure, store) != 0
}

// listChangedSales returns the days on which changes, which are applied, have given a store its first sales or removed
// its last.
func (s *shardSums) listChangedSales(old *sums.PairingState, changes []change) (changed []sums.DaySales) {
	var buffer [4]term
	for index := range changes {
		c, store := &changes[index], int(changes[index].store)
		if c.measure != salesMeasure && c.measure != footfallMeasure {
			continue
		}
		before := old.GetSalesStores(c.day)
		isSet := hasSales(s.totals.listTerms(&buffer, cell.DayRange{First: c.day, Last: c.day}), store)
		if isSet == before.Contains(store) {
			continue
		}
		position := slices.IndexFunc(changed, func(other sums.DaySales) bool { return other.Day == c.day })
		if position < 0 {
			position, changed = len(changed), append(changed, sums.DaySales{Day: c.day, Stores: slices.Clone(before)})
		}
		stores := &changed[position].Stores
		stores.Add(store)
		if !isSet {
			(*stores)[store/64] &^= 1 << (store % 64)
		}
	}
	return changed
}

// listAllSales returns the sales of every day, of sums that are not shared yet.
func (s *shardSums) listAllSales() (sales []sums.DaySales) {
	var buffer [4]term
	for day := range s.days.IterateStores {
		entry := sums.DaySales{Day: cell.Day(day)}
		terms := s.totals.listTerms(&buffer, cell.DayRange{First: entry.Day, Last: entry.Day})
		for store := s.storeCount - 1; store >= 0; store-- {
			if hasSales(terms, store) {
				entry.Stores.Add(store)
			}
		}
		sales = append(sales, entry)
	}
	return sales
}

// visitLaterChanges calls visit with the changes after v that the sums have. The caller holds the mutex.
func (s *shardSums) visitLaterChanges(v *version, visit func(*change)) {
	for v != s.applied {
		v = v.next.Load()
		for index := range v.section.changes {
			visit(&v.section.changes[index])
		}
	}
}
