package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"
)

// currencyMarks maps each mark that an amount can have to its ISO 4217 code, as for CAD, CA$ and $CAD, or to itself if
// it is a symbol that several currencies can share, such as $ or kr.
var currencyMarks = sync.OnceValue(func() map[string]string {
	marks := map[string]string{"US": "USD", "C$": "CAD", "S$": "SGD"}
	for units := currency.Query(); units.Next(); {
		code := units.Unit().String()
		symbol := getCurrencySymbol(code)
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

// parseCurrency returns the currency that a field names. A name that is not in currencyMarks stands for itself.
func parseCurrency(field string) string {
	if field == "" {
		return ""
	}
	if known, isKnown := currencyMarks()[field]; isKnown {
		return known
	}
	return strings.ToUpper(normalizeName(field))
}

// isCurrencySymbol excludes the cent sign, which marks minor units.
func isCurrencySymbol(character rune) bool {
	return unicode.Is(unicode.Sc, character) && character != '¢'
}

// getCurrencySymbol returns the symbol of an ISO 4217 code, and any other mark unchanged.
func getCurrencySymbol(mark string) string {
	unit, err := currency.ParseISO(mark)
	if err != nil {
		return mark
	}
	return fmt.Sprint(currency.NarrowSymbol(unit))
}

// canBeSameCurrency compares two values of currencyMarks.
func canBeSameCurrency(a, b string) bool {
	return a == b || getCurrencySymbol(a) == b || getCurrencySymbol(b) == a
}

// checkCurrency notes that a receipt has the currency mark, and fails if the import has another currency.
func (s *source) checkCurrency(mark string) error {
	if mark == "" {
		return nil
	}
	isAllowed, isNoted := s.currencies[mark]
	if !isNoted {
		isAllowed = s.currency == "" || canBeSameCurrency(mark, s.currency)
		s.currencies[strings.Clone(mark)] = isAllowed
	}
	if !isAllowed {
		return fmt.Errorf("the amount is in %.20s, and the import's currency is %s", mark, s.currency)
	}
	return nil
}

// checkChainCurrency fails if the mapping or an export names a currency and the chain file does not. An import sees one
// store, so nothing then shows that the other stores' amounts can be added to its own.
func (i *Import) checkChainCurrency() error {
	mark := i.currency
	for _, s := range i.sources {
		mark = cmp.Or(mark, cmp.Or(slices.Sorted(maps.Keys(s.currencies))...))
	}
	if mark == "" || i.catalog.Currency != "" {
		return nil
	}
	return fmt.Errorf("the amounts are in %.20s and the chain file names no currency, so their days cannot be verified; "+
		"add a line such as currency: USD to the chain file, and run storesum cluster apply", mark)
}

// checkOneCurrency refuses an import whose receipts are in several currencies, since they cannot be summed.
func checkOneCurrency(sources []*source) error {
	paths := map[string]string{}
	for _, s := range sources {
		for mark, isAllowed := range s.currencies {
			if isAllowed {
				paths[mark] = s.path
			}
		}
	}
	marks := slices.Sorted(maps.Keys(paths))
	for index, mark := range marks {
		for _, other := range marks[:index] {
			if !canBeSameCurrency(mark, other) {
				return fmt.Errorf("%s has amounts in %.20s, and %s in %.20s; convert them, or set currency in the "+
					"mapping to reject the receipts in other currencies", paths[other], other, paths[mark], mark)
			}
		}
	}
	return nil
}
