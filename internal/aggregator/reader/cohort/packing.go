package cohort

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sourcegraph/conc/panics"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/cores"
)

// builder holds the buffers of one worker.
type builder struct {
	sums.Packer
	totals sums.Vector
}

// maxTaskDelay bounds the time for which runTasks ignores a cancellation.
const maxTaskDelay = time.Second

var builderPool = sync.Pool{New: func() any { return new(builder) }}

// runTasks runs tasks on half of the cores or, unless isUrgent is set, on about half of one. It sleeps in between for
// that: a thread of a low priority can starve while it holds up the runtime, and so the node's heartbeats.
func runTasks(ctx context.Context, tasks []func(*builder) error, isUrgent func() bool) error {
	workers, ctx := errgroup.WithContext(ctx)
	workerCount := max(1, cores.GetCount()/2)
	var nextIndex atomic.Int64
	for range workerCount {
		workers.Go(func() (err error) {
			recovered := panics.Try(func() {
				b := builderPool.Get().(*builder)
				for index := nextIndex.Add(1) - 1; int(index) < len(tasks) && err == nil; index = nextIndex.Add(1) - 1 {
					start := time.Now()
					err = cmp.Or(ctx.Err(), tasks[index](b))
					if !isUrgent() {
						time.Sleep(min(time.Since(start)*time.Duration(2*workerCount-1), maxTaskDelay))
					}
				}
				builderPool.Put(b)
			})
			return cmp.Or(recovered.AsError(), err)
		})
	}
	return workers.Wait()
}

// sumsInput has the sums of one source and cohort.
type sumsInput interface {
	// findPacked returns the sums of days, if they need no read. table is the index of the packed series or hours. Under
	// segmentGrain, it finds only zeros.
	findPacked(days cell.DayRange, g grain, table int) (_ sums.Packed, isFound bool)
	addSums(output *sums.Vector, days cell.DayRange, columns *sums.ColumnList, axis sums.Axis)
}

// packSums returns the packed sums of input, or nothing if they are zero. The totals come first, descending. Each is a
// flag, and unless it repeats the last one, its row.
func (b *builder) packSums(input sumsInput, source *sourceShape, cohort *layout.Cohort) (encoded []byte) {
	columns, isZero := source.getPackedColumns(cohort), true
	appendPacked := func(packed sums.Packed) {
		encoded, isZero = appendBytes(encoded, packed.GetBytes()), isZero && packed.GetBytes() == nil
	}
	var total sums.Packed
	b.totals.Reset(block.AllMeasures, columns.Width)
	for index := len(source.bounds) - 2; index >= 0; index-- {
		days, last := cell.DayRange{First: source.bounds[index], Last: source.bounds[index+1] - 1}, total
		if _, isEmpty := input.findPacked(days, segmentGrain, 0); !isEmpty {
			input.addSums(&b.totals, days, columns, sums.NoAxis)
			total = b.PackRow(&b.totals, columns)
		}
		isRepeated := bytes.Equal(total.GetBytes(), last.GetBytes())
		encoded = appendUints(encoded, convertToInt(!isRepeated))
		if !isRepeated {
			appendPacked(total)
		}
	}
	appendLanes := func(days cell.DayRange, g grain, table int, axis sums.Axis, laneCount int) {
		packed, isFound := input.findPacked(days, g, table)
		if !isFound {
			packed = b.PackLanes(columns, axis, laneCount, func(output *sums.Vector, part *sums.ColumnList) {
				input.addSums(output, days, part, axis)
			})
		}
		appendPacked(packed)
	}
	for table := 0; table < source.countSeries() && cohort.HasSeries; table++ {
		first := source.days.First + cell.Day(table*sums.PackedLanes)
		days := cell.DayRange{First: first, Last: min(first+sums.PackedLanes, source.getSeriesEnd()) - 1}
		appendLanes(days, dayGrain, table, sums.ByDay, days.CountDays())
	}
	for table := 0; table < len(source.hourlyDays) && cohort.HasSeries; table++ {
		day := source.hourlyDays[table]
		appendLanes(cell.DayRange{First: day, Last: day}, hourGrain, table, sums.BySlot, sums.SlotCount)
	}
	if isZero {
		return nil
	}
	return encoded
}

// appendAllSums appends results of packSums, by source and cohort.
func appendAllSums(reply []byte, packed [][]byte) []byte {
	size := 0
	for _, encoded := range packed {
		size += binary.MaxVarintLen32 + len(encoded)
	}
	reply = slices.Grow(reply, size)
	for _, encoded := range packed {
		reply = appendBytes(reply, encoded)
	}
	return reply
}

// mergeReplies returns the sum of the packed sums in replies, by source and cohort.
func (s *shape) mergeReplies(ctx context.Context, replies []*groupReply, isUrgent bool) ([][]packedSums, error) {
	packed := make([][]packedSums, len(s.sources))
	var tasks []func(*builder) error
	for index := range s.sources {
		packed[index] = make([]packedSums, len(s.membership.cohorts))
		for cohort := range packed[index] {
			var terms [][]byte
			for _, reply := range replies {
				if data := reply.readBytes(); len(data) > 0 {
					terms = append(terms, data)
				}
			}
			if len(terms) > 0 {
				tasks = append(tasks, func(b *builder) (err error) {
					packed[index][cohort], err = b.mergeSums(&s.sources[index], &s.membership.cohorts[cohort], terms)
					return err
				})
			}
		}
	}
	for _, reply := range replies {
		if err := reply.finish(); err != nil {
			return nil, err
		}
	}
	return packed, runTasks(ctx, tasks, func() bool { return isUrgent })
}

// mergeSums returns the sum of terms, which are results of packSums.
func (b *builder) mergeSums(source *sourceShape, cohort *layout.Cohort, terms [][]byte) (merged packedSums, _ error) {
	decoders, columns := make([]decoder, len(terms)), source.getPackedColumns(cohort)
	for index, data := range terms {
		decoders[index].data = data
	}
	parsed := make([]sums.Packed, len(terms))
	// mergeNext reads the next sums of each term. A term whose totals repeat the last ones keeps those.
	mergeNext := func(isTotal bool, last sums.Packed) sums.Packed {
		isRepeated := isTotal
		for index := range decoders {
			if d := &decoders[index]; !isTotal || d.readBool() {
				var err error
				parsed[index], err = sums.ParsePacked(d.readBytes(), columns, isTotal)
				d.requireValid(err == nil)
				isRepeated = false
			}
		}
		if isRepeated {
			return last
		}
		return b.PackSum(slices.Clone(parsed))
	}
	merged.totals = make([]sums.Packed, len(source.bounds))
	for index := len(source.bounds) - 2; index >= 0; index-- {
		merged.totals[index] = mergeNext(true, merged.totals[index+1])
	}
	for index := 0; index < source.countSeries() && cohort.HasSeries; index++ {
		merged.series = append(merged.series, mergeNext(false, sums.Packed{}))
	}
	for index := 0; index < len(source.hourlyDays) && cohort.HasSeries; index++ {
		merged.hours = append(merged.hours, mergeNext(false, sums.Packed{}))
	}
	for index := range decoders {
		if err := decoders[index].finish(); err != nil {
			return packedSums{}, err
		}
	}
	return merged, nil
}
