package server

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/aggregator/resulttest"
)

// stalledSender is a client whose body never continues.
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

func TestStalledBodiesLeaveRoomForSmallQueriesAndAreCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previousLimit := debug.SetMemoryLimit(128 << 20) // The budget takes half.
		handler, start := newTestHandler(resulttest.BuildLarge(1, 1)), time.Now()
		debug.SetMemoryLimit(previousLimit)
		var requests sync.WaitGroup
		for _, size := range []int{1 << 20, 200} {
			for range 40 {
				sender := &stalledSender{httptest.NewRecorder(), start.Add(time.Hour)}
				body := io.MultiReader(strings.NewReader(strings.Repeat(" ", size)), sender)
				requests.Go(func() { postQuery(handler, sender, "json", body) })
				synctest.Wait()
			}
		}
		assertStatus(t, handler, "json", "{}", http.StatusOK)
		requests.Wait()
		if time.Since(start) != stallTimeout {
			t.Errorf("the stalled clients were cut off after %s, expected %s", time.Since(start), stallTimeout)
		}
	})
}
