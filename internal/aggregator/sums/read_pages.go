package sums

import (
	"math"
	"math/bits"
)

// Pages are scattered over gigabytes, so a read's time is that of its cache misses: one for a page's entry in the
// directory, and then those of its bytes. All pages of a read, of whichever period, therefore pass through a pipeline
// that has the misses of several in flight while it decodes an earlier one.
const (
	// stageLength is the number of pages between two stages.
	stageLength = 8
	// pipelineLength is a power of two that holds both stages.
	pipelineLength = 4 * stageLength
)

// pipeline is a ring of reads. Those from decoded to located are being fetched, and the rest await their directory.
type pipeline struct {
	reads                    [pipelineLength]pageRequest
	decoded, located, queued uint
	// touched is the period of the page that was last accessed, which is to blame for a fault.
	touched *period
	// scratch sums the pages by column that go to the same lanes, while isSumming is set.
	scratch   Vector
	isSumming bool
	pageCopy  *pageBuffer
}

// pageRequest is a read of one page, by row if row is not nil, and otherwise by column.
type pageRequest struct {
	entryLocation
	sign int64
	data []byte
	row  *pageRead
	// lanes.first is where the output starts, also for a read by row.
	lanes laneTargets
	term  *columnTerm
	// isContinued means that the next request has the same term and lanes.
	isContinued bool
}

// laneTargets says which lanes of a page by column are added and subtracted. The row of lane l starts at the output's
// index first + stride*positions[l].
type laneTargets struct {
	added, subtracted uint64
	first, stride     int
	positions         *lanePositions
}

type lanePositions [pageLanes]uint16

func newLanePositions(getPosition func(lane int) int) *lanePositions {
	var positions lanePositions
	for lane := range positions {
		positions[lane] = uint16(getPosition(lane))
	}
	return &positions
}

var ascendingPositions = newLanePositions(func(lane int) int { return lane })

func (t *laneTargets) getFirstIndex(lane int) int {
	return t.first + t.stride*int(t.positions[lane&(pageLanes-1)])
}

// queuePage returns the request of a page of r.period. The caller completes it before the next call.
func (r *Reader) queuePage(pages *pageArray, index int, sign int64) (request *pageRequest) {
	if len(r.deferred) > 0 || pages.mayBeUncached() {
		request = r.deferRequest()
	} else {
		request = r.advancePipeline()
		prefetchLines(pages.data[4*index:][:8])
	}
	request.entryLocation, request.sign, request.row = entryLocation{pages, r.period, index}, sign, nil
	return request
}

// advancePipeline returns the ring's next element, which the caller completes before the next call.
func (r *Reader) advancePipeline() *pageRequest {
	if r.queued-r.located >= stageLength {
		r.locatePage()
	}
	if r.located-r.decoded > stageLength {
		r.decodePage()
	}
	r.queued++
	return &r.reads[(r.queued-1)%pipelineLength]
}

func (r *Reader) queueRow(pages *pageArray, firstPage int, plan *readPlan, firstIndex int, sign int64) {
	r.queuePages(pages, firstPage, plan.pages, firstIndex, sign)
}

func (r *Reader) queuePages(pages *pageArray, firstPage int, reads []pageRead, firstIndex int, sign int64) {
	for position := range reads {
		request := r.queuePage(pages, firstPage+reads[position].page, sign)
		request.row, request.lanes.first = &reads[position], firstIndex
	}
}

// signedPage is a page of some period, with the sign to add it with.
type signedPage struct {
	index int
	sign  int64
}

// queueColumns adds lanes of each of plan's columns, in pages that are one to a column from each of firstPages on.
func (r *Reader) queueColumns(pages *pageArray, firstPages []signedPage, plan *readPlan, lanes *laneTargets) {
	for position := 0; position < len(plan.terms) && lanes.added|lanes.subtracted != 0; position++ {
		term := &plan.terms[position]
		for index, first := range firstPages {
			request := r.queuePage(pages, first.index+int(term.stored), first.sign)
			request.term, request.lanes, request.isContinued = term, *lanes, index+1 < len(firstPages)
		}
	}
}

