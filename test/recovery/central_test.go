package recovery

import (
	"errors"
	"fmt"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// central answers the sync protocol as one replica, with the reference join.
type central struct {
	state         crdt.State
	promisedEpoch uint64
	// hasRestarted is set from a central loss until the next grant, which then cannot rule out a fork.
	hasRestarted bool
}

func (c *central) handleRequest(request *wire.GatewayMessage) (*wire.AggregatorMessage, error) {
	reply := &wire.AggregatorMessage{RequestId: request.RequestId}
	switch body := request.Body.(type) {
	case *wire.GatewayMessage_Claim:
		c.promisedEpoch = max(c.promisedEpoch+1, body.Claim.MinEpoch)
		grant := &wire.Grant{Epoch: c.promisedEpoch, Newest: c.state.Summary, Unanimous: !c.hasRestarted}
		reply.Body, c.hasRestarted = &wire.AggregatorMessage_Grant{Grant: grant}, false
	case *wire.GatewayMessage_Restore:
		reply.Body = &wire.AggregatorMessage_State{State: c.state.ReadDelta(0, body.Restore)}
	case *wire.GatewayMessage_Push:
		return reply, c.handlePush(body.Push, reply)
	default:
		return nil, fmt.Errorf("unexpected request %v", request)
	}
	return reply, nil
}

func (c *central) handlePush(delta *wire.Delta, reply *wire.AggregatorMessage) error {
	if err := errors.Join(crdt.CheckShape(delta), crdt.CheckSummaryLimits(delta.Summary)); err != nil {
		return err
	}
	if delta.Summary.Epoch < c.promisedEpoch {
		reply.Body = &wire.AggregatorMessage_Refusal{Refusal: &wire.Refusal{Reason: wire.Refusal_SUPERSEDED}}
		return nil
	}
	joined, err := c.state.Join(delta)
	switch {
	case err == nil:
		c.state, c.promisedEpoch = joined, delta.Summary.Epoch
		reply.Body = &wire.AggregatorMessage_Ack{Ack: delta.Summary.Version}
	case errors.Is(err, crdt.ErrStale) && delta.Summary.Digest == c.state.Summary.GetDigest():
		reply.Body = &wire.AggregatorMessage_Ack{Ack: delta.Summary.Version}
	case errors.Is(err, crdt.ErrGap):
		reply.Body = &wire.AggregatorMessage_Rewind{Rewind: c.state.Summary.GetVersion()}
	case errors.Is(err, crdt.ErrDiverged):
		reply.Body = &wire.AggregatorMessage_Diverged{Diverged: crdt.BuildManifest(c.state.ListDays())}
	default:
		return err
	}
	return nil
}
