package outbox

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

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
	// CopyCount is reported without GetReplication. It is 0 for a till, which confirms to no one.
	CopyCount int
	// OnReport, unless nil, receives the reply to each batch of lineCount lines from the sequence number first.
	OnReport func(first uint64, lineCount int, report Report)
}

// Sender delivers an Outbox to each gateway independently, from that gateway's own cursor. So a gateway that hangs
// delays no other, and the sender need not know which one is active.
type Sender struct {
	outbox *Outbox
	config SenderConfig

	mutex sync.Mutex
	// A sign-off lasts while the outbox ends at signOffSequence.
	signOffTime     time.Time
	signOffSequence uint64
	// requestedRound counts the calls of Wake. A gateway has saved a claim that was made after completedRound of them.
	requestedRound, completedRound uint64
	// woken and completed are closed and replaced when those rise.
	woken, completed chan struct{}
	// lastErrors has each gateway's last result.
	lastErrors       []error
	deliveredThrough time.Time
	// claimLimit is nil unless SetClaimLimit was called.
	claimLimit *time.Time
}

// NewSender returns a Sender that does nothing until Run.
func NewSender(outbox *Outbox, config SenderConfig) *Sender {
	s := &Sender{outbox: outbox, config: config, woken: make(chan struct{}), completed: make(chan struct{})}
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

// GetDeliveredThrough returns the end of the latest claim that a gateway has saved.
func (s *Sender) GetDeliveredThrough() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.deliveredThrough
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

func (s *Sender) serveGateway(ctx context.Context, index int) {
	var cursor *lane.Reply // Nil until the handshake.
	for retryDelay := minRetryDelay; ctx.Err() == nil; {
		s.mutex.Lock()
		woken := s.woken
		s.mutex.Unlock()
		status := s.outbox.GetStatus()
		if status.Failure != nil {
			return
		}
		var report Report
		var isDrained bool
		var err error
		if cursor == nil {
			report, err = postBatch(ctx, s.config.Gateways[index], lane.Header{Lane: s.config.Lane}, nil)
		} else {
			report, isDrained, err = s.sendBatch(ctx, s.config.Gateways[index], *cursor)
		}
		if cursor != nil || err != nil {
			s.mutex.Lock()
			s.lastErrors[index] = err
			s.mutex.Unlock()
		}
		delay := heartbeatInterval
		if err != nil {
			cursor, status.Appended, delay, retryDelay = nil, nil, retryDelay, min(2*retryDelay, maxRetryDelay)
		} else {
			if cursor != nil {
				retryDelay = minRetryDelay
			}
			cursor = &report.Reply
			s.outbox.RaiseChainRevision(report.ChainRevision)
		}
		if err != nil || isDrained {
			select {
			case <-status.Appended:
			case <-woken:
			case <-time.After(delay):
			case <-ctx.Done():
			}
		}
	}
}

// buildHeader continues from cursor if the outbox has every line after it, and otherwise restarts.
func (s *Sender) buildHeader(cursor lane.Position) (header lane.Header, entries []Entry, err error) {
	header = lane.Header{Lane: s.config.Lane, Outbox: strconv.FormatUint(s.outbox.incarnation, 16)}
	incarnation, _ := strconv.ParseUint(cursor.Outbox, 16, 64) // Another client's id is unknown, like 0.
	isKnown := s.outbox.HasCursor(Cursor{incarnation, cursor.NextSequence})
	if isKnown {
		header.First = cursor.NextSequence
	} else if cursor.Outbox != "" && s.config.GetReplication == nil {
		// The gateway has lines of this lane that the outbox has lost, so another gateway would not get them.
		s.outbox.StageCoverage(Coverage{Since: s.outbox.config.GetTime()})
		if err := s.outbox.Commit(); err != nil {
			return header, nil, err
		}
	}
	header.First, entries, err = s.outbox.Read(header.First)
	header.IsRestart = !isKnown || header.First != cursor.NextSequence
	if !header.IsRestart && cursor.Outbox != header.Outbox {
		header.PreviousOutbox = cursor.Outbox
	}
	return header, entries, err
}

func (s *Sender) sendBatch(
	ctx context.Context, gateway Gateway, previous lane.Reply,
) (report Report, isDrained bool, err error) {
	// A former standby would count the categories of later revisions as unknown. Its first sync updates it.
	if latest := s.outbox.RaiseChainRevision(previous.ChainRevision); latest > previous.ChainRevision {
		return report, false, fmt.Errorf("the gateway has chain revision %d, and gets no transaction until it has %d",
			previous.ChainRevision, latest)
	}
	// The claim's time is read before the entries, so each line that was confirmed until then is among them.
	s.mutex.Lock()
	round, signOffTime, signOffSequence := s.requestedRound, s.signOffTime, s.signOffSequence
	through, mayClaim, copyCount := s.outbox.config.GetTime(), true, s.config.CopyCount
	if s.claimLimit != nil && s.claimLimit.Before(through) {
		through = *s.claimLimit
	}
	s.mutex.Unlock()
	if s.config.GetReplication != nil {
		mayClaim, copyCount = s.config.GetReplication()
	}
	stagedEnd := s.outbox.GetStatus().NextSequence
	header, entries, err := s.buildHeader(previous.Lane)
	if err != nil {
		return report, false, err
	}
	end := header.First + uint64(len(entries))
	if end == signOffSequence {
		through = getLater(through, signOffTime)
	}
	header.CopyCount, isDrained = copyCount, end >= stagedEnd
	if isDrained && mayClaim && !through.IsZero() {
		s.outbox.GetStatus().setClaim(&header, through, previous.TillsRetry)
	}
	body, err := s.encodeBody(entries)
	if err == nil && s.config.GetReplication == nil {
		err = s.outbox.CommitBefore(end) // Otherwise a crash would look like a rollback.
	}
	if err == nil {
		report, err = postBatch(ctx, gateway, header, body)
	}
	if err != nil {
		return report, false, err
	}
	if report.Lane != (lane.Position{Outbox: header.Outbox, NextSequence: end}) {
		return report, false, fmt.Errorf("the gateway's cursor is %+v after a batch that ends at %d", report.Lane, end)
	}
	s.recordDelivery(header, end, round, report)
	return report, isDrained, nil
}

func (s *Sender) recordDelivery(header lane.Header, end, round uint64, report Report) {
	s.outbox.mutex.Lock()
	s.outbox.state.DeliveredSequence = max(s.outbox.state.DeliveredSequence, end)
	s.outbox.mutex.Unlock()
	if s.config.OnReport != nil && end > header.First {
		s.config.OnReport(header.First, int(end-header.First), report)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deliveredThrough = getLater(s.deliveredThrough, header.Through)
	if !header.Through.IsZero() && round > s.completedRound {
		s.completedRound = round
		close(s.completed)
		s.completed = make(chan struct{})
	}
}

func (s *Sender) encodeBody(entries []Entry) (body []byte, err error) {
	body = make([]byte, 0, countEntryBytes(entries...))
	for _, entry := range entries {
		body, err = s.outbox.DecryptLine(body, entry)
		if err != nil {
			return nil, err
		}
		body = append(body, '\n')
	}
	return body, nil
}

func postBatch(ctx context.Context, gateway Gateway, header lane.Header, body []byte) (report Report, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err = gateway.Call(ctx, http.MethodPost, "/v1/transactions?"+header.Encode().Encode(), body, &report)
	return report, err
}
