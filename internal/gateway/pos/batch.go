package pos

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/storesum/storesum/internal/refusal"
)

// MaxBatchLines bounds the non-blank lines of one batch.
const MaxBatchLines = 100_000

// linesPerWorker is the least work for which a goroutine is started.
const linesPerWorker = 256

// parallelParseMutex gives all processors to one large batch at a time. The gateway then records the first of several
// batches while the others are parsed, instead of receiving all of them at the end.
var parallelParseMutex sync.Mutex

// Line is one non-blank line of a batch.
type Line struct {
	Number int // 1-based; blank lines count.
	Transaction
	Err error
	// LenientTime is set only with Err, and without a Time.
	LenientTime *LenientTime
	text        []byte
}

// HasOtherCurrency reports whether l names another currency than expected, the chain's. An empty one matches any.
func (l *Line) HasOtherCurrency(expected string) bool {
	return expected != "" && l.Currency != "" && !strings.EqualFold(l.Currency, expected)
}

// CheckCurrency makes l malformed if it has another currency than expected.
func (l *Line) CheckCurrency(expected string) {
	if l.Err == nil && l.HasOtherCurrency(expected) {
		l.Err = fmt.Errorf(`"currency" is not %q, the chain's; convert the amounts and send the line again`, expected)
	}
}

// EstimateLineCount returns an upper bound on the number of lines that ParseBatch returns for body.
func EstimateLineCount(body []byte) int { return min(bytes.Count(body, []byte("\n"))+1, MaxBatchLines) }

// ParseBatch parses JSON Lines, with or without a byte order mark and carriage returns. It fails only if body has
// more than MaxBatchLines lines. The result does not alias body.
func ParseBatch(body []byte) ([]Line, error) {
	lines := make([]Line, 0, EstimateLineCount(body))
	number := 0
	for text := range bytes.Lines(bytes.TrimPrefix(body, []byte("\ufeff"))) {
		number++
		text = bytes.TrimSpace(text)
		if len(text) == 0 {
			continue
		}
		if len(lines) == MaxBatchLines {
			return nil, refusal.New(refusal.TooLarge, "request has more than %d lines; split it", MaxBatchLines)
		}
		lines = append(lines, Line{Number: number, text: text})
	}
	workerCount := min(len(lines)/linesPerWorker+1, runtime.GOMAXPROCS(0))
	if workerCount > 1 {
		parallelParseMutex.Lock()
		defer parallelParseMutex.Unlock()
	}
	var workers sync.WaitGroup
	for worker := range workerCount {
		share := lines[worker*len(lines)/workerCount : (worker+1)*len(lines)/workerCount]
		workers.Go(func() {
			for index := range share {
				line := &share[index]
				line.Transaction, line.Err = Parse(line.text)
				if line.Time.IsZero() {
					line.LenientTime = new(findLenientTime(line.text))
				}
				line.text = nil
			}
		})
	}
	workers.Wait()
	return lines, nil
}
