package server

import (
	"fmt"
	"net/http"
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

func TestCloseOfSeveralDaysIsAtomic(t *testing.T) {
	const pattern = "POST /v1/days/close"
	s := newTestServer(t)
	s.callerAddress = remoteAddress
	for footfall := range 3 {
		s.requireCall(pattern, fmt.Sprintf(`{"days":{"2027-01-06":{"footfall":%d}}}`, footfall))
	}
	for secondDay, expectedStatus := range map[string]int{
		`"2027-01-06":{"footfall":9}`: http.StatusConflict, `"2027-01-09":{}`: http.StatusConflict,
		`"Monday":{}`: http.StatusBadRequest, `"2027-01-04":{"sales":1}`: http.StatusBadRequest,
	} {
		body := `{"days":{"2027-01-05":{"sales_cents":698},` + secondDay + "}}"
		if status, reply := s.call("admin", pattern, strings.NewReader(body)); status != expectedStatus {
			t.Errorf("%s = %d %s, expected %d", body, status, reply, expectedStatus)
		}
	}
	_, reply := s.call("admin", pattern, strings.NewReader(`{"days":{"2027-01-05":{},"2027-01-06":{}}}`))
	if !strings.Contains(reply, `"differing_fields":["footfall"]}`) || strings.Contains(reply, "sales_cents") {
		t.Errorf("the reply is %s, expected only footfall to differ, without its difference", reply)
	}
}
