package check

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// side selects the store-hours that a sum covers. The zero value covers everything released in the range.
type side struct {
	// compareDays, unless 0, keeps only the hours that are known both on a day and that many days earlier.
	compareDays int
	// isPrevious sums the earlier day of each pair.
	isPrevious bool
	// isLikeForLike keeps only the pairs in which the store sold on both days.
	isLikeForLike bool
}

// getSourceDay returns the day whose cells count under day.
func (s side) getSourceDay(day cell.Day) cell.Day {
	if s.isPrevious {
		return day - cell.Day(s.compareDays)
	}
	return day
}

// countHours returns how many hours of the source day count under day. hoursPerDay includes the whole-day cells.
func (o *Oracle) countHours(s side, selected storeVersion, day cell.Day) int {
	hourCount := o.model.CountReleasedHours(selected.store, s.getSourceDay(day), selected.version)
	if s.compareDays == 0 || hourCount == 0 {
		return hourCount
	}
	profile := &o.model.Profiles[selected.store]
	for _, pairedDay := range [...]cell.Day{day, day - cell.Day(s.compareDays)} {
		// A day with the reason NO_TRANSACTIONS has no sales, and counts in the total comparison.
		isLeftOut := profile.GetGapReason(pairedDay) == wire.Gap_REJECTED_TRANSACTIONS ||
			slices.Contains(profile.PostedLateDays, pairedDay) || slices.Contains(profile.PostedLateDays, pairedDay-1)
		switch {
		case s.isLikeForLike && !o.hasSales(selected, pairedDay):
			return 0
		case !profile.IsTradingDay(pairedDay):
		case pairedDay < o.model.GetFirstDay() || isLeftOut:
			return 0
		default:
			hourCount = min(hourCount, o.model.CountClosedHours(selected.store, pairedDay, selected.version))
		}
	}
	return hourCount
}

func (o *Oracle) hasSales(selected storeVersion, day cell.Day) bool {
	template := o.model.Templates[o.model.GetStoreDay(selected.store, day).Templates[0]]
	return len(template.ListReleased(o.model.CountReleasedHours(selected.store, day, selected.version))) > 0
}
