package operator

import (
	"slices"
	"time"
)

// lossStatus is the part of an aggregator's status that shows a loss of the aggregators' disks.
type lossStatus struct {
	ChainRevision        uint64   `json:"chain_revision"`
	NewerGatewayRevision uint64   `json:"newer_gateway_revision"`
	RestoredStoreCount   int      `json:"restored_store_count"`
	LostStores           []string `json:"lost_stores"`
	// IsReady is false while the node may still fetch LostStores from its peers.
	IsReady bool `json:"ready"`
}

// selectRevision returns the revision under which to publish the committed catalog, or an edit of it if isEdited.
//
// After a loss of the aggregators' disks, the output directory may be an older copy, and gateways may have the
// revisions that followed it. A gateway compares only the numbers, so none may be used again. Nothing records them, and
// a gateway's report has no signature, so the next revision is then the Unix time in milliseconds. Each gateway
// receives that catalog, and checks that it keeps its codes.
func selectRevision(committed uint64, isEdited bool, statuses []lossStatus, now time.Time) uint64 {
	hasIntactNode := slices.ContainsFunc(statuses, func(status lossStatus) bool { return len(status.LostStores) == 0 })
	var isGatewayAhead, hasLoss, isInstalled bool
	for _, status := range statuses {
		isGatewayAhead = isGatewayAhead || status.NewerGatewayRevision > committed
		hasLoss = hasLoss || status.RestoredStoreCount > 0 || len(status.LostStores) > 0 && (status.IsReady || !hasIntactNode)
		isInstalled = isInstalled || status.ChainRevision == committed
	}
	switch {
	case isGatewayAhead, hasLoss && (isEdited || !isInstalled):
		return max(committed+1, uint64(max(now.UnixMilli(), 0)))
	case isEdited:
		return committed + 1
	}
	return committed
}
