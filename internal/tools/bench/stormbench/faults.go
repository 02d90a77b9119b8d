package stormbench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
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
	// FaultReplace is FaultKill for good, in a chain with a spare.
	FaultReplace = "replace"
	// FaultThrottle is localcluster.Node.Throttle.
	FaultThrottle = "throttle"
	// FaultDelay and FaultNarrow change the links to the other aggregators; see linkFaults.
	FaultDelay  = "delay"
	FaultNarrow = "narrow"
	// FaultSlowFsync delays each fsync by slowFsyncDelay, from the aggregator's start. It needs strace.
	FaultSlowFsync = "slow-fsync"
)

// Faults lists the values of LocalOptions.Fault.
var Faults = []string{
	FaultNone, FaultKill, FaultPause, FaultReplace, FaultThrottle, FaultDelay, FaultNarrow, FaultSlowFsync,
}

const slowFsyncDelay = 200 * time.Millisecond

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

// prepareSlowFsync makes the faulty nodes start under strace, which stops them at no other system call. The tracer
// cannot install its filter in a running process.
func (l *Local) prepareSlowFsync() error {
	path, err := exec.LookPath("strace")
	if err != nil {
		return fmt.Errorf("fault=%s: %w", FaultSlowFsync, err)
	}
	l.forEachFaultyNode(func(node *localcluster.Node) {
		node.Launcher = []string{
			path, "--daemonize", "-f", "--seccomp-bpf", "-qq", "-o", os.DevNull, "-e", "trace=fdatasync,fsync",
			"-e", fmt.Sprintf("inject=fdatasync,fsync:delay_enter=%dms", slowFsyncDelay.Milliseconds()),
		}
	})
	return nil
}

func (l *Local) injectFault() {
	switch l.report.Fault {
	case FaultKill, FaultReplace:
		l.forEachFaultyNode((*localcluster.Node).Kill)
	case FaultPause:
		l.forEachFaultyNode((*localcluster.Node).Pause)
		l.undoSteps = append(l.undoSteps, func() { l.forEachFaultyNode((*localcluster.Node).Resume) })
	case FaultThrottle:
		l.forEachFaultyNode(func(node *localcluster.Node) { l.undoSteps = append(l.undoSteps, node.Throttle()) })
	case FaultDelay, FaultNarrow:
		l.shapeFaultyLinks(linkFaults[l.report.Fault])
		l.undoSteps = append(l.undoSteps, func() { l.shapeFaultyLinks(shaper.Shape{}) })
	}
}

func (l *Local) undoFault() {
	for _, undo := range l.undoSteps {
		undo()
	}
	l.undoSteps = nil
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
