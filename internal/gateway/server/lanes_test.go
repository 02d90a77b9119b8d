package server

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/standby"
)

const (
	lanePattern  = transactionsPattern + "?lane=till-7"
	batchPattern = lanePattern + "&protocol=2&outbox=x"
	laneClaim    = "&since=2027-01-01T00:00:00Z&through=2027-01-07T21:00:00Z"
)

func newLaneServer(t *testing.T) *testServer {
	s := newTestServer(t)
	catalog := s.config.Gateway.GetCatalog().Clone()
	catalog.Stores[0].Lanes = []chain.Lane{{ID: "till-7"}}
	if err := s.config.Gateway.SetCatalog(catalog); err != nil {
		t.Fatal(err)
	}
	return s
}

// exchange is a request, with the status and a part of the reply that it must get.
type exchange struct {
	token, pattern, body string
	status               int
	replyPart            string
}

func (s *testServer) checkExchanges(exchanges ...exchange) {
	s.t.Helper()
	for _, e := range exchanges {
		status, reply := s.call(e.token, e.pattern, strings.NewReader(e.body))
		if status != e.status || !strings.Contains(reply, e.replyPart) {
			s.t.Errorf("%s gives %d %s, expected %d with %s", e.pattern, status, reply, e.status, e.replyPart)
		}
	}
}

func TestLaneRepliesHaveTheCursor(t *testing.T) {
	s := newLaneServer(t)
	const cursor = `"lane":{"outbox":"x","next_sequence":2}`
	s.checkExchanges(
		exchange{"pos", lanePattern, "", http.StatusOK, `"lane":{"outbox":"","next_sequence":0}`},
		exchange{"pos", batchPattern + "&first=0&restart=true", formatSales(2), http.StatusOK, cursor},
		exchange{"pos", batchPattern + "&first=3", formatSales(3), http.StatusConflict, cursor},
		exchange{"pos", batchPattern + "&first=2", formatSales(3), http.StatusOK, `"duplicate_lines":[1,2]`},
		exchange{"pos", batchPattern, "", http.StatusBadRequest, "first is"},
		exchange{"pos", transactionsPattern + "?lane=till-7&outbox=x&first=5", "", http.StatusBadRequest, "to 0.6.0"},
		exchange{"admin", lanePattern + "&history=true", "", http.StatusBadRequest, "history does not apply"},
		exchange{"pos", transactionsPattern, formatSales(1), http.StatusConflict, "has lanes"})
	s.config.GetSyncStatus = func() SyncStatus { return SyncStatus{IsFenced: true} }
	s.handler = NewHandler(s.config)
	s.checkExchanges(exchange{"pos", lanePattern, "", http.StatusServiceUnavailable, "taken over"})
}

func TestCopyCountIsPublicAndLanesAreLocal(t *testing.T) {
	s := newLaneServer(t)
	const heartbeat = batchPattern + "&first=0&restart=true" + laneClaim
	s.checkExchanges(
		exchange{"admin", "GET /v1/status", "", http.StatusOK, `"copies":1,"lanes":[{"id":"till-7","silent":true`},
		exchange{"pos", heartbeat, "", http.StatusOK, ""},
		exchange{"", "GET /metrics", "", http.StatusOK, "storesum_gateway_copies 2"},
		exchange{"pos", heartbeat + "&copies=1", "", http.StatusOK, ""},
		exchange{"", "GET /metrics", "", http.StatusOK, "storesum_gateway_copies 1"})
	s.callerAddress = "192.0.2.7:1234"
	if _, reply := s.call("admin", "GET /v1/status", nil); strings.Contains(reply, "till-7") {
		t.Errorf("a remote caller gets the lanes: %s", reply)
	}
}

func TestStandbyServesOnlyItsRoleAndClock(t *testing.T) {
	state := standby.State{Role: standby.Standby, Reason: "the other gateway is active"}
	s := &testServer{t: t, handler: NewStandbyHandler(StandbyConfig{
		POSToken: "pos", AdminToken: "admin", Metrics: prometheus.NewRegistry(),
		GetState:       func() standby.State { return state },
		SetManualClock: func(now time.Time) error { state.Time = now; return nil },
	})}
	const clock = `"time":"2027-01-07T21:00:00Z"`
	s.checkExchanges(
		exchange{"pos", lanePattern, "", http.StatusServiceUnavailable, "is a standby: the other gateway is active"},
		exchange{"", "GET /readyz", "", http.StatusServiceUnavailable, "is a standby"},
		exchange{"", rolePattern, "", http.StatusUnauthorized, ""},
		exchange{"pos", "POST /v1/clock", "{" + clock + "}", http.StatusForbidden, ""},
		exchange{"admin", "POST /v1/clock", "{" + clock + "}", http.StatusOK, ""},
		exchange{"pos", rolePattern, "", http.StatusOK, clock})
}
