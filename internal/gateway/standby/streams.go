package standby

// A connection starts with an offer and its answer. If that accepts, it carries the offerer's batches and heartbeats,
// each answered by an empty frame or the text of an error.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/storesum/storesum/internal/gateway/pairing"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/vfs/mirror"
)

const (
	// shortBatchTimeout bounds each batch while the gateway could continue alone. A request waits for at most four.
	shortBatchTimeout = 450 * time.Millisecond
	maxOfferTimeout   = 10 * time.Second
)

// offer is the first frame of a connection, and also its answer.
type offer struct {
	pairing.Rank
	StreamID uint64 `json:",omitempty"`
	// IsFailing means that the sender will not be active, whatever its rank.
	IsFailing  bool `json:",omitempty"`
	IsAccepted bool `json:",omitempty"`
	// Error is why the sender of an answer cannot take the copy.
	Error string `json:",omitempty"`
}

type incomingOffer struct {
	offer
	connection *connection
}

// getSilenceTimeout bounds a batch that the gateway cannot do without, and the time between two frames.
func (m *Machine) getSilenceTimeout() time.Duration {
	return max(m.config.TakeoverTimeout/2, shortBatchTimeout)
}

func (m *Machine) getOfferTimeout() time.Duration { return min(m.getSilenceTimeout(), maxOfferTimeout) }

func (m *Machine) sendFrame(c *connection, payload []byte) error {
	return writeFrame(c, m.getView().health.Time, payload)
}

func (m *Machine) receiveFrame(c *connection) ([]byte, error) {
	manualTime, payload, err := readFrame(c, &c.buffer)
	if !manualTime.IsZero() {
		_ = m.SetManualClock(manualTime) // Only a standby with a manual clock needs it.
	}
	return payload, err
}

func (m *Machine) sendOffer(c *connection, sent offer) error {
	payload, _ := json.Marshal(sent) // No value can fail.
	return m.sendFrame(c, payload)
}

func (m *Machine) receiveOffer(c *connection) (received offer, err error) {
	payload, err := m.receiveFrame(c)
	if err != nil {
		return received, err
	}
	return received, json.Unmarshal(payload, &received)
}

// ServeHTTP serves GET Path.
func (m *Machine) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	tokens := []httpapi.Token{{Name: "admin", Value: m.config.Transport.adminToken}}
	httpapi.RequireToken(tokens, nil, http.HandlerFunc(m.queueOffer)).ServeHTTP(writer, request)
}

func (m *Machine) queueOffer(writer http.ResponseWriter, request *http.Request) {
	c := m.config.Transport.acceptPeer(writer, request)
	if c == nil {
		return
	}
	_ = c.SetDeadline(time.Now().Add(m.getOfferTimeout())) // The next read reports a closed connection.
	received, err := m.receiveOffer(c)
	if err == nil {
		select {
		case m.offers <- incomingOffer{received, c}:
			return
		case <-time.After(m.getOfferTimeout()):
		}
	}
	c.close() // The sender reports the failure.
}

