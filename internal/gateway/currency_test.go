package gateway

import (
	"fmt"
	"testing"
	"time"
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

func (s *testStore) setCurrency(currency string) {
	s.config.Catalog = s.catalog.Clone()
	s.config.Catalog.Currency = currency
	s.requireNoError(s.SetCatalog(s.config.Catalog))
}

func TestDayPostedInACurrencyIsExactOnlyWhileTheChainNamesIt(t *testing.T) {
	runRebuilds(t, func(t *testing.T, rebuild func(*testStore)) {
		s := newTestStore(t)
		s.tradeOnDay(0)
		sales := newSales("a", 40, oneDay+9*time.Hour)
		sales[0].Currency = "sek"
		s.advanceTo(oneDay + 9*time.Hour)
		s.send(sales[0])
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.advanceTo(oneDay + 11*time.Hour)
		s.requireUnverifiedDays("") // The flag would give the hour of that basket.
		s.send(sales[1:]...)
		s.advanceTo(2 * oneDay)
		rebuild(s)
		s.closeWithRecordedCounts(0, 1)
		s.advanceTo(3 * oneDay)
		s.closeWithRecordedCounts(2, 2)
		for _, currency := range []string{"", "EUR", "SEK"} {
			s.setCurrency(currency)
			status := s.GetStatus()
			if isNamed := currency == "SEK"; s.isFlagged(1) == isNamed || (len(status.Unverifiable) == 0) != isNamed {
				t.Errorf("with the chain's currency %q, the status is %+v", currency, status)
			}
		}
	})
}
