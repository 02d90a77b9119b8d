package standby

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/storesum/storesum/internal/gateway/pairing"
	"github.com/storesum/storesum/internal/vfs/mirror"
)

const (
	pollsPerTimeout = 8
	maxPollInterval = time.Second
	// Each failed stream can cost a copy and an epoch, so a gateway that is alone waits up to this many timeouts for the
	// next.
	maxRetryTimeoutCount = 8
	// A machine with a failing or damaged disk leaves its peer this many timeouts to take over.
	yieldTimeoutCount = 3
)

func (m *Machine) getPollInterval() time.Duration {
	return min(m.config.TakeoverTimeout/pollsPerTimeout, maxPollInterval)
}

// task is an offer or a stream, which runs in a goroutine of its own.
type task struct {
	cancel context.CancelFunc
	done   chan struct{}
	// finish runs in the supervisor's goroutine after done is closed.
	finish func(isCancelled bool) error
}

// supervisor is the state of Machine.Run. It runs one task at a time, and alone starts and stops the service.
type supervisor struct {
	*Machine
	ctx  context.Context
	task *task
	// stopHealthPolls is nil unless a service is running.
	stopHealthPolls context.CancelFunc

	// lastHeardTime is when the peer last showed that it is active or should be, and missCount counts the offers since.
	lastHeardTime time.Time
	missCount     int
	peerProcessID string
	// nextOfferTime follows retryDelay, which grows with each short stream.
	nextOfferTime time.Time
	retryDelay    time.Duration
	// nextClaimTime follows claimDelay, which grows with each refused grant, since each makes a live peer claim again.
	nextClaimTime time.Time
	claimDelay    time.Duration
	// yieldEndTime is when a machine with a failing disk tries again.
	yieldEndTime time.Time
}

// Run pairs with the peer, and starts and stops the service, until ctx ends or the directory cannot be opened.
func (m *Machine) Run(ctx context.Context) (err error) {
	s := &supervisor{Machine: m, ctx: ctx, lastHeardTime: time.Now()}
	defer func() { err = errors.Join(err, s.stopService(errStopped), s.cancelTask()) }()
	ticker := time.NewTicker(m.getPollInterval())
	defer ticker.Stop()
	for err == nil && ctx.Err() == nil {
		if err := s.superviseService(); err != nil {
			return err
		}
		if s.task == nil && !time.Now().Before(s.nextOfferTime) && !s.isYielding() {
			s.startOffer()
		}
		var done chan struct{}
		if s.task != nil {
			done = s.task.done
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-m.wake:
		case incoming := <-m.offers:
			err = s.answerOffer(incoming)
		case <-done:
			finished := s.task
			s.task = nil
			err = finished.finish(false)
		}
	}
	return err
}

func (s *supervisor) isYielding() bool {
	return time.Now().Before(s.yieldEndTime) || s.config.IsDiskHung()
}

func (s *supervisor) startTask(run func(context.Context), finish func(isCancelled bool) error) {
	ctx, cancel := context.WithCancel(s.ctx)
	started := &task{cancel, make(chan struct{}), finish}
	s.task = started
	go func() {
		defer close(started.done)
		defer cancel()
		run(ctx)
	}()
}

func (s *supervisor) cancelTask() error {
	cancelled := s.task
	if cancelled == nil {
		return nil
	}
	s.task = nil
	cancelled.cancel()
	<-cancelled.done
	return cancelled.finish(true)
}

func (s *supervisor) setPeerError(err error) {
	previous := s.getView().peerError
	if previous == nil && err != nil {
		s.config.Logger.Warn("the pair has one copy", "error", err)
	}
	if fmt.Sprint(previous) != fmt.Sprint(err) {
		s.updateView(func(v *view) { v.peerError = err })
	}
}

// superviseService makes an unpaired service exclude its peer, or stops one that must step down.
func (s *supervisor) superviseService() error {
	v := s.getView()
	if v.service == nil {
		return nil
	}
	var cause error
	_ = s.updateMember(func(member *pairing.Member) { // After a failure the machine is not alone either.
		switch {
		case v.health.IsFenced && (member.Record.IsAlone || member.Phase == pairing.Excluding || v.guard.mayBeExcluded):
			member.Record.IsAlone = false
			v.guard.stepDown(errFenced)
		case v.health.IsFailing && !member.Record.IsAlone && member.Phase != pairing.Copying &&
			member.Phase != pairing.Installing:
			v.guard.stepDown(errFailing)
		case v.guard.stepDownCause == nil:
			member.StartClaim()
		}
		cause = v.guard.stepDownCause
	})
	if cause == nil {
		return nil
	}
	timeout := s.config.TakeoverTimeout
	if errors.Is(cause, errFailing) || errors.Is(cause, errDamaged) {
		s.yieldEndTime = time.Now().Add(yieldTimeoutCount * timeout)
	} else {
		s.claimDelay = max(min(4*s.claimDelay, s.config.ReplaceTimeout/4), timeout)
		s.nextClaimTime = time.Now().Add(s.claimDelay)
	}
	return errors.Join(s.stopService(cause), s.cancelTask())
}

