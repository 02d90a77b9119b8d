package importer

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps.
const spreadsheetDigitCount = 15

// These are the layouts of receiptKey.date and receiptKey.timeOfDay.
const idDateLayout, timeOfDayLayout = "20060102", "T150405"

// splitMark follows the id of a receipt such as 105/2, which a gateway would otherwise take for a part of 105.
const splitMark = "~"

// respellingCharacters holds a character of each spelling of a number other than its plain digits.
const respellingCharacters = `.,'"+` + splitMark

var (
	// roundedPattern matches an id that Excel has rounded. R and Python write a lowercase e, and only if it is exact.
	roundedPattern = regexp.MustCompile(`^\d(?:[.,]\d+)?E\+\d+$`)
	exactPattern   = regexp.MustCompile(`^\d(?:\.\d+)?e\+\d\d$`)
	// integerPattern captures the digits of 1001.0, 1,001, '1001 and ="1001".
	integerPattern = regexp.MustCompile(`^(?:'|=")?(\d+|\d{1,3}(?:,\d{3})+)(?:[.,]00?)?"?$`)
	// idPattern captures the lane, date, time of day and number of an id that formatID wrote with a date.
	idPattern = regexp.MustCompile(`^(?:(.+?)-)??((?:19|20|21)\d\d[01]\d[0-3]\d)(T\d{6})?-(.+)$`)
)

// receiptKey holds the fields of a transaction id. A field outside the mapping's receipt_scope is empty.
type receiptKey struct{ lane, date, timeOfDay, number string }

// newReceiptKey returns the key of a receipt whose number is unique only within scope.
func newReceiptKey(scope, lane string, day cell.Day, number string) receiptKey {
	key := receiptKey{number: normalizeNumber(number)}
	if scope != scopeStore {
		key.date = day.Time().Format(idDateLayout)
	}
	if scope != scopeStore && scope != scopeDay {
		key.lane = normalizeNumber(lane)
	}
	return key
}

func (k receiptKey) formatID() string {
	switch {
	case k.date == "":
		return strings.Clone(k.number)
	case k.lane == "":
		return k.date + k.timeOfDay + "-" + k.number
	}
	return k.lane + "-" + k.date + k.timeOfDay + "-" + k.number
}

// getDay returns the key's date, or false if it has none.
func (k receiptKey) getDay() (cell.Day, bool) {
	date, err := time.Parse(idDateLayout, k.date)
	return cell.GetDay(date), err == nil
}

// parseID is the inverse of formatID. It normalizes an id that was recorded in another spelling.
func parseID(id string) receiptKey {
	if base, isMarked := strings.CutSuffix(id, splitMark); isMarked && getBaseID(base) != "" {
		id = base
	}
	match := idPattern.FindStringSubmatch(id)
	if match == nil {
		return receiptKey{number: normalizeNumber(id)}
	}
	return receiptKey{normalizeNumber(match[1]), match[2], match[3], normalizeNumber(match[4])}
}

// formatPartID returns the id of a receipt's transaction: ID, ID/2, ID/3 and so on.
func formatPartID(receiptID string, index int) string {
	if index == 0 {
		return receiptID
	}
	return receiptID + "/" + strconv.Itoa(index+1)
}

// getBaseID returns the receipt of which id can be a later part, or "".
func getBaseID(id string) string {
	index := strings.LastIndexByte(id, '/')
	if index < 0 || !isDigits(id[index+1:]) {
		return ""
	}
	return id[:index]
}

// normalizeNumber gives one spelling to a decimal id, which spreadsheets and data frames treat as a number.
func normalizeNumber(id string) string {
	if digits := strings.TrimSuffix(id, ".0"); digits != "" && isDigits(digits) {
		id = digits // The common spellings need no regular expression.
	} else if strings.ContainsAny(id, respellingCharacters) {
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

func checkNotRounded(columnName, id string) error {
	if strings.Contains(id, "E+") && roundedPattern.MatchString(id) {
		return fmt.Errorf("column %q has %q, which a spreadsheet has rounded; export it as text", columnName, id)
	}
	return nil
}

// isPossiblyRounded reports whether a spreadsheet may have replaced the last digits of number with zeros.
func isPossiblyRounded(number string) bool {
	return len(number) > spreadsheetDigitCount && isDigits(number) &&
		strings.Trim(number[spreadsheetDigitCount:], "0") == ""
}

// isExactLongNumber reports whether number has a digit that a spreadsheet would have replaced with a zero.
func isExactLongNumber(number string) bool {
	return len(number) > spreadsheetDigitCount && isDigits(number) && !isPossiblyRounded(number)
}

// canBeSameLane compares the lanes of two keys, either of which may be outside its receipt_scope.
func canBeSameLane(a, b string) bool { return a == b || a == "" || b == "" }

// canBeSameID compares two ids in the fields that both of their receipt_scopes have.
func canBeSameID(a, b string) bool {
	x, y := parseID(a), parseID(b)
	return x.number == y.number && canBeSameLane(x.lane, y.lane) && (x.date == y.date || x.date == "" || y.date == "")
}

// isRoundingOf reports whether a spreadsheet may have turned exact into rounded.
func isRoundingOf(rounded, exact string) bool {
	const prefixLength = spreadsheetDigitCount - 1
	return isPossiblyRounded(rounded) && len(rounded) == len(exact) && rounded[:prefixLength] == exact[:prefixLength]
}
