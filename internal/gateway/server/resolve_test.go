package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestRemoteCallerResolvesARejectionBySequence(t *testing.T) {
	s := newTestServer(t)
	s.callerAddress = remoteAddress
	s.requireCall("POST /v1/rejected", `{"rejected":[{"id":"a","date":"2027-01-03"},{"id":"b","date":"2027-01-05"}]}`)
	var list struct{ Rejected []remoteRejectedEntry }
	_, reply := s.call("admin", "GET /v1/rejected", nil)
	if err := json.Unmarshal([]byte(reply), &list); err != nil || len(list.Rejected) != 2 {
		t.Fatalf("the list is %s; error %v", reply, err)
	}
	for range 2 { // A retry is harmless.
		s.requireCall("POST /v1/rejected/resolve", fmt.Sprintf(`{"sequences":[%d,%[1]d,99]}`, list.Rejected[0].Sequence))
		for _, pattern := range []string{"GET /v1/rejected", "GET /v1/status"} {
			_, reply := s.call("admin", pattern, nil)
			if strings.Contains(reply, "2027-01-03") || !strings.Contains(reply, "2027-01-05") {
				t.Errorf("%s = %s; expected only the day of the second entry", pattern, reply)
			}
		}
	}
}

// Limit: a till must learn that its transaction was not saved, and a guess is the same request. Only a token's holder
// gets that reply. The name is that in the README of 0.4.0.
// See docs/limits.md, and journal/bugs/access.md#remote-caller-confirms-a-receipt-id.
func TestRemoteCallerCannotConfirmAReceiptID(t *testing.T) {
	guess := formatBaskets("x", 1, "2027-01-07T15:00", "milk", 1)
	withheld := formatBaskets("x", 1, "2027-01-07T15:00", "milk", 4217)
	for _, token := range []string{"pos", "admin", "other", ""} {
		status, rightReply := newTradingServer(t, withheld).call(token, transactionsPattern, strings.NewReader(guess))
		_, wrongReply := newTradingServer(t, "").call(token, transactionsPattern, strings.NewReader(guess))
		isValid := token == "pos" || token == "admin"
		if (status == http.StatusOK) != isValid || (rightReply != wrongReply) != isValid ||
			strings.Contains(rightReply, `"conflict"`) != isValid || strings.Contains(rightReply, "4217") {
			t.Errorf("token %q: the reply to a right guess is %d %s, and to a wrong one %s; expected a conflict "+
				"without the amount only for a valid token", token, status, rightReply, wrongReply)
		}
	}
}
