// Package uplink is the gateway's sync client. It claims an epoch, restores an old or empty disk from the central
// tier, and pushes deltas until a majority of replicas has fsynced them.
package uplink

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

const (
	minBackoff = 50 * time.Millisecond
	maxBackoff = 3 * time.Second
)

// Config configures a Client. Source, Bundle and Catalog are required.
type Config struct {
	Source crdt.Source
	// Pair is nil for a gateway without a standby.
	Pair   Pair
	Bundle *bundle.Bundle
	// Catalog is the newest store-scoped catalog that the gateway has.
	Catalog *chain.Catalog
	// Snapshot has the signed objects of Catalog. It is nil if that is unsigned.
	Snapshot *signed.Snapshot
	// AddressOverrides replaces the sync addresses of aggregators, by id.
	AddressOverrides map[string]string
	Dial             transport.DialFunc
	// OnCatalog durably replaces current with next.
	OnCatalog func(current, next catalogfile.Content) error
	// OnCentralTime receives an aggregator's clock, on connection and then periodically.
	OnCentralTime func(time.Time)
	// IsClockDisputed reports whether an aggregator's clock disagrees with the gateway's.
	IsClockDisputed func(time.Time) bool
	// OnHelloResponse is called for each reply to a heartbeat, before any catalog that follows it.
	OnHelloResponse func(isFirstOfConnection bool)
	OnAck           func(version uint64)
	// OnConflict adds the dates of a fenced gateway's sales to the store's gaps, and sets Summary.AdoptedConflict.
	// Each ack repeats the call until then.
	OnConflict func(*wire.Conflict)
	// OnClearGaps receives the operator's request to clear the gaps of some dates.
	OnClearGaps func(*wire.DayRange)
	// OnRevoked reports that an aggregator has refused the certificate.
	OnRevoked func()
	// GetInfo returns what the heartbeat reports about the gateway.
	GetInfo func() *wire.GatewayInfo
	Logger  *slog.Logger
}

// Status describes the link to the central tier.
type Status struct {
	// IsConnected means that a majority has acked a push on the current connection.
	IsConnected  bool
	IsFenced     bool
	AckedVersion uint64
	LastError    string
}

// Client keeps one store in sync.
type Client struct {
	config    Config
	protocol  *Protocol
	changed   chan struct{}
	reconnect chan struct{}
	heartbeat *time.Timer

	// Run owns these fields, which outlive a connection.
	timeouts                       timeoutPolicy
	overload                       overloadBackoff
	failback                       failback
	disputedClocks                 clockOffsets
	request                        *request
	catalogDownload, replyDownload transport.Assembler
	// replicaIDs is HelloResponse.replica_ids of the last hello response. After a restart any aggregator supplies it
	// again.
	replicaIDs []string
	// hasProgressed means that the last connection carried part of a transfer.
	hasProgressed bool
	// shouldDialHolder means that the next connection goes to the holder of the transfer.
	shouldDialHolder bool
	// handBackHolderID is the aggregator of the last connection, if that has advanced a hand-back without finishing it.
	handBackHolderID string
	// standby is the connection for the next failover, or nil.
	standby         *connection
	hasTriedStandby bool
	ticketRenewalAt time.Time
	// hasDialed means that some aggregator accepted a TCP connection in this round of attempts.
	hasDialed atomic.Bool
	// hasAbandonedHolder means that a transfer has started again elsewhere since the last ack.
	hasAbandonedHolder bool

	mutex  sync.Mutex
	status Status
}

// New returns a client that does nothing until Run.
func New(config Config) *Client {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Dial == nil {
		config.Dial = transport.DialTCP
	}
	protocol := NewProtocol(config.Catalog.Stores[0].Code, config.Source, rand.Uint64()|1)
	protocol.Pair = config.Pair
	return &Client{
		config:    config,
		protocol:  protocol,
		changed:   make(chan struct{}, 1),
		reconnect: make(chan struct{}, 1),
		heartbeat: time.NewTimer(heartbeatInterval),

		disputedClocks:  clockOffsets{},
		ticketRenewalAt: drawTicketRenewalTime(),
	}
}

// Notify reports that the source has a new version.
func (c *Client) Notify() { sendSignal(c.changed) }

// Reconnect ends the current backoff.
func (c *Client) Reconnect() { sendSignal(c.reconnect) }

// SendHeartbeat brings the next heartbeat forward.
func (c *Client) SendHeartbeat() { c.heartbeat.Reset(0) }

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// GetStatus returns the current status.
func (c *Client) GetStatus() Status {
	c.mutex.Lock()
	status := c.status
	c.mutex.Unlock()
	status.AckedVersion = c.config.Source.GetAckedVersion()
	return status
}

