package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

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
