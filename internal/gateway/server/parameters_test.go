package server

import (
	"net/http"
	"strings"
	"testing"
)

func TestIgnoredQueryParameterIsRefused(t *testing.T) {
	s := newTestServer(t)
	expectedMessages := map[string]string{
		"GET /v1/totals?from=2027-01-07&to=2027-01-07":              `from\" is unknown; GET /v1/totals accepts none`,
		"GET /v1/cells?from=2027-01-07&to=2027-01-07&to=2027-01-08": "is repeated",
		"GET /v1/totals?from=2027-01-07;to=2027-01-07":              "is malformed",
	}
	for _, pattern := range s.listPatterns() {
		expectedMessages[pattern+"?till=3"] = `till\" is unknown`
	}
	for pattern, expected := range expectedMessages {
		status, reply := s.call("admin", pattern, nil)
		if status != http.StatusBadRequest || !strings.Contains(reply, expected) {
			t.Errorf("%s gives %d %s, expected 400 with %s", pattern, status, reply, expected)
		}
	}
}
