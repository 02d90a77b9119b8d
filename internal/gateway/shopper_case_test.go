package gateway

import (
	"testing"
	"time"
)

func TestShopperIDCountsOnceInAnyLetterCase(t *testing.T) {
	for shopperCount, expected := range map[int]bool{5: false, 10: true} {
		s := newTestStore(t)
		s.send(newMilkSales("a", shopperCount, 9*time.Hour, "LOYALTY-%d")...)
		s.send(newMilkSales("b", shopperCount, 9*time.Hour, "loyalty-%d")...)
		s.advanceTo(oneDay)
		s.settle()
		if actual := s.hasHourlyCell(0); actual != expected {
			t.Errorf("with %d shoppers, hasHourlyCell = %v", shopperCount, actual)
		}
	}
}
