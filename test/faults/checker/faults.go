package checker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	roundsPerPhase   = 8
	maxFaultDelay    = 400 * time.Millisecond
	maxFaultDuration = 900 * time.Millisecond
	// longFaultDuration exceeds the documented timeouts of the read barrier (1 s) and of a gateway's request (1.5 s).
	longFaultDuration = 2 * time.Second
)

// fault injects a failure, calls wait, and ends the failure.
type fault struct {
	kind   string
	target any
	inject func(wait func()) error
}

func (r *localRun) runRounds(ctx context.Context) error {
	for range roundsPerPhase {
		if err := r.runRound(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runRound overlaps one fault of an aggregator's process, one of the links between aggregators, one of a store, and
// damage to another aggregator's sums.
// The kinds rotate with roundCount, so that a short run has all of them. Targets and times are random.
func (r *localRun) runRound(ctx context.Context) error {
	r.roundCount++
	faultyNode := r.pickMember()
	processFault, isDataLoss := r.pickProcessFault(ctx, faultyNode)
	var group errgroup.Group
	others := slices.DeleteFunc(slices.Clone(r.members), func(member *localcluster.Aggregator) bool {
		return member == faultyNode
	})
	for _, next := range []fault{
		processFault, r.pickLinkFault(r.pickMember().ID), r.pickStoreFault(ctx),
		r.pickSumsFault(others[r.random.IntN(len(others))].Node, r.roundCount, false),
	} {
		delay, duration := r.pickDuration(maxFaultDelay), r.pickDuration(maxFaultDuration)
		if r.random.IntN(12) == 0 {
			duration += longFaultDuration
		}
		group.Go(func() error {
			sleepFor(ctx, delay)
			return r.runFault(next, func() { sleepFor(ctx, duration) })
		})
	}
	if err := group.Wait(); err != nil || !isDataLoss {
		return err
	}
	return waitUntilReady(ctx, faultyNode) // The fault model allows one lost disk at a time.
}

func waitUntilReady(ctx context.Context, aggregators ...*localcluster.Aggregator) (err error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for _, aggregator := range aggregators {
		err = errors.Join(err, aggregator.WaitUntilReady(ctx))
	}
	return err
}

func (r *localRun) runFault(next fault, wait func()) error {
	r.recordFault(next.kind, next.target)
	defer r.faultLog.Println("end of", next.kind, next.target)
	return next.inject(wait)
}

func (r *localRun) pickDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *localRun) pickMember() *localcluster.Aggregator {
	return r.members[r.random.IntN(len(r.members))]
}

// pickProcessFault also returns whether the fault loses data.
func (r *localRun) pickProcessFault(ctx context.Context, faultyNode *localcluster.Aggregator) (fault, bool) {
	// A removed node never becomes ready, so the end of its data loss could not be observed.
	canLoseData := !r.isDiskLost && faultyNode != r.departing
	switch kind := (r.roundCount + int(r.seed%8)) % 8; {
	case kind == 0:
		return buildPauseFault("aggregator_pause", faultyNode.Node), false
	case kind == 1 && canLoseData:
		return buildEmptyDiskFault("aggregator_empty_disk", faultyNode.Node), true
	case kind == 2:
		return fault{"aggregator_restart", faultyNode.ID, func(func()) error {
			_ = faultyNode.Stop() // SIGTERM may arrive before the process has a handler.
			return faultyNode.Start()
		}}, false
	case kind == 3 && canLoseData:
		return buildOldDiskFault("aggregator_old_disk", faultyNode.Node), true
	case kind > 5:
		return r.pickSumsFault(faultyNode.Node, r.roundCount/8*2+kind, true), false
	case kind == 4:
		inject := func(wait func()) error { return r.killAllAggregators(ctx, wait) }
		return fault{"all_aggregators_kill", "", inject}, false
	}
	return buildKillFault("aggregator_kill", faultyNode.Node), false
}

func buildEmptyDiskFault(kind string, node *localcluster.Node) fault {
	return fault{kind, node.ID, func(wait func()) error {
		err := node.Wipe()
		wait()
		return errors.Join(err, node.Start())
	}}
}

// buildOldDiskFault restarts a node on the copy that saveOldDisk made at an earlier fault, or else just before wait.
func buildOldDiskFault(kind string, node *localcluster.Node) fault {
	return fault{kind, node.ID, func(wait func()) error {
		if _, err := os.Stat(getSpareDirectory(node.DataDirectory)); err != nil {
			if err := saveOldDisk(node); err != nil {
				return err
			}
		}
		wait()
		oldDisk := os.DirFS(getSpareDirectory(node.DataDirectory))
		return errors.Join(node.Wipe(), os.CopyFS(node.DataDirectory, oldDisk), node.Start())
	}}
}

// saveOldDisk restarts a node, and copies its data directory while it is down.
func saveOldDisk(node *localcluster.Node) error {
	node.Kill()
	spare := getSpareDirectory(node.DataDirectory)
	return errors.Join(
		os.RemoveAll(spare), os.MkdirAll(node.DataDirectory, 0o700),
		os.CopyFS(spare, os.DirFS(node.DataDirectory)), node.Start(),
	)
}

// killAllAggregators keeps the stores disconnected after the restart. Otherwise a resend would hide a lost write.
func (r *localRun) killAllAggregators(ctx context.Context, wait func()) error {
	var group errgroup.Group
	for _, member := range r.members {
		group.Go(func() error { member.Kill(); return nil })
	}
	defer r.disconnectAllStores()()
	err := group.Wait()
	for _, member := range r.members {
		err = errors.Join(err, member.Start())
	}
	wait()
	sleepFor(ctx, maxFaultDuration)
	return err
}

// pickLinkFault breaks some or all links between one aggregator and its peers.
func (r *localRun) pickLinkFault(id string) fault {
	links := slices.DeleteFunc(r.listLinksFrom(id), func(candidate link) bool {
		return !slices.ContainsFunc(r.members, func(member *localcluster.Aggregator) bool {
			return member.ID == candidate.destination
		})
	})
	if r.random.IntN(2) == 0 {
		links = []link{links[r.random.IntN(len(links))]}
	}
	bothDirections := addReverseLinks(links)
	switch r.roundCount % 5 {
	case 0:
		return buildLinkFault("peer_link_cut", r.network.cutLinks, bothDirections)
	case 1:
		return buildLinkFault("peer_link_one_way", r.network.stallLinks, links)
	case 2:
		return buildLinkFault("peer_link_one_way", r.network.stallLinks, bothDirections[len(links):])
	case 3:
		return buildLinkFault("peer_dial_refused", r.network.cutLinks, links)
	}
	return buildLinkFault("peer_link_stall", r.network.stallLinks, bothDirections)
}

// pickReliableTill never returns the till of an unreliable store, whose scenarios control its gateway's process.
func (r *localRun) pickReliableTill() *till {
	tills := slices.DeleteFunc(slices.Clone(r.tills), func(source *till) bool { return source.store.isUnreliable() })
	return tills[r.random.IntN(len(tills))]
}

func (r *localRun) pickStoreFault(ctx context.Context) fault {
	source := r.pickReliableTill()
	gateway := r.getGatewayNode(source)
	var links []link
	for _, member := range r.members {
		links = append(links, link{gateway.ID, member.ID})
	}
	switch r.roundCount % 7 {
	case 0:
		return buildDowntimeFault("gateway_kill", source, gateway)
	case 4:
		kill, delay := buildDowntimeFault("gateway_kill_in_batch", source, gateway), r.pickDuration(maxBatchDuration)
		return fault{kill.kind, kill.target, func(wait func()) error {
			select {
			case <-source.batchStarted:
				time.Sleep(delay)
			case <-time.After(progressTimeout): // The next progress check reports the stuck till.
			}
			return kill.inject(wait)
		}}
	case 1:
		return buildPauseFault("gateway_pause", gateway)
	case 2:
		return buildLinkFault("store_link_one_way", r.network.stallLinks, links)
	case 3:
		return buildLinkFault("store_link_one_way", r.network.stallLinks, addReverseLinks(links)[len(links):])
	}
	isRestarted := r.roundCount%7 == 5
	return fault{"store_offline", gateway.ID, func(wait func()) (err error) {
		defer r.network.cutLinks(links)()
		if isRestarted {
			gateway.Kill()
			err = gateway.Start()
		}
		expectedCount := source.completedStepCount.Load() + 2 // The second step starts after the cut.
		wait()
		r.requireCondition(ctx, checkOffline, func() error {
			if source.completedStepCount.Load() < expectedCount {
				return fmt.Errorf("store %s has confirmed no batch since its link was cut", gateway.ID)
			}
			return nil
		})
		return err
	}}
}

// listLinksFrom returns the links from one node to all the others.
func (r *localRun) listLinksFrom(id string) (links []link) {
	for _, node := range r.cluster.ListNodes() {
		if node.ID != id {
			links = append(links, link{id, node.ID})
		}
	}
	return links
}

func addReverseLinks(links []link) []link {
	result := slices.Clone(links)
	for _, forward := range links {
		result = append(result, link{forward.destination, forward.source})
	}
	return result
}

func buildLinkFault(kind string, breakLinks func([]link) func(), links []link) fault {
	return fault{kind, links, func(wait func()) error {
		defer breakLinks(links)()
		wait()
		return nil
	}}
}

func buildKillFault(kind string, node *localcluster.Node) fault {
	return fault{kind, node.ID, func(wait func()) error {
		node.Kill()
		wait()
		return node.Start()
	}}
}

func buildPauseFault(kind string, node *localcluster.Node) fault {
	return fault{kind, node.ID, func(wait func()) error {
		node.Pause()
		defer node.Resume()
		wait()
		return nil
	}}
}