// makeOffer returns the peer's answer, and the connection if that accepts.
func (m *Machine) makeOffer(ctx context.Context, sent offer) (answer offer, _ *connection, _ error) {
	timeout := m.getOfferTimeout()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %v", timeout))
	defer cancel()
	c, err := m.config.Transport.dialPeer(ctx)
	if err == nil {
		stop := context.AfterFunc(ctx, c.close)
		err = m.sendOffer(c, sent)
		if err == nil {
			answer, err = m.receiveOffer(c)
		}
		if stop() && err == nil && answer.IsAccepted {
			return answer, c, nil
		}
		c.close()
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return answer, nil, err
}

// sender is the offerer's end of an accepted connection.
type sender struct {
	machine    *Machine
	connection *connection
	// turn admits one exchange at a time.
	turn chan struct{}
}

// exchangeFrames sends a batch, or a heartbeat for nil. It closes the connection if ctx ends or timeout passes.
func (s *sender) exchangeFrames(ctx context.Context, batch []byte, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(ctx, s.connection.close)()
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	var reply []byte
	err := s.machine.sendFrame(s.connection, batch)
	if err == nil {
		reply, err = s.machine.receiveFrame(s.connection)
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the other machine has not answered within %v; check its disk and network", timeout)
	} else if err == nil && len(reply) > 0 {
		return fmt.Errorf("the other machine reports: %.500s", reply)
	}
	return err
}

// sendBatch gives up a slow standby only if the gateway can confirm without it.
func (s *sender) sendBatch(ctx context.Context, batch []byte) error {
	v := s.machine.getView()
	if v.member.Record.IsAlone || v.member.Phase == pairing.Paired && v.health.SyncError == "" {
		return s.exchangeFrames(ctx, batch, shortBatchTimeout)
	}
	return s.exchangeFrames(ctx, batch, s.machine.getSilenceTimeout())
}

// sendHeartbeats returns when ctx ends, the peer is silent, or this machine's disk hangs, so that the peer takes over.
func (s *sender) sendHeartbeats(ctx context.Context) error {
	for !s.machine.config.IsDiskHung() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(s.machine.getPollInterval()):
		}
		if err := s.exchangeFrames(ctx, nil, s.machine.getSilenceTimeout()); err != nil {
			return err
		}
	}
	return errFailing
}

// sendStream copies the directory of guard's service and mirrors it, until an error or the end of ctx.
func (m *Machine) sendStream(ctx context.Context, s *sender, streamID uint64, guard *Guard) error {
	var stream *mirror.Stream
	// advanceCopy takes a step unless something else has ended the stream, and with it this phase.
	advanceCopy := func(step func(*pairing.Member)) error {
		return m.updateMember(func(member *pairing.Member) {
			if m.stream == stream {
				step(member)
			}
		})
	}
	_ = m.updateMember(func(member *pairing.Member) { // The record does not change.
		if guard.stepDownCause == nil && member.StartCopy() {
			target := mirror.Target{StreamID: streamID, Send: s.sendBatch, Timeout: m.getSilenceTimeout()}
			stream = m.source.StartStream(ctx, target)
			m.stream = stream
		}
	})
	if stream == nil {
		return errStopped
	}
	defer stream.Close()
	if err := stream.Copy(); err != nil {
		return err
	}
	if err := advanceCopy((*pairing.Member).FinishCopy); err != nil {
		return err
	}
	if err := stream.Install(); err != nil {
		return err
	}
	_ = advanceCopy((*pairing.Member).ConfirmInstallation) // The record does not change.
	m.updateView(func(v *view) { v.peerError = nil })
	m.config.Logger.Info("the standby has a current copy")
	guard.ConfirmWrites() // The copy's count is then above that of a damaged directory.
	return stream.WaitUntilEnded()
}

// receiveStream applies the peer's batches until an error or the end of ctx, and sets lastFrameTime.
func (m *Machine) receiveStream(
	ctx context.Context, c *connection, receiver *mirror.Receiver, lastFrameTime *time.Time,
) error {
	defer context.AfterFunc(ctx, c.close)()
	for wasInstalled := false; ; {
		_ = c.SetDeadline(time.Now().Add(m.getSilenceTimeout())) // The next read reports a closed connection.
		batch, err := m.receiveFrame(c)
		if err != nil {
			return err
		}
		*lastFrameTime = time.Now()
		if len(batch) > 0 {
			err = receiver.Apply(batch)
		}
		if err == nil && !wasInstalled && receiver.IsInstalled() {
			wasInstalled, err = true, m.config.OnInstalled()
		}
		_ = c.SetDeadline(time.Now().Add(m.getSilenceTimeout()))
		if err != nil {
			_ = m.sendFrame(c, []byte(err.Error())) // The stream ends in either case.
			return err
		}
		if err := m.sendFrame(c, nil); err != nil {
			return err
		}
	}
}
