package importer

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// maxIntegerDigits keeps sums of amounts far from overflow.
	maxIntegerDigits  = 11
	maxFractionDigits = 20
	// A fraction of over maxExactDigits has been computed in floating point, and is rounded to that many digits.
	maxExactDigits = 8
	// residualDigits is the precision of the residual of roundToMinorUnits, and residualScale is 10 to that power.
	residualDigits, residualScale = 4, 10_000
)

var (
	// groupedPattern matches digits in groups of three, or of two before the last as in India.
	groupedPattern = regexp.MustCompile(`^[1-9]\d{0,2}(?:[.,'’\p{Zs}]\d{2,3})*[.,'’\p{Zs}]\d{3}$`)
	// abbreviationPattern captures a currency mark that is written with a point, as in Rs.250.
	abbreviationPattern = regexp.MustCompile(`^([^\d.,]*(?:Rs|Rp|kr))\.`)
	// ambiguousPattern matches a number whose one separator can be a decimal or a thousands separator.
	ambiguousPattern = regexp.MustCompile(`^(?:\D*\pL\.)?[^\d.,]*[1-9]\d{0,2}[.,]\d{3}[^\d.,]*$`)
)

// decimal is an exact number.
type decimal struct {
	isNegative bool
	integer    int64
	fraction   string // The digits after the separator, without trailing zeros.
	currency   string // A value of currencyMarks, or "".
}

// parseDecimal reads numbers such as 3.49, $1,234.50, (3.49), 3.49-, '-3.49 and 1.234,50 €.
func parseDecimal(text, separator string) (decimal, error) {
	if number, isPlain := parsePlainDecimal(text, separator[0]); isPlain {
		return number, nil
	}
	digits, number, isValid := cutAffixes(text)
	if !isValid {
		return decimal{}, fmt.Errorf("%.40q is not a number", text)
	}
	integer, fraction, _ := strings.Cut(digits, separator)
	if !isDigits(integer) && groupedPattern.MatchString(integer) {
		integer = strings.Join(strings.FieldsFunc(integer, isNotDigit), "")
	}
	if integer == "" && fraction == "" || !isDigits(integer) || !isDigits(fraction) {
		return decimal{}, fmt.Errorf("%.40q is not a number with decimal_separator %q", text, separator)
	}
	integer, fraction = strings.TrimLeft(integer, "0"), strings.TrimRight(fraction, "0")
	if len(integer) > maxIntegerDigits || len(fraction) > maxFractionDigits {
		return decimal{}, fmt.Errorf("%.40q has more than %d digits or %d decimals",
			text, maxIntegerDigits, maxFractionDigits)
	}
	if len(fraction) > maxExactDigits {
		exact, _ := new(big.Rat).SetString("0" + integer + "." + fraction)
		integer, fraction, _ = strings.Cut(exact.FloatString(maxExactDigits), ".")
	}
	number.fraction = strings.TrimRight(fraction, "0")
	for _, digit := range integer {
		number.integer = number.integer*10 + int64(digit-'0')
	}
	return number, nil
}

// parsePlainDecimal is the fast path of parseDecimal, for short numbers such as 3, -3.49 and $3.49.
func parsePlainDecimal(text string, separator byte) (number decimal, isPlain bool) {
	text, number.isNegative = strings.CutPrefix(text, "-")
	if strings.HasPrefix(text, "$") {
		text, number.currency = text[1:], "$"
	}
	if text == "" || len(text) > maxExactDigits {
		return number, false
	}
	for index := range len(text) {
		if text[index] == separator && index > 0 {
			number.fraction = strings.TrimRight(text[index+1:], "0")
			return number, isDigits(number.fraction)
		}
		if isNotDigit(rune(text[index])) {
			return number, false
		}
		number.integer = number.integer*10 + int64(text[index]-'0')
	}
	return number, true
}

// cutAffixes removes the signs, parentheses and currency mark around a number, and returns them as a decimal without
// digits. It also removes the apostrophe or ="" with which exporters keep a spreadsheet from reading a formula.
func cutAffixes(text string) (digits string, affixes decimal, isValid bool) {
	if quoted, isQuoted := strings.CutPrefix(text, `="`); isQuoted {
		text = strings.TrimSuffix(quoted, `"`)
	}
	text = abbreviationPattern.ReplaceAllString(strings.TrimPrefix(text, "'"), "$1")
	start := strings.IndexFunc(text, func(character rune) bool {
		return !isNotDigit(character) || character == '.' || character == ','
	})
	end := strings.LastIndexFunc(text, func(character rune) bool { return !isNotDigit(character) }) + 1
	// After another mark of letters, a separator can end the mark or begin the number.
	if last, _ := utf8.DecodeLastRuneInString(text[:max(start, 0)]); end == 0 ||
		unicode.IsLetter(last) && isNotDigit(rune(text[start])) {
		return "", affixes, false
	}
	signs, mark := make([]byte, 0, 8), make([]byte, 0, 16)
	for _, character := range text[:start] + "|" + text[end:] {
		if strings.ContainsRune("+-−().|", character) {
			signs = utf8.AppendRune(signs, character)
		} else if !unicode.IsSpace(character) {
			mark = utf8.AppendRune(mark, character)
		}
	}
	affixes.currency, isValid = findCurrency(mark)
	switch string(signs) {
	case "|", "+|", "|.":
	case "-|", "−|", "|-", "(|)":
		affixes.isNegative = true
	default:
		isValid = false
	}
	return text[start:end], affixes, isValid
}

