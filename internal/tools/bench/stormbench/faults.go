package stormbench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/shaper"
)

// The values of LocalOptions.Fault.
const (
	FaultNone  = "none"
	FaultKill  = "kill"
	FaultPause = "pause"
	// FaultThrottle stops the process for throttledTime after each runningTime.
	FaultThrottle = "throttle"
	// FaultDelay and FaultNarrow change the links to the other aggregators; see linkFaults.
	FaultDelay  = "delay"
	FaultNarrow = "narrow"
)

// Faults lists the values of LocalOptions.Fault.
var Faults = []string{FaultNone, FaultKill, FaultPause, FaultThrottle, FaultDelay, FaultNarrow}

const throttledTime, runningTime = 90 * time.Millisecond, 10 * time.Millisecond

var linkFaults = map[string]shaper.Shape{
	FaultDelay:  {RoundTrip: 400 * time.Millisecond},
	FaultNarrow: {BitsPerSecond: 2_000_000},
}

// isFaulty reports whether the fault hits the aggregator at index: the first one, or all of the first site.
func (o *LocalOptions) isFaulty(index int) bool {
	return index == 0 || o.hasSites() && index%siteCount == 0
}

func (l *Local) forEachFaultyNode(action func(*localcluster.Node)) {
	for index, aggregator := range l.cluster.Aggregators {
		if l.report.isFaulty(index) {
			action(aggregator.Node)
		}
	}
}

func (l *Local) injectFault() {
	switch l.report.Fault {
	case FaultKill:
		l.forEachFaultyNode((*localcluster.Node).Kill)
	case FaultPause:
		l.forEachFaultyNode((*localcluster.Node).Pause)
		l.endFault = func() { l.forEachFaultyNode((*localcluster.Node).Resume) }
	case FaultThrottle:
		l.endFault = l.throttleFaultyNodes()
	case FaultDelay, FaultNarrow:
		l.shapeFaultyLinks(linkFaults[l.report.Fault])
		l.endFault = func() { l.shapeFaultyLinks(shaper.Shape{}) }
	}
}

func (l *Local) undoFault() {
	if l.endFault != nil {
		l.endFault()
		l.endFault = nil
	}
}

func (l *Local) throttleFaultyNodes() (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isStopped.Load() {
			l.forEachFaultyNode((*localcluster.Node).Pause)
			time.Sleep(throttledTime)
			l.forEachFaultyNode((*localcluster.Node).Resume)
			time.Sleep(runningTime)
		}
	})
	return func() {
		isStopped.Store(true)
		group.Wait()
	}
}

// shapeFaultyLinks never shortens the round trip between two sites.
func (l *Local) shapeFaultyLinks(fault shaper.Shape) {
	for _, link := range l.peerLinks {
		if link.isFaulty {
			link.SetShape(shaper.Shape{RoundTrip: max(link.RoundTrip, fault.RoundTrip), BitsPerSecond: fault.BitsPerSecond})
		}
	}
}

func (l *Local) restartFaultyNodes(ctx context.Context) error {
	var group errgroup.Group
	l.forEachFaultyNode(func(node *localcluster.Node) { group.Go(func() error { return node.Restart(ctx) }) })
	return group.Wait()
}
