package privacy_test

import (
	"testing"

	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// The other lines of the folded cell sum to 1,800 cents, so a coupon of 600 is half of what is released.
func TestNegativePartSetsACaveatOnlyBeyondTheLimit(t *testing.T) {
	for couponCents, isExpected := range map[int64]bool{-1: false, -600: false, -601: true, -1800: true} {
		s := newTestStore(t)
		s.addSales(9, "7 10:00", "d0c1")
		s.addSales(9, "7 10:00", "d0c2")
		s.buffer.AddSale(s.buildLine("7 10:00", couponCents))
		release := s.runBuffer(privacy.RunOptions{Now: s.parseTime("8 06:05")})
		for _, kind := range []wire.Caveat_Kind{wire.Caveat_NEGATIVE_HOURLY_CATEGORY, wire.Caveat_NEGATIVE_DAILY_CATEGORY} {
			if actual := hasCaveat(release, kind, 7); actual != isExpected {
				t.Errorf("with a coupon of %d cents, caveat %v is %t, expected %t", couponCents, kind, actual, isExpected)
			}
		}
	}
}

// Each daily rest hides its coupon. The weekly rest lacks the sales of d0c1, and cannot.
func TestWeeklyRestHasItsOwnLimit(t *testing.T) {
	s := newTestStore(t)
	for _, day := range []string{"7", "8"} {
		s.advanceClock(day + " 10:00")
		s.addSales(9, day+" 10:00", "d0c1", "d1c0")
		s.addSales(5, day+" 10:00", "d0c2", "d1c0")
		s.buffer.AddSale(s.buildLine(day+" 10:00", -400))
	}
	for index, now := range []string{"9 06:05", "11 06:05"} {
		release, isExpected := s.runBuffer(privacy.RunOptions{Now: s.parseTime(now)}), index == 1
		if len(release.Caveats) != index || hasCaveat(release, wire.Caveat_NEGATIVE_DAILY_CATEGORY, 4) != isExpected {
			t.Errorf("the run at %s has the caveats %v, expected one of the week: %t", now, release.Caveats, isExpected)
		}
	}
}