// setStatus records the state of the link, and logs when it goes up or down.
func (c *Client) setStatus(aggregatorID string, err error) {
	if c.protocol.IsFenced() {
		err = ErrFenced
	}
	next := Status{IsConnected: err == nil, IsFenced: c.protocol.IsFenced()}
	if err != nil {
		next.LastError = aggregatorID + ": " + err.Error()
	}
	c.mutex.Lock()
	previous := c.status
	c.status = next
	c.mutex.Unlock()
	switch {
	case next.IsConnected && !previous.IsConnected:
		c.config.Logger.Info("sync connected", "aggregator", aggregatorID)
	case err != nil && (previous.LastError == "" || next.IsFenced != previous.IsFenced):
		c.config.Logger.Warn("sync disconnected", "aggregator", aggregatorID, "error", err)
	}
}

// Run syncs until ctx ends, and returns nil. It tries each replica in turn, and backs off only after all have failed.
func (c *Client) Run(ctx context.Context) error {
	backoff := minBackoff
	var failedID string
	var isDialingHolder bool
	for {
		wasDialingHolder := isDialingHolder
		isDialingHolder = false
		wasOffline := !c.hasDialed.Swap(false)
		replicaCount := len(c.listAggregators(false))
		for index, aggregator := range c.listAggregators(backoff == maxBackoff) {
			// After an outage, a replica that accepts the connection is probably busy with the other returning stores.
			if index == replicaCount && wasOffline && c.hasDialed.Load() {
				break
			}
			if aggregator.ID == failedID {
				failedID = "" // Try the others first.
				continue
			}
			err := c.runConnection(ctx, aggregator)
			if ctx.Err() != nil {
				return nil
			}
			if errors.Is(err, errFailback) {
				backoff, failedID = 0, ""
				break
			}
			c.setStatus(aggregator.ID, err)
			if errors.Is(err, transport.ErrHandshakeShed) && !c.awaitRetry(ctx, c.overload.drawDelay()) {
				return nil
			}
			if grpcstatus.Code(err) == codes.PermissionDenied && c.config.OnRevoked != nil {
				c.config.OnRevoked()
			}
			if c.hasProgressed {
				backoff = 0
			}
			if c.handBackHolderID != "" {
				backoff, failedID = 0, ""
				break
			}
			if c.request != nil && c.shouldDialHolder {
				if !wasDialingHolder { // The link works, so the backoff of an outage no longer applies.
					backoff = 0
				}
				failedID, isDialingHolder = "", true
				break
			}
			if c.protocol.IsConfirmed() || c.hasProgressed {
				backoff, failedID = 0, aggregator.ID
				break
			}
		}
		// The link has returned, and the replicas were only busy, so the backoff of the outage no longer applies.
		if wasOffline && c.hasDialed.Load() {
			backoff = min(backoff, minBackoff)
		}
		if !c.awaitRetry(ctx, backoff/2+rand.N(backoff/2+1)) {
			return nil
		}
		backoff = min(max(2*backoff, minBackoff), maxBackoff)
	}
}

// awaitRetry waits for delay or Reconnect, and returns false if ctx has ended.
func (c *Client) awaitRetry(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-c.reconnect:
	case <-time.After(delay):
	}
	return ctx.Err() == nil
}

// listAggregators returns the store's replicas, rotated by store so that a region spreads over all of them. One
// that has part of a transfer comes first. With includeOthers it adds the other aggregators, which can supply a
// newer placement.
func (c *Client) listAggregators(includeOthers bool) []chain.Aggregator {
	catalog := c.config.Catalog
	store := catalog.Stores[0]
	ids := c.listReplicaIDs()
	// The multiplier decorrelates the choice from patterns in how codes fall into regions.
	offset := int(store.Code*2654435761>>16) % len(ids)
	var aggregators []chain.Aggregator
	for _, id := range slices.Concat(ids[offset:], ids[:offset]) {
		aggregators = append(aggregators, *catalog.GetAggregator(id))
	}
	if store.Code*2654435761>>24%2 == 1 {
		slices.Reverse(aggregators[1:]) // A failed replica's stores split between the others.
	}
	holderID := c.handBackHolderID
	if holderID == "" && c.request != nil {
		holderID = c.request.holderID
	}
	for index, aggregator := range aggregators {
		if aggregator.ID == holderID {
			aggregators[0], aggregators[index] = aggregator, aggregators[0]
		}
	}
	for _, aggregator := range catalog.Aggregators {
		if includeOthers && !slices.Contains(ids, aggregator.ID) {
			aggregators = append(aggregators, aggregator)
		}
	}
	if includeOthers {
		aggregators = append(aggregators, c.listBundleAggregators()...)
	}
	return aggregators
}
