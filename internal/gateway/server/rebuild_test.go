package server

import (
	"net/http"
	"testing"
)

func TestRebuiltCellsReachNoRemoteCallerBeforeTheFirstClaim(t *testing.T) {
	s := openTestServer(t, true)
	requireStatus := func(callerAddress string, expected int) {
		s.callerAddress = callerAddress
		for _, pattern := range []string{"GET /v1/totals", "GET /v1/cells?from=2027-01-01&to=2027-01-07"} {
			if status, reply := s.call("admin", pattern, nil); status != expected {
				t.Errorf("%s from %s: status %d, expected %d: %s", pattern, callerAddress, status, expected, reply)
			}
		}
	}
	requireStatus("127.0.0.1:1234", http.StatusOK)
	requireStatus("192.0.2.1:1234", http.StatusServiceUnavailable)
	if err := s.config.Gateway.SaveEpoch(2, 0); err != nil {
		t.Fatal(err)
	}
	requireStatus("192.0.2.1:1234", http.StatusOK)
}
