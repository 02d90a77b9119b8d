package sums

import (
	"math/bits"

	"github.com/storesum/storesum/internal/cell"
)

// A comparison leaves out a store-day or two of each shard and day, and subtracting a year of those from a base takes a
// row for each. An exceptionIndex copies the rows that one side of a usual comparison leaves out of one base, by column
// and summed. It is only another layout of some rows, so it cannot be outdated: a read takes what it has, and finds the
// rest in the base.
const (
	// maxExceptionsPerDay separates exceptions from outages and holidays, which the sets' rows serve better.
	maxExceptionsPerDay = 12
	maxExceptionPages   = 4
)

// exceptionLanes is a set of an exceptionIndex's lanes.
type exceptionLanes [maxExceptionPages]uint64

// comparedSide identifies the later or the earlier days of the comparisons with one offset.
type comparedSide struct {
	offset    cell.Day
	isEarlier bool
}

// exceptionIndex is immutable.
type exceptionIndex struct {
	side comparedSide
	// words has wordCount elements for each day. Lanes ascend by day and then by store.
	words     []exceptionWord
	wordCount int
	dayStarts [PeriodDays]uint16
	// pages holds the groups by row, and then each page of lanes by column.
	pages pageArray
	// groups lists the sets of lanes that have a row with their sum.
	groups []exceptionLanes
	// laneDays and laneStores hold the day and the store of each lane, by page.
	laneDays, laneStores []lanePositions
}

// exceptionWord divides one word of a day's baseHeader.DayStores into the stores with a lane and the others.
type exceptionWord struct{ indexed, others uint64 }

// findExceptions returns the index for the side of source, or nil.
func (b *base) findExceptions(source *Source) *exceptionIndex {
	if indexes := b.exceptions.Load(); indexes != nil {
		for position := range *indexes {
			if x := &(*indexes)[position]; x.side == (comparedSide{source.Comparison.Offset, source.IsEarlier}) {
				return x
			}
		}
	}
	return nil
}

func (x *exceptionIndex) getColumnsPage(columns *Columns, page int) int {
	return len(x.groups)*countPages(columns.GetCount()) + page*columns.GetCount()
}

func (x *exceptionIndex) getWords(day int) []exceptionWord {
	return x.words[day*x.wordCount:][:x.wordCount]
}

// addLanes adds the lanes of those stores that are in both left and right, and have one on day. Both are at least as
// long as the index's words.
func (x *exceptionIndex) addLanes(lanes *exceptionLanes, day int, left, right Bitmap) {
	firstLane := int(x.dayStarts[day])
	for index, word := range x.getWords(day) {
		for members := left[index] & right[index] & word.indexed; members != 0; members &= members - 1 {
			lane := firstLane + bits.OnesCount64(word.indexed&(members&-members-1))
			lanes[lane/64%maxExceptionPages] |= 1 << (lane % 64)
		}
		firstLane += bits.OnesCount64(word.indexed)
	}
}

// takeDays adds to lanes each of days on which the index has every row of source for stores. It returns the other days.
// The period starts at the comparison's day first.
func (x *exceptionIndex) takeDays(
	lanes *exceptionLanes, source *Source, stores Bitmap, first cell.Day, days daySet,
) daySet {
	c := source.Comparison
	for remaining := days; remaining != 0; remaining &= remaining - 1 {
		index := remaining.getFirst()
		day := first + cell.Day(index)
		if len(c.getUnfinished(day)) > 0 {
			continue
		}
		var indexed, others uint64
		leftOut := c.getLeftOut(day, source.Kind)
		for position, word := range x.getWords(index) {
			members := leftOut[position] & stores[position]
			indexed, others = indexed|members&word.indexed, others|members&word.others
		}
		if others == 0 {
			days &^= 1 << index
		}
		if others == 0 && indexed != 0 {
			x.addLanes(lanes, index, leftOut, stores)
		}
	}
	return days
}

// takeStores moves the single stores of c that have a lane on day to the lanes that are added and subtracted.
func (x *exceptionIndex) takeStores(lanes *[2]exceptionLanes, day int, c *cover) {
	for side, stores := range [...]Bitmap{c.added, c.subtracted} {
		x.addLanes(&lanes[side], day, stores, stores)
		for index, word := range x.getWords(day) {
			stores[index] &^= word.indexed
		}
	}
}

// addExceptions adds lanes of an index of r.base. The period starts at day firstDay of the source.
func (r *Reader) addExceptions(x *exceptionIndex, lanes *exceptionLanes, firstDay cell.Day, sign int64) {
	if *lanes == (exceptionLanes{}) {
		return
	}
	b, group, rowCount := r.base, -1, Bitmap(lanes[:]).Count()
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
		r.queueRow(&x.pages, group*countPages(b.Columns.GetCount()), plan, 0, sign)
	}
	for page := range x.laneDays {
		targets := getTargets(page)
		for lane := range (Bitmap{lanes[page] ^ summed[page]}).IterateStores {
			pages, firstPage := b.locateStoreRow(b.Tables[x.laneDays[page][lane]], int(x.laneStores[page][lane]))
			r.queueRow(pages, firstPage, plan, targets.getFirstIndex(lane), sign*(1-2*int64(summed[page]>>lane&1)))
		}
	}
}
