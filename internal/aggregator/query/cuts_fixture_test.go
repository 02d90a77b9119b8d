package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// testCuts stands for package cut. It seals each changed shard when a request asks for its cuts, or at sealCuts.
type testCuts struct {
	// mutex stands for that of every node, and keeps storage from publishing during a KeepCut.
	mutex    sync.Mutex
	sequence uint64
	// keepsUnavailableStates leaves an unavailable store's state in the cuts, as a restore does.
	keepsUnavailableStates bool
	sealed                 map[chain.ShardCode]sealedCut
	readers                map[readerShard]*readerCuts
}

// sealedCut is the last cut of a shard, and what it was computed from.
type sealedCut struct {
	*cut.Cut
	// cells is nil while the shard has no quorum.
	cells       *storage.ShardSnapshot
	conflicts   *replica.Conflicts
	unavailable []chain.StoreCode
}

type readerShard struct {
	reader *reader.Reader
	shard  chain.ShardCode
}

// readerCuts has the cut of a node's last frame, and the cuts that it keeps as a replica.
type readerCuts struct {
	applied cut.ID
	kept    []*cut.Cut
}

func (r *readerCuts) isKept(id cut.ID) bool {
	return slices.ContainsFunc(r.kept, func(c *cut.Cut) bool { return c.ID == id })
}

func (c *testCluster) getReaderCuts(node *testNode, shard chain.ShardCode) *readerCuts {
	key := readerShard{node.getCoordinator().reader, shard}
	if c.cuts.readers[key] == nil {
		c.cuts.readers[key] = &readerCuts{}
	}
	return c.cuts.readers[key]
}

// sealCuts brings every node's reader to the current state of storage.
func (c *testCluster) sealCuts() {
	c.cuts.mutex.Lock()
	defer c.cuts.mutex.Unlock()
	if err := c.sealShards(); err != nil {
		c.t.Fatal(err)
	}
}

// releaseOldCuts makes the replicas keep only the last cut of each shard.
func (c *testCluster) releaseOldCuts() {
	c.cuts.mutex.Lock()
	defer c.cuts.mutex.Unlock()
	for key, cuts := range c.cuts.readers {
		for ; len(cuts.kept) > 1; cuts.kept = cuts.kept[1:] {
			key.reader.ReleaseCut(cuts.kept[0])
		}
	}
}

// maintainParts runs the background work of each node's Parts until the test ends. A node without it, or whose field
// parts is nil, takes all sums from the owners.
func (c *testCluster) maintainParts() {
	c.sealCuts()
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, node := range c.nodes {
		r := node.getCoordinator().reader
		group.Go(func() { r.MaintainParts(ctx) })
	}
	c.t.Cleanup(func() { cancel(); group.Wait() })
}

func (c *testCluster) sealShards() error {
	for shard, placed := range c.catalog.Placement.Shards {
		var replicas []*testNode
		for _, id := range placed.ListMembers() {
			replicas = append(replicas, c.getNode(id))
		}
		if sealed := c.sealShard(chain.ShardCode(shard), replicas); c.cuts.sealed[chain.ShardCode(shard)].cells != nil {
			if err := c.distributeCut(sealed, replicas); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
		}
	}
	return nil
}

// listUnavailable returns the stores for which none of replicas is ready.
func listUnavailable(cells *storage.ShardSnapshot, replicas []*testNode) (codes []chain.StoreCode) {
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(n *testNode) bool {
		return n.isRecovering.Load() || n.isPaused.Load() && n.isUnresponsive.Load()
	})
	if len(replicas) == 0 {
		return cells.GetStoreCodes()
	}
	for key := range replicas[0].unavailable.Range {
		isReady := func(n *testNode) bool { _, isListed := n.unavailable.Load(key); return !isListed }
		if code := key.(chain.StoreCode); slices.Contains(cells.GetStoreCodes(), code) &&
			!slices.ContainsFunc(replicas, isReady) {
			codes = append(codes, code)
		}
	}
	slices.Sort(codes)
	return codes
}

