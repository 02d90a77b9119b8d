package outbox

// The delivery of an outbox to one gateway.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

// connection is what a Sender knows of one gateway, from a handshake until the next error.
type connection struct {
	gateway Gateway
	// previous is the last reply.
	previous lane.Reply
	// deletedBefore is state.DeletedBefore at the first batch or the last restart. The gateway has what was deleted since.
	deletedBefore *time.Time
}

func (s *Sender) serveGateway(ctx context.Context, index int) {
	var current *connection // Nil until the handshake.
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
		if current == nil {
			report, err = s.sendHandshake(ctx, s.config.Gateways[index])
		} else {
			report, isDrained, err = s.sendBatch(ctx, current)
		}
		if current != nil || err != nil {
			s.mutex.Lock()
			s.lastErrors[index] = err
			s.mutex.Unlock()
		}
		delay := heartbeatInterval
		switch {
		case err != nil:
			current, status.Appended, delay, retryDelay = nil, nil, retryDelay, min(2*retryDelay, maxRetryDelay)
		case current == nil:
			current = &connection{gateway: s.config.Gateways[index], previous: report.Reply}
		default:
			current.previous, retryDelay = report.Reply, minRetryDelay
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

// sendHandshake sends the secret only on demand, so that a gateway of any version replies with that version.
func (s *Sender) sendHandshake(ctx context.Context, gateway Gateway) (Report, error) {
	report, err := s.postBatch(ctx, gateway, lane.Header{Lane: s.config.Lane}, nil)
	if err != nil || report.Lane.Outbox != lane.HiddenOutbox {
		return report, err
	}
	return s.postBatch(ctx, gateway, lane.Header{Lane: s.config.Lane, Secret: s.secret}, nil)
}

// buildHeader continues from the cursor of previous if the outbox has every line after it, and otherwise restarts.
func (s *Sender) buildHeader(previous lane.Reply) (header lane.Header, entries []Entry, err error) {
	cursor := previous.Lane
	header = lane.Header{Version: lane.Version, Lane: s.config.Lane, Secret: s.secret}
	incarnation, _ := strconv.ParseUint(cursor.Outbox, 16, 64) // Another client's id is unknown, like 0.
	isKnown := s.outbox.HasCursor(Cursor{incarnation, cursor.NextSequence})
	switch {
	case isKnown:
		header.First = cursor.NextSequence
	case cursor.Outbox == "":
	case s.config.GetReplication == nil:
		err = s.discardCoverage(previous.LastClaimTime)
	case !s.outbox.HasCursor(Cursor{Incarnation: incarnation}): // A crash can leave a later sequence of a known one.
		err = s.config.OnUnknownIncarnation(previous.LastBatchTime)
	}
	if err != nil {
		return header, nil, err
	}
	header.First, entries, err = s.outbox.Read(header.First)
	if err == nil && s.config.GetReplication == nil {
		entries, err = s.keepDurableEntries(header.First, entries)
	}
	if err == nil {
		incarnation, err = s.outbox.UseIncarnation()
	}
	header.Outbox = strconv.FormatUint(incarnation, 16)
	header.IsRestart = !isKnown || header.First != cursor.NextSequence
	if !header.IsRestart && cursor.Outbox != header.Outbox {
		header.PreviousOutbox = cursor.Outbox
	}
	header.Confirmations = s.outbox.listConfirmations(entries, header.Lane)
	count := lane.CountEncodable(header.Confirmations)
	header.Confirmations = header.Confirmations[:count]
	return header, entries[:count], err
}

// keepDurableEntries commits entries, which start at first, since a crash would otherwise look like a rollback. It
// drops those that a full disk refuses, unless they are all.
func (s *Sender) keepDurableEntries(first uint64, entries []Entry) ([]Entry, error) {
	err := s.outbox.CommitBefore(first + uint64(len(entries)))
	if committed := s.outbox.GetStatus().CommittedSequence; errors.Is(err, ErrFull) && committed > first {
		return entries[:min(committed-first, uint64(len(entries)))], nil
	}
	return entries, err
}

// discardCoverage follows a cursor with lines of this lane that the outbox lacks, so that another gateway would not get
// them. A cursor whose last claim precedes the coverage is that of an earlier outbox, and shows no loss within it.
func (s *Sender) discardCoverage(lastClaimTime time.Time) error {
	s.outbox.UpdateCoverage(func(coverage Coverage) Coverage {
		if lastClaimTime.IsZero() || lastClaimTime.After(coverage.Since) {
			coverage = coverage.restartAt(s.outbox.GetLatestTime())
			coverage.Unchecked.HasSince = !s.outbox.clock.readTime().isChecked
		}
		return coverage
	})
	return s.outbox.CommitIfPossible()
}

func (s *Sender) sendBatch(ctx context.Context, c *connection) (report Report, isDrained bool, err error) {
	previous := c.previous
	// A former standby would count the categories of later revisions as unknown. Its first sync updates it.
	if latest := s.outbox.RaiseChainRevision(previous.ChainRevision); latest > previous.ChainRevision {
		return report, false, fmt.Errorf("the gateway has chain revision %d, and gets no transaction until it has %d",
			previous.ChainRevision, latest)
	}
	// The claim's time is read before the entries, so each line that was confirmed until then is among them.
	s.mutex.Lock()
	startTime := s.outbox.GetTime()
	if s.readLimit != nil {
		startTime = getEarlier(startTime, *s.readLimit)
	}
	round, signOffTime, signOffSequence := s.requestedRound, s.signOffTime, s.signOffSequence
	through, pending, mayClaim, copyCount := s.getClaimEnd(), s.pending, true, s.config.CopyCount
	s.mutex.Unlock()
	if s.config.GetReplication != nil {
		mayClaim, copyCount = s.config.GetReplication()
	}
	stagedEnd := s.outbox.GetStatus().NextSequence
	header, entries, err := s.buildHeader(previous)
	if err != nil {
		return report, false, err
	}
	end := header.First + uint64(len(entries))
	header.CopyCount, header.Pending, isDrained = copyCount, pending, end >= stagedEnd
	header.HasFileSource = s.config.HasFileSource
	if c.deletedBefore == nil || header.IsRestart {
		c.deletedBefore = new(s.outbox.getDeletedBefore())
	}
	if isDrained && mayClaim && !through.IsZero() {
		if s.outbox.clock.hasDispute() {
			through = getEarlier(through, s.outbox.getCheckedThrough(*c.deletedBefore))
		} else if end == signOffSequence && signOffTime.After(through) {
			header.IsSignOff, through = true, signOffTime
		}
		var outages []lane.Span
		if s.config.ListOutages != nil { // An outage leaves this list only after the coverage has it.
			outages = s.config.ListOutages()
		}
		s.outbox.getCheckedCoverage().TrimBefore(*c.deletedBefore).setClaim(&header, through, outages, previous.TillsRetry)
		if s.config.OnClaim != nil {
			if err := s.config.OnClaim(); err != nil {
				return report, false, err
			}
		}
	}
	report, err = s.postEntries(ctx, c.gateway, header, entries)
	if err != nil {
		return report, false, err
	}
	s.recordDelivery(header, end, round, startTime, report)
	return report, isDrained, nil
}

func (s *Sender) postEntries(
	ctx context.Context, gateway Gateway, header lane.Header, entries []Entry,
) (report Report, err error) {
	end := header.First + uint64(len(entries))
	body, err := s.encodeBody(entries)
	if err == nil {
		report, err = s.postBatch(ctx, gateway, header, body)
	}
	if err == nil && report.Lane != (lane.Position{Outbox: header.Outbox, NextSequence: end}) {
		err = fmt.Errorf("the gateway's cursor is %+v after a batch that ends at %d", report.Lane, end)
	}
	return report, err
}

func (s *Sender) recordDelivery(header lane.Header, end, round uint64, startTime time.Time, report Report) {
	s.outbox.mutex.Lock()
	s.outbox.state.DeliveredSequence = max(s.outbox.state.DeliveredSequence, end)
	s.outbox.mutex.Unlock()
	if s.config.OnReport != nil && end > header.First {
		s.config.OnReport(header.First, int(end-header.First), report)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.awaitedTotals = report.AwaitedTotals
	if header.Through.IsZero() {
		return
	}
	s.deliveredThrough, s.drainedAt = header.Through, startTime
	if round > s.completedRound {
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

func (s *Sender) postBatch(
	ctx context.Context, gateway Gateway, header lane.Header, body []byte,
) (report Report, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	sentAt := time.Now()
	err = gateway.Call(ctx, http.MethodPost, "/v1/transactions?"+header.Encode().Encode(), body, &report)
	if err != nil {
		return report, err
	} else if report.Version < lane.Version {
		return report, errors.New("the gateway speaks lane protocol 1, as release 0.5.0 did; upgrade it to 0.6.0 or later")
	}
	return report, s.outbox.observeReply(report.Reply, sentAt)
}
