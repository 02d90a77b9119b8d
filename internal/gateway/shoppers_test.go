package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
)

func TestEmailAddressCountsOnceInAnyLetterCase(t *testing.T) {
	for shopperCount, expected := range map[int]bool{5: false, 10: true} {
		s := newTestStore(t)
		s.send(newMilkSales("a", shopperCount, 9*time.Hour, "shopper%d@example.com")...)
		s.send(newMilkSales("b", shopperCount, 9*time.Hour, "Shopper%d@Example.com")...)
		s.advanceTo(oneDay)
		s.settle()
		if actual := s.hasHourlyCell(0); actual != expected {
			t.Errorf("with %d shoppers, hasHourlyCell = %v", shopperCount, actual)
		}
	}
}

func TestStoredHashOfAnEmailAddressWithCapitals(t *testing.T) {
	hasher, sent := newShopperHasher([]byte("key"), nil), pos.Transaction{ShopperID: "Ada@example.com"}
	stored := pos.Transaction{Shopper: hasher.hashShopper(sent.ShopperID)}
	existing := &link.Record{ContentHash: stored.HashContent(), Transaction: basket.Transaction{Shopper: stored.Shopper}}
	if !hasher.hasSameContent(existing, hasher.hashTransaction(sent)) {
		t.Error("a repeat of the stored transaction is a conflict")
	}
	hasher.startHashes = map[basket.Shopper]bool{stored.Shopper: true}
	if actual := hasher.hashTransaction(sent).Shopper; actual != unknownShopper {
		t.Errorf("a shopper whom the fold holds has the second hash %x", actual)
	}
}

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

// An earlier release stored the hash of the spelling with capitals.
func TestStoredSpellingCountsAgainOnceTheFoldHasDroppedIt(t *testing.T) {
	s := newTestStore(t)
	s.engine.shoppers.startHashes = map[basket.Shopper]bool{s.engine.shoppers.hashShopper("LOYALTY-0"): true}
	for day, expected := range []bool{false, true} {
		start := time.Duration(day) * oneDay
		s.send(newMilkSales(fmt.Sprint("day", day), 10, start+9*time.Hour, "LOYALTY-%d")...)
		s.send(newMilkSales(fmt.Sprint("later", day), 10, start+12*time.Hour, "other-%d")...)
		s.advanceTo(start + oneDay + 7*time.Hour)
		hasMorning := slices.ContainsFunc(s.readPartition(day, day), func(c Cell) bool { return c.Slot == 9 })
		if hasMorning != expected {
			t.Errorf("day %d has a cell of the ten shoppers: %t", day, hasMorning)
		}
	}
}
