// Package client is the Go client of a storesum chain: Analyst queries the aggregators, and Gateway
// records transactions at one store.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/hedge"
)

// defaultMaxResultBytes bounds the memory that one response can claim.
const defaultMaxResultBytes = 2 << 30

// Analyst queries a chain through any of its aggregators. It spreads queries over them, fails over
// from a node that is down or refuses, and hedges around one that is silent. It is safe for concurrent use.
type Analyst struct {
	replicas       []*replica
	queryCount     atomic.Uint64
	requestCount   atomic.Uint64
	retryLimiter   hedge.Limiter
	directory      atomic.Pointer[Directory]
	knownParts     atomic.Pointer[knownParts]
	probeContext   context.Context
	cancelProbes   context.CancelFunc
	maxResultBytes int64
}

// NewAnalyst returns a client of the aggregators at addresses, which NewEndpoint describes.
func NewAnalyst(addresses []string, token string, options ...Option) *Analyst {
	analyst := &Analyst{retryLimiter: hedge.Limiter{Burst: retryBurst}, maxResultBytes: defaultMaxResultBytes}
	analyst.knownParts.Store(&knownParts{revisionDirectory: &revisionDirectory{}})
	analyst.probeContext, analyst.cancelProbes = context.WithCancel(context.Background())
	for _, address := range addresses {
		analyst.replicas = append(analyst.replicas, &replica{Endpoint: NewAggregator(address, token, options...)})
	}
	return analyst
}

// Close ends the pending probes and closes the idle connections.
func (a *Analyst) Close() {
	a.cancelProbes()
	for _, replica := range a.replicas {
		replica.Close()
	}
}

// GetRequestCount returns how many query requests the client has sent, including hedges and retries.
func (a *Analyst) GetRequestCount() uint64 { return a.requestCount.Load() }

// Query runs query. A refusal is returned as an *Error. Only ctx bounds the wait when every node is silent.
func (a *Analyst) Query(ctx context.Context, query *Query) (*Result, error) {
	body, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	return sendWithFailover(ctx, a, func(ctx context.Context, replica *replica) (*Result, error) {
		return a.sendQuery(ctx, replica, body)
	})
}

// rankReplicas returns the preferred nodes in round-robin order, followed by the others. They are then sorted by load,
// which avoids a busy or slow node.
func (a *Analyst) rankReplicas() []*replica {
	now := time.Now()
	var preferred, avoided []*replica
	for _, replica := range a.replicas {
		if replica.isPreferred(a.probeContext, now) {
			preferred = append(preferred, replica)
		} else {
			avoided = append(avoided, replica)
		}
	}
	sequence := a.queryCount.Add(1)
	ranked := make([]*replica, 0, len(a.replicas))
	for _, group := range [][]*replica{preferred, avoided} {
		for index := range group {
			ranked = append(ranked, group[(sequence+uint64(index))%uint64(len(group))])
		}
	}
	slices.SortStableFunc(ranked[:len(preferred)], func(a, b *replica) int { return a.getLoad() - b.getLoad() })
	return ranked
}

func (a *Analyst) sendQuery(ctx context.Context, replica *replica, body []byte) (*Result, error) {
	const mediaTypes = BinaryMediaTypeV4 + ", " + BinaryMediaTypeV3 + ", " + BinaryMediaTypeV2
	header := http.Header{"Accept": {mediaTypes}, "Content-Type": {"application/json"}}
	directory := a.directory.Load()
	if directory != nil {
		header[DirectoryHeader] = []string{strconv.FormatUint(directory.GetFingerprint(), 10)}
	}
	response, err := replica.sendRequest(ctx, http.MethodPost, "/v1/query", header, body)
	replica.recordResponse(err)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := readResultBody(response, a.maxResultBytes)
	var result *Result
	if err == nil {
		result, err = DecodeResult(data, directory)
	}
	if err != nil {
		return nil, fmt.Errorf("read the result from %s: %w", replica.baseURL, err)
	}
	result.Timing = parseTiming(response.Header)
	if result.Directory != directory {
		a.directory.Store(result.Directory)
	}
	return result, nil
}

func readResultBody(response *http.Response, maxResultBytes int64) ([]byte, error) {
	if response.ContentLength < 0 || response.ContentLength > maxResultBytes {
		var content bytes.Buffer
		err := readAtMost(&content, response.Body, maxResultBytes)
		return content.Bytes(), err
	}
	data := make([]byte, response.ContentLength)
	_, err := io.ReadFull(response.Body, data)
	return data, err
}

// readAtMost appends body to content. More than maxBytes is a refusal, since every aggregator would send as much.
func readAtMost(content *bytes.Buffer, body io.Reader, maxBytes int64) error {
	byteCount, err := content.ReadFrom(io.LimitReader(body, maxBytes+1))
	if byteCount > maxBytes {
		return NewError(http.StatusRequestEntityTooLarge, CodeTooLarge,
			"the response is over the client's limit of %d bytes; narrow the query", maxBytes)
	}
	return err
}

// parseTiming reads absent and malformed entries as 0.
func parseTiming(header http.Header) Timing {
	durations := make(map[string]time.Duration, 4)
	for entry := range strings.SplitSeq(header.Get("Server-Timing"), ", ") {
		name, milliseconds, _ := strings.Cut(entry, ";dur=")
		durations[name], _ = time.ParseDuration(milliseconds + "ms")
	}
	return Timing{
		Queue: durations["queue"], Barrier: durations["barrier"], Scan: durations["scan"], Encode: durations["encode"],
	}
}
