package gateway

import "testing"

func TestUnrelatedLogDamageLetsNoOldVoidCancelAReusedID(t *testing.T) {
	for name, test := range map[string]struct{ voidedID, damagedID string }{
		"sale, damage before the void":  {"d0-0", "d22-7"},
		"sale, damage after the void":   {"d0-0", "d32-7"},
		"return, damage after the void": {"r", "d32-7"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.send(newReturn("r", "", 0, 5))
			s.tradeOnDay(0)
			s.tradeOnDay(22)
			s.damageRecords(test.damagedID)
			s.tradeOnDay(23)
			s.send(newVoid("v", test.voidedID, 23*oneDay))
			s.tradeOnDay(24)
			s.tradeOnDay(32)
			s.damageRecords(test.damagedID)
			s.requireDeleted(test.voidedID)
			if len(s.engine.state.LostRanges) == 0 {
				t.Fatal("the log has no lost range")
			}
			if codes := s.sendForCodes(false, newSale(test.voidedID, 23*oneDay, 7)); codes != CodeConflict {
				t.Errorf("codes = %q, expected a conflict", codes)
			}
		})
	}
}
