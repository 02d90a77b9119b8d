package storetest

import (
	"errors"
	"fmt"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// Central answers the sync protocol as one replica, with the reference join.
type Central struct {
	State         crdt.State
	PromisedEpoch uint64
	// HasRestarted is set from a central loss until the next grant, which then cannot rule out a fork.
	HasRestarted bool
}

func (c *Central) HandleRequest(request *wire.GatewayMessage) (*wire.AggregatorMessage, error) {
	reply := &wire.AggregatorMessage{RequestId: request.RequestId}
	switch body := request.Body.(type) {
	case *wire.GatewayMessage_Claim:
		c.PromisedEpoch = max(c.PromisedEpoch+1, body.Claim.MinEpoch)
		grant := &wire.Grant{Epoch: c.PromisedEpoch, Newest: c.State.Summary, Unanimous: !c.HasRestarted}
		reply.Body, c.HasRestarted = &wire.AggregatorMessage_Grant{Grant: grant}, false
	case *wire.GatewayMessage_Restore:
		reply.Body = &wire.AggregatorMessage_State{State: c.State.ReadDelta(0, body.Restore)}
	case *wire.GatewayMessage_Push:
		return reply, c.handlePush(body.Push, reply)
	default:
		return nil, fmt.Errorf("unexpected request %v", request)
	}
	return reply, nil
}

func (c *Central) handlePush(delta *wire.Delta, reply *wire.AggregatorMessage) error {
	if err := errors.Join(crdt.CheckShape(delta), crdt.CheckSummaryLimits(delta.Summary)); err != nil {
		return err
	}
	if delta.Summary.Epoch < c.PromisedEpoch {
		reply.Body = &wire.AggregatorMessage_Refusal{Refusal: &wire.Refusal{Reason: wire.Refusal_SUPERSEDED}}
		return nil
	}
	joined, err := c.State.Join(delta)
	switch {
	case err == nil:
		c.State, c.PromisedEpoch = joined, delta.Summary.Epoch
		reply.Body = &wire.AggregatorMessage_Ack{Ack: delta.Summary.Version}
	case errors.Is(err, crdt.ErrStale) && delta.Summary.Digest == c.State.Summary.GetDigest():
		reply.Body = &wire.AggregatorMessage_Ack{Ack: delta.Summary.Version}
	case errors.Is(err, crdt.ErrGap):
		reply.Body = &wire.AggregatorMessage_Rewind{Rewind: c.State.Summary.GetVersion()}
	case errors.Is(err, crdt.ErrDiverged):
		reply.Body = &wire.AggregatorMessage_Diverged{Diverged: crdt.BuildManifest(c.State.ListDays())}
	default:
		return err
	}
	return nil
}
