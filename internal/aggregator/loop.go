package aggregator

import (
	"context"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica"
)

// One goroutine feeds the core. If each caller took the mutex instead, every handover would wait for the scheduler, and
// an overloaded node would handle one message per time slice. See journal/decisions/ingest-overload.md.
const (
	// maxQueuedUpdates is room for the barriers, peer messages and disk results of many time slices.
	maxQueuedUpdates = 4096
	// maxGatewayUpdates is the most gateways' messages that a probe or a barrier waits behind.
	maxGatewayUpdates = 64
)

// queueUpdate has update run under Node.mutex, after those queued before it. It must not be called under Node.mutex.
func (n *Node) queueUpdate(update func()) { n.sendUpdate(n.updates, update) }

// queueGatewayUpdate is queueUpdate on a separate queue, in which thousands of gateways can wait.
func (n *Node) queueGatewayUpdate(update func()) { n.sendUpdate(n.gatewayUpdates, update) }

func (n *Node) sendUpdate(queue chan<- func(), update func()) {
	select {
	case queue <- update:
	case <-n.stopped:
	}
}

// runCore runs the queued updates and the ticks until ctx ends. Updates that queue up together share one flush, so a
// busy node sends fewer messages.
func (n *Node) runCore(ctx context.Context) {
	defer close(n.stopped)
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	for {
		var first func()
		select {
		case <-ctx.Done():
			return
		case first = <-n.updates:
		case first = <-n.gatewayUpdates:
		case <-n.rounds.wakeup:
			first = n.startRound
		case <-ticker.C:
			first = n.runTick
		}
		n.updateCore(func() {
			first()
			runQueued(n.updates)
			runQueued(n.gatewayUpdates)
		})
	}
}

func runQueued(queue <-chan func()) {
	for range len(queue) {
		update := <-queue
		update()
	}
}

// updateCore runs update under Node.mutex at once. Outside runCore it is for rare or bulky work, whose caller must
// wait.
func (n *Node) updateCore(update func()) {
	defer n.flushLinks()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
	if restored := n.core.GetRestoredStores(); restored != n.restored.Load() {
		n.sessions.stopRestored(*n.restored.Swap(restored), *restored)
	}
	n.core.Flush()
	n.cuts.Flush()
	n.core.Flush()
	n.config.Budget.SetLiveDemand(n.core.GetLiveDemand())
	n.isServing.Store(n.core.IsServing())
	if n.isServing.Load() && n.servingSince.Load() == nil {
		n.servingSince.Store(new(time.Now()))
	}
}

func (n *Node) runTick() {
	runQueued(n.updates) // A peer whose reply is waiting here has not timed out.
	n.core.Tick()
	n.rounds.addToken()
	n.startRound()
	n.updatePeerHealth()
}
