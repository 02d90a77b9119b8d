package chain

import "golang.org/x/text/currency"

// GetUsualDecimals returns the decimals that CLDR gives an ISO 4217 code, or DefaultCurrencyDecimals for other text.
// CLDR differs from 2 wherever ISO 4217 does for a national currency, and also where the minor unit is out of use.
func GetUsualDecimals(code string) int {
	unit, err := currency.ParseISO(code)
	if err != nil {
		return DefaultCurrencyDecimals
	}
	decimalCount, _ := currency.Standard.Rounding(unit)
	return decimalCount
}