// startService opens the gateway, unless it is open.
func (s *supervisor) startService() error {
	if s.getView().service != nil {
		return nil
	}
	guard := &Guard{machine: s.Machine}
	s.updateView(func(v *view) { v.guard, v.stepDownCause = guard, nil })
	service, err := s.config.StartService(s.ctx, guard, s.getView().health.Time)
	if err != nil {
		return err
	}
	setHealth := func(health Health) {
		s.viewMutex.Lock()
		defer s.viewMutex.Unlock()
		if s.view.guard == guard {
			s.view.advanceManualClock(health.Time)
			health.Time = s.view.health.Time
			s.view.health = health
		}
	}
	setHealth(service.ReadHealth())
	s.updateView(func(v *view) { v.service = service })
	ctx, cancel := context.WithCancel(s.ctx)
	s.stopHealthPolls = cancel
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(s.getPollInterval()):
				setHealth(service.ReadHealth())
			}
		}
	}()
	return nil
}

func (s *supervisor) stopService(cause error) error {
	v := s.getView()
	if v.service == nil {
		return nil
	}
	s.config.Logger.Info("stopping the gateway", "cause", cause)
	_ = s.updateMember(func(member *pairing.Member) { // The record does not change.
		v.guard.stepDown(cause)
		if member.Phase != pairing.Following {
			member.Reset(member.Record)
		}
	})
	s.stopHealthPolls()
	defer s.updateView(func(current *view) {
		current.guard, current.service, current.stepDownCause = nil, nil, cause
		current.health = Health{Epoch: current.health.Epoch, Time: current.health.Time}
	})
	if err := v.service.Stop(); !errors.Is(cause, errFailing) {
		return err
	}
	return nil
}

// buildOffer needs memberMutex.
func (s *supervisor) buildOffer() offer {
	rank := pairing.Rank{Position: s.member.Record.Position, IsServing: s.getView().service != nil, ProcessID: s.processID}
	return offer{Rank: rank, IsFailing: s.isYielding()}
}

func (s *supervisor) startOffer() {
	s.memberMutex.Lock()
	sent := s.buildOffer()
	s.memberMutex.Unlock()
	sent.StreamID = rand.Uint64()
	var answer offer
	var c *connection
	var err error
	s.startTask(func(ctx context.Context) { answer, c, err = s.makeOffer(ctx, sent) }, func(isCancelled bool) error {
		s.nextOfferTime = time.Now().Add(s.getPollInterval())
		switch {
		case c != nil && isCancelled:
			c.close()
		case c != nil:
			return s.startSending(c, sent.StreamID)
		case !isCancelled:
			return s.handleUnacceptedOffer(sent, answer, err)
		}
		return nil
	})
}

// handleUnacceptedOffer takes over if the peer is silent or will not be active. After a pause of this process, one
// failed offer shows nothing.
func (s *supervisor) handleUnacceptedOffer(sent, answer offer, err error) error {
	s.missCount++
	isDue := s.missCount > 1 && time.Since(s.lastHeardTime) >= s.config.TakeoverTimeout
	switch {
	case err != nil:
	case answer.Error != "":
		isDue, err = true, fmt.Errorf("the other machine reports: %.500s", answer.Error)
	case answer.IsFailing:
		isDue, err = true, errors.New("the other machine's disk fails")
	case answer.IsAbove(sent.Rank):
		isDue, s.lastHeardTime, s.missCount = false, time.Now(), 0
	}
	s.setPeerError(err)
	if !isDue || s.getView().service != nil || time.Now().Before(s.nextClaimTime) {
		return nil
	}
	s.config.Logger.Info("taking over", "cause", err)
	return s.startService()
}

