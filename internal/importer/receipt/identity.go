package receipt

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/receiptid"
)

// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps.
const spreadsheetDigitCount = 15

// roundedPattern matches an id that Excel has rounded. R and Python write a lowercase e, and only if it is exact.
var roundedPattern = regexp.MustCompile(`^\d(?:[.,]\d+)?E\+\d+$`)

// NewKey returns the key of a receipt whose number is unique only within scope.
func NewKey(scope, lane string, day cell.Day, number string) receiptid.Key {
	key := receiptid.Key{Number: receiptid.NormalizeNumber(number)}
	if scope != mapping.ScopeStore {
		key.Date = day.Time().Format(receiptid.IDDateLayout)
	}
	if scope != mapping.ScopeStore && scope != mapping.ScopeDay {
		key.Lane = receiptid.NormalizeNumber(lane)
	}
	return key
}

func CheckNotRounded(columnName, id string) error {
	if strings.Contains(id, "E+") && roundedPattern.MatchString(id) {
		return fmt.Errorf("column %q has %q, which a spreadsheet has rounded; export it as text", columnName, id)
	}
	return nil
}

// IsPossiblyRounded reports whether a spreadsheet may have replaced the last digits of number with zeros.
func IsPossiblyRounded(number string) bool {
	return len(number) > spreadsheetDigitCount && mapping.IsDigits(number) &&
		strings.Trim(number[spreadsheetDigitCount:], "0") == ""
}

// IsExactLongNumber reports whether number has a digit that a spreadsheet would have replaced with a zero.
func IsExactLongNumber(number string) bool {
	return len(number) > spreadsheetDigitCount && mapping.IsDigits(number) && !IsPossiblyRounded(number)
}

// IsRoundingOf reports whether a spreadsheet may have turned exact into rounded.
func IsRoundingOf(rounded, exact string) bool {
	const prefixLength = spreadsheetDigitCount - 1
	return IsPossiblyRounded(rounded) && len(rounded) == len(exact) && rounded[:prefixLength] == exact[:prefixLength]
}
