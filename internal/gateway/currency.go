package gateway

// Amounts of two currencies must not be added, and no control totals show a currency. So a day whose input names one is
// exact only while the chain file names the same.

import (
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/pos"
)

func (s *importState) addCurrencyDays(currencies []string, days daySet) {
	if s.CurrencyDays == nil {
		s.CurrencyDays = map[string]daySet{}
	}
	for _, currency := range currencies {
		joined := slices.Clone(days)
		joined.addAll(s.CurrencyDays[currency])
		s.CurrencyDays[currency] = joined
	}
}

// notePostedCurrency precedes the verdict on line, since an entry of the rejected list keeps no currency.
func (e *engine) notePostedCurrency(line *pos.Line) {
	if line.Currency == "" || e.catalog.Currency != "" {
		return
	}
	currency, day, known := strings.ToUpper(line.Currency), e.getDay(line.Time.Unix()), e.state.CurrencyDays
	if known[currency] == nil && (len(known) >= maxLoggedCurrencyCount || len(currency) > maxLoggedCurrencyBytes) {
		currency = unloggedCurrency
	}
	if days := (daySet{{First: day, Last: day}}); !known[currency].contains(day) {
		e.state.addCurrencyDays([]string{currency}, days)
		rejectedChanges{CurrencyDays: map[string]daySet{currency: days}}.appendTo(e.log)
	}
}

// listUnconfirmedCurrencyDays returns the days whose amounts may not be added to those of other stores.
func (e *engine) listUnconfirmedCurrencyDays() (days daySet) {
	for currency, named := range e.state.CurrencyDays {
		if e.catalog.Currency == "" || !chain.CanBeSameCurrency(currency, e.catalog.Currency) {
			days.addAll(named)
		}
	}
	return days
}

// listCurrencyFlags returns those of them whose flag may leave.
func (e *engine) listCurrencyFlags() daySet {
	days := e.listUnconfirmedCurrencyDays()
	for day := range days.subtract(daySet{{Last: e.getDay(e.builder.releasedThrough) - 1}}).iterateDays {
		if !e.mayShowTrade(day) {
			days.remove(day, day)
		}
	}
	return days
}
