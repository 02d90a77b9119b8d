package analyst_test

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

// test/alerts covers evaluation and delivery. This file covers the OpenAPI file and the page.

// hiddenRule reports N1 of startChain at once.
const hiddenRule = `{"id":"0123456789abcdef","name":"pilot","kind":"threshold","column":"sales_cents","above":0,
	"query":{"range":"yesterday","filter":{"store":["N1"]}}}`

func (s *checkedServer) callAlertEndpoints(token string) {
	s.callEndpoint("POST /v1/alerts/rules", token, hiddenRule, 200)
	s.callEndpoint("POST /v1/alerts/rules", token, strings.Replace(hiddenRule, "pilot", "other", 1), 409)
	emailRule := strings.Replace(hiddenRule, "0,", `0,"emails":["a@b.example"],`, 1)
	s.callEndpoint("POST /v1/alerts/rules", token, emailRule, 403)
	reply, _ := s.callEndpoint("GET /v1/alerts/rules", token, "", 200)
	requireSubstrings(s.t, reply, `"state":"active"`, `"allowed_emails":[]`)
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	requireNoError(s.t, localcluster.WaitUntil(ctx, func() error {
		if reply, _ := s.callEndpoint("GET /v1/alerts/notifications", token, "", 200); !strings.Contains(reply, "N1") {
			return errors.New("the history is " + reply)
		}
		return nil
	}))
	s.callEndpoint("POST /v1/alerts/rules/delete", token, `{"id":"0123456789abcdef"}`, 200)
}
