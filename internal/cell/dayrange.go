package cell

// DayRange is an inclusive range of business dates. It is empty if Last is before First.
type DayRange struct {
	First Day `json:"from"`
	Last  Day `json:"to"`
}

// Contains reports whether day is in the range.
func (r DayRange) Contains(day Day) bool { return r.First <= day && day <= r.Last }

// Overlaps reports whether both ranges have a date in common.
func (r DayRange) Overlaps(other DayRange) bool {
	return max(r.First, other.First) <= min(r.Last, other.Last)
}

// CountDays returns the number of dates in the range, which is 0 if it is empty.
func (r DayRange) CountDays() int { return max(0, int(r.Last)-int(r.First)+1) }

// Shift returns the range that is dayCount days later.
func (r DayRange) Shift(dayCount Day) DayRange {
	return DayRange{r.First + dayCount, r.Last + dayCount}
}

// GetWeek returns the DaysPerWeek dates from first on.
func GetWeek(first Day) DayRange { return DayRange{first, first + DaysPerWeek - 1} }
