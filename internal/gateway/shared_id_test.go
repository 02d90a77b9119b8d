package gateway

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

var sharedIDSeeds = flag.Int("shared-id-seeds", 400, "number of arrival orders of receipts that share an id")

// newReceiptsWithSharedID returns receipts with the id "x", interval apart, and the voids of some, in random order.
// netCents is the net sales of those without a void.
func newReceiptsWithSharedID(
	random *rand.Rand, interval time.Duration,
) (uploads [][]simulate.Transaction, netCents int64) {
	cents := int64(1)
	for index := range time.Duration(2 + random.IntN(3)) {
		receiptTime := time.Hour + index*interval
		receipt, receiptCents := []simulate.Transaction{newSale("x", receiptTime, cents)}, cents
		switch random.IntN(5) {
		case 0:
			receipt, receiptCents = []simulate.Transaction{newReturn("x", "", receiptTime, cents)}, -cents
		case 1:
			receipt, receiptCents = append(receipt, newReturn("x/2", "", receiptTime, 10*cents)), -9*cents
		case 2:
			receipt, receiptCents = append(receipt, newSale("x/2", receiptTime, 10*cents)), 11*cents
		}
		uploads = append(uploads, receipt)
		switch voidID := fmt.Sprint("v", int(index)); random.IntN(4) {
		case 0:
			uploads = append(uploads, []simulate.Transaction{newVoid(voidID, "x", receiptTime+interval/2)})
		case 1:
			uploads = append(uploads, []simulate.Transaction{newVoidWithLines(voidID, "x", receiptTime+interval/2, cents)})
		default:
			netCents += receiptCents
		}
		cents *= 100
	}
	random.Shuffle(len(uploads), func(a, b int) { uploads[a], uploads[b] = uploads[b], uploads[a] })
	return uploads, netCents
}

func TestVoidsOfASharedIDHaveOneResultInAnyOrderOfArrival(t *testing.T) {
	t.Parallel()
	requireOneResultForSharedID(t, 2*time.Hour)
}

func TestVoidOfASharedIDPrefersAnEarlierConflictToALaterOwner(t *testing.T) {
	t.Parallel()
	requireOneResultForSharedID(t, clockTolerance/2)
}

func requireOneResultForSharedID(t *testing.T, interval time.Duration) {
	for seed := range uint64(*sharedIDSeeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		uploads, expectedCents := newReceiptsWithSharedID(random, interval)
		s := newTestStore(t)
		s.advanceTo(12 * time.Hour)
		var steps []string
		resubmitAll := func() {
			_, err := s.Resubmit(ResubmitOptions{IDSuffix: fmt.Sprint("-", len(steps))})
			s.requireNoError(err)
			steps = append(steps, "resubmit")
		}
		for _, upload := range uploads {
			first := upload[0]
			steps = append(steps, fmt.Sprintf("%s at %s with %d parts and %d lines: %q",
				first.Type, first.Time.Sub(testStart), len(upload), len(first.Lines), s.sendForCodes(false, upload...)))
			if random.IntN(2) == 0 {
				resubmitAll()
			}
		}
		for range 5 { // One suffix saves one conflict of an id, and a void must follow its conflict.
			resubmitAll()
		}
		entries, err := s.ListRejected()
		s.requireNoError(err)
		recorded := s.getRecorded()
		if cents := recorded.SalesCents - recorded.RefundCents; cents != expectedCents || len(entries) > 0 {
			t.Fatalf("seed %d: net sales are %d cents with %d rejected entries, expected %d with none; steps: %q",
				seed, cents, len(entries), expectedCents, steps)
		}
	}
}

func TestDayOfAConflictIsAGapWhileItsVoidMayMeanARejectedOne(t *testing.T) {
	s := newTestStore(t)
	for offset := range 3 {
		s.tradeOnDay(offset)
	}
	s.advanceTo(2*oneDay + 6*time.Hour)
	s.sendForCodes(false, newSale("x", time.Hour, 1), newSale("x", oneDay+time.Hour, 100),
		newVoid("v", "x", 2*oneDay+5*time.Hour))
	s.resubmitConflicts()
	s.sendForCodes(false, newSale("x", 2*oneDay+4*time.Hour, 5000))
	s.settle()
	s.requireGaps("rejected_transactions 1..2")
}

func TestDayOfALaterOwnerIsAGapWhileItsVoidMayMeanARejectedConflict(t *testing.T) {
	s := newTestStore(t)
	for offset := range 3 {
		s.tradeOnDay(offset)
	}
	s.send(newSale("x", 2*oneDay+time.Minute, 700), newVoid("v", "x", 2*oneDay-time.Minute))
	s.sendForCodes(true, newSale("x", time.Hour, 30))
	s.settle()
	s.requireGaps("rejected_transactions 0..2")
	s.resubmitConflicts()
	s.settle()
	s.requireGaps("")
	s.requireRecordedNet(6700)
}

func (s *testStore) requireRecordedNet(expectedCents int64) {
	s.t.Helper()
	if recorded := s.getRecorded(); recorded.SalesCents-recorded.RefundCents != expectedCents {
		s.t.Fatalf("recorded %+v, expected net sales of %d cents; gaps are %q", recorded, expectedCents, s.formatGaps())
	}
}
