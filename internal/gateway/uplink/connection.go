package uplink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// connection is one stream to one aggregator.
type connection struct {
	*Client
	endpoint
	ctx       context.Context
	cancel    context.CancelCauseFunc
	tlsConfig *tls.Config
	stream    transport.GatewayStream
	watchdog  watchdog
	// expiry is set by the handshake if the aggregator's certificate has expired by the store's clock.
	expiry time.Time
	// identity is set by the handshake, from the aggregator's certificate.
	identity pki.Identity
	// isStandby means that the goroutine that opened the stream in advance has ended.
	isStandby atomic.Bool

	helloSentAt                               time.Time
	isAwaitingHelloResponse, hasHelloResponse bool
	// isCatalogFollowing means that the last hello response has announced a catalog.
	isCatalogFollowing bool
	// isCatalogConfirmed is set by the second hello response with a time. Unless the first says so too, the aggregator
	// has sent it without asking a majority, and its catalog may lack an edit.
	isCatalogConfirmed bool
	// sentInfo is the last GatewayInfo that this connection carried.
	sentInfo *wire.GatewayInfo
	// heldUpload is what the last hello response said that the aggregator has of an upload.
	heldUpload *wire.Progress
	// hasRestartedUpload means that this aggregator was the supposed holder, and had nothing.
	hasRestartedUpload bool
	isRefused          atomic.Bool
	// wasPushRejected means that the last answer was a rewind or a divergence.
	wasPushRejected bool
	// attempt is nil until the request is sent on this connection.
	attempt *attempt
	// handBack is set from a request for the signed catalog until the first hello response.
	handBack *handBack
	// retryTimer is set while an overloaded aggregator has asked for a delay.
	retryTimer <-chan time.Time
}

func (c *Client) newConnection(ctx context.Context, target endpoint) *connection {
	created := &connection{Client: c, endpoint: target}
	created.ctx, created.cancel = context.WithCancelCause(ctx)
	created.watchdog.timeout = c.timeouts.getConnectTimeout()
	created.watchdog.timer = time.AfterFunc(created.watchdog.timeout, func() { created.cancel(errTimeout) })
	c.config.Bundle.SetRevokedSerials(c.config.Catalog.RevokedSerials)
	recordExpiry := func(notAfter time.Time) { created.expiry = notAfter }
	created.tlsConfig = c.config.Bundle.BuildGatewayTLS(target.aggregatorID, recordExpiry)
	verifyConnection := created.tlsConfig.VerifyConnection
	created.tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		created.identity, _ = pki.ParseIdentity(state.PeerCertificates[0]) // verifyConnection reports the error.
		return verifyConnection(state)
	}
	return created
}

// runConnection syncs through aggregator until an error.
func (c *Client) runConnection(ctx context.Context, aggregator chain.Aggregator) error {
	if c.request.isResumable() {
		c.protocol.Resume()
	} else {
		c.request = nil
		c.protocol.Reset()
	}
	c.hasProgressed, c.shouldDialHolder, c.handBackHolderID = false, false, ""
	session, isOpen := c.takeConnection(ctx, aggregator)
	defer session.cancel(nil)
	defer session.watchdog.setTimeout(0)
	err := session.runStream(ctx, isOpen)
	err = cmp.Or(context.Cause(session.ctx), err)
	if errors.Is(err, errTimeout) {
		c.timeouts.timeoutCount++
	}
	if grpcstatus.Code(err) == codes.FailedPrecondition { // The aggregator has refused the hand-back.
		c.handBackHolderID = ""
	}
	session.guessHolder(err)
	return err
}

func (c *connection) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	socket, err := c.config.Dial(ctx, address)
	if err != nil {
		c.isRefused.Store(errors.Is(err, syscall.ECONNREFUSED))
		return nil, err
	}
	c.hasDialed.Store(true)
	c.watchdog.restartTimeout()
	return watchedSocket{socket, &c.watchdog}, nil
}

func (c *connection) openStream() (err error) {
	c.stream, err = transport.OpenGatewayStream(c.ctx, c.address, c.tlsConfig, c.dialSocket)
	return err
}

func (c *connection) runStream(clientContext context.Context, isOpen bool) error {
	c.watchdog.setTimeout(c.timeouts.getConnectTimeout())
	if !isOpen {
		if err := c.openStream(); err != nil {
			return err
		}
	}
	if !c.expiry.IsZero() {
		return c.readCentralTime(c.expiry)
	}
	return c.exchangeMessages(clientContext)
}

// readCentralTime is all that a gateway does with an aggregator whose certificate has expired by the store's clock,
// which may be the wrong one. It sends no data, takes no catalog, and believes only a time at which the certificate
// is valid.
func (c *connection) readCentralTime(notAfter time.Time) error {
	_ = c.stream.Send(&wire.GatewayMessage{
		Body: &wire.GatewayMessage_Hello{Hello: c.config.Catalog.Revision}, ProtocolVersion: wire.ProtocolVersion,
	})
	_ = c.stream.Flush()
	message, err := c.stream.Recv()
	if err != nil {
		return err
	}
	centralTime := time.Unix(message.GetHelloResponse().GetUnixTime(), 0).UTC()
	if centralTime.Unix() <= 0 || centralTime.After(notAfter) {
		return fmt.Errorf("the aggregator's certificate expired at %s; renew it", notAfter.Format(time.RFC3339))
	}
	if c.config.OnCentralTime != nil {
		c.config.OnCentralTime(centralTime)
	}
	return fmt.Errorf("the aggregator's certificate has expired by this store's clock, %s, but the aggregator's clock "+
		"shows %s; correct the system clock", time.Now().UTC().Format(time.RFC3339), centralTime.Format(time.RFC3339))
}

