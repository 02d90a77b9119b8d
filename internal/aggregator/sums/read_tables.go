package sums

import (
	"math/bits"
)

type signedTable struct {
	table
	sign int64
}

// addStoreRows adds the single stores of c in each of tables, by row or by column, whichever reads fewer pages.
func (r *Reader) addStoreRows(tables []signedTable, c *cover, lane int) {
	storeCount := c.added.Count() + c.subtracted.Count()
	if storeCount == 0 || len(tables) == 0 || !tables[0].IsStored {
		return
	}
	b := r.base
	plan, firstRow := r.getPlan(b.Columns), b.countSets()
	if storeCount*len(plan.pages) > len(plan.terms)*len(c.added) {
		r.addStoreColumns(tables, plan, c, lane)
		return
	}
	for _, t := range tables {
		for store := range c.added.IterateStores {
			r.queueRow(&b.pages, b.getRowPage(t.table, firstRow+store), plan, r.getFirstIndex(lane, store), t.sign)
		}
		for store := range c.subtracted.IterateStores {
			r.queueRow(&b.pages, b.getRowPage(t.table, firstRow+store), plan, r.getFirstIndex(lane, store), -t.sign)
		}
	}
}

// addStoreColumns adds the single stores of c from the pages by column, each of which has one word of a Bitmap.
func (r *Reader) addStoreColumns(tables []signedTable, plan *readPlan, c *cover, lane int) {
	b := r.base
	var buffer [PeriodDays]signedPage
	wordCount := min(len(c.added), countPages(b.StoreCount))
	for position, term := range plan.terms {
		// The pages of one column are adjacent. The next column's load while this one's are decoded.
		for _, next := range plan.terms[position+min(position, 1) : min(position+2, len(plan.terms))] {
			for _, t := range tables {
				b.pages.prefetchPages(b.getColumnPage(t.table, next.stored), wordCount)
			}
		}
		for word := range wordCount {
			lanes := laneTargets{added: c.added[word], subtracted: c.subtracted[word], first: r.getFirstIndex(lane, 64*word)}
			if r.axis == ByStore {
				lanes.stride = r.columns.Width
			}
			pages := buffer[:0]
			for _, t := range tables {
				pages = append(pages, signedPage{b.getColumnPage(t.table, term.stored) + word, t.sign})
			}
			r.addColumnPages(&b.pages, pages, term, &lanes)
		}
	}
}

// laneTargets says which lanes of a page by column are added and subtracted, and where in the output their rows start.
type laneTargets struct {
	added, subtracted uint64
	// Lane l goes to first + l*stride, or to firstIndexes[l] if that is not nil.
	first, stride int
	firstIndexes  *[pageLanes]int32
}

func (t *laneTargets) getFirstIndex(lane int) int {
	if t.firstIndexes != nil {
		return int(t.firstIndexes[lane&(pageLanes-1)])
	}
	return t.first + lane*t.stride
}

type signedPage struct {
	index int
	sign  int64
}

// addColumns adds lanes of each of plan's columns, in pages that are one to a column from each of firstPages on.
func (r *Reader) addColumns(array *pageArray, firstPages []signedPage, plan *readPlan, lanes *laneTargets) {
	var buffer [PeriodDays]signedPage
	for _, term := range plan.terms {
		pages := buffer[:0]
		for _, first := range firstPages {
			pages = append(pages, signedPage{first.index + int(term.stored), first.sign})
		}
		r.addColumnPages(array, pages, term, lanes)
	}
}

// addColumnPages adds lanes of the sum of pages, which hold the column of term.
func (r *Reader) addColumnPages(array *pageArray, pages []signedPage, term columnTerm, lanes *laneTargets) {
	selected := lanes.added | lanes.subtracted
	if selected == 0 {
		return
	}
	var buffer [PeriodDays]page
	contents := r.readPages(buffer[:0], array, pages)
	if bits.OnesCount64(selected) <= maxSingleLanes {
		for ; selected != 0; selected &= selected - 1 {
			lane := bits.TrailingZeros64(selected)
			index, sign := lanes.getFirstIndex(lane)+int(term.index), int64(term.sign)*(1-2*int64(lanes.subtracted>>lane&1))
			for position, content := range contents {
				content.addLane(r.output, index, lane, term.omitted, sign*pages[position].sign)
			}
		}
		return
	}
	r.scratch.Reset(r.output.set, pageLanes)
	for position, content := range contents {
		content.addLanes(&r.scratch, 0, int64(term.sign)*pages[position].sign)
	}
	for _, measure := range r.output.measures {
		if !term.omitted.Has(measure) {
			lanes.scatter(r.output.Sums[measure][term.index:], (*[pageLanes]int64)(r.scratch.Sums[measure]))
		}
	}
}

// maxSingleLanes is the number of a page's lanes up to which decoding each is faster than decoding all.
const maxSingleLanes = 3

func (t *laneTargets) scatter(output []int64, values *[pageLanes]int64) {
	if t.stride == 0 && t.firstIndexes == nil {
		output[t.first] += sumLanes(values, t.added) - sumLanes(values, t.subtracted)
		return
	}
	for lanes := t.added; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) & (pageLanes - 1)
		output[t.getFirstIndex(lane)] += values[lane]
	}
	for lanes := t.subtracted; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) & (pageLanes - 1)
		output[t.getFirstIndex(lane)] -= values[lane]
	}
}

func sumLanes(values *[pageLanes]int64, selected uint64) (sum int64) {
	for ; selected != 0; selected &= selected - 1 {
		sum += values[bits.TrailingZeros64(selected)&(pageLanes-1)]
	}
	return sum
}
