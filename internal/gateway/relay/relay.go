// Package relay serves a gateway's POS endpoint from an outbox, for tills that have none. Two relays replicate to each
// other, so a confirmed transaction survives the loss of either machine. See docs/integrators/relay.md.
package relay

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"path"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/relay/lease"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// flushTimeout bounds the delivery that precedes a forwarded day close, and closeTimeout the request. A gateway
	// waits up to 15 seconds for the outboxes to save a mismatch.
	flushTimeout, closeTimeout = 10 * time.Second, 25 * time.Second
	// timeoutPerLine extends the waits for the peer and the gateway, which need longer for a large batch.
	timeoutPerLine = 100 * time.Microsecond
)

// Config holds the parameters of Open.
type Config struct {
	Outbox   outbox.Config
	Lane     string
	Gateways []outbox.Gateway
	// AdminGateways are Gateways with the admin token. Only a file source needs them.
	AdminGateways []outbox.Gateway
	// Peer is the other relay, with the token of DerivePeerToken. Without one, every transaction has one copy.
	Peer outbox.Gateway
	// AdminToken is the store's, without a local suffix. Both relays need the same one.
	AdminToken string
	// TrustsPeerSilence asserts that no till reaches a peer that this relay cannot reach. With it, the days between a
	// machine's silent death and its replacement are exact without control totals. It is off because a partition that
	// ends in a disk loss would then lose sales with no flag. Set it if the tills and both machines share one switch.
	// See journal/decisions/relay-replication.md.
	TrustsPeerSilence bool
	// RuntimeDirectory is outside every backup and snapshot, and BootID changes at each boot. Without both, the relay
	// has no watermark.
	RuntimeDirectory, BootID string
	// HasFileSource is set if tills write files, which can be lost with this machine before the relay has read them.
	HasFileSource bool
	// ManualTime, unless zero, starts a simulated clock.
	ManualTime time.Time
	Logger     *slog.Logger
}

// Relay is one relay process.
type Relay struct {
	config     Config
	outbox     *outbox.Outbox
	sender     *outbox.Sender
	replicator *replicator // Nil without a peer.
	watermark  *watermark
	outages    *outageTracker
	reports    reportRouter
	manualTime atomic.Pointer[time.Time]
	source     atomic.Pointer[sourceStatus]
	// unverifiedDays is nil without a file source.
	unverifiedDays atomic.Pointer[[]client.UnverifiedDay]
	flushDay       func(context.Context, cell.Day) error
	stopTime       time.Time
}

// Open opens the relay's outbox.
func Open(config Config) (r *Relay, err error) {
	r = &Relay{}
	if !config.ManualTime.IsZero() {
		r.manualTime.Store(&config.ManualTime)
		config.Outbox.GetTime = func() time.Time { return *r.manualTime.Load() }
	}
	config.Outbox.Origin, config.Outbox.CorrectsCopy = config.Lane, true
	r.config = config
	openedAt := time.Now() // The directory is locked, so the previous process has ended. Reading the log can take long.
	r.outbox, err = outbox.Open(config.Outbox)
	if err != nil {
		return nil, err
	}
	if r.outbox.IsDamaged() {
		config.Logger.Warn("the outbox is damaged; its intact transactions are kept")
	}
	r.watermark, err = openWatermark(config.RuntimeDirectory, config.BootID, r.outbox.GetIncarnation())
	if err != nil {
		return nil, errors.Join(err, r.outbox.Close())
	}
	if err := r.prepareDelivery(openedAt); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Relay) prepareDelivery(openedAt time.Time) (err error) {
	lastDowntime := readDowntime(r.outbox, r.outbox.GetTime())
	r.stopTime = lastDowntime.Start
	r.outages, err = newOutageTracker(r.outbox, r.config.Peer != nil, lastDowntime)
	if err != nil {
		return err
	}
	delivery := outbox.SenderConfig{
		Lane: r.config.Lane, Gateways: r.config.Gateways, ListOutages: r.outages.listUnresolved,
		OnClaim: func() error { return r.watermark.recordCoverage(r.outbox) }, OnReport: r.reports.routeReport,
		HasFileSource: r.config.HasFileSource,
	}
	if r.config.Peer == nil {
		delivery.CopyCount, err = 1, r.reconcileAlone(lastDowntime)
	} else {
		r.replicator, err = newReplicator(r, lastDowntime, openedAt)
		delivery.GetReplication = r.replicator.getReplication
		delivery.OnUnknownIncarnation = r.replicator.observeUnknownIncarnation
	}
	r.sender = outbox.NewSender(r.outbox, delivery)
	return err
}

