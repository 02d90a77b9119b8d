package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/aggregator/budget"
)

func TestOnlyDenseRepliesOfABusyNodeAreUncompressed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := budget.New(1, nil)
		admitRequest := func() *budget.Reservation {
			reservation, _ := b.AdmitRequest()
			return reservation
		}
		computeFor := func(reservation *budget.Reservation, duration time.Duration) {
			permit, _ := reservation.AcquirePermit(t.Context(), budget.Interactive)
			time.Sleep(duration)
			permit.Release()
			reservation.Release()
		}
		checkEncoding := func(isDense bool, expected string) {
			recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil)
			request.Header.Set("Accept-Encoding", "gzip")
			e, content := &exchange{writer: recorder, request: request, budget: b}, buildJSONReply("text")
			e.reservation, content.isDense = admitRequest(), isDense
			defer e.reservation.Release()
			if err := e.writeReply(content); err != nil || recorder.Header().Get("Content-Encoding") != expected {
				t.Errorf("isDense=%t gave the header %v and error %v, expected %q", isDense, recorder.Header(), err, expected)
			}
		}
		computeFor(admitRequest(), time.Millisecond)
		checkEncoding(true, "gzip")
		for isDense, expected := range map[bool]string{true: "", false: "gzip"} {
			go computeFor(admitRequest(), time.Millisecond)
			go computeFor(admitRequest(), time.Millisecond)
			synctest.Wait()
			checkEncoding(isDense, expected)
			time.Sleep(time.Second)
		}
	})
}
