package query

import (
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// The gateway still has a closure of days 3 and 4, which the aggregators' catalog no longer lists.
func TestRemovedClosureIsAGapBeforeTheGatewayKnows(t *testing.T) {
	f := newGatewayFixture(t, 1)
	outdated := *f.configs[0].Catalog
	outdated.Stores = []chain.Store{outdated.Stores[0]}
	outdated.Stores[0].Closures = []cell.DayRange{{First: parseDay(t, "2027-01-03"), Last: parseDay(t, "2027-01-04")}}
	f.configs[0].Catalog = &outdated
	f.restartGateway(0)
	for _, day := range []int{1, 2, 4, 5} {
		f.advanceClock(formatJanuaryTime(day, 10))
		f.sendMilkSales(40, formatJanuaryTime(day, 10))
	}
	f.advanceClock("06 07:10")
	if gaps := f.gateways[0].GetStatus().Gaps; len(gaps) > 0 {
		t.Fatalf("the gateway lists %v despite its closure", gaps)
	}
	for day, expected := range map[int]string{3: model.StatusPartial, 4: model.StatusComplete} {
		if actual := f.execute(0, buildDayQuery(day, "sales_cents")).Status; actual != expected {
			t.Errorf("day %d is %s, expected %s", day, actual, expected)
		}
	}
}