// sealShard returns the last cut of shard, unless a store's state has changed.
func (c *testCluster) sealShard(shard chain.ShardCode, replicas []*testNode) *cut.Cut {
	c.restartMutex.RLock()
	last, next := c.cuts.sealed[shard], sealedCut{cells: c.db.GetSnapshot(shard), conflicts: c.conflicts.Load()}
	c.restartMutex.RUnlock()
	next.unavailable = listUnavailable(next.cells, replicas)
	if last.cells == next.cells && last.conflicts == next.conflicts && slices.Equal(last.unavailable, next.unavailable) {
		return last.Cut
	}
	if len(next.unavailable) == len(next.cells.GetStoreCodes()) { // Without a quorum, the last cut stays.
		next.Cut = cmp.Or(last.Cut, &cut.Cut{})
		c.cuts.sealed[shard] = sealedCut{next.Cut, nil, last.conflicts, next.unavailable}
		return next.Cut
	}
	c.cuts.sequence++
	next.Cut = &cut.Cut{Stamp: cut.Stamp{ID: cut.ID{Incarnation: 1, Sequence: c.cuts.sequence}}, Shard: shard}
	next.IsComplete = true
	isChanged := last.Cut == nil || last.conflicts != next.conflicts || len(last.Stores) == 0
	for index, code := range next.cells.GetStoreCodes() {
		state := cut.StoreState{Store: code, IsUnavailable: true}
		switch summary := next.cells.GetSummary(index); {
		case next.cells.IsDamaged(index):
		case !slices.Contains(next.unavailable, code):
			state = cut.StoreState{Store: code, State: cut.GetStateID(summary)}
		case c.cuts.keepsUnavailableStates:
			state = cut.StoreState{Store: code, State: cut.GetStateID(summary)}
			state.RestoreEpoch = summary.GetEpoch() + crdt.RestoredEpochs
		}
		if days, hasConflict := (*next.conflicts)[code]; hasConflict && !state.IsUnavailable {
			state.Conflict = &days
		}
		next.Stores = append(next.Stores, state)
		isChanged = isChanged || last.GetStore(code).State != state.State ||
			last.GetStore(code).IsUnavailable != state.IsUnavailable || last.GetStore(code).RestoreEpoch != state.RestoreEpoch
	}
	if !isChanged {
		next.Cut = last.Cut
		for _, node := range replicas {
			node.getCoordinator().AdvanceSums() // It stands for MaintainSums.
		}
	}
	c.cuts.sealed[shard] = next
	return next.Cut
}

// distributeCut has the replicas keep sealed and the cut before it, and applies its frame on every node.
func (c *testCluster) distributeCut(sealed *cut.Cut, replicas []*testNode) error {
	var sealer *testNode
	for _, node := range slices.Backward(replicas) {
		if node.isLagging.Load() {
			continue
		}
		cuts, data := c.getReaderCuts(node, sealed.Shard), node.getCoordinator().GetCutData()
		sealer = node
		if cuts.isKept(sealed.ID) {
			continue
		}
		if err := data.KeepCut(sealed); err != nil {
			return err
		}
		for cuts.kept = append(cuts.kept, sealed); len(cuts.kept) > 2; cuts.kept = cuts.kept[1:] {
			data.ReleaseCut(cuts.kept[0])
		}
	}
	frames := map[cut.ID][]byte{}
	for _, node := range c.nodes {
		cuts, data := c.getReaderCuts(node, sealed.Shard), node.getCoordinator().GetCutData()
		if cuts.applied == sealed.ID {
			continue
		}
		frame := &cut.Frame{Cut: sealed}
		if c.getReaderCuts(sealer, sealed.Shard).isKept(cuts.applied) {
			frame.Base = cuts.applied
		}
		var err error
		if frames[frame.Base] == nil {
			frames[frame.Base], err = sealer.getCoordinator().GetCutData().PlanFrame(frame.Base, sealed)()
		}
		if err == nil {
			frame.Payload, frame.Size, err = data.StageFrame(sealed.Shard, frames[frame.Base])
		}
		if err != nil {
			return err
		}
		data.ApplyFrame(frame)
		cuts.applied = sealed.ID
	}
	return nil
}

func (n *testNode) AwaitCuts(ctx context.Context, _ uint64, shards []chain.ShardCode, pin func([]cut.Verdict)) error {
	n.confirmationCount.Add(1)
	n.injectPanic("AwaitCuts")
	if n.onConfirmation != nil {
		n.onConfirmation()
	}
	if n.isConfirmationBlocked.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	c := n.cluster
	c.cuts.mutex.Lock()
	defer c.cuts.mutex.Unlock()
	if err := c.sealShards(); err != nil {
		return err
	}
	verdicts := make([]cut.Verdict, len(shards))
	for index, shard := range shards {
		if sealed := c.cuts.sealed[shard]; sealed.cells != nil {
			verdicts[index].Cut = sealed.Cut
		}
	}
	pin(verdicts)
	return nil
}
