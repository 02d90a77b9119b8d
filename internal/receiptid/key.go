// Package receiptid formats, parses and compares the transaction ids that an import or a watcher derives.
package receiptid

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// These are the layouts of Key.date and Key.TimeOfDay.
const IDDateLayout, TimeOfDayLayout = "20060102", "T150405"

// idPattern captures the lane, date, time of day and number of an id that FormatID wrote with a date.
var idPattern = regexp.MustCompile(`^(?:(.+?)-)??((?:19|20|21)\d\d[01]\d[0-3]\d)(T\d{6})?-(.+)$`)

// Key holds the fields of a transaction id. A field outside the mapping's receipt_scope is empty.
type Key struct{ Lane, Date, TimeOfDay, Number string }

func (k Key) FormatID() string {
	switch {
	case k.Date == "":
		return strings.Clone(k.Number)
	case k.Lane == "":
		return k.Date + k.TimeOfDay + "-" + k.Number
	}
	return k.Lane + "-" + k.Date + k.TimeOfDay + "-" + k.Number
}

// GetDay returns the key's date, or false if it has none.
func (k Key) GetDay() (cell.Day, bool) {
	date, err := time.Parse(IDDateLayout, k.Date)
	return cell.GetDay(date), err == nil
}

// ParseID is the inverse of FormatID. It normalizes an id that was recorded in another spelling.
func ParseID(id string) Key {
	if base, isMarked := strings.CutSuffix(id, SplitMark); isMarked && GetBaseID(base) != "" {
		id = base
	}
	match := idPattern.FindStringSubmatch(id)
	if match == nil {
		return Key{Number: NormalizeNumber(id)}
	}
	return Key{NormalizeNumber(match[1]), match[2], match[3], NormalizeNumber(match[4])}
}

// ListHalfIDs returns the ids that the other half of a receipt can have, if id has a calendar date and the receipt's
// rows cross midnight.
func ListHalfIDs(id string) (ids []string) {
	key := ParseID(id)
	if day, hasDay := key.GetDay(); hasDay {
		for _, otherDay := range [...]cell.Day{day - 1, day + 1} {
			key.Date = otherDay.Time().Format(IDDateLayout)
			ids = append(ids, key.FormatID())
		}
	}
	return ids
}

// FormatPartID returns the id of a receipt's transaction: ID, ID/2, ID/3 and so on.
func FormatPartID(receiptID string, index int) string {
	if index == 0 {
		return receiptID
	}
	return receiptID + "/" + strconv.Itoa(index+1)
}

// CanBeSameLane compares the lanes of two keys, either of which may be outside its receipt_scope.
func CanBeSameLane(a, b string) bool { return a == b || a == "" || b == "" }

// CanBeSameID compares two ids in the fields that both of their receipt_scopes have.
func CanBeSameID(a, b string) bool {
	x, y := ParseID(a), ParseID(b)
	return x.Number == y.Number && CanBeSameLane(x.Lane, y.Lane) && (x.Date == y.Date || x.Date == "" || y.Date == "")
}

// CanBeRespelledID reports whether two mappings can have derived a and b from one receipt, given that the times are
// equal. One may have a business date and the other a calendar date, and one may write the lane 1 as POS01.
func CanBeRespelledID(a, b string) bool {
	x, y := ParseID(a), ParseID(b)
	laneNumber := getLaneNumber(x.Lane)
	return x.Number == y.Number &&
		(CanBeSameLane(x.Lane, y.Lane) || laneNumber != "" && laneNumber == getLaneNumber(y.Lane))
}

// getLaneNumber returns the digits that end lane, normalized.
func getLaneNumber(lane string) string {
	return NormalizeNumber(lane[len(strings.TrimRight(lane, "0123456789")):])
}
