package cohort

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sourcegraph/conc/panics"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/cores"
)

// buildLifetime is how long a replica keeps a build for the other readers. They all notice a new day within a second.
const buildLifetime = 15 * time.Second

var errOtherShape = errors.New("the reader and the replica have different catalogs")

// build holds the packed sums of one replica group.
type build struct {
	// The other fields are immutable once isDone is closed.
	isDone chan struct{}
	states []*shardState
	// encoded has a result of buildSums for each source and cohort.
	encoded [][]byte
	err     error
	// isUrgent is set once a reader without sums waits for the build.
	isUrgent atomic.Bool
}

// ServeLoad implements reader.Part.
func (p *Part) ServeLoad(ctx context.Context, cuts []*reader.OwnedCut, request []byte) ([]byte, error) {
	d := &decoder{data: request}
	kind := d.readIndex(patchRequest + 1)
	d.requireValid(len(cuts) > 0)
	if kind == probeRequest || d.err != nil {
		return appendUints(nil, convertToInt(p.options.HasShardSums())), d.finish()
	}
	if kind == patchRequest {
		return p.servePatch(cuts[0], d)
	}
	states := make([]*shardState, len(cuts))
	for index, owned := range cuts {
		var err error
		states[index], err = newShardState(owned)
		if err != nil {
			return nil, err
		}
	}
	if kind == layersRequest {
		return serveLayers(ctx, states, d)
	}
	return p.serveSums(ctx, states, d)
}

