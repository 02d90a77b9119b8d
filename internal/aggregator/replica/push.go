package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// checkPush rejects what a gateway may never send, before it is forwarded. store comes from the gateway's certificate,
// so this check is what keeps each store to one writer.
func checkPush(store chain.StoreCode, delta *wire.Delta) error {
	if delta.Store != store {
		return fmt.Errorf("the certificate of store code %d does not cover store code %d", store, delta.Store)
	}
	for _, block := range delta.Blocks {
		if block.Encoding != wire.Block_ROWS {
			return fmt.Errorf("block encoding %s is not accepted from a gateway", block.Encoding)
		}
	}
	return cmp.Or(crdt.CheckShape(delta), crdt.CheckSummaryLimits(delta.Summary))
}

// advancePush takes the next step for a push, and runs again after each change of s. It keeps no record of earlier
// pushes: a delta that this node already holds is acked by the same rule, whether it was written for this request, by a
// forward or before a retry. That is what makes retries count once.
func (n *Node) advancePush(s *store, r *request) {
	delta := r.message.GetPush()
	head := crdt.GetHead(delta.Summary)
	promised, written := s.getLatestEpochs()
	order := crdt.CheckOrder(s.local.head, delta)
	switch {
	// The two refusals come before the ack, which keeps C2: after a later promise, a claim may already have its answer.
	// A restored state proves no other gateway, nor does an unready replica's of another history. So the sender claims
	// again, and compares that state with its own.
	case written > head.Epoch && !crdt.IsRestored(written, promised) && s.hasSuccessorIn(written, delta.Summary):
		n.fenceGateway(r, written, fmt.Sprintf("epoch %d has replaced epoch %d", written, head.Epoch))
	case promised > head.Epoch:
		n.refuseRequest(r.session, wire.Refusal_SUPERSEDED, fmt.Sprintf("epoch %d is promised to another gateway", promised))
	case hasOtherWriter(s.summary, delta.Summary):
		if s.local.provesRival(delta.Summary) { // Otherwise the push waits for the recovery.
			n.fenceGateway(r, head.Epoch, fmt.Sprintf("another gateway has written in epoch %d", head.Epoch))
		}
	case errors.Is(order, crdt.ErrStale):
		// Invariant W3: a push is acked only when a ready quorum has announced it, in entries that promise no later epoch.
		if s.shard.IsQuorum(s.selectAnnouncers(delta.Summary) & s.selectReady()) {
			n.replyToRequest(r.session, &wire.AggregatorMessage{
				Body: &wire.AggregatorMessage_Ack{Ack: head.Version}, Conflict: n.getUnadoptedConflict(s, delta.Summary),
			})
		}
	case r.isDiverged:
		// An unready replica can lack acked days, so its manifest is no base for the gateway's next version.
		if s.local.isReady {
			n.serveManifest(s, r)
		}
	case !s.canWrite():
	case s.local.wasEmpty && !s.shard.hasSoleReplica(): // R7 would take the pushed state for a survivor's.
	case s.needsNewClaim(head.Epoch):
		n.refuseRequest(r.session, wire.Refusal_SUPERSEDED, fmt.Sprintf("epoch %d was not granted over the restored state",
			head.Epoch))
	case s.holdsBackup() && crdt.IsOtherHistory(s.summary, delta.Summary):
		n.refuseRequest(r.session, wire.Refusal_UNAVAILABLE, "the restored backup has earlier days than this gateway")
	case order != nil:
		// Otherwise anti-entropy closes the gap.
		if s.selectAhead()&n.selectResponsive(s.shard) == 0 || n.isRepairOverdue(s) {
			rewind := &wire.AggregatorMessage_Rewind{Rewind: s.local.head.Version}
			n.replyToRequest(r.session, &wire.AggregatorMessage{Body: rewind})
		}
	case r.admission == admissionNone:
		n.queuePush(r)
	case r.admission == admissionGranted:
		n.writePush(s, r)
	}
}

// hasOtherWriter reports whether two gateways have written in one epoch. Replicas that have all lost their disks can
// grant an epoch that a disconnected gateway still uses.
func hasOtherWriter(held, pushed *wire.Summary) bool {
	return held.GetEpoch() == pushed.Epoch && held.GetWriter() != 0 && pushed.Writer != 0 && held.Writer != pushed.Writer
}

func (n *Node) fenceGateway(r *request, writtenEpoch uint64, message string) {
	refusal := &wire.Refusal{Reason: wire.Refusal_FENCED, WrittenEpoch: writtenEpoch, Message: message}
	n.replyToRequest(r.session, &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}})
}

// writePush forwards the delta and writes it here in parallel, so a push waits for one fsync and not for two in series.
// A peer may therefore hold a state that this node fails to write. That is safe, since the gateway fsynced the version
// before it sent it, and never gives it another content.
func (n *Node) writePush(s *store, r *request) {
	delta, priority := r.message.GetPush(), n.getPriority(r.size)
	responsive := n.selectResponsive(s.shard) // The others fetch the state when they return.
	for _, m := range s.shard.members {
		if m.peer != nil && responsive.Has(m.index) {
			n.forwardDelta(m.peer, priority, delta)
		}
	}
	r.isOnDisk = true
	n.applyDelta(s, delta, priority, func(err error) {
		r.isOnDisk = false
		switch {
		case r.session.request != r || err == nil:
		case errors.Is(err, crdt.ErrDiverged):
			r.isDiverged = true
		case errors.Is(err, crdt.ErrInvalid):
			n.counters.InvalidDeltas++
			n.refuseRequest(r.session, wire.Refusal_INVALID, err.Error())
		default:
			n.refuseRequest(r.session, wire.Refusal_UNAVAILABLE, err.Error())
		}
	})
}
