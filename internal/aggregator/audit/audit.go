// Package audit logs who asked an aggregator for what. A request only appends to a queue, which one goroutine encodes
// and writes. docs/operators/access.md describes the file.
package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/storesum/storesum/client/model"
)

const (
	// fileStem starts the names of the current file and of the rotated ones.
	fileStem      = "requests-v1"
	flushInterval = 200 * time.Millisecond
	// The log takes at most maxFileCount times maxFileMebibytes.
	maxFileMebibytes = 64
	maxFileCount     = 16
	// The queue is bounded in records, and in the size of their queries, of which one token may have half. The writer
	// starts early once either has reached 1/earlyFlushDivisor of its bound.
	maxQueuedRecords  = 1 << 13
	maxQueuedBytes    = 8 << 20
	earlyFlushDivisor = 8
	// A request over maxUnencodedBytes encodes its own queries, so that it counts with their real size, and so that
	// requests on many cores cannot outrun the one writer.
	maxUnencodedBytes = 16 << 10
	// maxQueryBytes bounds the queries of one line.
	maxQueryBytes = 64 << 10
	// A page repeats its queries every few seconds. Their text is written once per token and repeatInterval.
	repeatInterval    = time.Hour
	maxRecentQueries  = 1 << 14
	queryIDByteLength = 12
)

// Record is one finished request, or the start of a streamed reply.
type Record struct {
	Time time.Time `json:"time"`
	// Token is the token's name.
	Token   string `json:"token"`
	Address string `json:"address"`
	// Subject identifies a user of the identity provider, and Session one sign-in to the dashboard.
	Subject string `json:"subject,omitempty"`
	Session string `json:"session,omitempty"`
	// Endpoint is the method and path.
	Endpoint string `json:"endpoint"`
	Format   string `json:"format,omitempty"`
	// Outcome is "ok", "started", "cancelled" or an error code.
	Outcome  string `json:"outcome"`
	RowCount int    `json:"row_count,omitempty"`
	// Queries must not change after Append. RequestBytes is the size of the text that they were decoded from.
	Queries      []model.Query `json:"-"`
	RequestBytes int           `json:"-"`

	queryID   string
	queryText []byte
}

// encodeQueries replaces Queries with their id and their text, which it cuts after maxQueryBytes.
func (r *Record) encodeQueries() {
	if len(r.Queries) == 0 {
		r.RequestBytes = len(r.queryText)
		return
	}
	queries := slices.Clone(r.Queries)
	for index := range queries {
		queries[index].MinVersions = nil // They select nothing, and differ in each request.
	}
	text, _ := json.Marshal(queries) // Query has only encodable fields.
	digest := sha256.Sum256(text)
	r.queryID = hex.EncodeToString(digest[:queryIDByteLength])
	r.queryText = text
	if len(text) > maxQueryBytes {
		r.queryText = slices.Clone(text[:maxQueryBytes])
	}
	r.Queries, r.RequestBytes = nil, len(r.queryText)
}

// line is the encoding of a Record.
type line struct {
	*Record
	QueryID string `json:"query_id,omitempty"`
	// Queries is absent if an earlier line has the same Token and QueryID. TruncatedQueries replaces a long one.
	Queries          json.RawMessage `json:"queries,omitempty"`
	TruncatedQueries string          `json:"truncated_queries,omitempty"`
	// AreQueriesOmitted replaces both if the queue had no room for them.
	AreQueriesOmitted bool `json:"queries_omitted,omitempty"`
	// DroppedCount is the number of records lost since the previous line that has it.
	DroppedCount int `json:"dropped_count,omitempty"`
}

// Log is an aggregator's audit log. Append is safe for concurrent use.
type Log struct {
	droppedRecords prometheus.Counter
	flushRequests  chan struct{}

	// Only Run uses these.
	file          io.WriteCloser
	lines         bytes.Buffer
	recentQueries map[[2]string]time.Time // By token name and query id: when the text was written.

	// mutex guards the fields below.
	mutex        sync.Mutex
	queue        []*Record
	queuedBytes  int
	tokenBytes   map[string]int // The part of queuedBytes of each token name.
	droppedCount int
}

// NewLog returns a Log that creates directory when it first writes. registerer may be nil.
func NewLog(directory string, registerer prometheus.Registerer) *Log {
	return &Log{
		file: &lumberjack.Logger{
			Filename: filepath.Join(directory, fileStem+".jsonl"), MaxSize: maxFileMebibytes, MaxBackups: maxFileCount - 1,
		},
		recentQueries: map[[2]string]time.Time{}, tokenBytes: map[string]int{}, flushRequests: make(chan struct{}, 1),
		droppedRecords: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "storesum_audit_dropped_records_total",
			Help: "Requests that the audit log lacks, because its disk failed or was too slow.",
		}),
	}
}

