package sums

import (
	"math/bits"
	"runtime"
)

type signedTable struct {
	table
	sign int64
}

// addTables adds the rows of c in each of tables, which have the same shape.
func (r *Reader) addTables(tables []signedTable, c *cover, lane int) {
	if len(tables) == 0 || tables[0].RowCount == 0 {
		return
	}
	b := r.base
	plan, firstStoreRow := r.getPlan(b.Columns), 1+len(b.Classes)
	for _, t := range tables {
		for sets := c.sets; sets != 0; sets &= sets - 1 {
			r.queueRow(&b.pages, b.getRowPage(t.table, bits.TrailingZeros8(sets), 0), plan, lane*r.columns.Width, t.sign)
		}
	}
	storeCount := c.added.Count() + c.subtracted.Count()
	if storeCount == 0 {
		return
	}
	// A page by column costs about twice one by row, since its lanes are then added one by one.
	if int(tables[0].RowCount) == firstStoreRow || storeCount*len(plan.pages) > 2*len(plan.terms)*len(c.added) {
		r.addColumns(tables, plan, c, lane)
		return
	}
	for _, t := range tables {
		for store := range c.added.IterateStores {
			r.queueRow(&b.pages, b.getRowPage(t.table, firstStoreRow+store, 0), plan, r.getFirstIndex(lane, store), t.sign)
		}
		for store := range c.subtracted.IterateStores {
			r.queueRow(&b.pages, b.getRowPage(t.table, firstStoreRow+store, 0), plan, r.getFirstIndex(lane, store), -t.sign)
		}
	}
}

// addColumns adds the single stores of c from the pages by column. A page has the stores of one word of a Bitmap.
func (r *Reader) addColumns(tables []signedTable, plan *readPlan, c *cover, lane int) {
	b := r.base
	for _, term := range plan.terms {
		for word := range min(len(c.added), countPages(b.StoreCount)) {
			stores := c.added[word] | c.subtracted[word]
			if stores == 0 {
				continue
			}
			getSign := func(bit int) int64 { return int64(term.sign) * (1 - 2*int64(c.subtracted[word]>>bit&1)) }
			if bits.OnesCount64(stores) < minKernelLanes {
				for _, t := range tables {
					content := r.readPage(b.getColumnPage(t.table, term.stored, word))
					for remaining := stores; remaining != 0; remaining &= remaining - 1 {
						bit := bits.TrailingZeros64(remaining)
						index := r.getFirstIndex(lane, pageLanes*word+bit) + int(term.index)
						content.addTerm(r.output, index, bit, term.isMoved, t.sign*getSign(bit))
					}
				}
				continue
			}
			r.scratch.Reset(r.output.set, pageLanes)
			for _, t := range tables {
				r.readPage(b.getColumnPage(t.table, term.stored, word)).addLanes(&r.scratch, 0, t.sign*int64(term.sign))
			}
			r.addScratchLanes(term, r.getFirstIndex(lane, pageLanes*word), c.added[word], c.subtracted[word])
		}
	}
}

// addScratchLanes adds the lanes of scratch that are in added, and subtracts those in subtracted.
func (r *Reader) addScratchLanes(term columnTerm, firstIndex int, added, subtracted uint64) {
	for _, measure := range r.output.measures {
		if term.isMoved && measure == Transactions {
			continue
		}
		lanes, sums := (*[pageLanes]int64)(r.scratch.Sums[measure]), r.output.Sums[measure][firstIndex+int(term.index):]
		if r.axis != ByStore {
			sums[0] += sumLanes(lanes, added) - sumLanes(lanes, subtracted)
			continue
		}
		for remaining, width := added, r.columns.Width; remaining != 0; remaining &= remaining - 1 {
			bit := bits.TrailingZeros64(remaining)
			sums[bit*width] += lanes[bit&(pageLanes-1)]
		}
	}
}

func sumLanes(lanes *[pageLanes]int64, selected uint64) (sum int64) {
	for ; selected != 0; selected &= selected - 1 {
		sum += lanes[bits.TrailingZeros64(selected)&(pageLanes-1)]
	}
	return sum
}

// readPage returns a page of the base, or an empty one after recording its damage.
func (r *Reader) readPage(index int) page {
	return r.verifyPage(&r.base.pages, r.base.pages.findPage(index), index)
}

func (r *Reader) verifyPage(pages *pageArray, data []byte, index int) page {
	content, isValid := pages.verifyPage(data, index)
	if isValid {
		return content
	}
	if r.err == nil {
		r.err = r.shard.reportDamage(r.period)
	}
	return nil
}

// queueLength is about the number of cache misses that a core can have in flight.
const queueLength = 24

// queuedPage is a read of one page by row. Those are scattered, so they are queued and then fetched together.
type queuedPage struct {
	pages             *pageArray
	read              *pageRead
	data              []byte
	index, firstIndex int
	sign              int64
}

func (r *Reader) queueRow(pages *pageArray, firstPage int, plan *readPlan, firstIndex int, sign int64) {
	for position := range plan.pages {
		read := &plan.pages[position]
		r.queue = append(r.queue, queuedPage{pages, read, nil, firstPage + read.page, firstIndex, sign})
	}
	if len(r.queue) >= queueLength {
		r.flushQueue()
	}
}

func (r *Reader) flushQueue() {
	const cacheLineSize = 64
	for position := range r.queue {
		queued := &r.queue[position]
		queued.data = queued.pages.findPage(queued.index)
	}
	var touched byte
	for position := range r.queue {
		for data, offset := r.queue[position].data, 0; offset < len(data); offset += cacheLineSize {
			touched |= data[offset]
		}
	}
	runtime.KeepAlive(touched)
	for position := range r.queue {
		queued := &r.queue[position]
		r.verifyPage(queued.pages, queued.data, queued.index).addColumns(r.output, queued.firstIndex, queued.read, queued.sign)
	}
	r.queue = r.queue[:0]
}

// addColumns adds the part of a row that is in p, which is the page of read.
func (p page) addColumns(output *Vector, firstIndex int, read *pageRead, sign int64) {
	if read.firstIndex >= 0 {
		p.addLanes(output, firstIndex+read.firstIndex, sign)
	}
	for _, term := range read.terms {
		p.addTerm(output, firstIndex+int(term.index), int(term.stored%pageLanes), term.isMoved, sign*int64(term.sign))
	}
}

// addTerm is addLane, without Transactions if isMoved is set.
func (p page) addTerm(output *Vector, index, lane int, isMoved bool, sign int64) {
	if transactions := output.Sums[Transactions]; isMoved && transactions != nil {
		old := transactions[index]
		p.addLane(output, index, lane, sign)
		transactions[index] = old
		return
	}
	p.addLane(output, index, lane, sign)
}
