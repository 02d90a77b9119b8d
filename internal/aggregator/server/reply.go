package server

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/klauspost/compress/gzip"
	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/memo"
)

const (
	// A reply of up to replyBufferBytes is encoded whole before it is sent. A longer one is streamed.
	replyBufferBytes = 256 << 10
	// streamStateBytes is the memory of the buffers and the compressor that a streamed reply holds while it waits.
	streamStateBytes = 2 << 20
	// A client that does not take writeChunkBytes within stallTimeout is disconnected.
	writeChunkBytes = 64 << 10
	stallTimeout    = 15 * time.Second

	jsonMediaType = "application/json"
)

var (
	bufferPool     = sync.Pool{New: func() any { return new([]byte) }}
	compressorPool = sync.Pool{New: func() any {
		compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
		return compressor
	}}
)

// reply is a 200 response that is still to be encoded.
type reply struct {
	mediaType string
	// header holds further fields, which an error response must not have.
	header http.Header
	class  budget.Class
	timing model.Timing
	encode func(io.Writer) error
	// isDense means that gzip would save only about half, so a node whose requests queue sends it as it is.
	isDense bool
	// needsLength makes encode run twice, first only to find the Content-Length. header must not be nil.
	needsLength bool
}

// byteCounter counts what it discards, until ctx ends.
type byteCounter struct {
	ctx       context.Context
	byteCount int
}

func (c *byteCounter) Write(data []byte) (int, error) {
	c.byteCount += len(data)
	return len(data), c.ctx.Err()
}

// exchange is an admitted request. Its reservation lasts until the reply has been written.
type exchange struct {
	writer          http.ResponseWriter
	request         *http.Request
	budget          *budget.Budget
	reservation     *budget.Reservation
	auditLog        *audit.Log
	decodedLists    *memo.Cache[[]string]
	decodeQueueTime time.Duration
}

// logStart precedes a streamed reply. The client decides how long that takes, and a crash loses the final record.
func (e *exchange) logStart() {
	if c, hasToken := e.request.Context().Value(callerKey{}).(*caller); hasToken {
		started := c.record
		started.Outcome = "started"
		e.auditLog.Append(&started)
	}
}

// replyWriter sends the output of reply.encode. It holds a permit while the encoder runs, not while the client reads.
type replyWriter struct {
	*exchange
	reply
	permit       budget.Permit
	start        time.Time
	buffer       []byte
	isCompressed bool
	isHeaderSent bool
}

// writeReply sends content, compressed if it is JSON and the client accepts gzip. It returns an error only if nothing
// was sent.
func (e *exchange) writeReply(content reply) (err error) {
	pooled := bufferPool.Get().(*[]byte)
	w := &replyWriter{exchange: e, reply: content, buffer: (*pooled)[:0]}
	isWorthCompressing := content.mediaType == jsonMediaType && (!content.isDense || !e.budget.IsBusy())
	w.isCompressed = isWorthCompressing && acceptsGzip(e.request)
	content.class.RunAtPriority(func() {
		err = e.budget.CatchPanic(func() error { return w.encodeWithPermit(e.request.Context()) })
	})
	if err == nil {
		if !w.isHeaderSent {
			e.writer.Header().Set("Content-Length", strconv.Itoa(len(w.buffer)))
			e.reservation.AddBytes(cap(w.buffer))
		}
		err = w.sendBytes(w.buffer)
	}
	if err == nil && e.writer.Header().Get("Content-Length") != "" {
		_ = http.NewResponseController(e.writer).Flush() // The client need not wait for the audit record.
	}
	*pooled = w.buffer
	bufferPool.Put(pooled)
	if err != nil && w.isHeaderSent {
		panic(http.ErrAbortHandler) // Closing the connection keeps a part of a reply from looking complete.
	}
	return err
}

func (w *replyWriter) encodeWithPermit(ctx context.Context) (err error) {
	w.permit, err = w.reservation.AcquirePermit(ctx, w.class)
	if err != nil {
		return err
	}
	defer func() { w.permit.Release() }()
	w.start = time.Now()
	w.timing.Queue += w.decodeQueueTime + w.permit.QueueTime
	if w.needsLength {
		counter := &byteCounter{ctx: ctx}
		if err := w.encode(counter); err != nil {
			return err
		}
		w.header.Set("Content-Length", strconv.Itoa(counter.byteCount))
	}
	if !w.isCompressed {
		return w.encode(w)
	}
	compressor := compressorPool.Get().(*gzip.Writer)
	defer compressorPool.Put(compressor)
	// The indirection lets a pooled compressor drop its reference to the result without a second Reset.
	target := &struct{ io.Writer }{w}
	defer func() { target.Writer = nil }()
	compressor.Reset(target)
	if err := w.encode(compressor); err != nil {
		return err
	}
	return compressor.Close()
}

