package gateway

import (
	"fmt"
	"testing"
	"time"
)

// closeRemotely returns the reply to a holder of the tills' token.
func (s *testStore) closeRemotely(dayOffset int, totals ControlTotals) DayClose {
	s.t.Helper()
	result, err := s.CloseDay(getTestDay(dayOffset), totals, CloseOptions{})
	s.requireNoError(err)
	return result
}

// The caller keeps its guess, and moves the recorded total toward it by one cent at a time.
func TestRemoteCallerCannotWalkTheRecordedTotalToItsGuess(t *testing.T) {
	const stepCount = 10
	guess := ControlTotals{SalesCents: new(int64(3100 + stepCount))}
	for name, causeRelease := range map[string]func(s *testStore, step int){
		"repeat":        func(*testStore, int) {},
		"another close": func(s *testStore, step int) { s.closeRemotely(-1-step, ControlTotals{Footfall: new(int64(0))}) },
		"settle": func(s *testStore, _ int) {
			_, err := s.SettleRemotely()
			s.requireNoError(err)
		},
	} {
		s := newStoreWithLateBasket(t, oneDay+7*time.Hour+10*time.Minute)
		s.closeRemotely(0, guess)
		for step := range stepCount {
			cent := newSale(fmt.Sprint("cent-", step), 10*time.Hour, 1)
			cent.Shopper = ""
			s.send(cent)
			causeRelease(s, step)
			if !s.closeRemotely(0, guess).HasMismatch {
				t.Errorf("%s: step %d has shown the withheld total", name, step)
			}
		}
		s.advanceTo(oneDay + 8*time.Hour + 10*time.Minute)
		if s.closeRemotely(0, guess).HasMismatch {
			t.Errorf("%s: the hourly release has not ended the mismatch", name)
		}
	}
}

func TestEveryRemoteRepeatOfAMismatchListsItsField(t *testing.T) {
	s := newStoreWithLateBasket(t, oneDay+7*time.Hour)
	for repeat := range 8 {
		reply := s.closeRemotely(0, ControlTotals{SalesCents: new(int64(99_999))})
		if fields := fmt.Sprint(reply.DifferingFields); fields != "[sales_cents]" {
			t.Errorf("repeat %d has the differing fields %s, expected sales_cents", repeat, fields)
		}
	}
}

func TestRemoteRepeatComparesAgainAfterAResend(t *testing.T) {
	s, totals := newStoreWithLateBasket(t, oneDay+7*time.Hour), ControlTotals{SalesCents: new(int64(3200))}
	first := s.closeRemotely(0, totals)
	s.send(newSale("missing", 10*time.Hour, 100))
	if second := s.closeRemotely(0, totals); !first.HasMismatch || second.HasMismatch {
		t.Errorf("the replies are %+v and %+v, expected a mismatch and then none", first, second)
	}
}

func TestRemoteCloseOfAClosedDayDoesNotTimeALateSale(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(10 * time.Hour)
	s.send(newSales("a", 30, 10*time.Hour)...)
	s.advanceTo(oneDay + 7*time.Hour + 10*time.Minute)
	before := s.closeRemotely(0, ControlTotals{})
	s.send(newSales("late", 1, 10*time.Hour)...)
	if after := s.closeRemotely(0, ControlTotals{}); after.Version != before.Version {
		t.Errorf("the version went from %d to %d", before.Version, after.Version)
	}
}
