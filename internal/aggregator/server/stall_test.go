package server

import (
	"io"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/aggregator/resulttest"
	"github.com/storesum/storesum/internal/httpapi/httpapitest"
)

func TestStalledBodiesLeaveRoomForSmallQueriesAndAreCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previousLimit := debug.SetMemoryLimit(128 << 20) // The budget takes half.
		handler, start := newTestHandler(resulttest.BuildLarge(1, 1)), time.Now()
		debug.SetMemoryLimit(previousLimit)
		var requests sync.WaitGroup
		for _, size := range []int{1 << 20, 200} {
			for range 40 {
				sender := httpapitest.NewStalledSender()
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
