package gateway

import (
	"fmt"
	"testing"
)

func TestTransactionInAnotherCurrencyIsRejected(t *testing.T) {
	for _, test := range []struct {
		chainCurrency, value string
		expectedCents        int64
	}{
		{"USD", `"USD"`, 100}, {"USD", `"usd"`, 100}, {"USD", `null`, 100}, {"USD", `"EUR"`, 0}, {"USD", `978`, 0},
		{"", `"EUR"`, 100}, {"", `{"code":978}`, 100},
	} {
		s := newTestStore(t)
		catalog := s.catalog.Clone()
		catalog.Currency = test.chainCurrency
		s.requireNoError(s.SetCatalog(catalog))
		report, err := s.Ingest(parseLines(t, fmt.Appendf(nil, `{"id":"a","type":"sale","currency":%s,`+
			`"time":"2027-01-04T00:00:00Z","lines":[{"category":"c","units":1,"amount_cents":100}]}`, test.value)), false)
		s.requireNoError(err)
		_, err = s.Resubmit(ResubmitOptions{}) // It must not record the foreign amounts either.
		s.requireNoError(err)
		isRejected := len(report.Rejected) == 1 && s.formatGaps() == "rejected_transactions 0..0"
		if cents := s.getRecorded().SalesCents; cents != test.expectedCents || isRejected != (cents == 0) {
			t.Errorf("%+v: recorded %d cents, with the report %+v and the gaps %q", test, cents, report, s.formatGaps())
		}
	}
}