func isNotDigit(character rune) bool { return character < '0' || character > '9' }

func isDigits(text string) bool { return !strings.ContainsFunc(text, isNotDigit) }

func getMagnitude(value int64) int64 { return max(value, -value) }

func getSign(value int64) int64 { return int64(cmp.Compare(value, 0)) }

func (d decimal) applySign(magnitude int64) int64 {
	if d.isNegative {
		return -magnitude
	}
	return magnitude
}

// toMinorUnits returns false if the conversion would round.
func (d decimal) toMinorUnits(decimalCount int) (int64, bool) {
	amount := d.integer
	for index := range decimalCount {
		amount *= 10
		if index < len(d.fraction) {
			amount += int64(d.fraction[index] - '0')
		}
	}
	return d.applySign(amount), len(d.fraction) <= decimalCount
}

// roundToMinorUnits rounds halves away from zero. The magnitude exceeds that of the result by residual/residualScale.
func (d decimal) roundToMinorUnits(decimalCount int) (amount, residual int64) {
	scaled, _ := d.toMinorUnits(decimalCount + residualDigits)
	amount = roundResidual(getMagnitude(scaled))
	return d.applySign(amount), getMagnitude(scaled) - amount*residualScale
}

// roundResidual divides by residualScale, and rounds halves away from zero.
func roundResidual(scaled int64) int64 {
	return (scaled + getSign(scaled)*residualScale/2) / residualScale
}

// toUnits returns the units of a quantity. A weighed item, which a fraction implies, is one unit.
func (d decimal) toUnits(isWeighed bool) int64 {
	if d.fraction != "" || isWeighed && d.integer != 0 {
		return d.applySign(1)
	}
	return d.applySign(d.integer)
}

// multiplyRounded returns price times quantity in minor units, with halves rounded away from zero.
func multiplyRounded(price, quantity decimal, decimalCount int) (int64, error) {
	priceCents, isExact := price.toMinorUnits(decimalCount)
	if isExact && quantity.fraction == "" && max(getMagnitude(priceCents), quantity.integer) < 1<<22 {
		return priceCents * quantity.toUnits(false), nil
	}
	product, _ := new(big.Rat).SetString(fmt.Sprintf("%d.%s0e%d", price.integer, price.fraction, decimalCount))
	factor, _ := new(big.Rat).SetString(fmt.Sprintf("%d.%s0", quantity.integer, quantity.fraction))
	digits := product.Mul(product, factor).FloatString(0)
	if len(digits) > maxIntegerDigits+decimalCount {
		return 0, fmt.Errorf("the unit price times the quantity has more than %d digits", maxIntegerDigits)
	}
	amount, err := strconv.ParseInt(digits, 10, 64)
	return price.applySign(quantity.applySign(amount)), err
}

// parseAmount returns an amount with a decimal point in minor units. It fails if that would round.
func parseAmount(text string, decimalCount int) (int64, error) {
	number, err := parseDecimal(text, ".")
	if err != nil {
		return 0, fmt.Errorf("amount %w", err)
	}
	return number.toExactAmount(text, decimalCount)
}

// toExactAmount is toMinorUnits with an error that quotes text.
func (d decimal) toExactAmount(text string, decimalCount int) (int64, error) {
	amount, isExact := d.toMinorUnits(decimalCount)
	if !isExact {
		return 0, fmt.Errorf("amount %.40q has more than %d decimals; check decimal_separator and the chain's "+
			"currency_decimals", text, decimalCount)
	}
	return amount, nil
}

// isAmbiguousNumber reports whether text matches ambiguousPattern, which is too slow to try on every amount.
func isAmbiguousNumber(text string) bool {
	return len(text)-strings.LastIndexAny(text, ".,") > len("000") && ambiguousPattern.MatchString(text)
}

// inferSeparator returns the decimal separator that text proves, or "".
func inferSeparator(text string) string {
	_, pointError := parseDecimal(text, ".")
	_, commaError := parseDecimal(text, ",")
	switch {
	case pointError == nil && commaError != nil:
		return "."
	case pointError != nil && commaError == nil:
		return ","
	}
	return ""
}
