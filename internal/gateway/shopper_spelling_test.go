package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
)

func TestSpellingsOfOneShopperCountOnce(t *testing.T) {
	for first, second := range map[string]string{"-70%d": "-70%d.0", "%d-ΟΔΟΣ": "%d-οδος"} {
		sales := slices.Concat(newMilkSales("a", 5, 9*time.Hour, first), newMilkSales("b", 5, 9*time.Hour, second))
		requireHourlyCell(t, defaultPrivacy, sales, false)
	}
}

// 0.5.0 hashed each of these ids in lower case, with no other change.
func TestRecordUnderAFormerSpellingIsNoConflict(t *testing.T) {
	for _, id := range []string{"-700.0", "-7E+02", "Οδος", "οδος", "ΟΔΟΣ"} {
		hasher, sent := newShopperHasher([]byte("key"), nil), pos.Transaction{ShopperID: id}
		stored := pos.Transaction{Shopper: hasher.computeHash(hasher.mac, strings.ToLower(id))&^keyTagMask | hasher.keyTag}
		existing := &link.Record{}
		existing.Shopper, existing.ContentHash = stored.Shopper, stored.HashContent()
		if !hasher.hasSameContent(existing, hasher.hashTransaction(sent)) {
			t.Errorf("a replay with the shopper %q conflicts with its record", id)
		}
	}
}
