package check

import (
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// comparisonOperand selects the store-hours that a sum covers. The zero value covers everything released in the range.
type comparisonOperand struct {
	// compareDays, unless 0, keeps only the hours that are known both on a day and that many days earlier.
	compareDays int
	// isPrevious sums the earlier day of each pair.
	isPrevious bool
	// isLikeForLike keeps only the pairs in which the store sold on both days.
	isLikeForLike bool
}

// getSourceDay returns the day whose cells count under day.
func (s comparisonOperand) getSourceDay(day cell.Day) cell.Day {
	if s.isPrevious {
		return day - cell.Day(s.compareDays)
	}
	return day
}

// selectHours returns the source day of day, and how many of its hours count at the chain time now. hoursPerDay
// includes the whole-day cells.
func (s comparisonOperand) selectHours(
	store *timeline,
	day cell.Day,
	now time.Time,
) (source *storeDay, hourCount uint8) {
	current := store.getDay(day)
	if s.compareDays == 0 {
		return current, current.releasedHours
	}
	previousDay := day - cell.Day(s.compareDays)
	previous := store.getDay(previousDay)
	if s.isLikeForLike && (!current.hasSales || !previous.hasSales) {
		return current, 0
	}
	source = current
	if s.isPrevious {
		source = previous
	}
	return source, min(source.releasedHours, store.countKnownHours(day, now), store.countKnownHours(previousDay, now))
}
