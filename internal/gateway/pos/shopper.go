package pos

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

const (
	// exactDigitCount is how many digits of a number a spreadsheet keeps.
	exactDigitCount = 15
	// maxPlainDigitCount is the length above which a spreadsheet shows a number rounded, in scientific notation.
	maxPlainDigitCount = 11
	// maxNumberBytes is over the length of any number that a spreadsheet formats. It bounds the time of the patterns.
	maxNumberBytes = 64
)

var (
	decimalNumber = regexp.MustCompile(`^\+?(\d+)(?:[.,](\d*))?(?:[eE]\+?(\d{1,3}))?$`)
	groupedNumber = regexp.MustCompile(`^\d{1,3}(?:[.,'’\p{Zs}]\d{2,3})*[.,'’\p{Zs}]\d{3}([.,]00?)?$`)
	// missingValues are what data frames, databases and spreadsheets write for an empty field.
	missingValues = []string{"", "nan", "null", "none", "na", "n/a", "#n/a", "<na>", `\n`}
)

// NormalizeShopper returns one spelling for all those that a spreadsheet or a data frame gives a shopper id: 700,
// 0700, 700.0, 7E+02 and ="700". isExact is false if the id is a missing value, or may be a rounded or ambiguous
// spelling of another id.
func NormalizeShopper(id string) (canonical string, isExact bool) {
	id = trimQuoting(id)
	if !isNegative(id) {
		return normalizeUnsigned(id)
	}
	canonical, isExact = normalizeUnsigned(id[1:])
	return "-" + canonical, isExact
}

func trimQuoting(id string) string {
	isQuoting := func(r rune) bool { return r == '"' || r == '\'' || unicode.IsSpace(r) }
	return strings.TrimFunc(strings.TrimPrefix(strings.TrimSpace(id), `="`), isQuoting)
}

func isNegative(id string) bool { return len(id) > 1 && id[0] == '-' && isDigit(rune(id[1])) }

// FindFormerSpelling returns the text that 0.5.0 hashed for id, if that differs from today's: it left negative numbers
// as they were, and only lowered the case. foldedID is FoldCase(id).
func FindFormerSpelling(id, foldedID string) (former string, hasChanged bool) {
	isWide := func(r rune) bool { return r > unicode.MaxASCII }
	if !isNegative(trimQuoting(id)) && !strings.ContainsFunc(id, isWide) {
		return "", false
	}
	former, _ = normalizeUnsigned(trimQuoting(strings.ToLower(id)))
	current, _ := NormalizeShopper(foldedID)
	return former, former != current
}

func normalizeUnsigned(id string) (canonical string, isExact bool) {
	if id == "" || !isDigit(rune(id[0])) && id[0] != '+' {
		return id, !slices.ContainsFunc(missingValues, func(missing string) bool { return strings.EqualFold(id, missing) })
	}
	if strings.TrimLeftFunc(id, isDigit) == "" {
		return normalizeDigits(id)
	}
	if len(id) > maxNumberBytes {
		return id, true
	}
	if match := groupedNumber.FindStringSubmatch(id); match != nil {
		groups := strings.FieldsFunc(strings.TrimSuffix(id, match[1]), func(r rune) bool { return !isDigit(r) })
		canonical, isExact = normalizeDigits(strings.Join(groups, ""))
		isAmbiguous := len(groups) == 2 && groups[1] == "000" // 7.000 is 7 or 7000.
		return canonical, isExact && !isAmbiguous
	}
	match := decimalNumber.FindStringSubmatch(id)
	if match == nil {
		return id, true
	}
	whole, fraction := match[1], strings.TrimRight(match[2], "0")
	exponent, _ := strconv.Atoi(match[3]) // It is 0 if absent.
	if len(fraction) > exponent {
		return strings.TrimLeft(whole+fraction[:exponent], "0") + "." + fraction[exponent:], true
	}
	paddingCount := exponent - len(fraction)
	canonical, _ = normalizeDigits(whole + fraction + strings.Repeat("0", paddingCount))
	isRounded := len(canonical) > exactDigitCount || paddingCount > 0 && len(canonical) > maxPlainDigitCount
	return canonical, !isRounded
}

// normalizeDigits removes leading zeros. A spreadsheet replaces the digits after the 15th with zeros.
func normalizeDigits(digits string) (canonical string, isExact bool) {
	canonical = strings.TrimLeft(digits, "0")
	return canonical, len(canonical) <= exactDigitCount || strings.Trim(canonical[exactDigitCount:], "0") != ""
}

func isDigit(r rune) bool { return '0' <= r && r <= '9' }

// FoldCase returns one spelling for all letter cases of id. Two people whose ids differ only in case then count as one,
// which can only fold more. A capital can have two small forms, as sigma has.
func FoldCase(id string) string {
	return strings.Map(func(r rune) rune { return unicode.ToLower(unicode.ToUpper(r)) }, id)
}