// exchangeMessages needs clientContext for the standby connection, which outlives this one.
func (c *connection) exchangeMessages(clientContext context.Context) error {
	ctx, cancel := context.WithCancelCause(c.ctx)
	defer cancel(nil)
	messages := make(chan *wire.AggregatorMessage)
	go func() { cancel(c.receiveMessages(ctx, messages)) }()
	c.sendHello()
	for {
		// The timeout does not run while the gateway itself is working.
		c.watchdog.setTimeout(0)
		if err := c.advanceRequest(); err != nil {
			return err
		}
		c.watchdog.setTimeout(c.getTimeout())
		_ = c.stream.Flush() // Recv reports the cause of a broken stream.
		changed, heartbeats := c.changed, c.heartbeat.C
		if c.request != nil || c.isAwaitingHelloResponse {
			heartbeats = nil
		}
		// Each iteration restarts the timeout, so a version that cannot be sent yet must not cause one.
		if c.request != nil || c.handBack != nil || c.expectsHelloResponse() && c.mustAwaitCatalog() {
			changed = nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-changed:
		case <-heartbeats:
			if c.shouldFailBack() {
				return errFailback
			}
			c.keepStandby(clientContext)
			c.renewTicket(clientContext)
			c.sendHello()
		case <-c.retryTimer:
			c.retryTimer = nil
			if c.request.upload != nil {
				c.sendHello() // The aggregator may have kept the upload.
			}
		case message := <-messages:
			c.watchdog.setTimeout(0)
			if err := c.handleMessage(message); err != nil {
				return err
			}
			// Later acks come on the hour, when all stores have one.
			if !c.hasTriedStandby && c.protocol.IsConfirmed() {
				c.keepStandby(clientContext)
			}
		}
	}
}

func (c *connection) receiveMessages(ctx context.Context, messages chan<- *wire.AggregatorMessage) error {
	for {
		message, err := c.stream.Recv()
		if err != nil {
			return err
		}
		select {
		case messages <- message:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// getTimeout returns how long the aggregator may now be silent, or 0 if no message is due.
func (c *connection) getTimeout() time.Duration {
	switch a := c.attempt; {
	case c.handBack != nil:
		return c.timeouts.getTimeout(connectTimeout, 0, transport.MinWindowBytes)
	case !c.hasHelloResponse:
		return c.timeouts.getConnectTimeout()
	case a != nil:
		// The aggregator reports progress at least once per MinWindowBytes.
		byteCount := min(a.sentOffset-a.confirmedOffset, transport.MinWindowBytes)
		return c.timeouts.getTimeout(replyTimeout, a.promisedDelay, byteCount) + a.extraTimeout
	case c.isAwaitingHelloResponse:
		return c.timeouts.getTimeout(connectTimeout, 0, 0)
	}
	return 0
}

func (c *connection) sendMessage(message *wire.GatewayMessage) {
	c.watchdog.setTimeout(c.getTimeout())
	_ = c.stream.Send(message) // Recv reports the cause of a broken stream.
}

func (c *connection) handleMessage(message *wire.AggregatorMessage) (err error) {
	if message.GetFragment() != nil {
		message, err = c.assembleReply(message)
		if message == nil || err != nil {
			return err
		}
	}
	promisedDelay := time.Duration(message.NextMessageMs) * time.Millisecond
	retryDelay := time.Duration(message.GetRefusal().GetRetryAfterMs()) * time.Millisecond
	switch {
	case message.GetHelloResponse() != nil:
		return c.handleHelloResponse(message.GetHelloResponse(), promisedDelay)
	case message.GetHandBackRequest() != nil:
		return c.continueHandBack(message.GetHandBackRequest())
	case message.GetClearGaps() != nil && c.config.OnClearGaps != nil:
		c.config.OnClearGaps(message.GetClearGaps())
	case c.attempt == nil || message.RequestId != c.request.message.RequestId:
	case message.GetProgress() != nil:
		c.confirmUpload(message.GetProgress())
	case message.GetPending():
		c.attempt.confirmedOffset, c.attempt.promisedDelay = c.attempt.sentOffset, promisedDelay
		if promisedDelay == 0 {
			c.attempt.extraTimeout = wire.GetPendingInterval(time.Since(c.attempt.startedAt))
		}
	case retryDelay > 0:
		c.attempt, c.retryTimer = nil, time.After(retryDelay+rand.N(retryDelay/2))
	default:
		return c.handleAnswer(message)
	}
	return nil
}

func (c *connection) handleAnswer(message *wire.AggregatorMessage) error {
	c.request, c.attempt, c.replyDownload, c.shouldDialHolder = nil, nil, transport.Assembler{}, false
	_, isRewind := message.Body.(*wire.AggregatorMessage_Rewind)
	c.wasPushRejected = isRewind || message.GetDiverged() != nil
	err := c.protocol.HandleMessage(message)
	if err != nil && message.GetState() != nil {
		c.hasProgressed = false // A download that the disk refuses does not end the backoff.
	}
	if message.Conflict != nil && c.config.OnConflict != nil {
		c.config.OnConflict(message.Conflict)
	}
	if ack, isAck := message.Body.(*wire.AggregatorMessage_Ack); isAck {
		c.timeouts.timeoutCount, c.timeouts.hasProgressed, c.hasAbandonedHolder = 0, false, false
		c.setStatus(c.aggregatorID, nil)
		if c.config.OnAck != nil {
			c.config.OnAck(ack.Ack)
		}
	}
	c.heldUpload = nil // The answer has freed it.
	return err
}
