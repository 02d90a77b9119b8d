package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

// exclusionDelay is the silence of one replica after which either other one must be able to restart.
const exclusionDelay = 5 * time.Second

// runMinorityFault requires progress of the other aggregators while one is killed, paused or isolated.
func (r *localRun) runMinorityFault(ctx context.Context) error {
	if err := waitUntilReady(ctx, r.members...); err != nil {
		return err
	}
	faultyNode := r.pickMember()
	return r.runFault(r.pickSilencingFault(faultyNode), func() { r.requireProgress(ctx, faultyNode.ID) })
}

func (r *localRun) pickSilencingFault(faultyNode *localcluster.Aggregator) fault {
	return []fault{
		buildKillFault("aggregator_kill", faultyNode.Node),
		buildPauseFault("aggregator_pause", faultyNode.Node),
		buildLinkFault("aggregator_isolation", r.network.stallLinks, addReverseLinks(r.listLinksFrom(faultyNode.ID))),
	}[r.random.IntN(3)]
}

// runStaleMajorityFault leaves a replica that has lost its disk and one that has missed writes as the only connected
// pair. They are a majority that lacks acked versions, which faults at random times rarely produce.
func (r *localRun) runStaleMajorityFault(ctx context.Context) error {
	if err := waitUntilReady(ctx, r.members...); err != nil {
		return err
	}
	order := r.random.Perm(len(r.members))
	stale, faultyNode := r.members[order[0]], r.members[order[1]]
	r.recordFault("aggregator_isolation", stale.ID)
	restoreStale := r.network.cutLinks(addReverseLinks(r.listLinksFrom(stale.ID)))
	r.requireProgress(ctx, stale.ID)

	links := append(r.listLinksFrom(stale.ID), r.listLinksFrom(faultyNode.ID)...)
	links = slices.DeleteFunc(links, func(candidate link) bool {
		return candidate.destination == stale.ID || candidate.destination == faultyNode.ID
	})
	restoreOthers := r.network.cutLinks(addReverseLinks(links))
	r.recordFault("empty_disk_in_stale_majority", faultyNode.ID)
	err := errors.Join(faultyNode.Wipe(), faultyNode.Start())
	restoreStale()
	sleepFor(ctx, longFaultDuration)
	restoreOthers()
	return errors.Join(err, waitUntilReady(ctx, faultyNode))
}

// runDoubleFault restarts the survivors of a silent aggregator on an intact, an old and an empty disk. One store is
// offline throughout, for more than 7 simulated days, and then sends its backlog over a link that keeps resetting.
func (r *localRun) runDoubleFault(ctx context.Context) error {
	if err := waitUntilReady(ctx, r.members...); err != nil {
		return err
	}
	offlineID := r.pickReliableTill().store.ID
	r.recordFault("store_offline_for_days", offlineID)
	reconnect := r.disconnectStore(offlineID)
	defer reconnect()
	index := r.random.IntN(len(r.members))
	silent, survivors := r.members[index], slices.Delete(slices.Clone(r.members), index, index+1)
	last := survivors[r.random.IntN(len(survivors))]
	var restartErr error
	err := r.runFault(r.pickSilencingFault(silent), func() {
		sleepFor(ctx, exclusionDelay)
		restartErr = r.restartSurvivors(ctx, survivors)
		// The silent node returns with old states, just when one of the nodes that have the new ones is gone.
		r.recordFault("survivor_kill_at_rejoin", last.ID)
		last.Kill()
	})
	sleepFor(ctx, r.pickDuration(longFaultDuration))
	if err := errors.Join(err, restartErr, last.Start()); err != nil {
		return err
	}
	return r.runFault(buildLinkFault("store_link_resets", r.network.resetLinks, listStoreLinks(offlineID)), func() {
		reconnect()
		r.requireProgress(ctx, "")
	})
}

func (r *localRun) restartSurvivors(ctx context.Context, survivors []*localcluster.Aggregator) error {
	for _, index := range r.random.Perm(3) {
		faultyNode := survivors[r.random.IntN(len(survivors))]
		restart := []fault{
			// A later fault restores this copy, which holds an exclusion that may have ended by then.
			{"survivor_intact_disk", faultyNode.ID, func(func()) error { return saveOldDisk(faultyNode.Node) }},
			buildOldDiskFault("survivor_old_disk", faultyNode.Node),
			buildEmptyDiskFault("survivor_empty_disk", faultyNode.Node),
		}[index]
		if err := r.requireRecovery(ctx, restart, survivors); err != nil {
			return fmt.Errorf("%s of %s: %w", restart.kind, faultyNode.ID, err)
		}
		sleepFor(ctx, r.pickDuration(maxFaultDuration))
	}
	return nil
}

// requireRecovery requires chain-wide answers from all survivors after restart, with no help from a gateway.
func (r *localRun) requireRecovery(ctx context.Context, restart fault, survivors []*localcluster.Aggregator) error {
	defer r.disconnectAllStores()()
	if err := r.runFault(restart, func() {}); err != nil {
		return err
	}
	start := time.Now()
	day, _ := r.getLeadingHour()
	for _, survivor := range survivors {
		aggregator := newEndpoint(r.client, survivor.ID, survivor.HTTPAddress, r.analystToken)
		err := waitUntil(ctx, func() error {
			_, err := r.answerLog.sendQuery(ctx, aggregator, newQuery(firstDay, day, nil))
			return err
		})
		if err != nil {
			return err
		}
	}
	r.report.addRecovery(time.Since(start))
	return waitUntilReady(ctx, survivors...)
}

func (r *localRun) disconnectAllStores() (reconnect func()) {
	var links []link
	for _, store := range r.newestCatalog.Load().Stores {
		links = append(links, listStoreLinks(store.ID)...)
	}
	return r.network.cutLinks(links)
}
