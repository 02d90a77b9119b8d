package server

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
)

const remoteAddress = "192.0.2.7:9"

// formatBaskets returns count sales of different shoppers at a local time such as 2027-01-07T15:00.
func formatBaskets(prefix string, count int, localTime, category string, cents int) string {
	var lines strings.Builder
	for index := range count {
		fmt.Fprintf(&lines, `{"id":"%s%d","type":"sale","time":"%s:00-06:00","shopper":"%[1]s%[2]d",`+
			`"lines":[{"category":%[4]q,"units":1,"amount_cents":%[5]d}]}`+"\n", prefix, index, localTime, category, cents)
	}
	return lines.String()
}

func (s *testServer) requireCall(pattern, body string) {
	s.t.Helper()
	if status, reply := s.call("admin", pattern, strings.NewReader(body)); status != http.StatusOK {
		s.t.Fatalf("%s = %d %s", pattern, status, reply)
	}
}

func (s *testServer) ackCurrentVersion() {
	s.config.Gateway.SetAckedVersion(s.config.Gateway.GetSummary().Version)
}

// newTradingServer returns a gateway with released sales on a closed and an open day, 3 withheld baskets, a rejected
// one, and then extraLines. Its caller is remote.
func newTradingServer(t *testing.T, extraLines string) *testServer {
	s := newTestServer(t)
	if err := s.config.Gateway.SaveEpoch(1, 0); err != nil {
		t.Fatal(err)
	}
	s.requireCall(transactionsPattern, formatBaskets("a", 30, "2027-01-06T10:00", "milk", 100)+
		formatBaskets("b", 30, "2027-01-07T10:00", "milk", 100)+formatBaskets("c", 30, "2027-01-07T11:00", "milk", 100))
	s.requireCall(closePattern, "")
	s.requireCall("POST /v1/clock", `{"time":"2027-01-07T21:10:00Z"}`)
	s.requireCall(transactionsPattern, formatBaskets("d", 3, "2027-01-07T15:00", "milk", 100)+
		formatBaskets("old", 1, "2026-01-07T15:00", "milk", 100)+extraLines)
	s.callerAddress = remoteAddress
	return s
}

// listRemoteReplies calls every route, and reads the state after each call.
func (s *testServer) listRemoteReplies() (replies []string) {
	const days = "?from=2027-01-01&to=2027-01-09&view=all"
	const hugeLine = `{"category":"milk","units":1,"amount_cents":2199023255552}`
	bodies := map[string]string{
		transactionsPattern: formatBaskets("d", 1, "2027-01-07T15:00", "milk", 101) + `{"id":"huge","type":"sale",` +
			`"time":"2027-01-07T15:00:00-06:00","lines":[` + strings.Repeat(hugeLine+",", 3) + hugeLine + "]}",
		closePattern:                 `{"sales_cents":1,"footfall":1}`,
		"POST /v1/days/close":        `{"days":{"2027-01-06":{"sales_cents":2,"footfall":2}}}`,
		"POST /v1/transactions/list": `{"dates":["2027-01-06","2027-01-07"]}`,
		"POST /v1/clock":             `{"time":"2027-01-07T23:10:00Z"}`,
		"POST /v1/clock/confirm":     `{"time":"2027-01-07T23:10:00Z"}`,
		"POST /v1/rejected":          `{"rejected":[{"id":"z0","date":"2027-01-07"}]}`,
		"POST /v1/rejected/resolve":  `{"ids":["z0"]}`,
	}
	reads := []string{
		"GET /v1/status", "GET /v1/totals", "GET /v1/cells", "GET /v1/rejected", "GET /metrics", "GET /readyz",
	}
	for _, route := range slices.Sorted(slices.Values(s.listPatterns())) {
		for _, pattern := range append([]string{route}, reads...) {
			s.ackCurrentVersion()
			status, reply := s.call("admin", pattern+days, strings.NewReader(bodies[pattern]))
			if pattern == "GET /v1/catalog" {
				reply = "" // Each test chain has a random id.
			}
			replies = append(replies, fmt.Sprintf("after %s, %s = %d %s", route, pattern, status, reply))
		}
	}
	return replies
}

// The disclosures that remain are that a day has withheld or late sales at all, and whether a guess is right: of a
// receipt's id, or of control totals. So both gateways have a late basket or neither, and every guess is wrong.
func TestRemoteRepliesDoNotDependOnAWithheldBasket(t *testing.T) {
	lateBasket := formatBaskets("x", 1, "2027-01-06T10:00", "milk", 4217)
	pairs := map[string][2]string{
		"one more basket":      {"", formatBaskets("x", 1, "2027-01-07T15:05", "tea", 4217)},
		"one more late basket": {lateBasket, lateBasket + formatBaskets("y", 1, "2027-01-06T17:00", "tea", 99)},
		"another late basket":  {lateBasket, formatBaskets("y", 1, "2027-01-06T17:00", "tea", 99)},
		"another rejected basket": {
			formatBaskets("x", 1, "2026-02-07T15:00", "milk", 4217), formatBaskets("y", 1, "2026-02-07T09:00", "tea", 99),
		},
	}
	for _, name := range slices.Sorted(maps.Keys(pairs)) {
		expected := newTradingServer(t, pairs[name][0]).listRemoteReplies()
		for index, actual := range newTradingServer(t, pairs[name][1]).listRemoteReplies() {
			if actual != expected[index] {
				t.Errorf("%s:\n%s\nexpected\n%s", name, actual, expected[index])
				break
			}
		}
		if !strings.Contains(strings.Join(expected, ""), `"sales_cents":3000`) {
			t.Errorf("%s: no reply has released sales", name)
		}
	}
}

// A new disk that has folded the tills' journal can differ from the central cells by one basket.
func TestRemoteCallerGetsNoCellsBeforeTheFirstClaim(t *testing.T) {
	s := newTestServer(t)
	requireStatus := func(address string, expected int) {
		t.Helper()
		s.callerAddress = address
		for _, pattern := range []string{"GET /v1/totals", "GET /v1/cells?from=2027-01-06&to=2027-01-06"} {
			if status, _ := s.call("admin", pattern, nil); status != expected {
				t.Errorf("%s from %s = %d, expected %d", pattern, address, status, expected)
			}
		}
	}
	requireStatus(remoteAddress, http.StatusOK)
	s.requireCall(transactionsPattern, formatBaskets("a", 31, "2027-01-06T10:00", "milk", 100))
	s.requireCall(closePattern, "")
	requireStatus(remoteAddress, http.StatusServiceUnavailable)
	requireStatus("127.0.0.1:9", http.StatusOK)
	if err := s.config.Gateway.SaveEpoch(1, 0); err != nil {
		t.Fatal(err)
	}
	requireStatus(remoteAddress, http.StatusServiceUnavailable)
	s.ackCurrentVersion()
	requireStatus(remoteAddress, http.StatusOK)
}
