package chain

import (
	"fmt"

	"golang.org/x/text/currency"
)

// GetCurrencySymbol returns the symbol of an ISO 4217 code, and any other mark unchanged.
func GetCurrencySymbol(mark string) string {
	unit, err := currency.ParseISO(mark)
	if err != nil {
		return mark
	}
	return fmt.Sprint(currency.NarrowSymbol(unit))
}

// CanBeSameCurrency compares two ISO 4217 codes or symbols.
func CanBeSameCurrency(a, b string) bool {
	return a == b || GetCurrencySymbol(a) == b || GetCurrencySymbol(b) == a
}
