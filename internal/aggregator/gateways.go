package aggregator

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/fleet"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// maxQueuedReplies is far more than a gateway that reads its stream can have outstanding.
const maxQueuedReplies = 64

// gatewaySession is one gateway's stream. One goroutine receives, and another sends.
type gatewaySession struct {
	node     *Node
	stream   wire.Sync_ConnectServer
	identity pki.Identity
	store    chain.StoreCode
	replies  chan *wire.AggregatorMessage
	ctx      context.Context // It ends with the session.
	stop     context.CancelCauseFunc
	presence *fleet.Session

	// hello is the gateway's last hello.
	hello atomic.Pointer[wire.GatewayMessage]
	// unanswered is the request that pendingTimer runs for.
	unanswered   atomic.Pointer[unansweredRequest]
	pendingTimer *time.Timer
	// uploadProgress holds only the newest report, because each supersedes the last.
	uploadProgress chan *wire.AggregatorMessage

	// heldVersion is the last catalog sent, or else that of the first hello.
	heldVersion atomic.Pointer[gatewayVersion]
	// heldZoneDigest belongs to heldVersion. The sending goroutine owns it.
	heldZoneDigest uint64
	// lastHelloResponse is zero before the first. The sending goroutine owns it.
	lastHelloResponse sentHelloResponse
	// unconfirmedRequest waits for the confirmation with the number requestCount. The core's goroutine owns both.
	unconfirmedRequest *wire.GatewayMessage
	requestCount       uint64
	// pushed is the summary of the request that the core has, if that is a push. The core's goroutine owns it.
	pushed *wire.Summary
}

type syncServer struct {
	wire.UnimplementedSyncServer
	node *Node
}

func (s *syncServer) Connect(stream wire.Sync_ConnectServer) error {
	identity := transport.GetIdentity(stream.Context())
	if identity.IsToken {
		return status.Error(codes.PermissionDenied, "an enrolment token cannot sync; pass it to storesum enrol")
	}
	hello, err := stream.Recv() // A standby connection waits here.
	if err != nil {
		return err
	}
	store, err := s.node.admitGateway(stream, identity, hello)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(stream.Context())
	defer stop(nil)
	session := &gatewaySession{
		node: s.node, stream: stream, identity: identity, store: store, ctx: ctx, stop: stop,
		replies:        make(chan *wire.AggregatorMessage, maxQueuedReplies),
		uploadProgress: make(chan *wire.AggregatorMessage, 1),
		pendingTimer:   time.NewTimer(time.Hour), heldZoneDigest: hello.ZoneDigest,
	}
	session.pendingTimer.Stop()
	session.presence = s.node.fleet.NewSession(store, identity, session.queueGapClearing)
	session.hello.Store(hello)
	session.heldVersion.Store(new(getHelloVersion(hello)))
	go func() { stop(session.receiveRequests()) }()
	return session.sendReplies(ctx)
}

func (s *gatewaySession) isRevoked() bool { return s.node.active.Load().isRevoked(s.identity) }

func (s *gatewaySession) receiveRequests() error {
	n := s.node
	defer s.presence.Close()
	coreSession := replica.NewSession(s.store, s.queueCoreReply)
	n.sessions.addSession(s)
	defer n.sessions.removeSession(s)
	defer n.queueGatewayUpdate(func() {
		s.unconfirmedRequest = nil
		n.core.CloseSession(coreSession)
	})
	s.recordHello(s.hello.Load())
	for !s.isRevoked() && s.ctx.Err() == nil {
		request, err := s.receiveRequest()
		if err != nil {
			return err
		}
		if request == nil {
			continue
		}
		active := n.active.Load()
		if s.refuseOutdatedRequest(request) {
			continue
		}
		if request.GetRestore() != nil {
			if err := n.downloads.checkRetry(s.store); err != nil {
				s.queueReply(buildRetryRefusal(request.RequestId, err))
				continue
			}
		}
		s.startPendingTimer(request.RequestId)
		n.queueGatewayUpdate(func() { s.confirmRequest(coreSession, request, active) })
	}
	return errRevoked
}

func (s *gatewaySession) recordHello(hello *wire.GatewayMessage) {
	s.hello.Store(hello)
	if len(hello.HeaderHash) == 0 {
		s.node.sessions.recordRevision(hello.GetHello())
	}
	s.presence.RecordHello(hello.Info)
	s.queueHelloResponse()
}

// receiveRequest receives one message. It returns nil unless that is, or completes, a request for the core.
func (s *gatewaySession) receiveRequest() (*wire.GatewayMessage, error) {
	message, err := s.stream.Recv()
	switch body := message.GetBody().(type) {
	case *wire.GatewayMessage_Hello:
		if err := checkHello(s.identity, message); err != nil {
			return nil, err
		}
		s.recordHello(message)
		return nil, nil
	case *wire.GatewayMessage_Fragment:
		return s.receiveFragment(message.RequestId, body.Fragment)
	}
	return message, err
}

func (s *gatewaySession) receiveFragment(requestID uint64, fragment *wire.Fragment) (*wire.GatewayMessage, error) {
	if err := transport.CheckFragmentSize(fragment, transport.MaxGatewayMessageBytes); err != nil {
		return nil, err
	}
	content, progress, err := s.node.uploads.addFragment(s.identity.ID, requestID, fragment)
	switch {
	case err != nil:
		s.queueReply(buildRetryRefusal(requestID, err))
	case progress != nil:
		select {
		case <-s.uploadProgress:
		default:
		}
		body := &wire.AggregatorMessage_Progress{Progress: progress}
		s.uploadProgress <- &wire.AggregatorMessage{RequestId: requestID, Body: body}
	case content != nil:
		request := &wire.GatewayMessage{}
		err := transport.UnmarshalBounded(content, request)
		request.RequestId = requestID
		return request, err
	}
	return nil, nil
}

