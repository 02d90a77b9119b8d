package stormbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

const (
	// answerTimeout bounds one query, and is the latency counted for any query that gets no answer.
	answerTimeout = 10 * time.Second
	// maxQueriesInFlight bounds the generator's connections. A query over the limit counts as refused.
	maxQueriesInFlight = 4096
	maxRate            = 1 << 17
)

var errTooManyInFlight = errors.New("too many queries in flight")

// sample is the timing of one query.
type sample struct {
	*workload.Query
	reply
	scheduled time.Time
	// sendDelay is the time from scheduled to the client call, and latency the time from scheduled to its return.
	sendDelay, latency time.Duration
	refusal            error
	// refusalDelay is the time from scheduled to a refusal.
	refusalDelay time.Duration
}

// reply is what a sample keeps of an answer.
type reply struct {
	serverTiming client.Timing
	bodyBytes    int
	isUnchanged  bool
}

// sender sends queries through the client library, and keeps every sample and answer.
type sender struct {
	analyst       *client.Analyst
	recorder      check.Recorder
	inFlight      sync.WaitGroup
	inFlightCount atomic.Int32
	// checkEvery is the stride of the answers that keep what the oracle needs.
	checkEvery   int64
	requestCount atomic.Int64
	lastAnswers  sync.Map // Each polled *workload.Query to its lastAnswer.

	mutex          sync.Mutex
	samples        []sample
	answers        []*check.Answer
	checkedAnswers []*check.Answer
}

// sendQuery runs query in the background. onAnswer, unless nil, receives its answer.
func (s *sender) sendQuery(
	ctx context.Context, query *workload.Query, scheduled time.Time, onAnswer func(*check.Answer),
) {
	s.inFlight.Go(func() {
		timing := sample{Query: query, scheduled: scheduled, sendDelay: time.Since(scheduled), latency: answerTimeout}
		var answer *check.Answer
		answer, timing.reply, timing.refusal = s.runQuery(ctx, query)
		if timing.refusal == nil {
			timing.latency = answer.Received.Sub(scheduled)
			if onAnswer != nil {
				onAnswer(answer)
			}
		} else {
			timing.refusalDelay = time.Since(scheduled)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.samples = append(s.samples, timing)
	})
}

// runQuery runs query and keeps its answer for the check.
func (s *sender) runQuery(ctx context.Context, query *workload.Query) (*check.Answer, reply, error) {
	defer s.inFlightCount.Add(-1)
	if s.inFlightCount.Add(1) > maxQueriesInFlight {
		return nil, reply{}, errTooManyInFlight
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	isChecked := s.requestCount.Add(1)%s.checkEvery == 0
	answer, details, err := s.sendRequest(ctx, query, isChecked)
	if err != nil {
		return nil, reply{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answers = append(s.answers, answer)
	if isChecked && !details.isUnchanged {
		s.checkedAnswers = append(s.checkedAnswers, answer)
	}
	return answer, details, nil
}

func (s *sender) sendRequest(ctx context.Context, query *workload.Query, isChecked bool) (*check.Answer, reply, error) {
	sent := time.Now()
	if query.Kind != workload.Page {
		result, err := s.analyst.Query(ctx, &query.Query)
		if err != nil {
			return nil, reply{}, err
		}
		answer, err := s.recorder.Record(query, result, sent, time.Now())
		return answer, reply{serverTiming: result.Timing}, err
	}
	last := s.getLastAnswer(query)
	batch, err := s.analyst.QueryBatch(ctx, query.Batch, last.batch)
	received := time.Now()
	if err != nil {
		return nil, reply{}, err
	}
	details := reply{batch.Timing, batch.BodyBytes, batch.IsUnchanged}
	if batch.IsUnchanged {
		return last.buildConfirmedAnswer(query, sent, received), details, nil
	}
	if queryError := cmp.Or(batch.Errors...); queryError != nil {
		return nil, reply{}, queryError
	}
	if count := batch.Results[0].Coverage.Unavailable.Count(); count > 0 {
		return nil, reply{}, fmt.Errorf("%d stores are unavailable", count)
	}
	answer := s.recorder.RecordPage(query, batch.Results, sent, received, isChecked)
	if query.IsPolled {
		s.setLastAnswer(query, *batch, answer)
	}
	return answer, details, nil
}

// sendSchedule sends the schedule's queries at their offsets from start, whatever their latency. It returns when the
// next one is due at or after end, provided that isFinished has returned true.
func (s *sender) sendSchedule(
	ctx context.Context, schedule *workload.Schedule, start, end time.Time, isFinished func() bool,
) error {
	for {
		next := schedule.GetNext()
		scheduled := start.Add(next.Offset)
		if !scheduled.Before(end) && isFinished() {
			return nil
		}
		if err := storehost.SleepUntil(ctx, scheduled); err != nil {
			return err
		}
		s.sendQuery(ctx, next.Query, scheduled, nil)
	}
}

// collectSamples waits for the queries in flight, and returns the samples since the last call that were scheduled at or
// after start.
func (s *sender) collectSamples(start time.Time) []sample {
	s.inFlight.Wait()
	samples := filterSamples(s.samples, func(timing sample) bool { return !timing.scheduled.Before(start) })
	s.samples = nil
	return samples
}

func filterSamples(samples []sample, isSelected func(sample) bool) (selected []sample) {
	for _, timing := range samples {
		if isSelected(timing) {
			selected = append(selected, timing)
		}
	}
	return selected
}

func isDashboard(timing sample) bool { return timing.Kind.IsDashboard() }
