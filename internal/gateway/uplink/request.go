package uplink

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// maxHolderRetries is how often the holder of a transfer is tried again although another aggregator answers.
const maxHolderRetries = 3

var errHolderPreferred = errors.New("returning to the aggregator that has part of the transfer")

// request is the protocol's outstanding request. If it or its reply may be large, it outlives its connection
// unchanged, so that the transfer resumes although the source has newer versions.
type request struct {
	message *wire.GatewayMessage
	size    int
	// upload is nil for a request that fits one fragment.
	upload *transport.Outgoing
	// wasSent means that an aggregator may have all of the request.
	wasSent bool
	// followsRejection means that the request was sent only after a rewind or a divergence, on the same connection, and
	// has shown no progress. The rejected push may have used all that the link carries between resets.
	followsRejection bool
	// holderID is the aggregator with which part of the transfer is, or may be, done.
	holderID         string
	holderRetryCount int
	// isHolderConfirmed means that the holder has shown progress, and heldBytes is how much of an upload it last had.
	isHolderConfirmed bool
	heldBytes         int
	// isHolderSilent means that the last connection to the holder timed out. transferTime is how long the transfer has
	// advanced there, and so about what starting again would cost.
	isHolderSilent bool
	transferTime   time.Duration
}

// attempt is one sending of a request on one connection.
type attempt struct {
	startedAt, progressedAt time.Time
	// The offsets in the request's encoding up to which it is sent and confirmed.
	sentOffset, confirmedOffset int
	window                      transport.Window
	isSent                      bool
	// promisedDelay is when the aggregator's next message is due, or 0. extraTimeout applies without such a promise.
	promisedDelay, extraTimeout time.Duration
}

func (a *attempt) confirmOffset(offset int) {
	offset = min(offset, a.sentOffset)
	a.window.ConfirmBytes(offset - a.confirmedOffset)
	a.confirmedOffset = offset
}

func newRequest(message *wire.GatewayMessage) (created *request, err error) {
	created = &request{message: message, size: proto.Size(message)}
	if created.size > transport.FragmentBytes {
		created.upload, err = transport.NewOutgoing(&wire.GatewayMessage{Body: message.Body})
	}
	return created, err
}

func (r *request) isResumable() bool {
	return r != nil && (r.upload != nil || r.message.GetRestore() != nil)
}

// advanceRequest takes the protocol's next request, and sends as much of it as the window allows.
func (c *connection) advanceRequest() error {
	if c.handBack != nil {
		return nil
	}
	if c.request == nil {
		if c.mustAwaitCatalog() {
			if !c.expectsHelloResponse() {
				c.sendHello()
			}
			return nil
		}
		message, err := c.protocol.PollRequest()
		if message == nil {
			return err
		}
		c.request, err = newRequest(message)
		if err != nil {
			return err
		}
		c.request.followsRejection = c.wasPushRejected
	}
	// A hello response says which fragments the aggregator has.
	if c.attempt == nil && (c.retryTimer != nil || c.isAwaitingHelloResponse && c.request.wasSent) {
		return nil
	}
	if c.attempt == nil {
		c.startAttempt()
	}
	c.sendFragments(c.attempt, c.request.upload, c.request.message.RequestId)
	return nil
}

func (c *connection) startAttempt() {
	c.attempt = &attempt{startedAt: time.Now(), progressedAt: time.Now(), promisedDelay: c.timeouts.replyDelay}
	c.request.wasSent = true
	if c.request.upload == nil {
		c.attempt.sentOffset, c.attempt.isSent = c.request.size, true
		c.sendMessage(c.request.message)
		return
	}
	offset := c.request.upload.GetResumeOffset(c.heldUpload)
	c.attempt.sentOffset, c.attempt.confirmedOffset = offset, offset
	c.heldUpload = nil
}

func (c *connection) sendFragments(a *attempt, upload *transport.Outgoing, requestID uint64) {
	for !a.isSent && a.sentOffset < a.confirmedOffset+a.window.GetSize() {
		fragment := upload.GetFragment(a.sentOffset, transport.FragmentBytes)
		a.sentOffset += len(fragment.Data)
		a.isSent = fragment.IsLast()
		body := &wire.GatewayMessage_Fragment{Fragment: fragment}
		c.sendMessage(&wire.GatewayMessage{RequestId: requestID, Body: body})
	}
}

