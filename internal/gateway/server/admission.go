package server

import (
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// MaxBatchBytes bounds the body of POST /v1/transactions.
	MaxBatchBytes = 32 << 20
	// A batch within both of these limits holds about as much memory as its connection, and never waits for a large one.
	maxSmallBatchBytes = 64 << 10
	maxSmallBatchLines = 128
	// maxActiveBytes bounds the bodies of all large batches in progress.
	maxActiveBytes = 3 * MaxBatchBytes
	// maxActiveLines bounds their lines. A line of two bytes still takes about 500 with its rejection and reply.
	maxActiveLines = 3 * pos.MaxBatchLines
	// maxLargeBatchCount bounds the large batches that are in progress or waiting.
	maxLargeBatchCount = 256
	// maxListingCount bounds the requests in progress whose reply can be large.
	maxListingCount  = 2
	admissionTimeout = 30 * time.Second
	// stallTimeout bounds one read of a large body, and the write of replyChunkBytes of a large reply.
	stallTimeout    = 10 * time.Second
	replyChunkBytes = 32 << 10
)

// admission bounds the memory that requests hold. A request acquires each semaphore at most once, in the order of
// these fields, so requests cannot deadlock.
type admission struct{ largeBatches, bytes, lines, listings *semaphore.Weighted }

func newAdmission() *admission {
	return &admission{
		largeBatches: semaphore.NewWeighted(maxLargeBatchCount),
		bytes:        semaphore.NewWeighted(maxActiveBytes),
		lines:        semaphore.NewWeighted(maxActiveLines),
		listings:     semaphore.NewWeighted(maxListingCount),
	}
}

var errOverloaded = refusal.New(refusal.Overloaded, "too many large requests are in progress; send this one again")

func acquireWithTimeout(ctx context.Context, limit *semaphore.Weighted, weight int64) error {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if limit.Acquire(ctx, weight) != nil {
		return errOverloaded
	}
	return nil
}

// limitListing returns a route that holds one of maxListingCount permits until next's reply is written.
func (a *admission) limitListing(next route) route {
	return func(writer http.ResponseWriter, request *http.Request) (any, error) {
		if err := acquireWithTimeout(request.Context(), a.listings, 1); err != nil {
			return nil, err
		}
		defer a.listings.Release(1)
		next.ServeHTTP(guardClient(writer, request), request)
		return nil, nil
	}
}

// guardedClient ends a transfer that stalls, or that outlasts httpapi.ResponseTimeout, because others wait for the
// memory that its request holds.
type guardedClient struct {
	http.ResponseWriter
	body     io.Reader
	deadline time.Time
}

func guardClient(writer http.ResponseWriter, request *http.Request) guardedClient {
	return guardedClient{writer, request.Body, time.Now().Add(httpapi.ResponseTimeout)}
}

func (c guardedClient) getStepDeadline() time.Time {
	return time.Now().Add(min(stallTimeout, time.Until(c.deadline)))
}

func (c guardedClient) Read(buffer []byte) (int, error) {
	// A deadline fails only on a closed connection, which the transfer reports.
	_ = http.NewResponseController(c.ResponseWriter).SetReadDeadline(c.getStepDeadline())
	return c.body.Read(buffer)
}

func (c guardedClient) Write(reply []byte) (total int, err error) {
	for chunk := range slices.Chunk(reply, replyChunkBytes) {
		_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(c.getStepDeadline())
		count, err := c.ResponseWriter.Write(chunk)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}
