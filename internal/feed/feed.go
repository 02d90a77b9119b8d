// Package feed keeps SQL tables equal to a chain's aggregators, from the pages of GET /v1/changes.
// docs/reference/feed-tables.md describes the tables.
package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
)

const (
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, 5 * time.Second
	// transactionTimeout makes a feed without Once retry a silent database.
	transactionTimeout = 10 * time.Minute
	progressInterval   = 10 * time.Second
)

// Destination holds the tables. A crash leaves them, and the cursor, as they were after some page.
type Destination interface {
	// LoadCursor returns the saved cursor. It precedes ApplyPage, also after any failure.
	LoadCursor(ctx context.Context) (string, error)
	// ApplyPage applies the page that follows the last one. It may defer the commit while page.HasMore.
	ApplyPage(ctx context.Context, page *client.Changes) error
	Close() error
}

// permanentError is a failure that no retry can end.
type permanentError struct{ error }

// Feed copies changes to a Destination.
type Feed struct {
	// ReadChanges is client.Analyst.ReadChanges.
	ReadChanges func(ctx context.Context, cursor string) (*client.Changes, error)
	Destination Destination
	// Interval is the pause after the tables have caught up.
	Interval time.Duration
	// Once ends Run when every store has caught up, and fails it after Timeout without progress.
	Once bool
	// Timeout also bounds the fetch of each page.
	Timeout time.Duration
	Logger  *slog.Logger

	// The counts are since logTime.
	storeDayCount, rowCount int
	logTime, progressTime   time.Time
	// minUnavailableCount is the least number of unavailable stores at the end of any pass.
	minUnavailableCount int
}

// GetTransactionTimeout returns the time limit of a database's transaction.
func (f *Feed) GetTransactionTimeout() time.Duration {
	if f.Once {
		return f.Timeout
	}
	return transactionTimeout
}

// Run retries every failure that can be temporary. Without Once, it returns nil when ctx ends.
func (f *Feed) Run(ctx context.Context) error {
	f.logTime, f.progressTime, f.minUnavailableCount = time.Now(), time.Now(), math.MaxInt
	for {
		err := f.copyPages(ctx)
		refusal, isRefusal := errors.AsType[*client.Error](err)
		_, isPermanent := errors.AsType[permanentError](err)
		stallDuration := time.Since(f.progressTime)
		switch {
		case err == nil, ctx.Err() != nil && !f.Once:
			return nil
		case ctx.Err() != nil, isPermanent, isRefusal && !refusal.IsTemporary():
			return err
		case f.Once && stallDuration >= f.Timeout:
			return fmt.Errorf("no progress within --timeout %s: %w", f.Timeout, err)
		}
		f.Logger.Warn("the feed will retry", "error", err)
		_ = sleepFor(ctx, min(max(stallDuration/4, minRetryDelay), maxRetryDelay)) // The next attempt reports the end of ctx.
	}
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// copyPages fetches each page while the previous one is applied, until a failure or the end of Once.
func (f *Feed) copyPages(ctx context.Context) error {
	cursor, err := f.Destination.LoadCursor(ctx)
	if err != nil {
		return err
	}
	var fetcher errgroup.Group
	fetchContext, cancel := context.WithCancel(ctx)
	pages := make(chan *client.Changes)
	fetcher.Go(func() error {
		defer close(pages)
		return f.fetchPages(fetchContext, cursor, pages)
	})
	for page := range pages {
		err = f.applyPage(ctx, page)
		if err != nil {
			break
		}
	}
	cancel()
	if fetchErr := fetcher.Wait(); err == nil {
		return fetchErr
	}
	return err
}

func (f *Feed) fetchPages(ctx context.Context, cursor string, pages chan<- *client.Changes) error {
	// A saved cursor can be within a pass that began long ago, whose end shows nothing about the stores before it.
	isResumedPass := cursor != ""
	for {
		pageContext, cancel := context.WithTimeout(ctx, f.Timeout)
		page, err := f.ReadChanges(pageContext, cursor)
		cancel()
		if err != nil {
			return err
		}
		if isResumedPass && !page.HasMore {
			isResumedPass, page.HasMore = false, true
		}
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
		cursor = page.Cursor
		switch {
		case page.HasMore:
		case f.Once && len(page.Unavailable) > 0:
			return fmt.Errorf("the tables are current apart from %d unavailable stores, such as %q",
				len(page.Unavailable), page.Unavailable[0])
		case f.Once:
			return nil
		case sleepFor(ctx, f.Interval) != nil:
			return ctx.Err()
		}
	}
}

func (f *Feed) applyPage(ctx context.Context, page *client.Changes) error {
	if err := f.Destination.ApplyPage(ctx, page); err != nil {
		return err
	}
	// After a whole pass, Once waits only for the unavailable stores. The others can keep changing for ever.
	if len(page.Unavailable) < f.minUnavailableCount || !f.Once {
		f.progressTime = time.Now()
	}
	if !page.HasMore {
		f.minUnavailableCount = min(f.minUnavailableCount, len(page.Unavailable))
	}
	f.storeDayCount += len(page.StoreDays)
	for index := range page.StoreDays {
		f.rowCount += page.StoreDays[index].CountRows()
	}
	if f.storeDayCount > 0 && (!page.HasMore || time.Since(f.logTime) >= progressInterval) {
		f.Logger.Info("applied changes", "store_days", f.storeDayCount, "rows", f.rowCount, "caught_up", !page.HasMore,
			"unavailable_stores", len(page.Unavailable))
		f.storeDayCount, f.rowCount, f.logTime = 0, 0, time.Now()
	}
	return nil
}
