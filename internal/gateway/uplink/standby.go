package uplink

import (
	"cmp"
	"context"
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// endpoint holds the gateway's inputs to a handshake. A standby connection serves only an equal one, so a new address
// and a renewed certificate each take a new handshake.
type endpoint struct {
	aggregatorID, address, serial string
}

// keepStandby connects, unless it has, to the replica that the gateway would fail over to, and sends nothing. When an
// aggregator fails, its gateways then cost the survivors no handshakes. See journal/decisions/storm-cost.md.
func (c *connection) keepStandby(ctx context.Context) {
	replicas := c.listAggregators(false)
	index := slices.IndexFunc(replicas, func(replica chain.Aggregator) bool { return replica.ID != c.aggregatorID })
	if index < 0 {
		return
	}
	c.hasTriedStandby = true
	standby, isOpen := c.takeConnection(ctx, replicas[index])
	if c.standby != nil {
		c.standby.cancel(nil)
	}
	c.standby = standby
	if !isOpen {
		standby.watchdog.setTimeout(heartbeatInterval) // Nothing waits for it, so a busy aggregator may take its time.
		go func() {
			if standby.openStream() != nil || standby.stream.Flush() != nil {
				standby.cancel(nil) // The next heartbeat tries again.
			}
			standby.watchdog.setTimeout(0)
			standby.isStandby.Store(true)
		}()
	}
}

// takeConnection returns the standby connection if it is open to aggregator, and otherwise one that is not open yet.
func (c *Client) takeConnection(ctx context.Context, aggregator chain.Aggregator) (_ *connection, isOpen bool) {
	address := cmp.Or(c.config.AddressOverrides[aggregator.ID], aggregator.SyncAddress)
	target := endpoint{aggregator.ID, address, c.config.Bundle.GetIdentity().Serial}
	if s := c.standby; s != nil && s.endpoint == target && s.isUsableStandby() {
		c.standby = nil
		return s, true
	}
	return c.newConnection(ctx, target), false
}

// isUsableStandby depends on no edit of the catalog but the revocation of this aggregator's certificate.
func (c *connection) isUsableStandby() bool {
	return c.isStandby.Load() && c.ctx.Err() == nil && c.stream.IsIdle() &&
		!c.identity.IsRevoked(c.config.Catalog.RevokedSerials)
}
