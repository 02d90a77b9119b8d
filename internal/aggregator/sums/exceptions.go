package sums

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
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
	// rows has the store-day of each lane, ascending, and dayStarts the first lane of each day.
	rows      []storeDay
	dayStarts [PeriodDays + 1]int
	// groups lists the sets of lanes that have a row with their sum.
	groups []exceptionLanes
	// pages holds the groups by row, and then each page of lanes by column.
	pages pageArray
}

type storeDay struct {
	day   uint8
	store uint16
}

func (x *exceptionIndex) getColumnsPage(columns *Columns, page int) int {
	return len(x.groups)*countPages(columns.getCount()) + page*columns.getCount()
}

// selectDays returns the lanes of the days from first to last of the period.
func (x *exceptionIndex) selectDays(first, last int) (lanes exceptionLanes) {
	for page := range lanes {
		getMask := func(end int) uint64 { return 1<<min(64, max(0, end-64*page)) - 1 }
		lanes[page] = getMask(x.dayStarts[last+1]) &^ getMask(x.dayStarts[first])
	}
	return lanes
}

// exceptionSelection is the part of one kind and side of a Comparison that one period's index has.
type exceptionSelection struct {
	index *exceptionIndex
	lanes exceptionLanes
	// days has those on which the base has no other row of the selection.
	days daySet
}

// selectExceptions returns what the index of a period has of the whole days of source.
func selectExceptions(p *period, b *base, source *Source) (selection exceptionSelection) {
	c, shift, x := source.Comparison, source.getShift(), b.exceptions.Load()
	if x == nil {
		return selection
	}
	selection.index = x
	for index := range PeriodDays {
		day := p.first + cell.Day(index) + shift
		if !c.Days.Contains(day) || len(c.partial[day-c.Days.First]) > 0 {
			continue
		}
		stores, lanes, count := c.getLeftOut(day, source.Kind), selection.lanes, 0
		for word, members := range stores {
			count += bits.OnesCount64(members & b.DayStores[index].getWord(word))
		}
		for lane := x.dayStarts[index]; lane < x.dayStarts[index+1] && count > 0; lane++ {
			if stores.Contains(int(x.rows[lane].store)) {
				lanes[lane/64] |= 1 << (lane % 64)
				count--
			}
		}
		if count == 0 {
			selection.lanes, selection.days = lanes, selection.days|1<<index
		}
	}
	return selection
}

// addExceptions adds those of lanes that are in the read's stores. The period starts at day firstDay of the source.
func (r *Reader) addExceptions(x *exceptionIndex, lanes exceptionLanes, firstDay cell.Day, sign int64) {
	for lane := range Bitmap(lanes[:]).IterateStores {
		if !r.stores.Contains(int(x.rows[lane].store)) {
			lanes[lane/64] &^= 1 << (lane % 64)
		}
	}
	rowCount := Bitmap(lanes[:]).Count()
	if rowCount == 0 {
		return
	}
	group := -1
	for index := 0; index < len(x.groups) && r.axis == NoAxis; index++ {
		count := 1
		for page, members := range &x.groups[index] {
			count += bits.OnesCount64(members ^ lanes[page])
		}
		if count < rowCount {
			group, rowCount = index, count
		}
	}
	b := r.base
	plan, pageCount := r.getPlan(b.Columns), countPages(len(x.rows))
	getFirstIndex := func(lane int) int {
		return r.getFirstIndex(r.getDayLane(firstDay+cell.Day(x.rows[lane].day)), int(x.rows[lane].store))
	}
	if rowCount*len(plan.pages) > len(plan.terms)*pageCount {
		for page := range pageCount {
			var firstIndexes [pageLanes]int32
			for lane := range (Bitmap{lanes[page]}).IterateStores {
				firstIndexes[lane] = int32(getFirstIndex(64*page + lane))
			}
			targets := laneTargets{added: lanes[page], firstIndexes: &firstIndexes}
			r.addColumns(&x.pages, []signedPage{{x.getColumnsPage(b.Columns, page), sign}}, plan, &targets)
		}
		return
	}
	var summed exceptionLanes
	if group >= 0 {
		summed = x.groups[group]
		r.queueRow(&x.pages, group*countPages(b.Columns.getCount()), plan, 0, sign)
	}
	for page := range pageCount {
		for bit := range (Bitmap{lanes[page] ^ summed[page]}).IterateStores {
			row := x.rows[64*page+bit]
			firstPage := b.getRowPage(b.Tables[row.day], b.countSets()+int(row.store))
			r.queueRow(&b.pages, firstPage, plan, getFirstIndex(64*page+bit), sign*(1-2*int64(summed[page]>>bit&1)))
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
		x, old := planExceptions(p, b, sources), b.exceptions.Load()
		if old != nil && slices.Equal(old.rows, x.rows) && slices.Equal(old.groups, x.groups) {
			continue
		}
		r.period, r.base = p, b
		if vfs.CatchFault(func() error { r.fillExceptions(x); return nil }) != nil {
			return s.shard.reportDamage(p)
		}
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

// planExceptions returns an index without its pages. It skips the sources that no longer fit.
func planExceptions(p *period, b *base, sources []Source) *exceptionIndex {
	compareRows := func(a, b storeDay) int { return cmp.Or(cmp.Compare(a.day, b.day), cmp.Compare(a.store, b.store)) }
	x := &exceptionIndex{}
	var groups [][]storeDay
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
		all := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(x.rows, rows)), compareRows))
		if len(all) > maxExceptionPages*pageLanes {
			continue
		}
		x.rows, groups = all, append(groups, rows)
		for _, class := range b.Classes {
			isOutside := func(row storeDay) bool { return !class.Contains(int(row.store)) }
			groups = append(groups, slices.DeleteFunc(slices.Clone(rows), isOutside))
		}
	}
	for index := range x.dayStarts {
		x.dayStarts[index], _ = slices.BinarySearchFunc(x.rows, storeDay{day: uint8(index)}, compareRows)
	}
	for _, rows := range groups {
		var lanes exceptionLanes
		for _, row := range rows {
			lane, _ := slices.BinarySearchFunc(x.rows, row, compareRows)
			lanes[lane/64] |= 1 << (lane % 64)
		}
		if len(rows) > 2 && !slices.Contains(x.groups, lanes) {
			x.groups = append(x.groups, lanes)
		}
	}
	return x
}

// fillExceptions encodes the pages of x from r.base.
func (r *Reader) fillExceptions(x *exceptionIndex) {
	b := r.base
	list := b.Columns.listAll()
	var rows, staging Vector
	rows.Reset(block.AllMeasures, len(x.rows)*list.Width)
	r.startRead(&rows, nil, list, NoAxis)
	for lane, row := range x.rows {
		firstPage := b.getRowPage(b.Tables[row.day], b.countSets()+int(row.store))
		r.queueRow(&b.pages, firstPage, r.getPlan(b.Columns), lane*list.Width, 1)
	}
	r.flushQueue()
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
	for first := 0; first < len(x.rows); first += pageLanes {
		staging.Reset(block.AllMeasures, pageLanes)
		for column := range b.Columns.getCount() {
			for measure, sums := range &staging.Sums {
				for lane := range min(pageLanes, len(x.rows)-first) {
					sums[lane] = rows.Sums[measure][(first+lane)*list.Width+column]
				}
			}
			encoder.addPage(&staging, 0)
		}
	}
	x.pages = encoder.copyArray()
}
