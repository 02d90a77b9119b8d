package sums

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// A comparison leaves out a store-day or two of each shard and day, and subtracting a year of those from a base takes a
// cache miss for each. An exceptionIndex copies the rows that the usual comparisons leave out of one base, by column
// and summed. It is only another layout of some rows, so it cannot be outdated: a read takes what it has, and finds the
// rest in the base.
const (
	// maxExceptionsPerDay separates exceptions from outages and holidays, which the sets' rows serve better.
	maxExceptionsPerDay = 12
	maxExceptionPages   = 4
)

// exceptionLanes is a set of an exceptionIndex's lanes.
type exceptionLanes [maxExceptionPages]uint64

// exceptionIndex is immutable.
type exceptionIndex struct {
	// stores has, for each day, wordCount words with the stores that have a lane. Lanes ascend by day and then by store.
	stores    Bitmap
	wordCount int
	dayStarts [PeriodDays]uint16
	// pages holds the groups by row, and then each page of lanes by column.
	pages pageArray
	// groups lists the sets of lanes that have a row with their sum.
	groups []exceptionLanes
	// laneDays and laneStores hold the day and the store of each lane, by page.
	laneDays, laneStores []lanePositions
}

type storeDay struct {
	day   uint8
	store uint16
}

func compareRows(a, b storeDay) int {
	return cmp.Or(cmp.Compare(a.day, b.day), cmp.Compare(a.store, b.store))
}

func (x *exceptionIndex) getColumnsPage(columns *Columns, page int) int {
	return len(x.groups)*countPages(columns.getCount()) + page*columns.getCount()
}

func (x *exceptionIndex) getStores(day int) Bitmap { return x.stores[day*x.wordCount:][:x.wordCount] }

// moveStores moves those of one day's stores that have a lane from stores to lanes.
func (x *exceptionIndex) moveStores(lanes *exceptionLanes, day int, stores Bitmap) {
	firstLane := int(x.dayStarts[day])
	for word, indexed := range x.getStores(day)[:min(x.wordCount, len(stores))] {
		for members := stores[word] & indexed; members != 0; members &= members - 1 {
			lane := firstLane + bits.OnesCount64(indexed&(members&-members-1))
			lanes[lane/64] |= 1 << (lane % 64)
		}
		stores[word] &^= indexed
		firstLane += bits.OnesCount64(indexed)
	}
}

// takeAll moves stores to lanes if x, which may be nil, has all of them.
func (x *exceptionIndex) takeAll(lanes *exceptionLanes, day int, stores Bitmap) (isTaken bool) {
	if x == nil || !x.getStores(day).includes(stores) {
		return false
	}
	x.moveStores(lanes, day, stores)
	return true
}

// addExceptions adds lanes of the index of r.base. The period starts at day firstDay of the source.
func (r *Reader) addExceptions(x *exceptionIndex, lanes exceptionLanes, firstDay cell.Day, sign int64) {
	rowCount := Bitmap(lanes[:]).Count()
	if rowCount == 0 {
		return
	}
	b, group := r.base, -1
	for index := 0; index < len(x.groups) && r.axis == NoAxis && rowCount > 1; index++ {
		count := 1
		for page, members := range &x.groups[index] {
			count += bits.OnesCount64(members ^ lanes[page])
		}
		if count < rowCount {
			group, rowCount = index, count
		}
	}
	plan, width := r.getPlan(b.Columns), r.columns.Width
	getTargets := func(page int) laneTargets {
		if r.axis == ByStore {
			return laneTargets{lanes[page], 0, 0, width, &x.laneStores[page]}
		}
		return laneTargets{lanes[page], 0, r.getDayLane(firstDay) * width, r.getDayLane(1) * width, &x.laneDays[page]}
	}
	if rowCount*len(plan.pages) > len(plan.terms)*len(x.laneDays) {
		for page := range x.laneDays {
			targets := getTargets(page)
			r.queueColumns(&x.pages, []signedPage{{x.getColumnsPage(b.Columns, page), sign}}, plan, &targets)
		}
		return
	}
	var summed exceptionLanes
	if group >= 0 {
		summed = x.groups[group]
		r.queueRow(&x.pages, group*countPages(b.Columns.getCount()), plan, 0, sign)
	}
	for page := range x.laneDays {
		targets := getTargets(page)
		for lane := range (Bitmap{lanes[page] ^ summed[page]}).IterateStores {
			firstPage := b.getRowPage(b.Tables[x.laneDays[page][lane]], b.countSets()+int(x.laneStores[page][lane]))
			r.queueRow(&b.pages, firstPage, plan, targets.getFirstIndex(lane), sign*(1-2*int64(summed[page]>>lane&1)))
		}
	}
}

