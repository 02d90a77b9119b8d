package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// indexExceptions gives each built base its index for each of sides.
func (r *Reader) indexExceptions(sides []Source) error {
	for _, r.period = range r.periods {
		r.base = r.period.base.getIfBuilt()
		if r.base == nil {
			continue
		}
		var indexes []exceptionIndex
		for _, source := range sides {
			x, old := planExceptions(r.period, r.base, &source), r.base.findExceptions(&source)
			switch {
			case x == nil:
				continue
			case old != nil && slices.Equal(old.words, x.words) && slices.Equal(old.groups, x.groups):
				x = old
			default:
				r.fillExceptions(x)
			}
			if r.err != nil {
				return r.err
			}
			indexes = append(indexes, *x)
		}
		r.base.exceptions.Store(&indexes)
	}
	return nil
}

// planExceptions returns an index without its pages, or nil if the side of source has no day in the period.
func planExceptions(p *period, b *base, source *Source) *exceptionIndex {
	c, first, wordCount := source.Comparison, p.first+source.getShift(), countWords(b.StoreCount)
	if first > c.Days.Last || first+PeriodDays <= c.Days.First {
		return nil
	}
	x := &exceptionIndex{side: comparedSide{c.Offset, source.IsEarlier}, wordCount: wordCount}
	// groups holds the lanes of each kind in the whole shard, and in each class.
	var groups [2][1 + MaxClasses]exceptionLanes
	laneCount := 0
	for index := range PeriodDays {
		day, indexed := first+cell.Day(index), make(Bitmap, wordCount)
		for kind := Missing; kind <= Unpaired && c.Days.Contains(day); kind++ {
			stores := make(Bitmap, wordCount).setIntersection(c.getLeftOut(day, kind), b.DayStores[index])
			isFitting := laneCount+indexed.Count()+stores.Count() <= maxExceptionPages*pageLanes
			if isFitting && stores.Count() <= maxExceptionsPerDay*max(1, wordCount/4) {
				indexed.addAll(stores)
			}
		}
		x.dayStarts[index] = uint16(laneCount)
		for word, members := range indexed {
			x.words = append(x.words, exceptionWord{members, b.DayStores[index].getWord(word) &^ members})
		}
		for store := range indexed.IterateStores {
			page, lane := laneCount/pageLanes, laneCount%pageLanes
			if lane == 0 {
				x.laneDays, x.laneStores = append(x.laneDays, lanePositions{}), append(x.laneStores, lanePositions{})
			}
			x.laneDays[page][lane], x.laneStores[page][lane] = uint16(index), uint16(store)
			sets := &groups[0]
			if c.getLeftOut(day, Unpaired).Contains(store) {
				sets = &groups[1]
			}
			sets[0][page] |= 1 << lane
			sets[findSet(b.Classes, store)][page] |= 1 << lane
			laneCount++
		}
	}
	for _, lanes := range slices.Concat(groups[0][:1], groups[1][:1], groups[0][1:], groups[1][1:]) {
		if Bitmap(lanes[:]).Count() > 1 && !slices.Contains(x.groups, lanes) {
			x.groups = append(x.groups, lanes)
		}
	}
	return x
}

// fillExceptions encodes the pages of x from r.base.
func (r *Reader) fillExceptions(x *exceptionIndex) {
	b, laneCount := r.base, 0
	for _, word := range x.words {
		laneCount += Bitmap{word.indexed}.Count()
	}
	list := b.Columns.listAll()
	var rows, staging Vector
	rows.Reset(block.AllMeasures, laneCount*list.Width)
	r.startRead(&rows, nil, list, NoAxis)
	r.finishRead(func() {
		for lane := range laneCount {
			day, store := x.laneDays[lane/pageLanes][lane%pageLanes], x.laneStores[lane/pageLanes][lane%pageLanes]
			pages, firstPage := b.locateStoreRow(b.Tables[day], int(store))
			r.queueRow(pages, firstPage, r.getPlan(b.Columns), lane*list.Width, 1)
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
	encoder.addColumnPages(&rows, list, ascendingPositions)
	x.pages = encoder.takeTrustedArray()
}
