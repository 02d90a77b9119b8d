package aggregator

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// ListSilences implements repair.Node.
func (n *Node) ListSilences() map[string]time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.ListSilences()
}

// FetchRepairReport implements repair.Node.
func (n *Node) FetchRepairReport(
	ctx context.Context, nodeID string, request *wire.RepairRequest,
) (*wire.RepairReport, error) {
	if nodeID == n.GetID() {
		return n.buildRepairReport(ctx, request)
	}
	return callMethod(ctx, n, nodeID, transport.MethodRepair, request, &wire.RepairReport{})
}

// buildRepairReport fails under another placement number than the request's.
func (n *Node) buildRepairReport(ctx context.Context, request *wire.RepairRequest) (*wire.RepairReport, error) {
	placed := n.GetCatalog().Placement.Shards
	shards := slices.DeleteFunc(slices.Clone(request.Shards), func(code chain.ShardCode) bool {
		return int(code) >= len(placed) || !slices.Contains(placed[code].ListMembers(), n.GetID())
	})
	unavailable, err := n.AwaitReadBarrier(ctx, request.PlacementNumber, shards)
	if err != nil {
		return nil, err
	}
	isBehind, stores := map[chain.ShardCode]bool{}, n.GetCatalog().Stores
	for _, code := range unavailable {
		isBehind[stores[code].Shard] = true
	}
	report := &wire.RepairReport{
		CaughtUpShards:      slices.DeleteFunc(shards, func(code chain.ShardCode) bool { return isBehind[code] }),
		SilenceMilliseconds: map[string]int64{},
	}
	report.AvailableBytes, _ = n.measureAvailableBytes() // An unknown size qualifies for no shard.
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for id, silence := range n.core.ListSilences() {
		report.SilenceMilliseconds[id] = silence.Milliseconds()
	}
	report.Exclusions = n.core.ListBoundExclusions()
	if n.core.IsDiskFailing() {
		report.AvailableBytes = 0
	}
	return report, nil
}

func (n *Node) measureAvailableBytes() (uint64, error) {
	return vfs.MeasureAvailableBytes(n.config.DataDirectory)
}

// MeasureStoreBytes implements repair.Node.
func (n *Node) MeasureStoreBytes() uint64 {
	var usedBytes, storeCount uint64
	// A compaction may delete any file during the walk, so errors are skipped.
	_ = filepath.Walk(n.config.DataDirectory+"/", func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			usedBytes += uint64(info.Size())
		}
		return nil
	})
	catalog := n.GetCatalog()
	for index := range catalog.Stores {
		if slices.Contains(catalog.Placement.Shards[catalog.Stores[index].Shard].Replicas, n.GetID()) {
			storeCount++
		}
	}
	return usedBytes / max(1, storeCount)
}