// planResumption decides, after a hello response, how to continue a request that an earlier connection left unanswered.
func (c *connection) planResumption() error {
	r := c.request
	if r == nil || c.attempt != nil || !r.wasSent {
		return nil
	}
	if r.holderID != "" && r.holderID != c.aggregatorID {
		if c.isHolderWorthRetrying() {
			r.holderRetryCount++
			c.shouldDialHolder = true
			return errHolderPreferred
		}
		r.holderID, r.isHolderConfirmed, r.heldBytes, r.transferTime = "", false, 0, 0
		c.hasAbandonedHolder = true
	}
	if r.upload == nil {
		return nil
	}
	switch heldBytes := r.upload.GetResumeOffset(c.heldUpload); {
	case heldBytes > r.heldBytes:
		r.heldBytes = heldBytes
		c.recordProgress()
	case heldBytes == 0 && r.followsRejection:
		// The upload starts this connection. AssumePushDelivered would put a push and its rewind before it every time.
		r.followsRejection, r.holderID = false, ""
	case heldBytes == 0 && r.message.GetPush() != nil:
		// An aggregator that has answered an upload no longer holds it, and only the answer may be lost.
		c.request, c.hasRestartedUpload = nil, r.holderID != ""
		c.protocol.AssumePushDelivered()
	}
	return nil
}

// isHolderWorthRetrying runs when another aggregator has answered. The link may have been down only while the holder
// was dialed, but a silent holder may be paused. The waits for one cost at most the time that its fragments took. That
// limit holds once for each ack, or a link with short spells of service would never finish a transfer.
func (c *connection) isHolderWorthRetrying() bool {
	r := c.request
	isWaitCheaper := connectTimeout*time.Duration(r.holderRetryCount+1) < r.transferTime
	return r.holderRetryCount < maxHolderRetries && (!r.isHolderSilent || isWaitCheaper || c.hasAbandonedHolder)
}

// guessHolder runs after the connection has ended with err. Fragments that were sent before a reset have probably
// arrived, although no report says so. They are not worth a wait for an aggregator that is silent or has stopped.
func (c *connection) guessHolder(err error) {
	r := c.request
	switch {
	case r == nil:
	case r.isHolderConfirmed:
		if r.holderID == c.aggregatorID {
			r.isHolderSilent = errors.Is(err, errTimeout)
			c.shouldDialHolder = c.shouldDialHolder && !r.isHolderSilent
		}
	case errors.Is(err, errTimeout) || c.isRefused.Load():
		if r.holderID == c.aggregatorID {
			r.holderID = ""
		}
	case r.holderID == "" && r.upload != nil && c.attempt != nil && !c.hasRestartedUpload:
		r.holderID, c.shouldDialHolder = c.aggregatorID, true
	}
}

// recordProgress notes that the aggregator has taken or sent part of the transfer.
func (c *connection) recordProgress() {
	c.request.holderID, c.request.holderRetryCount = c.aggregatorID, 0
	c.request.isHolderConfirmed, c.request.followsRejection = true, false
	c.hasProgressed, c.shouldDialHolder = true, true
	c.timeouts.recordProgress()
	if a := c.attempt; a != nil {
		c.request.transferTime += time.Since(a.progressedAt)
		a.progressedAt, a.promisedDelay = time.Now(), c.timeouts.replyDelay+transport.ProgressInterval
	}
}

func (c *connection) confirmUpload(progress *wire.Progress) {
	if c.request.upload != nil {
		c.attempt.confirmOffset(c.request.upload.GetResumeOffset(progress))
		c.recordProgress()
	}
}

// assembleReply returns the aggregator's message if message carries its last fragment.
func (c *connection) assembleReply(message *wire.AggregatorMessage) (*wire.AggregatorMessage, error) {
	if err := transport.CheckFragmentSize(message.GetFragment(), transport.MaxGatewayMessageBytes); err != nil {
		return nil, err
	}
	download := &c.catalogDownload
	if message.RequestId != 0 {
		download = &c.replyDownload
	}
	if c.attempt != nil {
		c.recordProgress()
	}
	content := download.AddFragment(message.GetFragment())
	if content == nil {
		return nil, nil
	}
	*download = transport.Assembler{}
	reply := &wire.AggregatorMessage{}
	err := proto.Unmarshal(content, reply)
	reply.RequestId = message.RequestId
	return reply, err
}
