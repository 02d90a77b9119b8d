package cohort

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// The first byte of a request to a replica.
const (
	// probeRequest gets one byte, which is 1 if the replica can build at full speed.
	probeRequest = iota
	sumsRequest
	layersRequest
	patchRequest
)

var errReplicaStarting = errors.New("a replica is still building the sums of its shards")

// groupReply is the reply of one replica group.
type groupReply struct {
	shards []chain.ShardCode
	decoder
}

// readSections reads a section of each shard.
func (r *groupReply) readSections(c *catalog) (sections []*section, _ error) {
	for _, shard := range r.shards {
		s, _, err := decodeSection(shard, r.readBytes())
		if err != nil {
			return nil, err
		}
		s.catalog, sections = c, append(sections, s)
	}
	return sections, nil
}

// listGroups returns the shards that have stores, divided by their replicas.
func (c *catalog) listGroups() (groups [][]chain.ShardCode) {
	indexes := map[string]int{}
	for shard, placement := range c.Catalog.Placement.Shards {
		if len(c.Shards[shard].Stores) == 0 {
			continue
		}
		key := fmt.Sprint(slices.Sorted(slices.Values(placement.Replicas)))
		if _, found := indexes[key]; !found {
			indexes[key], groups = len(groups), append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], chain.ShardCode(shard))
	}
	return groups
}

// loadFromGroups sends request to each replica group. cuts is indexed by shard.
func loadFromGroups(
	ctx context.Context, owners reader.Owners, c *catalog, cuts []cut.ID, request []byte,
) ([]*groupReply, error) {
	var replies []*groupReply
	var groupCuts [][]cut.ID
	for _, shards := range c.listGroups() {
		var ids []cut.ID
		for _, shard := range shards {
			if int(shard) >= len(cuts) || cuts[shard] == (cut.ID{}) {
				return nil, fmt.Errorf("this node has no cut of shard %d", shard)
			}
			ids = append(ids, cuts[shard])
		}
		replies, groupCuts = append(replies, &groupReply{shards: shards}), append(groupCuts, ids)
	}
	calls, ctx := errgroup.WithContext(ctx)
	for index, reply := range replies {
		calls.Go(func() (err error) {
			reply.data, err = owners.Load(ctx, reply.shards, groupCuts[index], request)
			return err
		})
	}
	return replies, calls.Wait()
}

// probeGroups returns an error unless each group can build, so that none builds in vain.
func (p *Part) probeGroups(ctx context.Context, owners reader.Owners, c *catalog) error {
	replies, err := loadFromGroups(ctx, owners, c, p.listCuts(), []byte{probeRequest})
	if err == nil && slices.ContainsFunc(replies, func(reply *groupReply) bool { return !reply.readBool() }) {
		return errReplicaStarting
	}
	return err
}

// loadGeneration replaces the current view with one of a new generation. The old one serves until then.
func (p *Part) loadGeneration(
	ctx context.Context, owners reader.Owners, c *catalog, today cell.Day, class budget.Class,
) error {
	s := newShape(c, today)
	if len(s.sources) == 0 {
		return fmt.Errorf("today=%s has no presets", today)
	}
	cuts := p.startRecording()
	defer p.endLoad(false)
	request := appendUints(appendUints(appendDays([]byte{sumsRequest}, today), s.digest), int(class))
	replies, err := loadFromGroups(ctx, owners, c, cuts, request)
	if err != nil {
		return err
	}
	var sections []*section
	for _, reply := range replies {
		added, err := reply.readSections(c)
		if err != nil {
			return err
		}
		sections = append(sections, added...)
	}
	packed, err := s.mergeReplies(ctx, replies, class)
	if err != nil {
		return err
	}
	v := newView(s, packed, p.isIncomplete)
	for _, added := range sections {
		v.setShard(added.shard, cuts[added.shard], added.stamp)
		v.addSection(added)
	}
	p.followRecordedFrames(v)
	p.views[incomingSlot].Load().applyAllMoves()
	if p.views[incomingSlot].Load().hasDroppedShards() {
		return errors.New("a frame without the cohorts' changes arrived during the load")
	}
	err = p.completeView(ctx, owners, incomingSlot)
	p.endLoad(true) // Without its layers, it still serves the past days.
	return err
}

// mergeReplies returns the sum of the packed sums in replies, by source and cohort.
func (s *shape) mergeReplies(ctx context.Context, replies []*groupReply, class budget.Class) ([][]packedSums, error) {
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
	return packed, runTasks(ctx, tasks, class)
}

// mergeSums returns the sum of terms, which are results of buildSums.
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
