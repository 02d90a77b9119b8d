package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestControlTotalsCountNewLateSalesWithoutAReplay(t *testing.T) {
	for name, lateCount := range map[string]int{"one sale": 1, "less than adopted": 15, "more than adopted": 50} {
		t.Run(name, func(t *testing.T) {
			journal := append(newPricedSales("a", 20, time.Hour, 100), newReturn("r", "a-0", 2*time.Hour, 40))
			s := newRestoredStore(t, journal)
			for _, prefix := range []string{"late", "later"} {
				late := newPricedSales(prefix, lateCount, time.Hour, 110)
				journal = append(journal, late...)
				s.send(late...)
				s.settle()
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.closeDaysWithTotals(journal)
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.requireVerified(journal)
			}
			s.send(journal...)
			s.requireVerified(journal)
		})
	}
}

func TestNewLateSalesCountOnceAfterASecondRestore(t *testing.T) {
	for name, injectFault := range map[string]func(*testStore){
		"rebuild":   (*testStore).rebuild,
		"disk loss": func(s *testStore) { s.replaceDisk(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			adopted, late := newPricedSales("a", 20, time.Hour, 100), newSales("late", 15, time.Hour)
			s, journal := newRestoredStore(t, adopted), slices.Concat(adopted, late)
			s.send(late...)
			s.closeDaysWithTotals(journal)
			s.requireExact(journal)
			injectFault(s)
			s.syncCentral()
			s.send(late...)
			s.closeDaysWithTotals(journal)
			s.requireExact(journal)
			s.send(journal...)
			s.requireVerified(journal)
		})
	}
}

func TestOtherControlTotalsCountNoQuarantinedSale(t *testing.T) {
	adopted, late := newPricedSales("a", 20, time.Hour, 100), newSales("late", 15, time.Hour)
	for name, c := range map[string]struct {
		sent       []simulate.Transaction
		salesCents int64
		footfall   *int64
	}{
		"no footfall":                  {late, 3690, nil},
		"other footfall":               {late, 3690, new(int64(34))},
		"other sales":                  {late, 3691, new(int64(35))},
		"a partial replay":             {adopted[:15], 2190, new(int64(20))},
		"a whole replay counted twice": {adopted, 4380, new(int64(40))},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRestoredStore(t, adopted)
			s.send(c.sent...)
			_, err := s.CloseDay(getTestDay(0), ControlTotals{&c.salesCents, new(int64(0)), c.footfall}, localCaller)
			s.requireNoError(err)
			s.requireExact(adopted)
			s.requireGaps("gateway_replaced 0..0, control_total_mismatch 0..0")
		})
	}
}
