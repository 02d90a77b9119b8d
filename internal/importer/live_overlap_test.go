package importer

import (
	"strings"
	"testing"
)

func TestHistoryThatOverlapsLiveSalesIsRefused(t *testing.T) {
	const line = `{"id":"live-%[1]d","type":"sale","time":"2027-01-04T10:%[1]d:07-05:00",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":%[1]d00}]}`
	const row = "1,%[1]d,2027-01-04 10:%[1]d:07,,milk,1,%[1]d.00,sale"
	var scattered string
	for number := 10; number < 60; number += 7 {
		scattered += repeatRow(line, number, 1)
	}
	for _, test := range []struct {
		name, live, row string
		isRefused       bool
	}{
		{"last receipts", repeatRow(line, 57, 3), row, true},
		{"one till of several", scattered, row, true},
		{"no seconds", repeatRow(line, 48, 12), strings.Replace(row, ":07", "", 1), true},
		{"coincidences", repeatRow(line, 20, 2) + repeatRow(line, 40, 1), row, false},
		{"coincidences without seconds", repeatRow(line, 20, 4), strings.Replace(row, ":07", "", 1), false},
	} {
		s := newTestStore(t, testCatalog)
		must(s.gateway.SendJSONLines(t.Context(), []byte(test.live)))
		_, err := must(s.readFiles(readSample("cases/till.yaml"), tillHeader+repeatRow(test.row, 10, 50))).Send(t.Context(),
			s.gateway, SendOptions{OnProgress: func(int) {}})
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "under other ids") {
			t.Errorf("%s: Send returned %v, expected a refusal: %t", test.name, err, test.isRefused)
		}
	}
}
