package cohort

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sourcegraph/conc/panics"

	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// buildLifetime is how long a replica keeps a build, for the other readers and for their changesRequests. Those follow
// the build of the slowest group.
const buildLifetime = time.Minute

var (
	errOtherShape   = errors.New("the reader and the replica have different catalogs")
	errUnknownBuild = errors.New("the replica does not have the build")
)

// build holds the packed sums of one replica group. All readers get the same bytes, whatever their cuts, and then ask
// for the changes from states to those.
type build struct {
	id     uint64
	shape  *shape
	states []*shardState
	// isUrgent is set once a reader without sums waits for the build.
	isUrgent atomic.Bool
	// The fields below are immutable once isDone is closed. reply has id, and then the result of appendAllSums.
	isDone chan struct{}
	reply  []byte
	err    error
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
	switch kind {
	case layersRequest:
		return serveLayers(ctx, states, d)
	case changesRequest:
		return p.serveChanges(states, d)
	}
	return p.serveSums(ctx, states, d)
}

// serveSums answers a sumsRequest with a build of that shape and those shards, which may be of other cuts.
func (p *Part) serveSums(ctx context.Context, states []*shardState, d *decoder) ([]byte, error) {
	c := states[0].catalog
	s, err := d.readShape(c)
	isUrgent := d.readBool()
	if err := cmp.Or(err, d.finish()); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(states, func(state *shardState) bool { return state.catalog != c }) {
		return nil, errOtherShape
	}
	key := fmt.Sprint(s.digest)
	for _, state := range states {
		key += fmt.Sprint(" ", state.shard, state.stores)
	}
	shared, isRunning := p.builds.LoadOrStore(key, &build{
		id: rand.Uint64(), shape: s, states: states, isDone: make(chan struct{}),
	})
	b := shared.(*build)
	b.isUrgent.CompareAndSwap(false, isUrgent)
	if !isRunning {
		// Other readers may wait for the build, and this one may ask again, so only the node's end cancels it.
		buildContext := *cmp.Or(p.lifetime.Load(), &ctx)
		recovered := panics.Try(func() { b.err = b.buildGroup(buildContext) })
		b.err = cmp.Or(recovered.AsError(), b.err)
		close(b.isDone)
		if b.err != nil {
			p.builds.CompareAndDelete(key, b)
		}
		id := b.id // The timer must not retain a failed build.
		time.AfterFunc(buildLifetime, func() { p.dropBuild(id) })
	}
	select {
	case <-b.isDone:
		return b.reply, b.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *Part) dropBuild(id uint64) {
	for key, b := range p.builds.Range {
		if b.(*build).id == id {
			p.builds.CompareAndDelete(key, b)
		}
	}
}

// serveChanges answers a changesRequest, which has the ids of all groups' builds, with the section from this group's to
// each of states.
func (p *Part) serveChanges(states []*shardState, d *decoder) (reply []byte, _ error) {
	ids := make([]uint64, d.readCount())
	for index := range ids {
		ids[index] = d.readUint()
	}
	var b *build
	for _, value := range p.builds.Range {
		other := value.(*build)
		if slices.Contains(ids, other.id) &&
			slices.EqualFunc(other.states, states, func(a, b *shardState) bool { return a.shard == b.shard }) {
			b = other
		}
	}
	if d.finish() != nil || b == nil {
		return nil, cmp.Or(d.err, errUnknownBuild)
	}
	for index, base := range b.states {
		encoded, err := appendSection(nil, base, states[index], &b.shape.scope)
		if base.Cells != states[index].Cells && base.dependsOnExpiry(&b.shape.scope) {
			err = errExpiredPairs
		}
		if err != nil {
			p.dropBuild(b.id)
			return nil, err
		}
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

func (b *build) buildGroup(ctx context.Context) error {
	s := b.shape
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
	packed := make([][]byte, len(s.sources)*cohortCount)
	tasks := make([]func(*builder) error, len(packed))
	for index := range tasks {
		tasks[index] = func(worker *builder) (err error) {
			packed[index], err = worker.buildSums(s, &s.sources[index/cohortCount], index%cohortCount, inputs)
			return err
		}
	}
	if err := runTasks(ctx, tasks, b.isUrgent.Load); err != nil {
		return err
	}
	b.reply = appendAllSums(appendUints(nil, b.id), packed)
	return nil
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
