package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/memo"
)

// BatchRequest is the body of POST /v1/batch.
type BatchRequest struct {
	Queries []Query `json:"queries"`
	// KnownRevision is the chain revision whose store ids the caller has. The reply then omits them.
	KnownRevision uint64 `json:"known_revision,omitempty"`
}

// Batch holds the answers to several queries, all from one version of each store.
type Batch struct {
	// Results and Errors are aligned with the queries, and each query has one or the other. All results share one
	// Versions list, and the store lists of one Coverage: the unions over the queries.
	Results []*Result
	Errors  []*Error
	// IsUnchanged is set if the aggregator confirmed the previous batch, whose results this one shares.
	IsUnchanged bool
	Timing      Timing
	// BodyBytes is the size of the compressed reply.
	BodyBytes int

	entityTag string
}

// knownParts holds what an Analyst has from earlier replies, and later ones omit. It is immutable.
type knownParts struct {
	*revisionDirectory
	bases versionBases
}

// revisionDirectory is the Directory of batch replies under one chain revision. It puts every store in shard 0.
type revisionDirectory struct {
	*Directory
	revision uint64
	// gapLists holds expanded gaps by their packed form. At 24,000 stores a list takes up to megabytes, which is more than
	// the rest of a batch, and it is the same for each refresh of a page and for most pages of one range.
	gapLists memo.Cache[gapList]
}

// QueryBatch runs queries on one snapshot, with the failover of Query. previous is nil, or an earlier answer to the
// same queries, which the aggregator confirms without a scan if it still holds.
func (a *Analyst) QueryBatch(ctx context.Context, queries []Query, previous *Batch) (*Batch, error) {
	entityTag := ""
	if previous != nil {
		entityTag = previous.entityTag
	}
	return sendBatch(ctx, a, queries, entityTag, func(response *http.Response, known knownParts) (*Batch, error) {
		batch := &Batch{Timing: parseTiming(response.Header), entityTag: response.Header.Get("ETag")}
		if response.StatusCode == http.StatusNotModified {
			batch.Results, batch.Errors, batch.IsUnchanged = previous.Results, previous.Errors, true
			return batch, nil
		}
		used, err := batch.readReply(response, known, a.maxResultBytes)
		if err != nil {
			return nil, err
		}
		a.knownParts.Store(&knownParts{used.revisionDirectory, a.knownParts.Load().bases.prependBases(used.bases)})
		return batch, nil
	})
}

// sendBatch sends queries with failover, and passes a 200 or a 304 to readResponse. entityTag may be empty.
func sendBatch[T any](
	ctx context.Context, a *Analyst, queries []Query, entityTag string,
	readResponse func(*http.Response, knownParts) (*T, error),
) (*T, error) {
	known := *a.knownParts.Load()
	body, err := json.Marshal(BatchRequest{Queries: queries, KnownRevision: known.revision})
	if err != nil {
		return nil, err
	}
	return sendWithFailover(ctx, a, func(ctx context.Context, replica *replica) (*T, error) {
		header := http.Header{"Accept-Encoding": {"gzip"}, "Content-Type": {"application/json"}}
		header.Set(model.KnownVersionsHeader, known.bases.formatIDs())
		if entityTag != "" {
			header.Set("If-None-Match", entityTag)
		}
		response, err := replica.sendRequest(ctx, http.MethodPost, "/v1/batch?format=packed", header, body)
		replica.recordResponse(err)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		reply, err := readResponse(response, known)
		if err != nil {
			return nil, fmt.Errorf("read the batch from %s: %w", replica.baseURL, err)
		}
		return reply, nil
	})
}

func (b *Batch) readReply(response *http.Response, known knownParts, maxResultBytes int64) (_ knownParts, err error) {
	received := &io.LimitedReader{R: response.Body, N: math.MaxInt64} // It only counts.
	reader := replyReaderPool.Get().(*replyReader)
	defer reader.release()
	var body io.Reader = received
	if response.Header.Get("Content-Encoding") == "gzip" {
		body, err = &reader.decompressor, reader.decompressor.Reset(received)
	}
	if err == nil {
		err = readAtMost(&reader.text, body, maxResultBytes)
	}
	if err != nil {
		return knownParts{}, err
	}
	b.BodyBytes = int(math.MaxInt64 - received.N)
	return b.decodeReply(reader.text.Bytes(), known)
}

// replyReader holds the buffers that one reply needs until it is decoded.
type replyReader struct {
	decompressor gzip.Reader
	text         bytes.Buffer
}

var replyReaderPool = sync.Pool{New: func() any { return new(replyReader) }}

func (r *replyReader) release() {
	const maxPooledBytes = 4 << 20
	r.text.Reset()
	if r.text.Cap() <= maxPooledBytes {
		replyReaderPool.Put(r)
	}
}