func (w *replyWriter) Write(data []byte) (int, error) {
	if len(w.buffer)+len(data) <= replyBufferBytes {
		w.buffer = append(w.buffer, data...)
		return len(data), nil
	}
	if !w.isHeaderSent {
		if err := w.reservation.ReserveStreamBytes(streamStateBytes); err != nil {
			return 0, err
		}
		w.logStart()
	}
	w.permit.Release()
	w.permit = budget.Permit{}
	for _, part := range [][]byte{w.buffer, data} {
		if err := w.sendBytes(part); err != nil {
			return 0, err
		}
	}
	w.buffer = w.buffer[:0]
	var err error
	w.permit, err = w.reservation.AcquirePermit(w.request.Context(), w.class)
	return len(data), err
}

func (w *replyWriter) sendBytes(data []byte) error {
	if !w.isHeaderSent {
		w.isHeaderSent, w.timing.Encode = true, time.Since(w.start)
		header := w.writer.Header()
		maps.Copy(header, w.header)
		header.Set("Content-Type", w.mediaType)
		header.Set("Server-Timing", w.timing.String())
		header.Set("Vary", "Accept-Encoding")
		if w.isCompressed {
			header.Set("Content-Encoding", "gzip")
		}
	}
	controller := http.NewResponseController(w.writer)
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		timeout := min(stallTimeout, httpapi.ResponseTimeout-time.Since(w.start))
		_ = controller.SetWriteDeadline(time.Now().Add(timeout)) // It fails only on a closed connection, as Write will.
		if _, err := w.writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func acceptsGzip(request *http.Request) bool {
	for coding := range strings.SplitSeq(strings.ReplaceAll(request.Header.Get("Accept-Encoding"), " ", ""), ",") {
		name, weight, hasWeight := strings.Cut(coding, ";q=")
		if strings.EqualFold(name, "gzip") {
			return !hasWeight || strings.Trim(weight, "0.") != ""
		}
	}
	return false
}

// formatTag returns a weak entity tag, since the compressed and the plain reply share it.
func formatTag(tag uint64) string { return fmt.Sprintf(`W/"%016x"`, tag) }

// getKnownTag returns the tag in If-None-Match, or 0 if there is not exactly one of formatTag.
func (e *exchange) getKnownTag() uint64 {
	tag, _ := strconv.ParseUint(strings.Trim(e.request.Header.Get("If-None-Match"), `W/"`), 16, 64)
	return tag
}

// writeTaggedReply sends content with an entity tag, or 304 if the client has that tag.
func (e *exchange) writeTaggedReply(content reply, tag uint64) error {
	content.header = http.Header{"Etag": {formatTag(tag)}, "Cache-Control": {"private, no-cache"}}
	if tag != e.getKnownTag() {
		return e.writeReply(content)
	}
	maps.Copy(e.writer.Header(), content.header)
	e.writer.Header().Set("Server-Timing", content.timing.String())
	e.writer.Header().Set("Vary", "Accept-Encoding")
	e.writer.WriteHeader(http.StatusNotModified)
	return nil
}

// buildJSONReply encodes value as it is sent, so that no request holds its whole encoding.
func buildJSONReply(value any) reply {
	return reply{mediaType: jsonMediaType, encode: func(writer io.Writer) error {
		return json.MarshalWrite(writer, value, jsonv1.DefaultOptionsV1())
	}}
}

// writeTaggedJSON sends value with the hash of its encoding as the entity tag.
func (e *exchange) writeTaggedJSON(value any) error {
	content, hasher := buildJSONReply(value), xxh3.New()
	if err := e.runWithPermit(func() error { return content.encode(hasher) }); err != nil {
		return err
	}
	return e.writeTaggedReply(content, max(1, hasher.Sum64()))
}

// runWithPermit calls work, which must not wait for the network, with an interactive permit.
func (e *exchange) runWithPermit(work func() error) error {
	permit, err := e.reservation.AcquirePermit(e.request.Context(), budget.Interactive)
	if err != nil {
		return err
	}
	defer permit.Release()
	return work()
}
