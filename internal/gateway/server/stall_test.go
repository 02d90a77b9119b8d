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

	"github.com/storesum/storesum/internal/knownbug"
)

// stalledSender is a client whose body never continues. Without a deadline, a read ends after an hour.
type stalledSender struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (s *stalledSender) SetReadDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

func (s *stalledSender) Read([]byte) (int, error) {
	time.Sleep(time.Until(s.deadline))
	return 0, os.ErrDeadlineExceeded
}

func TestStalledBodyIsCutOffAndBlocksNoListing(t *testing.T) {
	if knownbug.ExpectFailure(t, `was cut off after 1h0m0s`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s, start := newTestServer(t), time.Now()
		var requests sync.WaitGroup
		for _, pattern := range s.listPatterns() {
			path, isPost := strings.CutPrefix(strings.Replace(pattern, "{date}", "2027-01-06", 1), "POST ")
			if !isPost || path == "/v1/settle" {
				continue
			}
			sender := &stalledSender{httptest.NewRecorder(), start.Add(time.Hour)}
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

// countingReader adds the bytes that it returns to byteCount, and then waits for resume.
type countingReader struct {
	io.Reader
	byteCount *atomic.Int64
	resume    chan struct{}
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.byteCount.Add(int64(count))
	if err != nil {
		<-r.resume
	}
	return count, err
}

func TestConcurrentLargeCommandsAreAdmitted(t *testing.T) {
	if knownbug.ExpectFailure(t, `the gateway holds \d+ MiB of commands`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 40
		s, body := newTestServer(t), strings.Repeat(" ", maxCommandBytes)
		var byteCount atomic.Int64
		var requests sync.WaitGroup
		resume := make(chan struct{})
		for index := range requestCount {
			pattern := []string{"POST /v1/rejected", "POST /v1/rejected/resolve", closePattern}[index%3]
			requests.Go(func() { s.call("admin", pattern, countingReader{strings.NewReader(body), &byteCount, resume}) })
		}
		synctest.Wait()
		if byteCount.Load() > requestCount*maxCommandBytes/4 {
			t.Errorf("the gateway holds %d MiB of commands", byteCount.Load()>>20)
		}
		if status, _ := s.call("pos", closePattern, strings.NewReader("{}")); status != http.StatusOK {
			t.Errorf("a small command has status %d", status)
		}
		close(resume)
		requests.Wait()
	})
}
