package privacy_test

import (
	"testing"

	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

func TestDeferredCancellationsKeepTheReserveOfTheOpenHour(t *testing.T) {
	for _, isDuringRun := range []bool{false, true} {
		s := newTestStore(t)
		s.addFirstHour("7")
		s.addSales(20, "7 10:00", "d0c0")
		openSales := []*basket.Transaction{s.addSales(10, "7 11:00", "d0c0"), s.addSales(1, "7 11:00", "d0c0")}
		options := privacy.RunOptions{Now: s.parseTime("7 11:05")}
		if isDuringRun {
			s.buffer.DeferArrivals(&options)
			s.runBuffer(options)
		} else {
			s.runBuffer(options)
			s.buffer.DeferArrivals(nil)
		}
		if first, second := s.buffer.CancelSale(openSales[0]), s.buffer.CancelSale(openSales[1]); !first || second {
			t.Errorf("isDuringRun=%t: the cancellations of 11 buyers give %t and %t, expected only the first",
				isDuringRun, first, second)
		}
	}
}

func TestRestartKeepsTheReserveOfTheOpenHour(t *testing.T) {
	s := newTestStore(t)
	s.addFirstHour("7")
	s.addSales(20, "7 10:00", "d0c0")
	openSales := []*basket.Transaction{s.addSales(10, "7 11:00", "d0c0"), s.addSales(1, "7 11:00", "d0c0")}
	s.runBuffer(privacy.RunOptions{Now: s.parseTime("7 11:05")})
	restarted := restartBuffer(t, s.buffer, s.catalog)
	if first, second := restarted.CancelSale(openSales[0]), restarted.CancelSale(openSales[1]); !first || second {
		t.Errorf("the cancellations of 11 buyers give %t and %t, expected only the first", first, second)
	}
}
