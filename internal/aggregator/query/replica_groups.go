package query

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/cores"
)

// maxFollowInterval is how long a peak may defer followPublications.
const maxFollowInterval = 2 * time.Second

// replicaGroup holds the sums of the shards that have the same replicas. A scan reads all of them or none, apart from
// those that its filters leave out.
type replicaGroup struct {
	*sums.Group
	shards  []chain.ShardCode
	presets sums.Presets
	// cohorts are those of layout.
	layout  *layout.Layout
	cohorts []sums.Cohort
}

func (c *Coordinator) getGroups() []replicaGroup {
	if groups := c.groups.Load(); groups != nil {
		return *groups
	}
	return nil
}

// prepareGroups builds the sums of each replica group of shards, unless it has current ones. Scans use the old groups
// meanwhile.
func (c *Coordinator) prepareGroups(
	ctx context.Context, l *revisionState, shards []chain.ShardCode, presets sums.Presets,
) error {
	byReplicas := map[string][]chain.ShardCode{}
	for _, shard := range shards {
		key := fmt.Sprint(slices.Sorted(slices.Values(l.Catalog.Placement.Shards[shard].Replicas)))
		byReplicas[key] = append(byReplicas[key], shard)
	}
	var groups []replicaGroup
	for _, shards := range byReplicas {
		g := replicaGroup{shards: shards}
		for _, old := range c.getGroups() {
			if slices.Equal(old.shards, shards) && !old.IsOutdated() && maps.EqualFunc(old.presets, presets, slices.Equal) {
				g = old
			}
		}
		if g.layout != l.Layout && len(presets) > 0 {
			if err := c.buildGroup(ctx, l, &g, presets); err != nil {
				return err
			}
		}
		if g.Group != nil {
			groups = append(groups, g)
		}
	}
	c.groups.Store(&groups)
	return nil
}

// buildGroup gives g the cohorts of l. It leaves g unchanged if l is no longer the node's revision.
func (c *Coordinator) buildGroup(ctx context.Context, l *revisionState, g *replicaGroup, presets sums.Presets) error {
	cohorts, snapshots := l.ListCohorts(g.shards), c.takeGroupSnapshots(l, g.shards)
	if g.Group != nil && reflect.DeepEqual(cohorts, g.cohorts) && g.CanReadDepartments(l.Columns) {
		g.layout = l.Layout
		return nil
	}
	if slices.Contains(snapshots, nil) {
		return nil
	}
	c.metrics.pendingSums.Inc()
	defer c.metrics.pendingSums.Dec()
	group, tasks, err := sums.PlanGroup(snapshots, cohorts, presets)
	// Without a usable group scans are slow, and at a low priority they would starve the build that ends that.
	class := budget.Interactive
	isUsable := func(old replicaGroup) bool { return slices.Equal(old.shards, g.shards) && !old.IsOutdated() }
	if slices.ContainsFunc(c.getGroups(), isUsable) {
		class = budget.Bulk
	} else {
		defer c.router.isBuildingSums.Store(c.router.isBuildingSums.Swap(true))
	}
	if err == nil {
		err = runTasks(ctx, tasks, class, max(1, cores.GetCount()/2))
	}
	if err == nil && ctx.Err() == nil {
		*g = replicaGroup{group, g.shards, presets, l.Layout, cohorts}
		c.advanceGroup(g) // No query has to wait for the changes during the build.
	}
	return err
}

// followPublications moves every offset of each group to the current snapshots, until ctx ends. That also releases the
// older snapshots. It has the normal thread priority, because queries wait for its locks.
func (c *Coordinator) followPublications(ctx context.Context) {
	for advanceTime := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(maintenanceInterval):
		}
		// A read applies the changes that it needs. The others cost less after the peak, in larger batches.
		if !c.budget.IsAtPeak() || time.Since(advanceTime) > maxFollowInterval {
			c.budget.RunIngest(c.advanceGroups)
			advanceTime = time.Now()
		}
	}
}

func (c *Coordinator) advanceGroups() {
	for _, g := range c.getGroups() {
		c.advanceGroup(&g)
	}
}

func (c *Coordinator) advanceGroup(g *replicaGroup) {
	for offset := range g.presets {
		g.NewView(c.takeGroupSnapshots(c.getRevision(), g.shards), []cell.Day{offset})
	}
	g.ApplyMoves()
}

// takeGroupSnapshots returns the snapshots of shards that the next scan will probably read. Any of them may be nil.
func (c *Coordinator) takeGroupSnapshots(l *revisionState, shards []chain.ShardCode) []*sums.Snapshot {
	snapshots := make([]*sums.Snapshot, len(shards))
	for index, shard := range shards {
		snapshot := readerNode{c.node, c}.GetSums(l.Layout, shard)
		if owned := c.reader.GetLatestCut(l.Layout, shard); owned != nil && snapshot != nil {
			snapshot = owned.Sums
		}
		if snapshot != nil {
			snapshots[index] = copyAtTimes(snapshot, c.lastChainTime.Load(), c.lastOverdue.Load())
		}
	}
	return snapshots
}

// listViews returns, for each of owned, the view of its shard's group, or nil.
func (x *execution) listViews(owned []ownedShard) []*sums.View {
	var offsets []cell.Day
	for _, j := range x.jobs {
		if spec := j.plan.Spec; len(spec.Stores) == 0 { // A list of stores is seldom a cohort.
			offsets = append(offsets, cell.Day(spec.CompareDays), cell.Day(spec.AlsoCompareDays))
		}
	}
	views := make([]*sums.View, len(owned))
	if len(offsets) == 0 {
		return views
	}
	for _, g := range x.getGroups() {
		var positions []int
		members := make([]*sums.Snapshot, len(g.shards))
		for position, shard := range owned {
			if index, found := slices.BinarySearch(g.shards, shard.code); found {
				members[index], positions = shard.snapshot, append(positions, position)
			}
		}
		view := g.NewView(members, offsets)
		for _, position := range positions {
			views[position] = view
		}
	}
	return views
}
