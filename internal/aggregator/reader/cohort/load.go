package cohort

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// The first byte of a request to a replica.
const (
	// probeRequest gets one byte, which is 1 if the replica can build at full speed.
	probeRequest = iota
	sumsRequest
	changesRequest
	layersRequest
	patchRequest
	copyRequest
	requestCount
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
		s, _, err := decodeSection(shard, slices.Clone(r.readBytes())) // It must not retain the whole reply.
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

// LoadSource says where a generation came from.
type LoadSource string

// The values of LoadSource.
const (
	NoLoad       LoadSource = ""
	FromPeer     LoadSource = "peer"
	FromReplicas LoadSource = "replicas"
)

// loadGeneration replaces the current view with one of a new generation. The old one serves until then.
func (p *Part) loadGeneration(
	ctx context.Context, owners reader.Owners, c *catalog, today cell.Day, isUrgent bool,
) (LoadSource, error) {
	s := newShape(c, today)
	if len(s.sources) == 0 {
		return NoLoad, fmt.Errorf("today=%s has no presets", today)
	}
	defer p.endLoad(false)
	source, err := FromPeer, p.copyView(ctx, owners, c, s, isUrgent)
	if err != nil {
		source, err = FromReplicas, p.buildView(ctx, owners, c, s, isUrgent)
	}
	if err != nil {
		return NoLoad, err
	}
	_ = p.completeView(ctx, owners, incomingSlot) // Maintain repeats it for the serving view.
	p.endLoad(true)
	return source, nil
}

// buildView sets the incoming view from a build of each group.
func (p *Part) buildView(ctx context.Context, owners reader.Owners, c *catalog, s *shape, isUrgent bool) error {
	p.endLoad(false) // No frame is recorded during the builds.
	request := appendUints(appendShape([]byte{sumsRequest}, s), convertToInt(isUrgent))
	builds, err := loadFromGroups(ctx, owners, c, p.listCuts(), request)
	if err != nil {
		return err
	}
	request = appendUints([]byte{changesRequest}, len(builds))
	for _, reply := range builds {
		request = appendUints(request, reply.readUint())
	}
	cuts := p.startRecording()
	changes, err := loadFromGroups(ctx, owners, c, cuts, request)
	if err != nil {
		return err
	}
	return p.setIncomingView(ctx, s, isUrgent, cuts, changes, builds)
}

// setIncomingView reads the sections that lead to cuts from changes, and then the packed sums from replies.
func (p *Part) setIncomingView(
	ctx context.Context, s *shape, isUrgent bool, cuts []cut.ID, changes, replies []*groupReply,
) error {
	var sections []*section
	for _, reply := range changes {
		added, err := reply.readSections(p.getCatalog())
		if err != nil {
			return err
		}
		sections = append(sections, added...)
	}
	packed, err := s.mergeReplies(ctx, replies, isUrgent)
	if err != nil {
		return err
	}
	v := newView(s, packed, p.isIncomplete)
	for _, added := range sections {
		v.setShard(added.shard, cuts[added.shard], added.stamp)
		v.addSection(added)
	}
	if !p.followRecordedFrames(v) {
		return errors.New("the frames during the load do not continue from its cuts")
	}
	p.views[incomingSlot].Load().applyAllMoves()
	return nil
}
