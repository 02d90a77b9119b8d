package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestEmptyForwardingHeaderIsRemote(t *testing.T) {
	for _, name := range []string{"Forwarded", "X-Forwarded-For"} {
		for _, values := range [][]string{{""}, {"", "192.0.2.7"}} {
			request := httptest.NewRequest(http.MethodGet, "/v1/totals", nil)
			request.RemoteAddr, request.Header[name] = "127.0.0.1:9", values
			if hasLocalOrigin(request) {
				t.Errorf("a request with the %s lines %q is local", name, values)
			}
		}
	}
}

func TestOnlyALocalCallerGetsTheContentOfRejections(t *testing.T) {
	s := newTestServer(t)
	const lines = `"lines":[{"category":"milk","units":1,"amount_cents":999}]}` + "\n"
	s.call("pos", transactionsPattern, strings.NewReader(
		`{"id":"lane4-0456","type":"sale","time":"2026-08-26T10:07:00Z",`+lines+
			`{"id":"lane6-0002","type":"sale","time":"ann@example.com",`+lines))
	for pattern, secrets := range map[string][]string{
		"GET /v1/rejected":           {"lane4-0456", "10:07:00", "lane6-0002", "rejected_at"},
		"POST /v1/rejected/resubmit": {"lane4-0456", "10:07:00"},
	} {
		for address, isRevealed := range map[string]bool{"127.0.0.1:9": true, "192.0.2.7:9": false} {
			s.callerAddress = address
			_, reply := s.call("admin", pattern, nil)
			if !strings.Contains(reply, `"code":"too_old"`) {
				t.Errorf("the reply of %s to %s lacks the code: %s", pattern, address, reply)
			}
			if strings.Contains(reply, "ann@example.com") {
				t.Errorf("the reply of %s to %s has the shopper id", pattern, address)
			}
			for _, secret := range secrets {
				if strings.Contains(reply, secret) != isRevealed {
					t.Errorf("the reply of %s to %s has %q: %t", pattern, address, secret, !isRevealed)
				}
			}
		}
	}
}