// startSending follows the acceptance of an offer. The heartbeats start first, since opening the gateway can be slow.
func (s *supervisor) startSending(c *connection, streamID uint64) error {
	guards, startTime := make(chan *Guard, 1), time.Now()
	var err error
	s.startTask(func(ctx context.Context) {
		defer c.close()
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stream := &sender{machine: s.Machine, connection: c, turn: make(chan struct{}, 1)}
		go func() { cancel(stream.sendHeartbeats(ctx)) }()
		if guard, isOpen := <-guards; isOpen {
			err = s.sendStream(ctx, stream, streamID, guard)
		}
	}, func(isCancelled bool) error {
		maxDelay := s.config.TakeoverTimeout
		_ = s.updateMember(func(member *pairing.Member) { // The record does not change.
			s.closeStream()
			if guard := s.getView().guard; guard != nil {
				guard.mayBeExcluded = true
			}
			if member.Phase >= pairing.Copying && member.Phase <= pairing.Paired {
				member.Reset(member.Record)
			}
		})
		if time.Since(startTime) > maxRetryTimeoutCount*maxDelay {
			s.retryDelay = 0
		}
		// The delay also lets an exclusion finish, which the next copy would interrupt.
		s.retryDelay = min(max(2*s.retryDelay, s.getPollInterval()), maxRetryTimeoutCount*maxDelay)
		s.nextOfferTime, s.lastHeardTime = time.Now().Add(s.retryDelay), time.Now()
		if !isCancelled {
			s.setPeerError(err)
		}
		return nil
	})
	defer close(guards)
	if err := s.startService(); err != nil {
		return err
	}
	guards <- s.getView().guard
	return nil
}

// answerOffer takes the peer's copy if that is the later one.
func (s *supervisor) answerOffer(incoming incomingOffer) error {
	c := incoming.connection
	if incoming.ProcessID == s.processID {
		c.close()
		return errors.New("--peer is this gateway's own address; expected that of the store's other gateway")
	}
	if s.getView().member.Phase == pairing.Following { // The peer has lost that stream.
		if err := s.cancelTask(); err != nil {
			c.close()
			return err
		}
	}
	var answer offer
	err := s.updateMember(func(member *pairing.Member) {
		answer = s.buildOffer()
		answer.IsAccepted = member.AcceptOffer(answer.Rank, incoming.Rank)
		if answer.IsAccepted {
			s.closeStream()
		}
	})
	if !answer.IsAccepted {
		s.noteWaitingPeer(incoming.ProcessID)
		s.refuseOffer(c, answer)
		return nil
	}
	if err := errors.Join(s.stopService(errStopped), s.cancelTask()); err != nil {
		c.close()
		return err
	}
	var receiver *mirror.Receiver
	if err == nil {
		receiver, err = mirror.NewReceiver(s.shared, incoming.StreamID)
	}
	if err != nil {
		answer.IsAccepted, answer.Error = false, err.Error()
		s.refuseOffer(c, answer)
		return s.reloadDirectory()
	}
	s.startReceiving(c, receiver, answer)
	return nil
}

// noteWaitingPeer shortens the delay of the next offer if the peer has restarted, or nothing is confirmed without it.
func (s *supervisor) noteWaitingPeer(processID string) {
	v := s.getView()
	if processID != s.peerProcessID {
		s.retryDelay = 0
	} else if !v.member.Record.IsAlone && (v.service == nil || v.health.SyncError != "") {
		s.retryDelay = min(s.retryDelay, s.getPollInterval())
	} else {
		return
	}
	s.peerProcessID, s.nextOfferTime = processID, time.Time{}
}

func (s *supervisor) refuseOffer(c *connection, answer offer) {
	go func() {
		defer c.close()
		_ = s.sendOffer(c, answer) // The peer reports a failure.
	}()
}

func (s *supervisor) startReceiving(c *connection, receiver *mirror.Receiver, answer offer) {
	s.config.Logger.Info("taking a copy of the other gateway's data directory")
	s.updateView(func(v *view) { v.peerError, v.stepDownCause = nil, nil })
	lastFrameTime := time.Now()
	var err error
	s.startTask(func(ctx context.Context) {
		defer c.close()
		_ = c.SetDeadline(time.Now().Add(s.getOfferTimeout())) // The write reports a closed connection.
		err = s.sendOffer(c, answer)
		if err == nil {
			err = s.receiveStream(ctx, c, receiver, &lastFrameTime)
		}
	}, func(isCancelled bool) error {
		s.lastHeardTime, s.missCount, s.nextOfferTime = lastFrameTime, 0, time.Time{}
		s.nextClaimTime, s.claimDelay = time.Time{}, 0
		if !isCancelled {
			s.setPeerError(err)
		}
		_ = receiver.Close() // reloadDirectory repeats its recovery.
		return s.reloadDirectory()
	})
}
