package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/pki"
)

// MembershipChange names the aggregators by which the chain file differs from the running cluster.
type MembershipChange struct {
	// AddedIDs are listed in the chain file. RemovedIDs no longer are.
	AddedIDs, RemovedIDs []string
	// IsLost declares that the disks of RemovedIDs are gone, so that no replica waits for them.
	IsLost bool
}

// Rebalance applies the chain file and moves shards until they are balanced over the aggregators that it lists.
// An empty change only rebalances.
func (o *Operator) Rebalance(ctx context.Context, chainFilePath string, change MembershipChange) error {
	return o.changeMembership(ctx, chainFilePath, change, func(catalog *chain.Catalog) ([][]string, error) {
		return catalog.PlanRebalance(), nil
	})
}

// ReplaceAggregator applies the chain file and moves the shards of oldID, and no others, to newID.
func (o *Operator) ReplaceAggregator(ctx context.Context, chainFilePath, oldID, newID string, isLost bool) error {
	change := MembershipChange{AddedIDs: []string{newID}, RemovedIDs: []string{oldID}, IsLost: isLost}
	return o.changeMembership(ctx, chainFilePath, change, func(catalog *chain.Catalog) ([][]string, error) {
		return planReplacement(catalog, oldID, newID)
	})
}

func planReplacement(catalog *chain.Catalog, oldID, newID string) (targets [][]string, err error) {
	// An automatic repair has moved the shards, or is moving them, and no record says which.
	if slices.Contains(catalog.Placement.Replaced, oldID) {
		return catalog.PlanRebalance(), nil
	}
	// Once the move has ended, as on a rerun, only newID holds shards.
	if !catalog.HoldsShards(oldID) && !catalog.HoldsShards(newID) {
		return nil, fmt.Errorf("%s holds no shard, so %s would get none; name the aggregator whose shards must move, "+
			"or use add-aggregator", oldID, newID)
	}
	for code, shard := range catalog.Placement.Shards {
		target := slices.Clone(shard.GetFinalReplicas())
		if index := slices.Index(target, oldID); index >= 0 {
			if slices.Contains(target, newID) {
				return nil, fmt.Errorf("%s already holds shard %d, so it cannot replace %s; use remove-aggregator",
					newID, code, oldID)
			}
			target[index] = newID
		}
		targets = append(targets, target)
	}
	return targets, nil
}

func (o *Operator) changeMembership(
	ctx context.Context, chainFilePath string, change MembershipChange,
	planTargets func(*chain.Catalog) ([][]string, error),
) error {
	var responsiveIDs []string
	var targets [][]string
	err := o.applyFile(ctx, chainFilePath, func(file *chainfile.File, next *chain.Catalog) (err error) {
		if err := o.checkMembershipChange(file, next, change); err != nil {
			return err
		}
		responsiveIDs, _, err = callAll(ctx, o.directory.Catalog.Aggregators, func(aggregator chain.Aggregator) error {
			_, err := o.cluster.fetchStatus(ctx, aggregator)
			return err
		})
		cancelAbandonedMoves(next)
		if err := cmp.Or(err, markLost(next, change, responsiveIDs), checkAddresses(next)); err != nil {
			return err
		}
		confirmReplacedAggregators(next, change, responsiveIDs)
		targets, err = planTargets(next)
		return err
	})
	if err != nil {
		return err
	}
	for _, id := range change.AddedIDs {
		node := pki.Node{IsAggregator: true, ID: id}
		if o.directory.ListRevokedNodes()[node] { // The id of an aggregator that was removed earlier.
			if err := o.directory.ReissueBundles([]pki.Node{node}, time.Now()); err != nil {
				return err
			}
		}
		if !slices.Contains(responsiveIDs, id) {
			o.printLine("copy %s to the new machine and run: storesum aggregator --bundle BUNDLE --data-dir EMPTY_DIRECTORY",
				o.directory.GetBundlePath(node))
		}
	}
	if err := o.moveShards(ctx, targets); err != nil {
		return fmt.Errorf("%w; the cluster keeps serving, and rerunning the command resumes the move", err)
	}
	return o.dropDrainedAggregators(ctx)
}

// confirmReplacedAggregators deletes from Placement.Replaced the aggregators that may hold shards again: the added
// ones, and the responsive ones that have kept some shards. A dropped aggregator stays until the change ends, because
// planReplacement needs its entry on a rerun.
func confirmReplacedAggregators(next *chain.Catalog, change MembershipChange, responsiveIDs []string) {
	replacedIDs := next.ListReplaced()
	next.Placement.Replaced = slices.DeleteFunc(next.Placement.Replaced, func(id string) bool {
		return slices.Contains(change.AddedIDs, id) ||
			slices.Contains(responsiveIDs, id) && !slices.Contains(replacedIDs, id)
	})
}

