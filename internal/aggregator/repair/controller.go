package repair

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/register"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

const (
	checkInterval = 500 * time.Millisecond
	// blockedInterval replaces checkInterval while no node qualifies for some shard.
	blockedInterval = 5 * time.Second
	// reportTimeout covers a read barrier's timeout and a round trip.
	reportTimeout = 3 * time.Second
)

// Node is the part of an aggregator that the Controller uses.
type Node interface {
	GetID() string
	GetRegister() *register.Register
	// ListSilences returns, by id, the time since the last reply of each peer that is not responsive.
	ListSilences() map[string]time.Duration
	// FetchRepairReport asks the aggregator nodeID, which may be this one.
	FetchRepairReport(ctx context.Context, nodeID string, request *wire.RepairRequest) (*wire.RepairReport, error)
	// MeasureStoreBytes returns the mean disk space of the stores that the node holds.
	MeasureStoreBytes() uint64
}

// Controller repairs the shards of which its node is a replica. It sends nothing while all their members respond.
type Controller struct {
	Node   Node
	Logger *slog.Logger

	blockedCount atomic.Int64
	// stalledCounts is planner.stalledCounts under placementNumber. The goroutine of Run owns both.
	stalledCounts   map[chain.ShardCode]int
	placementNumber uint64
}

// CountBlockedShards returns the number of shards that have a failed replica, and no node to replace it.
func (c *Controller) CountBlockedShards() int { return int(c.blockedCount.Load()) }

// Run returns when ctx ends.
func (c *Controller) Run(ctx context.Context) {
	for interval := checkInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		blocked := c.runStep(ctx)
		if previous := c.blockedCount.Swap(int64(len(blocked))); previous == 0 && len(blocked) > 0 {
			c.Logger.Error("no aggregator can replace a failed one; start a spare with free space in its zone, "+
				"or remove the failed one with --lost if writes wait for it", "shards", blocked)
		}
		interval = checkInterval
		if len(blocked) > 0 {
			interval = blockedInterval
		}
	}
}

func (c *Controller) runStep(ctx context.Context) (blockedShards []chain.ShardCode) {
	status, silences := c.Node.GetRegister().GetStatus(), c.Node.ListSilences()
	catalog := status.Catalog
	shards := ListAffectedShards(catalog, c.Node.GetID(), silences)
	if len(shards) == 0 || status.Snapshot == nil || !status.HasQuorum {
		return nil
	}
	step := c.PlanStep(catalog, shards, c.fetchReports(ctx, catalog, shards, silences), c.Node.MeasureStoreBytes())
	if len(step.ChangedShards) == 0 {
		return step.BlockedShards
	}
	if err := c.Node.GetRegister().CommitPlacement(ctx, status.Value, step.Placement); err != nil {
		c.Logger.Info("a step of a repair was not committed", "error", err) // Usually another replica was first.
	} else {
		c.Logger.Warn("committed a step of a repair", "placement_number", step.Placement.Number,
			"replaced", step.Placement.Replaced, "shards", step.ChangedShards)
	}
	return step.BlockedShards
}

// Step is the result of one check. Placement is to be committed unless ChangedShards is empty.
type Step struct {
	Placement                    chain.Placement
	ChangedShards, BlockedShards []chain.ShardCode
}

// PlanStep is the part of a check that does no I/O, which the simulation runs too.
func (c *Controller) PlanStep(
	catalog *chain.Catalog, shards []chain.ShardCode, reports map[string]*wire.RepairReport, storeBytes uint64,
) Step {
	if c.stalledCounts == nil || c.placementNumber != catalog.Placement.Number {
		c.stalledCounts, c.placementNumber = map[chain.ShardCode]int{}, catalog.Placement.Number
	}
	p := planner{catalog: catalog, reports: reports, storeBytes: storeBytes, stalledCounts: c.stalledCounts}
	p.planStep(shards)
	p.next.Number++
	return Step{p.next, p.changedShards, p.blockedShards}
}

// ListAffectedShards returns the shards of nodeID that are being repaired or merged, or have a failed member.
func ListAffectedShards(
	catalog *chain.Catalog, nodeID string, silences map[string]time.Duration,
) (shards []chain.ShardCode) {
	timeout, isEnabled := catalog.GetReplaceAfter()
	hasFailed := func(id string) bool { return isEnabled && silences[id] >= timeout }
	for code := range chain.ShardCode(len(catalog.Placement.Shards)) {
		shard := catalog.Placement.Shards[code]
		if slices.Contains(shard.Replicas, nodeID) &&
			(shard.IsMerge || catalog.Placement.IsRepairing(code) || slices.ContainsFunc(shard.ListMembers(), hasFailed)) {
			shards = append(shards, code)
		}
	}
	return shards
}

// fetchReports skips the silent aggregators, so that a dead one adds no timeout to each step.
func (c *Controller) fetchReports(
	ctx context.Context, catalog *chain.Catalog, shards []chain.ShardCode, silences map[string]time.Duration,
) map[string]*wire.RepairReport {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	request := &wire.RepairRequest{PlacementNumber: catalog.Placement.Number, Shards: shards}
	reports := map[string]*wire.RepairReport{}
	var group sync.WaitGroup
	var mutex sync.Mutex
	for _, aggregator := range catalog.Aggregators {
		if silences[aggregator.ID] >= reportTimeout {
			continue
		}
		group.Go(func() {
			if report, err := c.Node.FetchRepairReport(ctx, aggregator.ID, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[aggregator.ID] = report
			}
		})
	}
	group.Wait()
	return reports
}
