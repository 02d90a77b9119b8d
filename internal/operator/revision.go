package operator

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// lossStatus is the part of an aggregator's status that shows a loss of the aggregators' disks.
type lossStatus struct {
	Node                 string   `json:"node"`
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
	var isGatewayAhead, hasLoss, isInstalled bool
	for _, status := range statuses {
		isGatewayAhead = isGatewayAhead || status.NewerGatewayRevision > committed
		hasLoss = hasLoss || status.RestoredStoreCount > 0 || status.IsReady && len(status.LostStores) > 0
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

// listSilentAggregators returns the committed aggregators that have not responded, and that next keeps and does not
// declare lost. Each may be intact, with a newer catalog than the output directory's.
func (o *Operator) listSilentAggregators(next *chain.Catalog) (ids []string) {
	for _, aggregator := range next.Aggregators {
		hasResponded := slices.ContainsFunc(o.statuses, func(status lossStatus) bool { return status.Node == aggregator.ID })
		if !hasResponded && !aggregator.Lost && o.directory.Catalog.GetAggregator(aggregator.ID) != nil {
			ids = append(ids, aggregator.ID)
		}
	}
	return ids
}

// listOmittedStores returns the stores that have synced before a loss, and that next lacks.
func (o *Operator) listOmittedStores(next *chain.Catalog) (ids []string) {
	for _, status := range o.statuses {
		ids = append(ids, status.LostStores...)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool {
		return slices.ContainsFunc(next.Stores, func(store chain.Store) bool { return store.ID == id })
	})
}

// selectNextRevision is selectRevision, but never jumps beside a silent aggregator, whose catalog a jump would replace.
// Nor does an unedited catalog that omits a store jump: it would admit the other gateways, and make answers exact.
func (o *Operator) selectNextRevision(next *chain.Catalog, isEdited bool) uint64 {
	committed, now := o.directory.Catalog.Revision, time.Now()
	if ids := o.listOmittedStores(next); len(ids) > 0 {
		o.printLine("answers lack the stores %v, which have synced; repeat their addition to the chain file", ids)
		if !isEdited {
			return committed
		}
	}
	revision := selectRevision(committed, isEdited, o.statuses, now)
	consecutive, silentIDs := selectRevision(committed, isEdited, nil, now), o.listSilentAggregators(next)
	if revision == consecutive || len(silentIDs) == 0 {
		return revision
	}
	o.printLine("gateways may have a newer revision; run storesum cluster apply again when %v respond", silentIDs)
	return consecutive
}

// checkUnprovenLoss refuses an edit of the chain file while the statuses suggest a central loss and do not prove it. A
// jump could then replace an intact catalog, and the consecutive revision could be one that a gateway has. It permits
// the edits that bring an aggregator back, and those that the compiler makes by itself.
func (o *Operator) checkUnprovenLoss(next *chain.Catalog) error {
	committed, silentIDs := o.directory.Catalog, o.listSilentAggregators(next)
	permittedKinds := []string{placementChanged, addressChanged, zoneRulesChanged, formatChanged}
	isRefusedKind := func(kind string) bool { return !slices.Contains(permittedKinds, kind) }
	isUnproven := len(silentIDs) > 0
	if selectRevision(committed.Revision, true, o.statuses, time.Now()) == committed.Revision+1 {
		// Only a ready node shows that the lost stores of the others are recoverable.
		isUnproven = slices.ContainsFunc(o.statuses, func(status lossStatus) bool { return len(status.LostStores) > 0 }) &&
			!slices.ContainsFunc(o.statuses, func(status lossStatus) bool { return status.IsReady })
	}
	if !isUnproven || !slices.ContainsFunc(listChanges(committed, next).kinds, isRefusedKind) {
		return nil
	}
	return fmt.Errorf("nothing was changed: aggregators have lost data, and cannot confirm that the output directory's "+
		"revision %d is the newest (not responding: %v). Start every aggregator, and rerun the command when they are "+
		"ready. Change a dead one's addresses, or replace it with --lost, in an edit that changes nothing else",
		committed.Revision, silentIDs)
}