func (o *Operator) checkMembershipChange(file *chainfile.File, next *chain.Catalog, change MembershipChange) error {
	isListed := func(id string) bool {
		return slices.ContainsFunc(file.Aggregators, func(entry chainfile.FileAggregator) bool { return entry.ID == id })
	}
	for _, id := range change.AddedIDs {
		if !isListed(id) {
			return fmt.Errorf("the chain file does not list aggregator %q; add its entry first", id)
		}
	}
	for _, id := range change.RemovedIDs {
		if isListed(id) {
			return fmt.Errorf("the chain file still lists aggregator %q; delete its entry first", id)
		}
		if len(o.directory.ListSerials(pki.Node{IsAggregator: true, ID: id})) == 0 {
			return fmt.Errorf("the chain never had an aggregator %q", id)
		}
	}
	hasMoreReplicas := func(shard chain.Shard) bool { return len(shard.Replicas) > next.ReplicationFactor }
	if file.ReplicationFactor == 0 && slices.ContainsFunc(next.Placement.Shards, hasMoreReplicas) {
		return fmt.Errorf("this would leave %d replicas a shard; to confirm, set replication_factor: %[1]d in the chain file",
			next.ReplicationFactor)
	}
	return nil
}

// markLost sets Aggregator.Lost in next, after checking the claim against which nodes respond.
func markLost(next *chain.Catalog, change MembershipChange, responsiveIDs []string) error {
	for _, id := range change.RemovedIDs {
		aggregator, isResponsive := next.GetAggregator(id), slices.Contains(responsiveIDs, id)
		switch {
		case aggregator == nil || aggregator.Lost || !next.HoldsShards(id):
			continue
		case change.IsLost && isResponsive:
			return fmt.Errorf("aggregator %s responds, so it is not lost; omit --lost or stop it", id)
		case !change.IsLost && !isResponsive:
			return fmt.Errorf("aggregator %s does not respond; start it, or pass --lost if its disk is gone. That asserts "+
				"that it never runs again: one that is only cut off can go on to answer old figures", id)
		default:
			aggregator.Lost = change.IsLost
		}
	}
	for code, shard := range next.Placement.Shards {
		for _, ids := range [][]string{shard.Replicas, shard.GetFinalReplicas()} {
			remaining := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return next.GetAggregator(id).Lost })
			if 2*len(remaining) <= len(ids) {
				return fmt.Errorf("shard %d would keep only %v of replicas %v, and a move needs a majority; "+
					"start the lost nodes' own bundles on empty disks instead (their addresses may change)", code, remaining, ids)
			}
		}
	}
	return nil
}

// checkAddresses refuses an aggregator at the address of one that must keep running until its shards have moved.
func checkAddresses(next *chain.Catalog) error {
	for _, leaving := range next.Aggregators {
		addresses := []string{leaving.SyncAddress, leaving.HTTPAddress}
		for _, listed := range next.Aggregators {
			if leaving.Leaving && !leaving.Lost && !listed.Leaving &&
				(slices.Contains(addresses, listed.SyncAddress) || slices.Contains(addresses, listed.HTTPAddress)) {
				return fmt.Errorf("aggregator %s has the address of %s, which still holds shards; give it other addresses, "+
					"or stop %[2]s and use replace-aggregator --lost", listed.ID, leaving.ID)
			}
		}
	}
	return nil
}

// dropDrainedAggregators ends a membership change, and updates the store bundles to the final placement.
func (o *Operator) dropDrainedAggregators(ctx context.Context) error {
	previous := o.directory.Catalog
	err := o.commitEdit(ctx, func(_ *record, next *chain.Catalog) ([]pki.Node, error) {
		next.DropDrainedAggregators()
		next.Placement.Replaced = slices.DeleteFunc(next.Placement.Replaced, func(id string) bool {
			return next.GetAggregator(id) == nil
		})
		return bundle.ListNodes(next), nil
	})
	if err != nil {
		return err
	}
	next := o.directory.Catalog
	for _, aggregator := range previous.Aggregators {
		if next.GetAggregator(aggregator.ID) == nil {
			o.printLine("%s is removed and its certificate is revoked; shut it down for good", aggregator.ID)
		}
	}
	for _, id := range next.ListReplaced() {
		o.printReplacement(id)
	}
	o.printLine("placement %d is complete", next.Placement.Number)
	return nil
}
