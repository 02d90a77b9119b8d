package stormbench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

const (
	// bulkTimeout replaces answerTimeout for an extract and for a page of the change feed.
	bulkTimeout = time.Minute
	// feedIdleInterval follows a page of the change feed that was the last one, or a failure.
	feedIdleInterval = time.Second
)

// extractFile is an extract, which is decoded after the window.
type extractFile struct {
	query   *workload.Query
	content []byte
}

// sendExtracts starts an extract at each workload.ExtractInterval from start, until stopContext ends.
func (w *window) sendExtracts(ctx, stopContext context.Context, start time.Time) {
	for index := 0; ; index++ {
		due := start.Add(time.Duration(index) * workload.ExtractInterval)
		if storehost.SleepUntil(stopContext, due) != nil {
			return
		}
		w.sender.sendQuery(ctx, w.Model.BuildExtract(index), due, nil)
	}
}

// followChanges reads the change feed from the start of the history, until stopContext ends.
func (w *window) followChanges(ctx, stopContext context.Context, start time.Time) {
	query := &workload.Query{Kind: workload.Changes}
	for due := start; storehost.SleepUntil(stopContext, due) == nil; {
		if w.sender.sendAndRecord(ctx, query, due, nil).refusal == nil && w.sender.feedHasMore {
			due = time.Now()
		} else {
			due = time.Now().Add(feedIdleInterval)
		}
	}
}

func (s *sender) fetchExtract(ctx context.Context, query *workload.Query) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	file, err := s.analyst.Export(ctx, &query.Query, "parquet")
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.extracts = append(s.extracts, extractFile{query, file.Content})
	return nil
}

// fetchChanges reads the feed's next page. Its calls must not overlap.
func (s *sender) fetchChanges(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	page, err := s.analyst.ReadChanges(ctx, s.feedCursor)
	if err != nil {
		return err
	}
	s.feedCursor, s.feedHasMore = page.Cursor, page.HasMore
	for index := range page.StoreDays {
		s.feedDays = append(s.feedDays, check.NewFeedDay(&page.StoreDays[index]))
	}
	return nil
}

func (d *Driver) findWrongExtracts(oracle *check.Oracle) (failures []error) {
	for _, extract := range d.sender.extracts {
		salesCents, err := sumExtractSales(extract.content)
		if err == nil {
			err = oracle.CheckHistorySales(&extract.query.Query, salesCents)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", extract.query.Describe(), err))
		}
	}
	return failures
}

func sumExtractSales(content []byte) (salesCents int64, err error) {
	type row struct {
		Sales float64 `parquet:"Sales,optional"`
	}
	file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return 0, err
	}
	reader, rows := parquet.NewGenericReader[row](file), make([]row, 4096)
	defer reader.Close()
	for err == nil {
		var rowCount int
		clear(rows)
		rowCount, err = reader.Read(rows)
		for _, r := range rows[:rowCount] {
			salesCents += int64(math.Round(100 * r.Sales))
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return salesCents, err
}