// SetRetention replaces the outbox's retention.
func (r *Relay) SetRetention(retention time.Duration) { r.outbox.SetRetention(retention) }

// Close closes the outbox. It follows Run.
func (r *Relay) Close() error {
	r.watermark.mutex.Lock()
	defer r.watermark.mutex.Unlock()
	return errors.Join(r.outbox.Close(), r.watermark.closeFile())
}

// Run replicates and delivers, and runs each of sources, until ctx ends or one of them or the disk fails. Only sources
// may call SaveBatch.
func (r *Relay) Run(ctx context.Context, sources ...func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	if r.replicator != nil {
		r.replicator.grantor = lease.NewGrantor(time.Now())
		group.Go(func() error { r.replicator.run(ctx); return nil })
	}
	group.Go(func() error { return r.sender.Run(ctx) })
	group.Go(func() error { return r.recordUptime(ctx) })
	for _, source := range sources {
		group.Go(func() error { return source(ctx) })
	}
	return group.Wait()
}

// SaveBatch returns once body, which is JSON Lines, is durable. The peer and the gateway write at the same time as
// this machine. A malformed line is saved too, since the gateway must list its day as a gap.
func (r *Relay) SaveBatch(body []byte) (reply IngestReply, err error) {
	parsed, err := pos.ParseBatch(body)
	if err != nil {
		return reply, err
	}
	lines, latestTime := extractLines(body, parsed)
	pending := newPendingReport(parsed)
	defer r.reports.removePending(pending)
	err = r.sender.CheckStore()
	if err == nil {
		err = r.outbox.Stage(lines, latestTime, func(first uint64) { r.reports.addPending(pending, first) })
	}
	if errors.Is(err, outbox.ErrFull) || errors.Is(err, outbox.ErrOtherStore) {
		r.outages.recordRefusal()
		return reply, refusal.New(refusal.Unavailable, "%v", err)
	} else if err != nil {
		return reply, err
	}
	end := pending.first + uint64(len(lines))
	if err := r.outbox.CommitBefore(end); errors.Is(err, outbox.ErrFull) {
		r.outages.recordRefusal()
		return reply, refusal.New(refusal.Unavailable, "%v", err)
	} else if err != nil {
		r.sender.Wake() // The sender ends the process, so that a restart reopens the log.
		return reply, err
	}
	deadline := time.Now().Add(reportTimeout + time.Duration(len(lines))*timeoutPerLine)
	copyCount := 1
	if r.replicator != nil {
		copyCount = r.replicator.copyBatch(pending.first, end, replicationTimeout+time.Duration(len(lines))*timeoutPerLine)
	}
	if len(lines) > 0 {
		if err := r.watermark.recordConfirmation(end); err != nil {
			return reply, err
		}
	}
	expectsReport := !r.reports.isStalled.Load() && r.sender.CheckConnection() == nil
	if !expectsReport {
		deadline = time.Now()
	}
	reply = pending.waitForReply(deadline)
	reply.CopyCount = copyCount
	if expectsReport && !reply.IsDelivered && r.outbox.GetStatus().DeliveredSequence < end {
		r.reports.isStalled.Store(true)
	}
	return reply, nil
}

// extractLines returns the text of each of parsed, and their latest time.
func extractLines(body []byte, parsed []pos.Line) (lines [][]byte, latestTime time.Time) {
	number := 0
	for text := range bytes.Lines(bytes.TrimPrefix(body, []byte("\ufeff"))) {
		number++
		if len(lines) == len(parsed) || parsed[len(lines)].Number != number {
			continue
		}
		if instant := parsed[len(lines)].Time; instant.After(latestTime) {
			latestTime = instant
		}
		text = bytes.TrimSpace(text)
		if len(text) > pos.MaxLineBytes {
			text = bytes.Repeat([]byte("x"), pos.MaxLineBytes+1) // The gateway rejects it unread.
		} else if bytes.HasPrefix(text, []byte("\ufeff")) {
			text = append([]byte(" "), text...) // The line must mean the same at the start of a batch.
		}
		lines = append(lines, text)
	}
	return lines, latestTime
}

