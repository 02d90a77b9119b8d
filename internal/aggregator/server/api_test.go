package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// test/analyst covers every endpoint on real processes. These tests cover what needs a controlled executor or clock.

// fixedExecutor answers every query with result.
type fixedExecutor struct {
	Executor
	result *model.Result
}

func (f fixedExecutor) Execute(context.Context, *budget.Reservation, *model.Query) (*model.Result, error) {
	return f.result, nil
}

func newTestHandler(result *model.Result) http.Handler {
	getCatalog := sync.OnceValue(func() *chain.Catalog { return &chain.Catalog{} })
	return NewHandler(Config{
		Executor: fixedExecutor{result: result}, Budget: budget.New(1, nil), Clock: &Clock{},
		Tokens: &access.Authenticator{SharedToken: "token", GetCatalog: getCatalog, ConfirmCatalog: confirmAlways},
		Audit:  audit.NewLog("", nil), Registry: prometheus.NewRegistry(), // The log writes nothing without Run.
	})
}

func postQuery(handler http.Handler, writer http.ResponseWriter, format string, body io.Reader) {
	request := httptest.NewRequest(http.MethodPost, "/v1/query?format="+format, body)
	request.Header.Set("Authorization", "Bearer token")
	handler.ServeHTTP(writer, request)
}

func assertStatus(t *testing.T, handler http.Handler, format, body string, expected int) {
	t.Helper()
	recorder := httptest.NewRecorder()
	postQuery(handler, recorder, format, strings.NewReader(body))
	if recorder.Code != expected {
		t.Errorf("format %s: status %d, body %.200s; expected status %d", format, recorder.Code, recorder.Body, expected)
	}
}

// stalledWriter is a client that reads nothing.
type stalledWriter struct {
	http.ResponseWriter
	deadline time.Time
}

func (w *stalledWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *stalledWriter) Write([]byte) (int, error) {
	time.Sleep(time.Until(w.deadline))
	return 0, os.ErrDeadlineExceeded
}

func TestStalledDownloadsHoldNoPermitAndAreDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, start := newTestHandler(resulttest.BuildLarge(100, 20_000)), time.Now()
		var downloads sync.WaitGroup
		for _, format := range []string{"csv", "csv", "csv", "csv", "json"} {
			downloads.Go(func() {
				defer func() {
					if cause, _ := recover().(error); !errors.Is(cause, http.ErrAbortHandler) {
						t.Errorf("a stalled download ended with %v, expected an abort", cause)
					}
				}()
				postQuery(handler, &stalledWriter{ResponseWriter: httptest.NewRecorder()}, format, strings.NewReader("{}"))
			})
		}
		synctest.Wait()
		assertStatus(t, handler, "csv", "{}", http.StatusOK)
		assertStatus(t, handler, "json", "{}", http.StatusOK)
		answerTime := time.Since(start)
		downloads.Wait()
		if answerTime != 0 || time.Since(start) != stallTimeout {
			t.Errorf("answers took %s and disconnection %s, expected 0 and %s", answerTime, time.Since(start), stallTimeout)
		}
	})
}

func TestStalledSendersDoNotBlockLargeQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(resulttest.BuildLarge(1, 1))
		stalledBody, bodyWriter := io.Pipe()
		defer bodyWriter.Close()
		for range 100 {
			go postQuery(handler, httptest.NewRecorder(), "json", stalledBody)
		}
		synctest.Wait()
		assertStatus(t, handler, "json", "{}"+strings.Repeat(" ", maxQueryBytes-2), http.StatusOK)
		assertStatus(t, handler, "json", "{}"+strings.Repeat(" ", maxQueryBytes), http.StatusRequestEntityTooLarge)
	})
}

func TestFailedExportIsAnError(t *testing.T) {
	_, result := resulttest.BuildExample()
	result.Dimensions[1].Labels[0] = "not a date"
	assertStatus(t, newTestHandler(result), "parquet", "{}", http.StatusInternalServerError)
}

func TestOnlyOpenStoresCountAsBehind(t *testing.T) {
	now := time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
	today := cell.GetDay(now)
	progress := []storeProgress{
		{&chain.Store{}, now.Add(-65 * time.Minute).Unix()},
		{&chain.Store{}, now.Add(-3 * time.Hour).Unix()},
		{&chain.Store{}, 0},
		{&chain.Store{Opened: new(today + 1)}, 0},
		{&chain.Store{Closed: new(today - 1)}, 0},
	}
	if openCount, behindCount := countOpenStores(progress, now); openCount != 3 || behindCount != 2 {
		t.Errorf("openCount = %d and behindCount = %d, expected 3 and 2", openCount, behindCount)
	}
}

func TestPanicInAReplyFailsOnlyItsRequest(t *testing.T) {
	// The result lacks its column's values. Its only permit serves the later requests only if each panic releases it.
	result := &model.Result{RowCount: 1, Measures: []model.MeasureColumn{{Name: model.MeasureSalesCents}}}
	handler := newTestHandler(result)
	for _, format := range []string{"json", "csv", "json", "csv"} {
		assertStatus(t, handler, format, "{}", http.StatusInternalServerError)
	}
}

func TestOversizedBatchIsRefusedWithoutDecodingIt(t *testing.T) {
	entries := "[" + strings.Repeat("{},", 2_700_000) + "{}]"
	for _, body := range []string{`{"queries":` + entries + `}`, `{"queries":` + entries + `,"queries":[{}]}`} {
		request := httptest.NewRequest(http.MethodPost, "/v1/batch", strings.NewReader(body))
		recorder := httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		newTestHandler(nil).ServeHTTP(recorder, request)
		runtime.ReadMemStats(&after)
		if recorder.Code != http.StatusBadRequest || !strings.Contains(recorder.Body.String(), "more than 16 entries") {
			t.Errorf("status %d, body %.200s; expected 400 with the limit", recorder.Code, recorder.Body)
		}
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > uint64(querySizeFactor*len(body)) {
			t.Errorf("allocated %d bytes for a body of %d", allocated, len(body))
		}
	}
}

func confirmAlways(context.Context) bool { return true }
