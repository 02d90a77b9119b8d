package mapping

import (
	"fmt"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"

	"github.com/storesum/storesum/internal/chain"
)

// currencyMarks maps each mark that an amount can have to its ISO 4217 code, as for CAD, CA$ and $CAD, or to itself if
// it is a symbol that several currencies can share, such as $ or kr.
var currencyMarks = sync.OnceValue(func() map[string]string {
	marks := map[string]string{"US": "USD", "C$": "CAD", "S$": "SGD"}
	for units := currency.Query(); units.Next(); {
		code := units.Unit().String()
		symbol := chain.GetCurrencySymbol(code)
		for _, mark := range []string{code, code + symbol, symbol + code, fmt.Sprint(currency.Symbol(units.Unit()))} {
			marks[mark] = code
		}
		if strings.ContainsFunc(symbol, isCurrencySymbol) {
			marks[code[:2]+symbol] = code
		}
		if len(symbol) > 1 || symbol == "$" { // One letter can mean something else, as in 12K.
			marks[symbol] = symbol
		}
	}
	return marks
})

// findCurrency returns the value of mark in currencyMarks. It also accepts no mark, and any other currency symbol.
func findCurrency(mark []byte) (string, bool) {
	if len(mark) == 0 {
		return "", true
	}
	if known, isKnown := currencyMarks()[string(mark)]; isKnown {
		return known, true
	}
	symbol, length := utf8.DecodeRune(mark)
	return string(symbol), length == len(mark) && isCurrencySymbol(symbol)
}

// ParseCurrency returns the currency that a field names. A name that is not in currencyMarks stands for itself.
func ParseCurrency(field string) string {
	if field == "" {
		return ""
	}
	if known, isKnown := currencyMarks()[field]; isKnown {
		return known
	}
	return strings.ToUpper(NormalizeName(field))
}

// isCurrencySymbol excludes the cent sign, which marks minor units.
func isCurrencySymbol(character rune) bool {
	return unicode.Is(unicode.Sc, character) && character != '¢'
}
