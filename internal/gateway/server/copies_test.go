package server

import (
	"net/http"
	"testing"
	"testing/synctest"
)

func TestGapOfADayWithLanesIsConfirmedOnlyWithACopy(t *testing.T) {
	const rejected = `{"rejected":[{"id":"r","date":"2027-01-06"}]}`
	for pattern, body := range map[string]string{
		"POST /v1/days/2027-01-06/close": `{"sales_cents":5}`, "POST /v1/rejected": rejected,
		"POST /v1/days/close": `{"days":{"2027-01-06":{"sales_cents":5}}}`,
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newLaneServer(t)
			s.checkExchanges(
				exchange{"admin", "POST /v1/days/2027-01-05/close", `{"sales_cents":0}`, http.StatusOK, ""},
				exchange{"admin", pattern, body, http.StatusServiceUnavailable, "confirmed a copy of that gap"})
			s.config.Gateway.SetAckedVersion(s.config.Gateway.GetSummary().Version)
			s.checkExchanges(exchange{"admin", pattern, body, http.StatusOK, ""})
		})
	}
}
