package uplink

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/storesum/storesum/internal/transport"
)

// A ticket is renewed after one to two ticketIntervals, because an aggregator's restart invalidates it unnoticed.
const ticketInterval = time.Hour

// prefetchTicket gets a TLS session ticket, if one is due, from the replica that the gateway would fail over to. When
// an aggregator fails, its gateways then resume sessions, which costs the survivors half as much as full handshakes. It
// does nothing after a failover, when the other replicas are busy. See journal/ingest-slots.md.
func (c *connection) prefetchTicket(ctx context.Context) {
	if c.request != nil || time.Now().Before(c.ticketDueAt) {
		return
	}
	replicas := c.listAggregators(false)
	if len(replicas) < 2 || replicas[0].ID != c.aggregatorID {
		return
	}
	c.ticketDueAt = time.Now().Add(ticketInterval + rand.N(ticketInterval))
	address := cmp.Or(c.config.AddressOverrides[replicas[1].ID], replicas[1].SyncAddress)
	config := c.config.Bundle.BuildGatewayTLS(replicas[1].ID, nil)
	// Without a ticket, a failover takes a full handshake.
	go func() { _ = transport.FetchTicket(ctx, address, config, c.config.Dial) }()
}
