package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestWaitingVoidSurvivesTheReuseOfItsID(t *testing.T) {
	t.Parallel()
	type list = []simulate.Transaction
	for name, test := range map[string]struct {
		others        list
		expectedCents int64
	}{
		"void":   {list{newVoid("v", "other", time.Minute), newSale("other", 0, 30)}, 2000},
		"sale":   {list{newSale("v", 0, 30)}, 2030},
		"return": {list{newReturn("v", "", 0, 30)}, 1970},
	} {
		for index, order := range listPermutations(append(test.others, newVoid("v", "s", 0), newSale("s", 0, 700))) {
			for firstBatchIndex := range order {
				t.Run(fmt.Sprint(name, "/", index, "/", firstBatchIndex), func(t *testing.T) {
					s := newTestStore(t)
					s.tradeOnDay(0)
					for _, transaction := range order[:firstBatchIndex] {
						s.sendForCodes(false, transaction)
						s.restart(s.disk.CopyFiles())
					}
					s.sendForCodes(false, order[firstBatchIndex:]...)
					s.requireGaps("rejected_transactions 0..0")
					s.resubmitConflicts()
					s.requireGaps("")
					s.requireRecordedNet(test.expectedCents)
				})
			}
		}
	}
}

func TestWaitingVoidSurvivesAnotherWithItsIDAndTime(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.sendForCodes(false, newVoid("v", "s", time.Hour))
	s.send(newVoid("v", "d0-0", time.Hour))
	s.send(newSale("s", time.Hour, 700))
	s.settle()
	s.requireGaps("rejected_transactions 0..0")
}

func TestVoidWithACorrectedOriginalIDMakesNoGap(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.sendForCodes(false, newVoid("v", "mistyped", time.Hour))
	s.send(newVoid("v", "d0-0", time.Hour))
	s.settle()
	s.requireGaps("")
	s.requireRecordedNet(1900)
	_, err := s.ResolveRejections([]string{"v"})
	s.requireNoError(err)
	s.send(newSale("mistyped", time.Hour, 700))
	s.settle()
	s.requireGaps("")
	s.requireRecordedNet(2600)
}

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

func (s *testStore) resubmitConflicts() {
	s.t.Helper()
	report, err := s.Resubmit(ResubmitOptions{IDSuffix: "-b"})
	if err != nil || len(report.Rejected) > 0 {
		s.t.Fatalf("Resubmit: %+v, %v", report, err)
	}
}

func TestVoidOfAConflictHasOneResultInEitherOrderOfArrival(t *testing.T) {
	const first, second = time.Hour, oneDay + time.Hour
	for name, test := range map[string]struct {
		owner, conflict []simulate.Transaction
		expectedCents   int64 // The net sales of the owner.
	}{
		"sale": {
			[]simulate.Transaction{newSale("x", first, 700)}, []simulate.Transaction{newSale("x", second, 30)}, 700,
		},
		"return": {
			[]simulate.Transaction{newReturn("x", "d0-0", first, 70)}, []simulate.Transaction{newSale("x", second, 30)}, -70,
		},
		"exchange": {
			[]simulate.Transaction{newSale("x", first, 700), newReturn("x/2", "d0-0", first, 70)},
			[]simulate.Transaction{newSale("x", second, 30), newReturn("x/2", "d1-0", second, 9)}, 630,
		},
		"exchange and sale": {
			[]simulate.Transaction{newSale("x", first, 700), newReturn("x/2", "d0-0", first, 70)},
			[]simulate.Transaction{newSale("x", second, 30)}, 630,
		},
		"sale and exchange": {
			[]simulate.Transaction{newSale("x", first, 700)},
			[]simulate.Transaction{newSale("x", second, 30), newReturn("x/2", "d1-0", second, 9)}, 700,
		},
	} {
		for _, order := range []string{"void first", "void first, before a release", "conflict first"} {
			t.Run(name+", "+order, func(t *testing.T) {
				s := newTestStore(t)
				s.tradeOnDay(0)
				s.tradeOnDay(1)
				s.tradeOnDay(2)
				s.send(test.owner...)
				if order != "void first, before a release" {
					s.settle()
				}
				void := newVoid("v", "x", 2*oneDay+time.Hour)
				arrivals := append([]simulate.Transaction{void}, test.conflict...)
				if order == "conflict first" {
					arrivals = append(slices.Clone(test.conflict), void)
				}
				for _, transaction := range arrivals {
					s.sendForCodes(false, transaction)
				}
				if order == "void first" {
					s.settle()
					s.requireGaps("rejected_transactions 0..2")
				}
				s.resubmitConflicts()
				s.restart(s.disk.CopyFiles())
				s.send(slices.Concat(test.owner, test.conflict, []simulate.Transaction{void})...)
				s.tradeOnDay(3)
				s.settle()
				s.syncCentral()
				s.requireGaps("")
				for offset, expected := range []int64{2000 + test.expectedCents, 2000, 2000} {
					if sum := s.sumCentralDay(offset); sum[cell.SalesCents]-sum[cell.RefundCents] != expected {
						t.Errorf("day %d has %v, expected net sales of %d cents", offset, sum, expected)
					}
				}
			})
		}
	}
}