func (r *Reader) drainPipeline() {
	if len(r.deferred) > 0 {
		r.queueDeferred()
	}
	for r.located < r.queued {
		r.locatePage()
	}
	for r.decoded < r.queued {
		r.decodePage()
	}
}

func (r *Reader) locatePage() {
	request := &r.reads[r.located%pipelineLength]
	r.touched = request.period
	request.data = request.pages.findPage(request.index)
	prefetchLines(request.data)
	r.located++
}

// decodePage adds the oldest page to the output. It records the damage of a page, and adds nothing for it.
func (r *Reader) decodePage() {
	request := &r.reads[r.decoded%pipelineLength]
	r.decoded++
	r.touched = request.period
	content, isValid := request.pages.verifyPage(request.data, request.index, r.pageCopy)
	switch {
	case !isValid && r.err == nil:
		r.err = r.shard.reportDamage(request.period)
	case !isValid:
	case request.row != nil:
		content.addColumns(r.output, request.lanes.first, request.row, request.sign)
	default:
		r.addColumnPage(content, request)
	}
}

// addColumns adds the part of a row that is in p, which is the page of read.
func (p page) addColumns(output *Vector, firstIndex int, read *pageRead, sign int64) {
	if len(p) < pageHeaderSize {
		return
	}
	if read.firstIndex >= 0 {
		p.addLanes(output, read.measures, firstIndex+read.firstIndex, sign)
	}
	if len(read.terms) == 0 {
		return
	}
	for fields := range p.iterateMeasures(output, read.measures) {
		sums := fields.sums[firstIndex:]
		for _, term := range read.terms {
			lane := int(term.stored % pageLanes)
			if term.measures.Has(fields.measure) && fields.lanes>>lane&1 != 0 {
				sums[term.index] += sign * int64(term.sign) * fields.getLane(lane)
			}
		}
	}
}

// maxSingleLanes is the number of a page's lanes up to which decoding each is faster than decoding all.
const maxSingleLanes = 8

func (r *Reader) addColumnPage(content page, request *pageRequest) {
	lanes, term := &request.lanes, request.term
	sign := request.sign * int64(term.sign)
	if bits.OnesCount64(lanes.added|lanes.subtracted) <= maxSingleLanes {
		content.addSingleLanes(r.output, lanes, term, sign)
		return
	}
	if lanes.added == math.MaxUint64 && lanes.stride == 1 && lanes.positions == ascendingPositions {
		content.addLanes(r.output, term.measures, lanes.first, sign)
		return
	}
	if !r.isSumming {
		r.scratch.Reset(r.output.set&term.measures, pageLanes)
	}
	content.addLanes(&r.scratch, term.measures, 0, sign)
	r.isSumming = request.isContinued
	for index := 0; index < len(r.scratch.measures) && !r.isSumming; index++ {
		measure := r.scratch.measures[index]
		lanes.scatter(r.output.Sums[measure][term.index:], (*[pageLanes]int64)(r.scratch.Sums[measure]))
	}
}

func (p page) addSingleLanes(output *Vector, lanes *laneTargets, term *columnTerm, sign int64) {
	if len(p) < pageHeaderSize {
		return
	}
	for fields := range p.iterateMeasures(output, term.measures) {
		sums := fields.sums[term.index:]
		selected := (lanes.added | lanes.subtracted) & fields.lanes
		for ; selected != 0; selected &= selected - 1 {
			lane := bits.TrailingZeros64(selected)
			sums[lanes.getFirstIndex(lane)] += sign * (1 - 2*int64(lanes.subtracted>>lane&1)) * fields.getLane(lane)
		}
	}
}

func (t *laneTargets) scatter(output []int64, values *[pageLanes]int64) {
	if t.stride == 0 {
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