// buildRetryRefusal returns a refusal after which the gateway keeps its connection, and sends the request again.
func buildRetryRefusal(requestID uint64, cause error) *wire.AggregatorMessage {
	refusal := &wire.Refusal{Message: cause.Error(), RetryAfterMs: uint32(retryDelay.Milliseconds())}
	return &wire.AggregatorMessage{RequestId: requestID, Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}}
}

func (s *gatewaySession) queueReply(reply *wire.AggregatorMessage) {
	if reply.GetState() != nil {
		if err := s.node.downloads.startDownload(s.ctx, s.store, proto.Size(reply)); err != nil {
			reply = buildRetryRefusal(reply.RequestId, err)
		} else {
			s.node.sessions.startRestore(s)
		}
	}
	select {
	case s.replies <- reply:
	default:
		s.stop(status.Error(codes.ResourceExhausted, "the gateway is not reading its replies"))
	}
}

// queueHelloResponse queues a placeholder, which sendHelloResponse fills with the time and catalog of that moment.
func (s *gatewaySession) queueHelloResponse() { s.queueReply(wrapHelloResponse(&wire.HelloResponse{})) }

func wrapHelloResponse(helloResponse *wire.HelloResponse) *wire.AggregatorMessage {
	return &wire.AggregatorMessage{Body: &wire.AggregatorMessage_HelloResponse{HelloResponse: helloResponse}}
}

func (s *gatewaySession) sendReplies(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case reply := <-s.replies:
			err = s.sendReply(ctx, reply)
		case report := <-s.uploadProgress:
			err = s.stream.Send(report)
		case <-s.pendingTimer.C:
			err = s.sendPending()
		}
	}
	return err
}

func (s *gatewaySession) sendReply(ctx context.Context, reply *wire.AggregatorMessage) error {
	if s.isRevoked() {
		return errRevoked
	}
	if reply.GetHelloResponse() != nil {
		return s.sendHelloResponse()
	}
	if reply.GetClearGaps() != nil {
		return s.stream.Send(reply)
	}
	if s.trackReply(reply) {
		return nil
	}
	if refusal := reply.GetRefusal(); refusal != nil {
		s.node.limitRedirects(refusal)
	} else if !reply.GetPending() {
		s.node.uploads.finishRequest(s.identity.ID, reply.RequestId)
	}
	if reply.GetState() != nil {
		return s.sendRestoredState(ctx, reply)
	}
	return s.sendResumably(reply)
}

// sendRestoredState returns when ctx ends, even if the gateway is not reading. That ends the stream and frees the
// state.
func (s *gatewaySession) sendRestoredState(ctx context.Context, reply *wire.AggregatorMessage) error {
	defer s.node.sessions.finishRestore(s)
	defer s.node.downloads.finishDownload(s.ctx, s.store)
	result := make(chan error, 1)
	go func() { result <- s.sendResumably(reply) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// sendHelloResponse sends a newer catalog as a second hello response without the time, so that its encoding never
// changes.
func (s *gatewaySession) sendHelloResponse() error {
	wasCurrent, err := s.confirmLastHello()
	if err != nil {
		return err
	}
	active := s.node.active.Load()
	isConfirmed := s.confirmFirstHello(active)
	if !isConfirmed {
		active = s.node.active.Load() // It may have changed during the wait.
	}
	if active.isRevoked(s.identity) {
		return errRevoked
	}
	if err := active.checkEntry(s.store); err != nil { // A hello response without a catalog would confirm the gateway's.
		return err
	}
	if !wasCurrent && s.lacksCatalog(active) {
		if err := s.sendCatalog(active); err != nil {
			return err
		}
	}
	s.startHelloConfirmation(active, isConfirmed)
	helloResponse := wrapHelloResponse(&wire.HelloResponse{
		UnixTime: time.Now().Unix(), Upload: s.node.uploads.getProgress(s.identity.ID), ProtocolVersion: wire.ProtocolVersion,
		ReplicaIds: active.listUnsignedReplicas(s.store), IsCatalogFollowing: s.lacksCatalog(active),
		IsCatalogConfirmed: isConfirmed,
	})
	helloResponse.GetHelloResponse().LogMark = s.node.logMarks.exchangeMark(s.store, s.hello.Load().GetLogMark())
	helloResponse.NextMessageMs = uint32(s.node.getReplyDelay().Milliseconds())
	if err := s.stream.Send(helloResponse); err != nil || !s.lacksCatalog(active) {
		return err
	}
	return s.sendCatalog(active)
}

// sendResumably sends a large reply as fragments, without those that the gateway's hello reported.
func (s *gatewaySession) sendResumably(reply *wire.AggregatorMessage) error {
	if proto.Size(reply) <= transport.FragmentBytes {
		return s.stream.Send(reply)
	}
	requestID := reply.RequestId
	reply.RequestId = 0
	outgoing, err := transport.NewOutgoing(reply)
	if err != nil {
		return err
	}
	return s.sendFragments(outgoing, requestID)
}

func (s *gatewaySession) sendFragments(outgoing *transport.Outgoing, requestID uint64) error {
	offset := 0
	for _, progress := range s.hello.Load().GetDownloads() {
		offset = max(offset, outgoing.GetResumeOffset(progress))
	}
	for {
		body := &wire.AggregatorMessage_Fragment{Fragment: outgoing.GetFragment(offset, transport.FragmentBytes)}
		err := s.stream.Send(&wire.AggregatorMessage{RequestId: requestID, Body: body})
		if err != nil || body.Fragment.IsLast() {
			return err
		}
		offset += len(body.Fragment.Data)
	}
}
