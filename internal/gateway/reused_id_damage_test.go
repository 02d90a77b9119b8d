package gateway

import (
	"bytes"
	"testing"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestUnrelatedLogDamageLetsNoOldVoidCancelAReusedID(t *testing.T) {
	for name, test := range map[string]struct{ voidedID, damagedID string }{
		"sale, damage before the void":   {"d0-0", "d22-7"},
		"sale, damage after the void":    {"d0-0", "d52-7"},
		"return, damage after the void":  {"r", "d52-7"},
		"return, damage before the void": {"r", "d22-7"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.send(newReturn("r", "", 0, 5))
			s.tradeOnDay(0)
			s.advanceTo(22 * oneDay)
			s.send(newSale("retained", 23*oneDay, 1)) // It keeps the damaged segment for longer than the deletion is postponed.
			s.tradeOnDay(22)
			s.damageRecords(test.damagedID)
			s.tradeOnDay(23)
			s.send(newVoid("v", test.voidedID, 23*oneDay))
			s.tradeOnDay(24)
			s.tradeOnDay(52)
			s.damageRecords(test.damagedID)
			s.requireDeleted(test.voidedID)
			if len(s.engine.state.LostRanges) == 0 {
				t.Fatal("the log has no lost range")
			}
			if codes := s.sendForCodes(true, newSale(test.voidedID, 23*oneDay, 7)); codes != CodeConflict {
				t.Errorf("codes = %q, expected a conflict", codes)
			}
		})
	}
}

func TestUnrelatedLogDamageLetsNoVoidPastItsWindowCancelAReusedID(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(10 * oneDay)
	s.send(newSale("late", 0, 900))
	s.tradeOnDay(11)
	s.tradeOnDay(32)
	s.damageRecords("d32-7")
	s.tradeOnDay(33)
	s.send(newVoid("v", "late", 33*oneDay))
	s.tradeOnDay(34)
	s.tradeOnDay(62)
	s.requireDeleted("late")
	if codes := s.sendForCodes(false, newSale("late", 33*oneDay, 7)); codes != CodeConflict {
		t.Errorf("codes = %q, expected a conflict", codes)
	}
}

func TestLostOriginalOfAVoidWithoutALinkCanBeReplayed(t *testing.T) {
	for _, original := range []simulate.Transaction{newSale("original", 0, 900), newReturn("original", "", 0, 900)} {
		s := newTestStore(t)
		s.advanceTo(33 * oneDay)
		codes := s.sendForCodes(true, original, newVoid("v", "original", 33*oneDay))
		name, _ := s.findLastSegment()
		files := s.disk.CopyFiles()
		files[name][bytes.Index(files[name], []byte("original"))] ^= 1
		s.replaceDisk(files)
		s.requireDeleted("original")
		codes += s.sendForCodes(true, original)
		if codes != "" {
			t.Errorf("codes = %q for a %s, expected no rejection", codes, original.Type)
		}
	}
}
