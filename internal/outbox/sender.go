package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/lane"
)

const (
	heartbeatInterval = 10 * time.Second
	retentionInterval = time.Minute
	requestTimeout    = 30 * time.Second
	// The delay after a failed request doubles from minRetryDelay. maxRetryDelay is also how often a standby is polled.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
)

// Gateway is the part of client.Gateway that a Sender uses.
type Gateway interface {
	Call(ctx context.Context, method, path string, request, response any) error
}

// Report is a gateway's reply to a batch.
type Report struct {
	lane.Reply
	Rejected []Rejection `json:"rejected"`
}

// Rejection has the fields of client.Rejection.
type Rejection struct {
	Line    int    `json:"line"`
	ID      string `json:"id"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

// SenderConfig holds the parameters of NewSender.
type SenderConfig struct {
	Lane     string
	Gateways []Gateway
	// GetReplication is nil unless a peer has a second copy of the outbox, from which it recovers after a rollback. It
	// returns whether Status.Coverage is known to hold, and the number of copies that a new line gets.
	GetReplication func() (isReconciled bool, copyCount int)
	// OnUnknownIncarnation accompanies GetReplication. It precedes the batch that replaces a gateway's cursor whose
	// incarnation the outbox has never had, and gets lane.Reply.LastBatchTime.
	OnUnknownIncarnation func(lastBatchTime time.Time) error
	// CopyCount is reported without GetReplication. It is 0 for a till, which confirms to no one.
	CopyCount int
	// HasFileSource is that of each lane.Header.
	HasFileSource bool
	// ListOutages, unless nil, returns the times at which the lane could not confirm, beyond Coverage.Downtimes.
	ListOutages func() []lane.Span
	// OnClaim, unless nil, precedes each claim. By then a gateway's clock has checked Status.Coverage, if it can.
	OnClaim func() error
	// OnReport, unless nil, receives the reply to each batch of lineCount lines from the sequence number first.
	OnReport func(first uint64, lineCount int, report Report)
}

// Sender delivers an Outbox to each gateway independently, from that gateway's own cursor. So a gateway that hangs
// delays no other, and the sender need not know which one is active.
type Sender struct {
	outbox *Outbox
	config SenderConfig
	secret string

	mutex sync.Mutex
	// A sign-off lasts while the outbox ends at signOffSequence.
	signOffTime     time.Time
	signOffSequence uint64
	// requestedRound counts the calls of Wake. A gateway has saved a claim that was made after completedRound of them.
	requestedRound, completedRound uint64
	// woken and completed are closed and replaced when those rise.
	woken, completed chan struct{}
	// lastErrors has each gateway's last result.
	lastErrors                  []error
	deliveredThrough, drainedAt time.Time
	// claimLimit is nil unless SetClaimLimit was called.
	claimLimit *time.Time
	// readLimit is nil unless SetReadLimit was called.
	readLimit *time.Time
	pending   []lane.Span
	// awaitedTotals is that of the last reply to a batch.
	awaitedTotals []cell.DayRange
}

// NewSender returns a Sender that does nothing until Run.
func NewSender(outbox *Outbox, config SenderConfig) *Sender {
	s := &Sender{outbox: outbox, config: config, woken: make(chan struct{}), completed: make(chan struct{})}
	s.secret = deriveSecret(outbox.config.Key, config.Lane)
	for range config.Gateways {
		s.lastErrors = append(s.lastErrors, errors.New("the gateway has not replied yet"))
	}
	return s
}

// Run delivers, and deletes expired entries, until ctx ends or the outbox fails.
func (s *Sender) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for index := range s.config.Gateways {
		workers.Go(func() {
			defer cancel()
			s.serveGateway(ctx, index)
		})
	}
	for {
		select {
		case <-ctx.Done():
			return s.outbox.GetStatus().Failure
		case <-time.After(retentionInterval):
			if err := s.outbox.DeleteExpired(); err != nil {
				return err
			}
		}
	}
}

// CheckConnection returns nil if the last request to some gateway succeeded, and otherwise each gateway's error.
func (s *Sender) CheckConnection() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, err := range s.lastErrors {
		if err == nil {
			return nil
		}
	}
	return errors.Join(s.lastErrors...)
}

// CheckStore returns ErrOtherStore if the only gateways that reply are another store's. None would get a new line.
func (s *Sender) CheckStore() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, err := range s.lastErrors {
		if errors.Is(err, ErrOtherStore) && !slices.Contains(s.lastErrors, nil) {
			return err
		}
	}
	return nil
}

// ListConnected returns the gateways whose last request succeeded.
func (s *Sender) ListConnected() (gateways []Gateway) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, err := range s.lastErrors {
		if err == nil {
			gateways = append(gateways, s.config.Gateways[index])
		}
	}
	return gateways
}

// GetDeliveredThrough returns the end of the last claim that a gateway has saved.
func (s *Sender) GetDeliveredThrough() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.deliveredThrough
}

// GetDrainedAt returns when a gateway last saved a claim, or the limit of SetReadLimit then. Unlike
// GetDeliveredThrough, it ignores SetClaimLimit.
func (s *Sender) GetDrainedAt() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.drainedAt
}

// ListAwaitedTotals returns lane.Reply.AwaitedTotals of the last batch.
func (s *Sender) ListAwaitedTotals() []cell.DayRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.awaitedTotals
}

// Wake starts a heartbeat at once.
func (s *Sender) Wake() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestedRound++
	close(s.woken)
	s.woken = make(chan struct{})
}

// SetSignOff makes the lane's claims reach until, for as long as no line is added.
func (s *Sender) SetSignOff(until time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.signOffTime, s.signOffSequence = until, s.outbox.GetStatus().NextSequence
}

// SetClaimLimit ends later claims at limit, because the lane has transactions from then on that are not staged yet.
func (s *Sender) SetClaimLimit(limit time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.claimLimit = &limit
}

// SetReadLimit limits GetDrainedAt, because the lane has input from limit on that is not read yet. It returns the
// previous limit.
func (s *Sender) SetReadLimit(limit time.Time) (previous time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readLimit != nil {
		previous = *s.readLimit
	}
	s.readLimit = &limit
	return previous
}

// SetPending replaces lane.Header.Pending of later batches, and sends one at once if that is a change.
func (s *Sender) SetPending(spans []lane.Span) {
	spans = lane.JoinSpans(spans, lane.MaxExceptCount)
	s.mutex.Lock()
	isChanged := !slices.Equal(s.pending, spans)
	s.pending = spans
	s.mutex.Unlock()
	if isChanged {
		s.Wake()
	}
}

// GetStagedThrough returns the time before which the lane has no input that is not staged. It can be zero.
func (s *Sender) GetStagedThrough() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	through := s.getClaimEnd()
	if len(s.pending) > 0 {
		return getEarlier(through, time.UnixMilli(s.pending[0].Since))
	}
	return through
}

// getClaimEnd needs the mutex.
func (s *Sender) getClaimEnd() time.Time {
	if s.claimLimit != nil {
		return getEarlier(s.outbox.GetTime(), *s.claimLimit)
	}
	return s.outbox.GetTime()
}

// Flush waits until a gateway has saved every line so far, and a claim that reaches the time of the call.
func (s *Sender) Flush(ctx context.Context) error {
	s.Wake()
	s.mutex.Lock()
	for round := s.requestedRound; s.completedRound < round; s.mutex.Lock() {
		completed := s.completed
		s.mutex.Unlock()
		select {
		case <-completed:
		case <-ctx.Done():
			return fmt.Errorf("no gateway has all of lane %q: %w", s.config.Lane, errors.Join(ctx.Err(), s.CheckConnection()))
		}
	}
	s.mutex.Unlock()
	return nil
}
