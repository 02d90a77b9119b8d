package server

import (
	"bytes"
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
	// A list in the body of another route takes up to 35 times its size once decoded. So the commands in progress that
	// are over maxSmallCommandBytes have maxCommandBytes together.
	maxSmallCommandBytes = 4 << 10
	// maxLargeBatchCount bounds the large batches and commands that are in progress or waiting.
	maxLargeBatchCount = 256
	// maxListingCount bounds the requests in progress whose reply can be large.
	maxListingCount = 2
	// admissionTimeout bounds the wait for one reservation. Stalled senders hold theirs for stallTimeout, and stalled
	// readers for twice that, since httpapi.Listen retries a write. The timeout is twice the sum.
	admissionTimeout = 2 * (stallTimeout + 2*stallTimeout)
	// stallTimeout bounds one read of a body, and the write of replyChunkBytes of a large reply.
	stallTimeout    = 10 * time.Second
	replyChunkBytes = 32 << 10
)

// admission bounds the memory that requests hold. A request acquires each semaphore at most once, in the order of
// these fields, so requests cannot deadlock.
type admission struct{ largeBatches, bytes, lines, commands, listings *semaphore.Weighted }

func newAdmission() *admission {
	return &admission{
		largeBatches: semaphore.NewWeighted(maxLargeBatchCount),
		bytes:        semaphore.NewWeighted(maxActiveBytes),
		lines:        semaphore.NewWeighted(maxActiveLines),
		commands:     semaphore.NewWeighted(maxCommandBytes),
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

// readBody reads a body of at most maxBytes. One within maxSmallBatchBytes that isSmall accepts needs no reservation,
// and release is nil. For any other, it reserves the whole body before it reads the rest. A body of unknown length
// counts as the largest.
func (a *admission) readBody(
	writer http.ResponseWriter, request *http.Request, maxBytes int64, isSmall func([]byte) bool,
) (body []byte, release func(), err error) {
	byteCount := request.ContentLength
	if byteCount > maxBytes {
		return nil, nil, &http.MaxBytesError{Limit: maxBytes}
	} else if byteCount < 0 {
		byteCount = maxBytes
	}
	reader := httpapi.GuardBody(writer, request, maxBytes, stallTimeout)
	head, err := io.ReadAll(io.LimitReader(reader, maxSmallBatchBytes+1))
	if err != nil || len(head) <= maxSmallBatchBytes && isSmall(head) {
		return head, nil, err
	}
	if !a.largeBatches.TryAcquire(1) {
		return nil, nil, errOverloaded
	}
	if err := acquireWithTimeout(request.Context(), a.bytes, byteCount); err != nil {
		a.largeBatches.Release(1)
		return nil, nil, err
	}
	release = func() {
		a.bytes.Release(byteCount)
		a.largeBatches.Release(1)
	}
	buffer := bytes.NewBuffer(head)
	buffer.Grow(max(int(request.ContentLength)-len(head), 0) + bytes.MinRead)
	if _, err := buffer.ReadFrom(reader); err != nil {
		release()
		return nil, nil, err
	}
	return buffer.Bytes(), release, nil
}

// limitCommand returns a route that calls next with the whole body in memory, and with room to decode it. A stalled
// client therefore holds none of next's permits.
func (a *admission) limitCommand(next route) route {
	return func(writer http.ResponseWriter, request *http.Request) (any, error) {
		body, releaseBody, err := a.readBody(writer, request, maxCommandBytes, func(head []byte) bool {
			return len(head) <= maxSmallCommandBytes
		})
		if err != nil {
			return nil, err
		}
		if releaseBody != nil {
			defer releaseBody()
			if err := acquireWithTimeout(request.Context(), a.commands, int64(len(body))); err != nil {
				return nil, err
			}
			defer a.commands.Release(int64(len(body)))
		}
		buffered := *request
		buffered.Body = io.NopCloser(bytes.NewReader(body))
		return next(writer, &buffered)
	}
}

// limitListing returns a route that holds one of maxListingCount permits until next's reply is written.
func (a *admission) limitListing(next route) route {
	return func(writer http.ResponseWriter, request *http.Request) (any, error) {
		if err := acquireWithTimeout(request.Context(), a.listings, 1); err != nil {
			return nil, err
		}
		defer a.listings.Release(1)
		next.ServeHTTP(guardClient(writer), request)
		return nil, nil
	}
}

// guardedClient ends a reply that stalls, or that outlasts httpapi.ResponseTimeout, because others wait for the
// memory that its request holds.
type guardedClient struct {
	http.ResponseWriter
	deadline time.Time
}

func guardClient(writer http.ResponseWriter) guardedClient {
	return guardedClient{writer, time.Now().Add(httpapi.ResponseTimeout)}
}

func (c guardedClient) Write(reply []byte) (total int, err error) {
	for chunk := range slices.Chunk(reply, replyChunkBytes) {
		deadline := time.Now().Add(min(stallTimeout, time.Until(c.deadline)))
		// A deadline fails only on a closed connection, which the write reports.
		_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(deadline)
		count, err := c.ResponseWriter.Write(chunk)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}
