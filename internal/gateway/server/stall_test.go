package server

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/httpapi/httpapitest"
)

func TestStalledBodyIsCutOffAndBlocksNoListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newTestServer(t), time.Now()
		var requests sync.WaitGroup
		for _, pattern := range s.listPatterns() {
			path, isPost := strings.CutPrefix(strings.Replace(pattern, "{date}", "2027-01-06", 1), "POST ")
			if !isPost || path == "/v1/settle" {
				continue
			}
			sender := httpapitest.NewStalledSender()
			request := httptest.NewRequest(http.MethodPost, path, io.MultiReader(strings.NewReader("{"), sender))
			request.RemoteAddr = "127.0.0.1:9"
			request.Header.Set("Authorization", "Bearer admin")
			requests.Go(func() {
				s.handler.ServeHTTP(sender, request)
				if time.Since(start) != stallTimeout || sender.Code != http.StatusBadRequest {
					t.Errorf("%s was cut off after %s with status %d", path, time.Since(start), sender.Code)
				}
			})
		}
		synctest.Wait()
		if status, _ := s.call("admin", "GET /v1/rejected", nil); status != http.StatusOK || time.Since(start) > 0 {
			t.Errorf("a listing got status %d after %s", status, time.Since(start))
		}
		requests.Wait()
	})
}

// stalledReader is a client that reads no reply. Its socket takes one more chunk at the first deadline.
type stalledReader struct{ *httptest.ResponseRecorder }

func (stalledReader) Write([]byte) (int, error) {
	time.Sleep(2 * stallTimeout)
	return 0, os.ErrDeadlineExceeded
}

func TestLargeBatchOutlastsStalledSendersAndReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newAdmission()
		var requests sync.WaitGroup
		post := func(writer http.ResponseWriter, body io.Reader) error {
			return limits.admitBatch(writer, httptest.NewRequest(http.MethodPost, "/", body),
				func(writer http.ResponseWriter, _ []byte) error {
					time.Sleep(time.Second) // The time to save a batch.
					_, err := io.WriteString(writer, "{}")
					return err
				})
		}
		lines := strings.Repeat("{}\n", pos.MaxBatchLines)
		for range 3 {
			sender := httpapitest.NewStalledSender()
			requests.Go(func() { _ = post(sender, io.MultiReader(strings.NewReader(lines), sender)) })
		}
		synctest.Wait()
		for range 3 {
			requests.Go(func() { _ = post(stalledReader{httptest.NewRecorder()}, strings.NewReader(lines)) })
		}
		synctest.Wait()
		for index := range 8 {
			requests.Go(func() {
				if err := post(httptest.NewRecorder(), io.MultiReader(strings.NewReader(lines))); err != nil {
					t.Errorf("batch %d was refused: %v", index, err)
				}
			})
		}
		requests.Wait()
	})
}

// Every route but that of transactions has the same admission. A settle is the one that a test can hold in progress.
func TestOnlyOneLargestCommandIsInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, body := newTestServer(t), strings.Repeat(" ", maxCommandBytes)
		var activeCount atomic.Int64
		var requests sync.WaitGroup
		resume := make(chan struct{})
		s.config.Reconnect = func() {
			activeCount.Add(1)
			<-resume
		}
		s.handler = NewHandler(s.config)
		for range 10 {
			requests.Go(func() { s.call("admin", "POST /v1/settle", strings.NewReader(body)) })
			synctest.Wait()
		}
		if activeCount.Load() != 1 {
			t.Errorf("%d commands of %d bytes are in progress", activeCount.Load(), len(body))
		}
		if status, _ := s.call("pos", closePattern, strings.NewReader("{}")); status != http.StatusOK {
			t.Errorf("a small command has status %d", status)
		}
		close(resume)
		requests.Wait()
	})
}
