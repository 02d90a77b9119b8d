package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// listExcessCaveatKinds loses the disk after a first batch of sales, and replays that batch with unreleased. It returns
// the kinds of the day's unconditional caveats once the balance has posted its correction.
func listExcessCaveatKinds(t *testing.T, unreleased []simulate.Transaction) (kinds []wire.Caveat_Kind) {
	s := newTestStore(t)
	journal := newSales("released", 30, 9*time.Hour)
	s.advanceTo(9 * time.Hour)
	s.send(journal...)
	s.advanceTo(32 * time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	journal = append(journal, unreleased...)
	s.send(journal...)
	s.requireVerified(journal)
	s.syncCentral()
	for _, caveat := range s.central.Summary.Caveats {
		if caveat.IsUnconditional && crdt.ToDayRange(caveat).Contains(getTestDay(0)) {
			kinds = append(kinds, caveat.Kind)
		}
	}
	return kinds
}

func TestExcessThatHidesANegativeLineHasCaveats(t *testing.T) {
	expected := []wire.Caveat_Kind{
		wire.Caveat_NEGATIVE_HOURLY_CATEGORY, wire.Caveat_NEGATIVE_DAILY_CATEGORY, wire.Caveat_NEGATIVE_HOUR,
		wire.Caveat_UNALLOCATED_REPLAY,
	}
	if kinds := listExcessCaveatKinds(t, newCouponSales("coupon", 12, 9*time.Hour)); !slices.Equal(kinds, expected) {
		t.Errorf("the caveats are %v, expected %v", kinds, expected)
	}
}
