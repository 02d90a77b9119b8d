package receiptid

import (
	"math/big"
	"regexp"
	"strings"
)

func isDigits(text string) bool { return strings.Trim(text, "0123456789") == "" }

// NormalizeNumber gives one spelling to a decimal id, which spreadsheets and data frames treat as a number.
func NormalizeNumber(id string) string {
	if digits := strings.TrimSuffix(id, ".0"); digits != "" && isDigits(digits) {
		id = digits // The common spellings need no regular expression.
	} else if strings.ContainsAny(id, RespellingCharacters) {
		if match := integerPattern.FindStringSubmatch(id); match != nil {
			id = strings.ReplaceAll(match[1], ",", "")
		} else if exactPattern.MatchString(id) {
			if value, _ := new(big.Rat).SetString(id); value.IsInt() {
				id = value.RatString()
			}
		}
	}
	if isDigits(id) {
		for len(id) > 1 && id[0] == '0' {
			id = id[1:]
		}
	}
	return id
}

// GetBaseID returns the receipt of which id can be a later part, or "".
func GetBaseID(id string) string {
	index := strings.LastIndexByte(id, '/')
	if index < 0 || !isDigits(id[index+1:]) {
		return ""
	}
	return id[:index]
}

// SplitMark follows the id of a receipt such as 105/2, which a gateway would otherwise take for a part of 105.
const SplitMark = "~"

// RespellingCharacters holds a character of each spelling of a number other than its plain digits.
const RespellingCharacters = `.,'"+` + SplitMark

var (
	// exactPattern matches an id that R or Python has written with an exponent.
	exactPattern = regexp.MustCompile(`^\d(?:\.\d+)?e\+\d\d$`)
	// integerPattern captures the digits of 1001.0, 1,001, '1001 and ="1001".
	integerPattern = regexp.MustCompile(`^(?:'|=")?(\d+|\d{1,3}(?:,\d{3})+)(?:[.,]00?)?"?$`)
)
