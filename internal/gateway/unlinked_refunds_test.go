package gateway

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

var aliasSeedCount = flag.Int("alias-seed-count", 24, "the seeds of TestResentOriginalsEndTheFlagsOfUnlinkedRefunds")

// The return gives the same input whichever day its sale is on, so only that sale can end the flags.
func TestResentSaleEndsTheFlagsOfAReturnOfAnUndatedID(t *testing.T) {
	s := newStoreWithOrigin(t, originImport)
	s.send(newReturn("return", "T0010", 4*oneDay+time.Hour, 100))
	s.advanceTo(5*oneDay + 8*time.Hour)
	s.requireFlaggedDays(4, 1, 2, 3, 4)
	s.send(newSale("T0010", 2*oneDay+time.Hour, 100))
	s.requireNetByDay(map[int]int64{0: 2000, 1: 2000, 2: 1900, 3: 2000, 4: 2000})
	s.requireFlaggedDays(4)
}

func TestResentAnonymousSaleNeedsItsDaysTotals(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.advanceTo(oneDay + 2*time.Hour)
	s.sendFrom(originWatcher, newReceipts(derivedIDFormat)...)
	s.tradeOnDay(2)
	sale := newReceipts("T%.0s%d")[5]
	s.send(newReturn("return", sale.ID, 2*oneDay+time.Hour, 100))
	s.advanceTo(3*oneDay + 8*time.Hour)
	if codes := s.sendForCodes(false, sale); codes != CodeConflict {
		t.Fatalf("the sale gets the codes %q, expected %q", codes, CodeConflict)
	}
	s.closeWithCount(1, 40)
	s.requireFlaggedDays(2, 1, 2)
	s.send(sale)
	s.requireNetByDay(map[int]int64{0: 2000, 1: 4090, 2: 2000})
	if s.isFlagged(1) || s.isFlagged(2) {
		t.Errorf("the gaps are %q and %v is unverified, expected neither", s.formatGaps(), s.GetStatus().Unverified)
	}
}

// drawRefunds returns returns and voids of day 4 that name originalID, of which a return may be voided.
func drawRefunds(random *rand.Rand, prefix, originalID string) (refunds []simulate.Transaction) {
	for index := range random.IntN(4) {
		id, instant := fmt.Sprint(prefix, "-", index), 4*oneDay+time.Duration(random.IntN(3000))*time.Second
		switch random.IntN(4) {
		case 0:
			refunds = append(refunds, newVoidWithLines(id, originalID, instant, 100))
		case 1:
			refunds = append(refunds, newReturn(id, originalID, instant, 20), newVoid(id+"v", id, instant+time.Minute))
		default:
			refunds = append(refunds, newReturn(id, originalID, instant, 30))
		}
	}
	return refunds
}

// The reference store has all the same transactions from one till.
func TestResentOriginalsEndTheFlagsOfUnlinkedRefunds(t *testing.T) {
	origins := []originSet{originTill, originImport, originWatcher}
	for seed := range uint64(*aliasSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 7))
			saleOrigin, refundOrigin := origins[seed%3], origins[(seed+1+seed/3%2)%3]
			s, reference := newStoreWithOrigin(t, saleOrigin), newStoreWithOrigin(t, originTill)
			var resent []simulate.Transaction
			for number := range 3 {
				offset, alias := 1+random.IntN(3), fmt.Sprint("T", number)
				sale := newSales(fmt.Sprint("other-", offset), 20, time.Duration(offset)*oneDay+time.Hour)[number]
				for _, refund := range drawRefunds(random, fmt.Sprint("refund-", number), sale.ID) {
					reference.send(refund)
					if refund.OriginalID == sale.ID && random.IntN(4) > 0 {
						refund.OriginalID = alias
						resent = append(resent, sale)
						resent[len(resent)-1].ID = alias
					}
					s.sendFrom(refundOrigin, refund)
				}
			}
			s.send(resent[:random.IntN(2)*random.IntN(len(resent)+1)]...) // These precede the flags.
			s.advanceTo(5*oneDay + 8*time.Hour)
			reference.advanceTo(5*oneDay + 8*time.Hour)
			for index, sale := range slices.Repeat(resent, 2) {
				if index == len(resent) { // The others follow the end of the flags.
					s.settle()
				}
				s.send(sale)
				if random.IntN(3) == 0 {
					s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
				}
			}
			s.requireNetByDay(reference.sumNetByDay())
			if refundOrigin == originWatcher {
				s.closeWithRecordedCounts(4, 4)
			}
			s.requireFlaggedDays(4)
			s.config.Rebuild = true
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			if recorded, expected := s.getRecorded(), reference.getRecorded(); recorded != expected {
				t.Errorf("the rebuilt totals are %+v, expected %+v", recorded, expected)
			}
		})
	}
}
