package stormbench

import (
	"context"
	"errors"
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
	// page is nil unless a page has had a reply that collectSamples has yet to decode.
	page *receivedPage
}

func (s *sample) setRefusal(refusal error, delay time.Duration) {
	s.refusal, s.refusalDelay, s.latency = refusal, delay, answerTimeout
}

// reply is what a sample keeps of an answer.
type reply struct {
	serverTiming client.Timing
	bodyBytes    int
	isUnchanged  bool
}

// sender sends queries through the client library, and keeps every sample and answer.
type sender struct {
	// newAnalyst sends the pages with IsFromNewClient, and analyst everything else.
	analyst, newAnalyst *client.Analyst
	recorder            check.Recorder
	inFlight            sync.WaitGroup
	inFlightCount       atomic.Int32
	// checkEvery is the stride of the answers that keep what the oracle needs to check them in full.
	checkEvery   int64
	requestCount atomic.Int64
	lastPages    sync.Map // Each polled *workload.Query to its last *receivedPage with a body.
	// directoryQuery is a batch of one store, from whose reply a client learns the store ids.
	directoryQuery []client.Query

	mutex          sync.Mutex
	samples        []sample
	answers        []*check.Answer
	checkedAnswers []*check.Answer
	extracts       []extractFile

	// Only the one reader of the change feed uses these.
	feedCursor  string
	feedHasMore bool
	feedDays    []check.FeedDay
}

// sendQuery runs query in the background. onAnswer, unless nil, receives the answer to a query that is not a page.
func (s *sender) sendQuery(
	ctx context.Context, query *workload.Query, scheduled time.Time, onAnswer func(*check.Answer),
) {
	s.inFlight.Go(func() { s.sendAndRecord(ctx, query, scheduled, onAnswer) })
}

// sendAndRecord is sendQuery in the foreground. It returns the recorded sample, whose page is not decoded.
func (s *sender) sendAndRecord(
	ctx context.Context, query *workload.Query, scheduled time.Time, onAnswer func(*check.Answer),
) sample {
	timing := sample{Query: query, scheduled: scheduled, sendDelay: time.Since(scheduled)}
	if err := s.sendTimedQuery(ctx, &timing, onAnswer); err != nil {
		timing.setRefusal(err, time.Since(scheduled))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples = append(s.samples, timing)
	return timing
}

func (s *sender) sendTimedQuery(ctx context.Context, timing *sample, onAnswer func(*check.Answer)) (err error) {
	defer s.inFlightCount.Add(-1)
	if s.inFlightCount.Add(1) > maxQueriesInFlight {
		return errTooManyInFlight
	}
	switch timing.Kind {
	case workload.Page:
		timing.page, err = s.fetchPage(ctx, timing.Query, s.selectForCheck())
	case workload.Extract:
		err = s.fetchExtract(ctx, timing.Query)
	case workload.Changes:
		err = s.fetchChanges(ctx)
	default:
		return s.sendSingleQuery(ctx, timing, onAnswer)
	}
	timing.latency = time.Since(timing.scheduled)
	return err
}

func (s *sender) sendSingleQuery(ctx context.Context, timing *sample, onAnswer func(*check.Answer)) (err error) {
	var answer *check.Answer
	answer, timing.serverTiming, err = s.runSingleQuery(ctx, timing.Query, s.selectForCheck())
	if err != nil {
		return err
	}
	timing.latency = answer.Received.Sub(timing.scheduled)
	if onAnswer != nil {
		onAnswer(answer)
	}
	return nil
}

// selectForCheck reports whether the oracle checks the next answer in full.
func (s *sender) selectForCheck() bool { return s.requestCount.Add(1)%s.checkEvery == 0 }

// runQuery runs query, and keeps its answer for a check in full. The answer's time includes its decoding.
func (s *sender) runQuery(ctx context.Context, query *workload.Query) (*check.Answer, error) {
	if query.Kind != workload.Page {
		answer, _, err := s.runSingleQuery(ctx, query, true)
		return answer, err
	}
	page, err := s.fetchPage(ctx, query, true)
	if err != nil {
		return nil, err
	}
	s.decodePage(page)
	if page.refusal != nil {
		return nil, page.refusal
	}
	page.answer.Received = time.Now()
	return page.answer, nil
}

func (s *sender) runSingleQuery(
	ctx context.Context, query *workload.Query, isChecked bool,
) (*check.Answer, client.Timing, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	sent := time.Now()
	result, err := s.analyst.Query(ctx, &query.Query)
	if err != nil {
		return nil, client.Timing{}, err
	}
	answer, err := s.recorder.Record(query, result, sent, time.Now())
	if err == nil {
		s.addAnswer(answer, isChecked)
	}
	return answer, result.Timing, err
}

func (s *sender) addAnswer(answer *check.Answer, isChecked bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answers = append(s.answers, answer)
	if isChecked {
		s.checkedAnswers = append(s.checkedAnswers, answer)
	}
}

func (s *sender) countRequests() uint64 {
	return s.analyst.GetRequestCount() + s.newAnalyst.GetRequestCount()
}

// sendSchedule sends the schedule's queries at their offsets from start, whatever their latency. It returns when the
// next one is due at or after end, provided that isFinished has returned true.
func (s *sender) sendSchedule(
	ctx context.Context, schedule *workload.Schedule, start, end time.Time, isFinished func() bool,
) error {
	for nextRefresh := start; ; {
		next := schedule.GetNext()
		scheduled := start.Add(next.Offset)
		if !scheduled.Before(end) && isFinished() {
			return nil
		}
		if err := storehost.SleepUntil(ctx, scheduled); err != nil {
			return err
		}
		s.sendQuery(ctx, next.Query, scheduled, nil)
		if next.Kind == workload.Page && scheduled.After(nextRefresh) {
			nextRefresh = scheduled.Add(directoryRefreshInterval)
			s.inFlight.Go(func() { _ = s.refreshDirectories(ctx) }) // A failure only makes later replies larger.
		}
	}
}

// collectSamples waits for the queries in flight, decodes the pages, and returns the samples since the last call that
// were scheduled at or after start.
func (s *sender) collectSamples(start time.Time) []sample {
	s.inFlight.Wait()
	s.decodeSamples()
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
