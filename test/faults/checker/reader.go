package checker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	readersPerAggregator = 4
	maxReadInterval      = 30 * time.Millisecond
)

// date is a count of days from 1970-01-01, which JSON has as YYYY-MM-DD.
type date int

func (d date) String() string { return formatDay(int(d)) }

func (d date) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d *date) UnmarshalText(text []byte) error {
	midnight, err := time.Parse(time.DateOnly, string(text))
	*d = date(midnight.Unix() / secondsPerDay)
	return err
}

// answer is a query with its result.
type answer struct {
	Query      query
	Node       string
	Start, End time.Time
	// IsBatched says that Versions and the store lists of Coverage are the unions over the queries of a batch.
	IsBatched bool

	Status                   string
	IsExact                  bool `json:"is_exact"`
	Rows, Total, Unallocated json.RawMessage
	Versions                 map[string]uint64
	ChainRevision            uint64 `json:"chain_revision"`
	Coverage                 coverage
}

type coverage struct {
	Through                          time.Time
	HasEnded                         bool `json:"has_ended"`
	Behind, Withholding, Unavailable []string
	BehindSince                      map[string]*time.Time `json:"behind_since"`
	PostedLate                       []string              `json:"posted_late"`
	Gaps                             []gap
	Unverified                       []string
	UnverifiedDays                   []storeDays `json:"unverified_days"`
	UnallocatedReplay                []string    `json:"unallocated_replay"`
}

type storeDays struct {
	Store string
	daySpan
}

type gap struct {
	storeDays
	Reason string
}

func (a *answer) isComplete() bool { return a.Status == "complete" }

func (a *answer) String() string {
	shown := a.Query
	shown.Columns = nil               // They follow from the comparisons, apart from the bounds.
	request, _ := json.Marshal(shown) // The type always encodes.
	return fmt.Sprintf("query %s on %s from %s to %s (is_batched %t): %s, is_exact %t, revision %d, versions %v, %+v",
		request, a.Node, formatTimestamp(a.Start), formatTimestamp(a.End), a.IsBatched,
		a.Status, a.IsExact, a.ChainRevision, a.Versions, a.Coverage)
}

// answerLog records the answers of all readers.
type answerLog struct {
	report *Report
	// lastBatch is shared by the readers, so that one aggregator's entity tag goes to the others too.
	lastBatch atomic.Pointer[queryBatch]

	mutex   sync.Mutex
	answers []*answer
	// newestVersions is the last version that each aggregator (source) reported for each store (destination).
	newestVersions map[link]uint64
	// newestRevisions is the last chain revision that each aggregator reported.
	newestRevisions map[string]uint64
	// taggedReplies is keyed by the entity tag and the request.
	taggedReplies map[string]taggedReply
}

func (l *answerLog) sendQuery(ctx context.Context, aggregator *endpoint, request query) (*answer, error) {
	body, _ := json.Marshal(request) // The type always encodes.
	result := &answer{Query: request, Node: aggregator.id, Start: time.Now()}
	if err := aggregator.sendRequest(ctx, http.MethodPost, "/v1/query", body, result); err != nil {
		l.recordFailure(body, err)
		return nil, err
	}
	result.End = time.Now()
	l.recordAnswer(result)
	return result, nil
}

func (l *answerLog) recordFailure(request []byte, err error) {
	if !errors.Is(err, errUnknownOutcome) {
		l.report.addViolation(checkProtocol, "request %s at %s: %v", request, formatTimestamp(time.Now()), err)
	}
	l.report.addEvents("failed_queries", 1)
}

func (l *answerLog) recordAnswer(result *answer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.answers = append(l.answers, result)
	l.newestRevisions[result.Node] = result.ChainRevision
	for storeID, version := range result.Versions {
		l.newestVersions[link{result.Node, storeID}] = version
	}
}

func (l *answerLog) getNewestRevision(aggregatorID string) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.newestRevisions[aggregatorID]
}

func (l *answerLog) getNewestVersion(aggregatorID, storeID string) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.newestVersions[link{aggregatorID, storeID}]
}