// CloseDay forwards a till's day close to the active gateway, after the transactions that its totals count.
func (r *Relay) CloseDay(ctx context.Context, closePath string, body []byte) (reply json.RawMessage, err error) {
	if day, err := cell.ParseDay(path.Base(path.Dir(closePath))); err == nil { // The gateway refuses a malformed one.
		if err := r.deliverThrough(ctx, day); err != nil {
			return nil, err
		}
	}
	err = r.postClose(ctx, closePath, body, &reply)
	return reply, err
}

// deliverThrough returns once a gateway has the outbox, and the watched receipts of both relays up to day.
func (r *Relay) deliverThrough(ctx context.Context, day cell.Day) error {
	err := r.flushSources(ctx, day)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, flushTimeout)
		defer cancel()
		err = r.sender.Flush(ctx)
	}
	if err != nil {
		return refusal.New(refusal.Unavailable, "%v", err)
	}
	return nil
}

func (r *Relay) postClose(ctx context.Context, closePath string, request, reply any) (err error) {
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	for _, gateway := range r.sender.ListConnected() {
		err = gateway.Call(ctx, http.MethodPost, closePath, request, reply)
		if err == nil || isRefusal(err) {
			return err
		}
	}
	return refusal.New(refusal.Unavailable, "no gateway is active: %v", cmp.Or(err, r.sender.CheckConnection()))
}

// SetManualClock advances the simulated clock.
func (r *Relay) SetManualClock(instant time.Time) error {
	current := r.manualTime.Load()
	if current == nil {
		return refusal.New(refusal.Conflict, "the relay follows the system clock; start it with --manual-clock")
	}
	if instant.Before(*current) || !r.manualTime.CompareAndSwap(current, &instant) {
		return refusal.New(refusal.Conflict, "the clock is at %s, and only advances", r.manualTime.Load())
	}
	r.sender.Wake()
	return nil
}

// GetStatus returns the reply of GET /v1/status.
func (r *Relay) GetStatus() client.RelayStatus {
	status := client.RelayStatus{
		Lane: r.config.Lane, CopyCount: 1, Since: r.outbox.GetStatus().Since,
		// The exact time of a claim would be that of the last sale.
		DeliveredThrough: r.sender.GetDeliveredThrough().Truncate(time.Minute),
	}
	if err := r.sender.CheckConnection(); err != nil {
		status.GatewayError = err.Error()
	}
	if source := r.source.Load(); source != nil && source.problem != nil {
		status.WatchError = "a watched file cannot be read or saved; the relay's log has the reason"
	}
	if days := r.unverifiedDays.Load(); days != nil {
		status.UnverifiedDays = *days
	}
	if r.replicator != nil {
		_, status.CopyCount = r.replicator.getReplication()
		r.replicator.mutex.Lock()
		defer r.replicator.mutex.Unlock()
		if err := r.replicator.lastError; err != nil {
			status.PeerError = err.Error()
		}
	}
	return status
}

// CheckReady returns the error of a failed disk.
func (r *Relay) CheckReady() error { return r.outbox.GetStatus().Failure }

// ReceivePush serves the body of the peer's POST to PeerPath.
func (r *Relay) ReceivePush(body []byte) (any, error) {
	if r.replicator == nil {
		return nil, refusal.New(refusal.Conflict, "the relay of lane %s has no --peer", r.config.Lane)
	}
	request, err := decodePush(body)
	if err != nil {
		return nil, refusal.New(refusal.Invalid, "the push is malformed: %v", err)
	}
	if err := r.replicator.checkProof(request); err != nil {
		return nil, err
	}
	return r.replicator.receivePush(request)
}

// DerivePeerToken returns the bearer token of PeerPath. The central operator lacks the relays' key.
func DerivePeerToken(key []byte) string {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte("storesum relay peer 1"))
	return hex.EncodeToString(hash.Sum(nil))
}

// isRefusal reports whether err is a server's reply, as opposed to a failure of the network.
func isRefusal(err error) bool {
	_, isReply := errors.AsType[*client.Error](err)
	return isReply
}
