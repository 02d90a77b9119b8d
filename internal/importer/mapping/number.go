package mapping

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
	// A fraction of over MaxExactDigits has been computed in floating point, and is rounded to that many digits.
	MaxExactDigits = 8
	// residualDigits is the precision of the residual of RoundToMinorUnits, and residualScale is 10 to that power.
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

// Decimal is an exact number.
type Decimal struct {
	IsNegative bool
	Integer    int64
	Fraction   string // The digits after the separator, without trailing zeros.
	Currency   string // A value of currencyMarks, or "".
}

// ParseDecimal reads numbers such as 3.49, $1,234.50, (3.49), 3.49-, '-3.49 and 1.234,50 €.
func ParseDecimal(text, separator string) (Decimal, error) {
	if number, isPlain := parsePlainDecimal(text, separator[0]); isPlain {
		return number, nil
	}
	digits, number, isValid := cutAffixes(text)
	if !isValid {
		return Decimal{}, fmt.Errorf("%.40q is not a number", text)
	}
	integer, fraction, _ := strings.Cut(digits, separator)
	if !IsDigits(integer) && groupedPattern.MatchString(integer) {
		integer = strings.Join(strings.FieldsFunc(integer, isNotDigit), "")
	}
	if integer == "" && fraction == "" || !IsDigits(integer) || !IsDigits(fraction) {
		return Decimal{}, fmt.Errorf("%.40q is not a number with decimal_separator %q", text, separator)
	}
	integer, fraction = strings.TrimLeft(integer, "0"), strings.TrimRight(fraction, "0")
	if len(integer) > maxIntegerDigits || len(fraction) > maxFractionDigits {
		return Decimal{}, fmt.Errorf("%.40q has more than %d digits or %d decimals",
			text, maxIntegerDigits, maxFractionDigits)
	}
	if len(fraction) > MaxExactDigits {
		exact, _ := new(big.Rat).SetString("0" + integer + "." + fraction)
		integer, fraction, _ = strings.Cut(exact.FloatString(MaxExactDigits), ".")
	}
	number.Fraction = strings.TrimRight(fraction, "0")
	for _, digit := range integer {
		number.Integer = number.Integer*10 + int64(digit-'0')
	}
	return number, nil
}

// exponentPattern captures the mantissa's decimals and the exponent of a number such as 1.25E+01.
var exponentPattern = regexp.MustCompile(`^[-+]?\d(?:[.,](\d{1,30}))?[Ee]([-+]?0?\d\d?)$`)

// ExpandExponent returns a number with an exponent as one with a decimal point, and any other text as "". It fails
// unless the mantissa reaches to decimalCount decimals, since a spreadsheet drops the digits that it does not show.
func ExpandExponent(text string, decimalCount int) (string, error) {
	if !strings.ContainsAny(text, "Ee") {
		return "", nil
	}
	match := exponentPattern.FindStringSubmatch(text)
	if match == nil {
		return "", nil
	}
	exponent, _ := strconv.Atoi(match[2])
	exact, _ := new(big.Rat).SetString(strings.Replace(text, ",", ".", 1))
	if exact.Sign() == 0 { // Scientific notation rounds no other number to 0.
		return "0", nil
	} else if len(match[1])-exponent < decimalCount {
		return "", fmt.Errorf("%.40q can have lost digits to its exponent; export the column as plain numbers", text)
	}
	return exact.FloatString(min(len(match[1])-exponent, maxFractionDigits)), nil
}

// parsePlainDecimal is the fast path of ParseDecimal, for short numbers such as 3, -3.49 and $3.49.
func parsePlainDecimal(text string, separator byte) (number Decimal, isPlain bool) {
	text, number.IsNegative = strings.CutPrefix(text, "-")
	if strings.HasPrefix(text, "$") {
		text, number.Currency = text[1:], "$"
	}
	if text == "" || len(text) > MaxExactDigits {
		return number, false
	}
	for index := range len(text) {
		if text[index] == separator && index > 0 {
			number.Fraction = strings.TrimRight(text[index+1:], "0")
			return number, IsDigits(number.Fraction)
		}
		if isNotDigit(rune(text[index])) {
			return number, false
		}
		number.Integer = number.Integer*10 + int64(text[index]-'0')
	}
	return number, true
}

