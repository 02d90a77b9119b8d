package uplink

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/bundle"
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
		go func() {
			standby.openInBackground() // After a failure, the next heartbeat tries again.
			standby.watchdog.setTimeout(0)
			standby.isStandby.Store(true)
		}()
	}
}

// openInBackground completes a handshake that nothing waits for, so a busy aggregator may take its time. It cancels
// the connection after a failure, and otherwise leaves its timeout running.
func (c *connection) openInBackground() {
	c.watchdog.setTimeout(heartbeatInterval)
	bundle.RequireHybridKeyExchange(c.tlsConfig)
	if c.openStream() != nil || c.stream.Flush() != nil {
		c.cancel(nil)
	}
}

// renewTicket runs at each heartbeat. Only a handshake brings a session ticket, so without this one a connection that
// has lasted for a week would be followed by a full handshake. The aggregator closes a standby connection after two
// hours, which renews that replica's ticket.
func (c *connection) renewTicket(ctx context.Context) {
	if time.Now().Before(c.ticketRenewalAt) {
		return
	}
	c.ticketRenewalAt = drawTicketRenewalTime()
	renewal := c.newConnection(ctx, c.endpoint)
	go renewal.openInBackground() // Its timeout closes it.
}

// drawTicketRenewalTime leaves room for two failed renewals within a ticket's 7 days.
func drawTicketRenewalTime() time.Time {
	const minInterval = 24 * time.Hour
	return time.Now().Add(minInterval + rand.N(minInterval))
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