// Append queues record, without the text of its queries if that does not fit, or else counts it as dropped. It never
// waits for the disk.
func (l *Log) Append(record *Record) {
	if record.RequestBytes > maxUnencodedBytes {
		record.encodeQueries()
	}
	if !l.tryAppend(record) {
		record.encodeQueries()
		record.queryText, record.RequestBytes = nil, 0
		l.tryAppend(record)
	}
}

// tryAppend returns false, and does nothing, if there is no room for the record's RequestBytes.
func (l *Log) tryAppend(record *Record) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) >= maxQueuedRecords {
		l.droppedCount++
		l.droppedRecords.Inc()
		return true
	}
	if record.RequestBytes > 0 && (l.queuedBytes >= maxQueuedBytes || l.tokenBytes[record.Token] >= maxQueuedBytes/2) {
		return false
	}
	l.queue = append(l.queue, record)
	l.queuedBytes += record.RequestBytes
	l.tokenBytes[record.Token] += record.RequestBytes
	if len(l.queue) >= maxQueuedRecords/earlyFlushDivisor || l.queuedBytes >= maxQueuedBytes/earlyFlushDivisor {
		select {
		case l.flushRequests <- struct{}{}:
		default:
		}
	}
	return true
}

// Run writes the queue until ctx ends, and once more after that.
func (l *Log) Run(ctx context.Context, logger *slog.Logger) error {
	hasFailed := false
	for isStopping := false; !isStopping; {
		select {
		case <-ctx.Done():
			isStopping = true
		case <-time.After(flushInterval):
		case <-l.flushRequests:
		}
		recordCount, err := l.flushQueue()
		if err != nil && !hasFailed {
			logger.Error("cannot write the audit log; queries continue", "error", err)
		}
		if recordCount > 0 {
			hasFailed = err != nil
		}
	}
	return l.file.Close()
}

func (l *Log) flushQueue() (recordCount int, err error) {
	l.mutex.Lock()
	records, droppedCount := l.queue, l.droppedCount
	l.queue, l.queuedBytes = nil, 0
	clear(l.tokenBytes)
	l.mutex.Unlock()
	if len(records) == 0 {
		return 0, nil
	}
	_, err = l.file.Write(l.encodeLines(records, droppedCount))

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		clear(l.recentQueries)
		l.droppedCount += len(records)
		l.droppedRecords.Add(float64(len(records)))
	} else {
		l.droppedCount -= droppedCount
	}
	return len(records), err
}

// encodeLines returns text that is valid until its next call.
func (l *Log) encodeLines(records []*Record, droppedCount int) []byte {
	buffer := &l.lines
	if buffer.Cap() > maxQueuedBytes/2 {
		*buffer = bytes.Buffer{}
	}
	buffer.Reset()
	if droppedCount > 0 {
		buffer.WriteByte('\n') // A failed write can have left part of a line.
	}
	encoder := json.NewEncoder(buffer)
	for index, record := range records {
		entry := l.buildLine(record)
		if index == 0 {
			entry.DroppedCount = droppedCount
		}
		queries := entry.Queries // The encoder would parse them again, which takes longer than all else.
		entry.Queries = nil
		_ = encoder.Encode(entry) // A line has only encodable fields.
		if queries != nil {
			buffer.Truncate(buffer.Len() - len("}\n"))
			buffer.WriteString(`,"queries":`)
			buffer.Write(queries)
			buffer.WriteString("}\n")
		}
	}
	return buffer.Bytes()
}

func (l *Log) buildLine(record *Record) line {
	record.encodeQueries()
	entry := line{Record: record, QueryID: record.queryID}
	key := [2]string{record.Token, record.queryID}
	if record.queryID == "" || record.Time.Sub(l.recentQueries[key]) < repeatInterval {
		return entry
	}
	if record.queryText == nil {
		entry.AreQueriesOmitted = true
		return entry
	}
	if len(l.recentQueries) >= maxRecentQueries {
		clear(l.recentQueries)
	}
	l.recentQueries[key] = record.Time
	if len(record.queryText) == maxQueryBytes {
		entry.TruncatedQueries = string(record.queryText)
	} else {
		entry.Queries = record.queryText
	}
	return entry
}
