package feed

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/client"
)

func newOnceFeed(destination Destination, readChanges func(context.Context, string) (*client.Changes, error)) *Feed {
	return &Feed{
		ReadChanges: readChanges, Destination: destination, Once: true, Timeout: time.Minute,
		Logger: slog.New(slog.DiscardHandler),
	}
}

func runParquetFeed(
	t *testing.T, directory string, readChanges func(context.Context, string) (*client.Changes, error),
) error {
	destination, err := NewParquetDestination(directory)
	requireNoError(t, err)
	defer destination.Close()
	return newOnceFeed(destination, readChanges).Run(t.Context())
}

func TestOnlyAnAggregatorsOwnRefusalEndsTheFeed(t *testing.T) {
	statuses := make(chan int, 3)
	for _, status := range []int{http.StatusTooManyRequests, http.StatusRequestTimeout, http.StatusNotFound} {
		statuses <- status
	}
	close(statuses)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if status, isFromProxy := <-statuses; isFromProxy {
			http.Error(writer, "try again", status)
			return
		}
		writer.WriteHeader(http.StatusUnauthorized)
		_, _ = io.WriteString(writer, `{"error":{"code":"unauthorized"}}`)
	}))
	defer proxy.Close()
	analyst := client.NewAnalyst([]string{proxy.URL}, "token")
	defer analyst.Close()
	err := runParquetFeed(t, t.TempDir(), analyst.ReadChanges)
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Code != client.CodeUnauthorized {
		t.Fatalf("the error is %v, expected the aggregator's 401", err)
	}
}

func TestOnceEndsOnlyAfterAPassOfItsOwnAndSavesThatTime(t *testing.T) {
	directory, pageCount := t.TempDir(), 0
	applyAfterRestart(t, directory, 1, 100)
	var lastReadTime time.Time
	requireNoError(t, runParquetFeed(t, directory, func(context.Context, string) (*client.Changes, error) {
		pageCount, lastReadTime = pageCount+1, time.Now()
		return &client.Changes{Cursor: "next"}, nil
	}))
	m, err := readManifest(directory)
	requireNoError(t, err)
	if pageCount != 2 || m.CaughtUpAt.Before(lastReadTime) {
		t.Fatalf("caught_up_at is %s after %d pages, expected a time after the second, at %s",
			m.CaughtUpAt, pageCount, lastReadTime)
	}
}

// discardingDestination takes every page, and always has a saved cursor.
type discardingDestination struct{}

func (discardingDestination) LoadCursor(context.Context) (string, error)       { return "saved", nil }
func (discardingDestination) ApplyPage(context.Context, *client.Changes) error { return nil }
func (discardingDestination) Close() error                                     { return nil }

func TestOnceEndsWithAnUnavailableStoreAlthoughOthersKeepChanging(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		err := newOnceFeed(discardingDestination{}, func(context.Context, string) (*client.Changes, error) {
			page := &client.Changes{Unavailable: []string{"S1", "S2"}, StoreDays: make([]client.StoreDay, 1)}
			if time.Since(start) > 50*time.Second { // That is progress.
				page.Unavailable = page.Unavailable[:1]
			}
			return page, nil
		}).Run(ctx)
		if elapsed := time.Since(start); err == nil || elapsed < 110*time.Second || elapsed > 2*time.Minute {
			t.Fatalf("the feed ended after %s with the error %v, expected a minute after the return of S2", elapsed, err)
		}
	})
}
