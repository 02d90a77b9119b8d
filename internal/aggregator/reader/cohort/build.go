package cohort

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// buildLifetime is how long a replica keeps a build for the other readers. They all notice a new day within a second.
const buildLifetime = 15 * time.Second

var errOtherShape = errors.New("the reader and the replica have different catalogs")

// build holds the packed sums of one replica group.
type build struct {
	// The other fields are immutable once isDone is closed.
	isDone chan struct{}
	states []*shardState
	// encoded has a result of packSums for each source and cohort.
	encoded [][]byte
	err     error
	// isUrgent is set once a reader without sums waits for the build.
	isUrgent atomic.Bool
}

// ServeLoad implements reader.Part.
func (p *Part) ServeLoad(ctx context.Context, cuts []*reader.OwnedCut, request []byte) ([]byte, error) {
	d := &decoder{data: request}
	kind := d.readIndex(requestCount)
	d.requireValid(len(cuts) > 0)
	if kind == probeRequest || d.err != nil {
		return appendUints(nil, convertToInt(p.options.HasShardSums())), d.finish()
	}
	switch kind {
	case patchRequest:
		return p.servePatch(cuts[0], d)
	case copyRequest:
		return p.serveCopy(ctx, d)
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
	c := states[0].catalog
	s, err := d.readShape(c)
	isUrgent := d.readUint() == uint64(budget.Interactive)
	if err := cmp.Or(err, d.finish()); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(states, func(state *shardState) bool { return state.catalog != c }) {
		return nil, errOtherShape
	}
	key := fmt.Sprint(s.digest, c.Catalog.Revision)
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
	err = b.err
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
	return appendAllSums(reply, b.encoded), nil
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

func (b *builder) buildSums(s *shape, source *sourceShape, cohort int, inputs []shardInput) ([]byte, error) {
	r := &sourceReader{shape: s, source: source, cohort: cohort, inputs: inputs}
	if _, isEmpty := r.findPacked(source.days, segmentGrain, 0); isEmpty {
		return nil, nil
	}
	r.reader = sums.NewReader(func() error { return nil })
	defer r.reader.Close()
	encoded := b.packSums(r, source, &s.membership.cohorts[cohort])
	return encoded, r.err
}

// sourceReader is the sumsInput of the shards.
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

func (r *sourceReader) findPacked(days cell.DayRange, _ grain, _ int) (_ sums.Packed, isFound bool) {
	return sums.Packed{}, !slices.ContainsFunc(r.inputs, func(input shardInput) bool {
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
