package crdt

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// maxSummaryBytes fits a summary that names every date. It also bounds the fields of later releases, which are kept.
const maxSummaryBytes = 1 << 20

// CheckSummaryLimits bounds what a new summary makes every replica keep and expand. It is apart from CheckShape, which
// must accept whatever an earlier release has saved. Errors wrap ErrInvalid.
func CheckSummaryLimits(summary *wire.Summary) error {
	if size := proto.Size(summary); size > maxSummaryBytes {
		return fmt.Errorf("%w: summary has %d bytes; the limit is %d", ErrInvalid, size, maxSummaryBytes)
	}
	posted, overdue := summary.GetPostedLate(), summary.GetOverdueDays()
	bitmapBytes := max(1, len(posted.GetDays()), len(posted.GetCrossedDayEnds()), len(posted.GetMinorDays()))
	lastByteDay := posted.GetFirstDay() + 8*int32(bitmapBytes-1)
	isInvalidDay := func(day int32) bool { return day < 0 || cell.Day(day) > cell.MaxDay }
	isInvalidTime := func(seconds int64) bool { return seconds < 0 || seconds > (cell.MaxDay+2).Time().Unix() }
	bounds := []int32{posted.GetFirstDay(), lastByteDay, overdue.GetFirst(), overdue.GetLast()}
	if slices.ContainsFunc(bounds, isInvalidDay) || slices.ContainsFunc(posted.GetAwaitingDays(), isInvalidDay) ||
		slices.ContainsFunc(summary.GetReservedHours(), isInvalidTime) {
		return fmt.Errorf("%w: posted_late, overdue_days or reserved_hours has a date outside %s to %s",
			ErrInvalid, cell.Day(0), cell.MaxDay)
	}
	previousLast := int32(-1)
	for _, days := range summary.GetSilentClosures() {
		if isInvalidRange(days) || days.First <= previousLast {
			return fmt.Errorf("%w: silent_closures has an invalid or unordered range {%v}", ErrInvalid, days)
		}
		previousLast = days.Last
	}
	return nil
}
