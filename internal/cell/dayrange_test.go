package cell

import "testing"

func TestCountDaysIsInclusiveAndNeverNegative(t *testing.T) {
	for days, expected := range map[DayRange]int{{5, 5}: 1, {5, 11}: 7, {5, 4}: 0, {MaxDay, 0}: 0} {
		if count := days.CountDays(); count != expected {
			t.Errorf("%v has %d days, expected %d", days, count, expected)
		}
	}
}