// cutAffixes removes the signs, parentheses and currency mark around a number, and returns them as a decimal without
// digits. It also removes the apostrophe or ="" with which exporters keep a spreadsheet from reading a formula.
func cutAffixes(text string) (digits string, affixes Decimal, isValid bool) {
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
	affixes.Currency, isValid = findCurrency(mark)
	switch string(signs) {
	case "|", "+|", "|.":
	case "-|", "−|", "|-", "(|)":
		affixes.IsNegative = true
	default:
		isValid = false
	}
	return text[start:end], affixes, isValid
}

func isNotDigit(character rune) bool { return character < '0' || character > '9' }

func IsDigits(text string) bool { return !strings.ContainsFunc(text, isNotDigit) }

func GetMagnitude(value int64) int64 { return max(value, -value) }

func GetSign(value int64) int64 { return int64(cmp.Compare(value, 0)) }

func (d Decimal) applySign(magnitude int64) int64 {
	if d.IsNegative {
		return -magnitude
	}
	return magnitude
}

// ToMinorUnits returns false if the conversion would round.
func (d Decimal) ToMinorUnits(decimalCount int) (int64, bool) {
	amount := d.Integer
	for index := range decimalCount {
		amount *= 10
		if index < len(d.Fraction) {
			amount += int64(d.Fraction[index] - '0')
		}
	}
	return d.applySign(amount), len(d.Fraction) <= decimalCount
}

// RoundToMinorUnits rounds halves away from zero. The magnitude exceeds that of the result by residual/residualScale.
func (d Decimal) RoundToMinorUnits(decimalCount int) (amount, residual int64) {
	scaled, _ := d.ToMinorUnits(decimalCount + residualDigits)
	amount = RoundResidual(GetMagnitude(scaled))
	return d.applySign(amount), GetMagnitude(scaled) - amount*residualScale
}

// RoundResidual divides by residualScale, and rounds halves away from zero.
func RoundResidual(scaled int64) int64 {
	return (scaled + GetSign(scaled)*residualScale/2) / residualScale
}

// ToUnits returns the units of a quantity. A weighed item, which a fraction implies, is one unit.
func (d Decimal) ToUnits(isWeighed bool) int64 {
	if d.Fraction != "" || isWeighed && d.Integer != 0 {
		return d.applySign(1)
	}
	return d.applySign(d.Integer)
}

// MultiplyRounded returns price times quantity in minor units, with halves rounded away from zero.
func MultiplyRounded(price, quantity Decimal, decimalCount int) (int64, error) {
	priceCents, isExact := price.ToMinorUnits(decimalCount)
	if isExact && quantity.Fraction == "" && max(GetMagnitude(priceCents), quantity.Integer) < 1<<22 {
		return priceCents * quantity.ToUnits(false), nil
	}
	product, _ := new(big.Rat).SetString(fmt.Sprintf("%d.%s0e%d", price.Integer, price.Fraction, decimalCount))
	factor, _ := new(big.Rat).SetString(fmt.Sprintf("%d.%s0", quantity.Integer, quantity.Fraction))
	digits := product.Mul(product, factor).FloatString(0)
	if len(digits) > maxIntegerDigits+decimalCount {
		return 0, fmt.Errorf("the unit price times the quantity has more than %d digits", maxIntegerDigits)
	}
	amount, err := strconv.ParseInt(digits, 10, 64)
	return price.applySign(quantity.applySign(amount)), err
}

// ParseAmount returns an amount with a decimal point in minor units. It fails if that would round.
func ParseAmount(text string, decimalCount int) (int64, error) {
	number, err := ParseDecimal(text, ".")
	if err != nil {
		return 0, fmt.Errorf("amount %w", err)
	}
	return number.ToExactAmount(text, decimalCount)
}

// ToExactAmount is ToMinorUnits with an error that quotes text.
func (d Decimal) ToExactAmount(text string, decimalCount int) (int64, error) {
	amount, isExact := d.ToMinorUnits(decimalCount)
	if !isExact {
		return 0, fmt.Errorf("amount %.40q has more than %d decimals; check decimal_separator and the chain's "+
			"currency_decimals", text, decimalCount)
	}
	return amount, nil
}

// IsAmbiguousNumber reports whether text matches ambiguousPattern, which is too slow to try on every amount.
func IsAmbiguousNumber(text string) bool {
	return len(text)-strings.LastIndexAny(text, ".,") > len("000") && ambiguousPattern.MatchString(text)
}

// InferSeparator returns the decimal separator that text proves, or "".
func InferSeparator(text string) string {
	_, pointError := ParseDecimal(text, ".")
	_, commaError := ParseDecimal(text, ",")
	switch {
	case pointError == nil && commaError != nil:
		return "."
	case pointError != nil && commaError == nil:
		return ","
	}
	return ""
}
