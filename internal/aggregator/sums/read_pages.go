package sums

// Pages are scattered over gigabytes, so a read's time is that of its cache misses. They are therefore located
// together, then prefetched together, and only then verified and decoded.

// queueLength is about the number of cache misses that a core can have in flight.
const queueLength = 24

// queuedPage is a read of one page by row.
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
		prefetchLines(pages.data[4*(firstPage+read.page):][:8])
		r.queue = append(r.queue, queuedPage{pages, read, nil, firstPage + read.page, firstIndex, sign})
	}
	if len(r.queue) >= queueLength {
		r.flushQueue()
	}
}

func (r *Reader) flushQueue() {
	for position := range r.queue {
		queued := &r.queue[position]
		queued.data = queued.pages.findPage(queued.index)
		prefetchLines(queued.data)
	}
	for position := range r.queue {
		queued := &r.queue[position]
		content := r.verifyPage(queued.pages, queued.data, queued.index)
		content.addColumns(r.output, queued.firstIndex, queued.read, queued.sign)
	}
	r.queue = r.queue[:0]
}

// readPages appends the verified content of each of pages.
func (r *Reader) readPages(contents []page, array *pageArray, pages []signedPage) []page {
	for _, p := range pages {
		contents = append(contents, array.findPage(p.index))
	}
	for _, data := range contents {
		prefetchLines(data)
	}
	for position, p := range pages {
		contents[position] = r.verifyPage(array, contents[position], p.index)
	}
	return contents
}

// verifyPage returns the content of a page, or an empty one after recording its damage.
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

// addColumns adds the part of a row that is in p, which is the page of read.
func (p page) addColumns(output *Vector, firstIndex int, read *pageRead, sign int64) {
	if read.firstIndex >= 0 {
		p.addLanes(output, firstIndex+read.firstIndex, sign)
	}
	for _, term := range read.terms {
		p.addLane(output, firstIndex+int(term.index), int(term.stored%pageLanes), term.omitted, sign*int64(term.sign))
	}
}
