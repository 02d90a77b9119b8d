package server

import (
	"strings"
	"testing"
)

func TestOnlyALocalCallerGetsTheDifferencesFromControlTotals(t *testing.T) {
	s := newTestServer(t)
	for address, isRevealed := range map[string]bool{"127.0.0.1:9": true, "192.0.2.7:9": false} {
		s.callerAddress = address
		_, reply := s.call("pos", closePattern, strings.NewReader(`{"sales_cents":698}`))
		if !strings.Contains(reply, `"differing_fields":["sales_cents"]`) || strings.Contains(reply, "698") != isRevealed {
			t.Errorf("the reply to %s is %s", address, reply)
		}
	}
}