// serveSums answers a sumsRequest with the changes from a build to each of states, and then that build's sums. Readers
// whose cuts differ therefore share one build.
func (p *Part) serveSums(ctx context.Context, states []*shardState, d *decoder) (reply []byte, _ error) {
	today, digest, isUrgent := d.readDay(), d.readUint(), d.readUint() == uint64(budget.Interactive)
	d.requireValid(0 <= today && today < cell.MaxDay)
	if d.finish() != nil {
		return nil, d.err
	}
	c, s := states[0].catalog, newShape(states[0].catalog, today)
	if s.digest != digest || slices.ContainsFunc(states, func(state *shardState) bool { return state.catalog != c }) {
		return nil, errOtherShape
	}
	key := fmt.Sprint(digest, c.Catalog.Revision)
	for _, state := range states {
		key += fmt.Sprint(" ", state.shard)
	}
	shared, isRunning := p.builds.LoadOrStore(key, &build{isDone: make(chan struct{}), states: states})
	b := shared.(*build)
	b.isUrgent.CompareAndSwap(false, isUrgent)
	dropBuild := func() { p.builds.CompareAndDelete(key, b) }
	if !isRunning {
		b.err = errors.New("the build has panicked")
		func() {
			defer close(b.isDone)
			b.err = b.buildGroup(ctx, s)
			time.AfterFunc(buildLifetime, dropBuild)
		}()
	}
	select {
	case <-b.isDone:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	err := b.err
	for index := 0; index < len(states) && err == nil; index++ {
		var encoded []byte
		encoded, err = appendSection(nil, b.states[index], states[index], &s.scope)
		reply = appendBytes(reply, encoded)
		if b.states[index].Cells != states[index].Cells && b.states[index].dependsOnExpiry(&s.scope) {
			err = errExpiredPairs
		}
	}
	if err != nil {
		dropBuild()
		return nil, err
	}
	size := 0
	for _, encoded := range b.encoded {
		size += len(encoded) + 5
	}
	reply = slices.Grow(reply, size)
	for _, encoded := range b.encoded {
		reply = appendBytes(reply, encoded)
	}
	return reply, nil
}

// shardInput holds what a build reads of one shard.
type shardInput struct {
	*sums.Snapshot
	// comparisons is aligned with the scope's offsets, and stores with the cohorts.
	comparisons []*sums.Comparison
	stores      []sums.Bitmap
}

func (b *build) buildGroup(ctx context.Context, s *shape) error {
	var inputs []shardInput
	for _, state := range b.states {
		input, m := shardInput{Snapshot: state.Snapshot}, s.membership
		for _, o := range s.scope.Offsets {
			comparison, err := state.Compare(o.Days, o.Offset)
			if err != nil {
				return err
			}
			input.comparisons = append(input.comparisons, comparison)
		}
		input.stores = make([]sums.Bitmap, len(m.cohorts))
		for index := range state.ListStores().IterateStores {
			for cohort := range m.classCohorts[m.storeClasses[state.catalog.Shards[state.shard].Stores[index]]].IterateStores {
				input.stores[cohort].Add(index)
			}
		}
		inputs = append(inputs, input)
	}
	cohortCount := len(s.membership.cohorts)
	b.encoded = make([][]byte, len(s.sources)*cohortCount)
	tasks := make([]func(*builder) error, len(b.encoded))
	for index := range tasks {
		tasks[index] = func(worker *builder) (err error) {
			class := budget.Bulk
			if b.isUrgent.Load() {
				class = budget.Interactive
			}
			class.RunAtPriority(func() {
				b.encoded[index], err = worker.buildSums(s, &s.sources[index/cohortCount], index%cohortCount, inputs)
			})
			return err
		}
	}
	return runTasks(ctx, tasks, budget.Interactive)
}

// builder holds the buffers of one worker.
type builder struct {
	sums.Packer
	totals sums.Vector
}

var builderPool = sync.Pool{New: func() any { return new(builder) }}

// runTasks runs tasks on half of the cores.
func runTasks(ctx context.Context, tasks []func(*builder) error, class budget.Class) error {
	workers, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range max(1, cores.GetCount()/2) {
		workers.Go(func() (err error) {
			recovered := panics.Try(func() {
				class.RunAtPriority(func() {
					b := builderPool.Get().(*builder)
					for index := nextIndex.Add(1) - 1; int(index) < len(tasks) && err == nil; index = nextIndex.Add(1) - 1 {
						err = cmp.Or(ctx.Err(), tasks[index](b))
					}
					builderPool.Put(b)
				})
			})
			return cmp.Or(recovered.AsError(), err)
		})
	}
	return workers.Wait()
}

// sourceReader reads one source and cohort from the shards.
type sourceReader struct {
	shape  *shape
	source *sourceShape
	cohort int
	inputs []shardInput
	reader *sums.Reader
	err    error
}

// getSource returns the part of days that input may have sums on, or false.
func (r *sourceReader) getSource(input *shardInput, days cell.DayRange) (_ sums.Source, hasSums bool) {
	source := sums.Source{
		Kind: r.source.Kind, Comparison: input.comparisons[r.source.offsetIndex], IsEarlier: r.source.IsEarlier, Days: days,
		Sign: 1,
	}
	if r.source.IsWeekly { // These are the whole weeks that start on one of days.
		source.Days.Last = min(days.Last+cell.DaysPerWeek-1, r.source.days.Last)
		source.Days = r.shape.selectWholeWeeks(source.Days)
	}
	return source, len(input.stores[r.cohort]) > 0 && input.MayHaveSums(&source, r.source.IsWeekly)
}

func (r *sourceReader) hasSums(days cell.DayRange) bool {
	return slices.ContainsFunc(r.inputs, func(input shardInput) bool {
		_, hasSums := r.getSource(&input, days)
		return hasSums
	})
}

func (r *sourceReader) addSums(output *sums.Vector, days cell.DayRange, columns *sums.ColumnList, axis sums.Axis) {
	for index := range r.inputs {
		source, hasSums := r.getSource(&r.inputs[index], days)
		stores := r.inputs[index].stores[r.cohort]
		r.reader.Snapshot = r.inputs[index].Snapshot
		switch {
		case !hasSums || r.err != nil:
		case !r.source.IsWeekly:
			r.err = r.reader.Add(output, source, stores, columns, axis)
		case axis == sums.NoAxis:
			r.err = r.reader.AddWeeks(output, source, stores, columns, sums.NoAxis, 0)
		default:
			for first, last := source.Days.First, source.Days.Last; first < last; first += cell.DaysPerWeek {
				source.Days = cell.GetWeek(first)
				r.err = cmp.Or(r.err, r.reader.AddWeeks(output, source, stores, columns, sums.NoAxis, int(first-days.First)))
			}
		}
	}
}

// buildSums returns the packed sums of one source and cohort, or nothing if they are zero. The totals come first,
// descending. Each is a flag, and unless it repeats the last one, its row.
func (b *builder) buildSums(s *shape, source *sourceShape, cohort int, inputs []shardInput) (encoded []byte, _ error) {
	r := &sourceReader{shape: s, source: source, cohort: cohort, inputs: inputs}
	if !r.hasSums(source.days) {
		return nil, nil
	}
	r.reader = sums.NewReader(func() error { return nil })
	defer r.reader.Close()
	members := &s.membership.cohorts[cohort]
	columns, isZero := source.getPackedColumns(members), true
	appendPacked := func(packed sums.Packed) {
		encoded, isZero = appendBytes(encoded, packed.GetBytes()), isZero && packed.GetBytes() == nil
	}
	b.totals.Reset(block.AllMeasures, columns.Width)
	for index := len(source.bounds) - 2; index >= 0; index-- {
		days := cell.DayRange{First: source.bounds[index], Last: source.bounds[index+1] - 1}
		hasSums := r.hasSums(days)
		encoded = appendUints(encoded, convertToInt(hasSums))
		if hasSums {
			r.addSums(&b.totals, days, columns, sums.NoAxis)
			appendPacked(b.PackRow(&b.totals, columns))
		}
	}
	appendLanes := func(days cell.DayRange, axis sums.Axis, laneCount int) {
		var packed sums.Packed
		if r.hasSums(days) {
			packed = b.PackLanes(columns, axis, laneCount, func(output *sums.Vector, part *sums.ColumnList) {
				r.addSums(output, days, part, axis)
			})
		}
		appendPacked(packed)
	}
	for first := source.days.First; first < source.getSeriesEnd() && members.HasSeries; first += sums.PackedLanes {
		days := cell.DayRange{First: first, Last: min(first+sums.PackedLanes, source.getSeriesEnd()) - 1}
		appendLanes(days, sums.ByDay, days.CountDays())
	}
	for index := 0; index < len(source.hourlyDays) && members.HasSeries; index++ {
		day := source.hourlyDays[index]
		appendLanes(cell.DayRange{First: day, Last: day}, sums.BySlot, sums.SlotCount)
	}
	if isZero {
		return nil, r.err
	}
	return encoded, r.err
}