// IndexExceptions gives each built base an index for the comparisons of days, by offset. No read depends on it, and no
// read changes it.
func (s *Snapshot) IndexExceptions(days map[cell.Day]cell.DayRange) error {
	var sources []Source
	for _, offset := range slices.Sorted(maps.Keys(days)) {
		c, err := s.Compare(days[offset], offset)
		if err != nil {
			return err
		}
		for _, kind := range [...]Kind{Missing, Unpaired} {
			sources = append(sources, Source{Kind: kind, Comparison: c}, Source{Kind: kind, Comparison: c, IsEarlier: true})
		}
	}
	r := NewReader(nil)
	defer r.Close()
	r.Snapshot = s
	for _, p := range s.periods {
		b := p.base.getIfBuilt()
		if b == nil {
			continue
		}
		rows, groups := planExceptions(p, b, sources)
		x, old := newExceptionIndex(rows, groups, b.StoreCount), b.exceptions.Load()
		if old != nil && slices.Equal(old.stores, x.stores) && slices.Equal(old.groups, x.groups) {
			continue
		}
		r.period, r.base = p, b
		r.fillExceptions(x, rows)
		if r.err != nil {
			return r.err
		}
		b.exceptions.Store(x)
	}
	return nil
}

// NeedsExceptions reports whether a built base has no index of exceptions.
func (s *Snapshot) NeedsExceptions() bool {
	return slices.ContainsFunc(s.periods, func(p *period) bool {
		b := p.base.getIfBuilt()
		return b != nil && b.exceptions.Load() == nil
	})
}

// planExceptions returns the rows of an index, ascending, and those of each group. It skips the sources that no longer
// fit.
func planExceptions(p *period, b *base, sources []Source) (indexed []storeDay, groups [][]storeDay) {
	for _, source := range sources {
		var rows []storeDay
		for index := range PeriodDays {
			day, c := p.first+cell.Day(index)+source.getShift(), source.Comparison
			if !c.Days.Contains(day) || len(c.partial[day-c.Days.First]) > 0 {
				continue
			}
			stores := make(Bitmap, c.wordCount).setIntersection(c.getLeftOut(day, source.Kind), b.DayStores[index])
			if stores.Count() > maxExceptionsPerDay*max(1, c.wordCount/4) {
				continue
			}
			for store := range stores.IterateStores {
				rows = append(rows, storeDay{uint8(index), uint16(store)})
			}
		}
		all := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(indexed, rows)), compareRows))
		if len(all) > maxExceptionPages*pageLanes {
			continue
		}
		indexed, groups = all, append(groups, rows)
		for _, class := range b.Classes {
			isOutside := func(row storeDay) bool { return !class.Contains(int(row.store)) }
			groups = append(groups, slices.DeleteFunc(slices.Clone(rows), isOutside))
		}
	}
	return indexed, groups
}

// newExceptionIndex returns an index without its pages.
func newExceptionIndex(indexed []storeDay, groups [][]storeDay, storeCount int) *exceptionIndex {
	wordCount, pageCount := countWords(storeCount), countPages(len(indexed))
	x := &exceptionIndex{stores: make(Bitmap, PeriodDays*wordCount), wordCount: wordCount}
	x.laneDays, x.laneStores = make([]lanePositions, pageCount), make([]lanePositions, pageCount)
	for lane, row := range slices.Backward(indexed) {
		x.stores.Add(int(row.day)*64*wordCount + int(row.store))
		x.laneDays[lane/pageLanes][lane%pageLanes], x.laneStores[lane/pageLanes][lane%pageLanes] = uint16(row.day), row.store
		x.dayStarts[row.day] = uint16(lane)
	}
	for _, rows := range groups {
		var lanes exceptionLanes
		for _, row := range rows {
			lane, _ := slices.BinarySearchFunc(indexed, row, compareRows)
			lanes[lane/64] |= 1 << (lane % 64)
		}
		if len(rows) > 2 && !slices.Contains(x.groups, lanes) {
			x.groups = append(x.groups, lanes)
		}
	}
	return x
}

// fillExceptions encodes the pages of x from r.base.
func (r *Reader) fillExceptions(x *exceptionIndex, indexed []storeDay) {
	b := r.base
	list := b.Columns.listAll()
	var rows, staging Vector
	rows.Reset(block.AllMeasures, len(indexed)*list.Width)
	r.startRead(&rows, nil, list, NoAxis)
	r.finishRead(func() {
		for lane, row := range indexed {
			firstPage := b.getRowPage(b.Tables[row.day], b.countSets()+int(row.store))
			r.queueRow(&b.pages, firstPage, r.getPlan(b.Columns), lane*list.Width, 1)
		}
	})
	var encoder pageEncoder
	for _, group := range x.groups {
		staging.Reset(block.AllMeasures, list.Width)
		for lane := range Bitmap(group[:]).IterateStores {
			for measure, sums := range &staging.Sums {
				for column, value := range rows.Sums[measure][lane*list.Width:][:list.Width] {
					sums[column] += value
				}
			}
		}
		encoder.addPages(&staging, list.Width)
	}
	for first := 0; first < len(indexed); first += pageLanes {
		staging.Reset(block.AllMeasures, pageLanes)
		for column := range b.Columns.getCount() {
			for measure, sums := range &staging.Sums {
				for lane := range min(pageLanes, len(indexed)-first) {
					sums[lane] = rows.Sums[measure][(first+lane)*list.Width+column]
				}
			}
			encoder.addPage(&staging, 0)
		}
	}
	x.pages = encoder.copyArray()
}
