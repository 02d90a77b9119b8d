package gateway

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/tools/simulate"
)

var bookingSeedCount = flag.Int("booking-seed-count", 12, "the number of histories with refunded voids")

// discardDoubts makes the outboxes those of protocol 1, which save no doubts, until their next reply.
func (s *laneStore) discardDoubts() { s.a.doubts, s.b.doubts = "", "" }

// newLaneStoreWithRefundedVoid has released a sale of 700 cents, and its prompt void as a refund.
func newLaneStoreWithRefundedVoid(t *testing.T) *laneStore {
	s := newSyncedLaneStore(t)
	s.a.lines = append(s.a.lines, newSale("voided", voidedSaleTime, 700))
	s.tradeInBothLanes(voidedSaleTime)
	s.tradeInBothLanes(oneDay + 13*time.Hour)
	s.sendThrough(s.b, newVoid("void", "voided", voidedSaleTime))
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.syncAsNewProcess()
	return s
}

func (s *laneStore) requireReplayedRefunds(expectedCents int64) {
	s.t.Helper()
	s.replaceDisk(nil)
	s.sendHeartbeats()
	if cents := s.getRecorded().RefundCents; cents != expectedCents {
		s.t.Fatalf("the replay has booked refunds of %d cents, expected %d", cents, expectedCents)
	}
}

func TestEachSuccessorRepeatsTheBookingOfAVoid(t *testing.T) {
	s := newLaneStoreWithRefundedVoid(t)
	s.requireReplayedRefunds(700)
	s.requireReplayedRefunds(700)
	s.discardDoubts()
	s.requireReplayedRefunds(0)
}

func TestVerdictMatchesOnlyUnderTheSecretOfItsWriter(t *testing.T) {
	s := newLaneStoreWithRefundedVoid(t)
	s.config.VerdictSecret = []byte("another secret")
	s.requireReplayedRefunds(0)
}

// restartFromVersion8 upgrades the gateway from a checkpoint without verdicts.
func (s *laneStore) restartFromVersion8() {
	_, err := s.updateState(func(e *engine) error {
		e.state.Version, e.state.Lanes.Verdicts, e.state.Lanes.Exchanges, e.needsCheckpoint = 8, sharedVerdicts{}, nil, true
		e.state.Lanes.WindowDays = 0
		return nil
	})
	s.requireNoError(err)
	s.discardDoubts()
	s.restart(s.disk.CopyFiles())
	s.syncAsNewProcess()
}

func TestUpgradeSharesTheBookingOfEarlierVoids(t *testing.T) {
	s := newLaneStoreWithRefundedVoid(t)
	s.restartFromVersion8()
	s.sendHeartbeats()
	s.requireReplayedRefunds(700)
}

func TestBookingBeforeAClaimIsNotShared(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.a.lines = append(s.a.lines, newSale("voided", voidedSaleTime, 700))
	s.b.lines = append(s.b.lines, newVoid("void", "voided", voidedSaleTime))
	s.tradeInBothLanes(voidedSaleTime)
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.syncAsNewProcess()
	s.replaceDisk(nil)
	s.reportUntil(2*oneDay+12*time.Hour, s.a)
	s.reportUntil(2*oneDay+13*time.Hour, s.b, s.a, s.b)
	if cents := s.getRecorded().RefundCents; cents != 700 {
		t.Fatalf("a release between the replays has left refunds of %d cents, expected 700", cents)
	}
	s.requireReplayedRefunds(0)
}

func TestLatestVerdictsFitBesideAnyDoubts(t *testing.T) {
	var all sharedVerdicts
	for index := range uint64(2 * maxVerdictCount) {
		all.RefundedVoids.addKeys(verdictKey{cell.Day(20_000 + index/8), index << 38})
	}
	all.MalformedLines = all.RefundedVoids[:3]
	for maxBytes, minCount := range map[int]int{0: 0, 100: 3, lane.MaxDoubtsBytes: 190} {
		text := all.encodeVerdicts(maxBytes)
		decoded, err := decodeVerdicts(text)
		count := len(decoded.RefundedVoids)
		if err != nil || len(text) > maxBytes || count < minCount ||
			!slices.Equal(decoded.RefundedVoids, all.RefundedVoids.selectLatest(count)) {
			t.Errorf("maxBytes=%d: %d bytes decode to %v, %v; expected the latest %d or more", maxBytes, len(text), decoded, err,
				minCount)
		}
	}
}

func TestUnreadableVerdictsAreRefused(t *testing.T) {
	header := lane.Header{Version: lane.Version, Lane: "a", Outbox: "a1", IsRestart: true, Doubts: ".AQ"}
	_, err := newLaneStore(t).IngestLane(header, nil)
	if refusal.GetCode(err) != refusal.Invalid {
		t.Errorf("IngestLane returned %v, expected an invalid request", err)
	}
}

func FuzzDecodeVerdicts(f *testing.F) {
	seed := sharedVerdicts{RefundedVoids: verdictSet{{5, 1 << 40}, {9, 2}}, MalformedLines: verdictSet{{7, 3}}}
	seed.WindowEdits = windowEdits{{Revision: 2, Since: 1 << 31, Days: 7, PreviousDays: 14}}
	f.Add(seed.encodeVerdicts(lane.MaxDoubtsBytes))
	f.Fuzz(func(t *testing.T, text string) {
		if decoded, err := decodeVerdicts(text); err == nil {
			if again, err := decodeVerdicts(decoded.encodeVerdicts(1 << 20)); err != nil || !reflect.DeepEqual(again, decoded) {
				t.Errorf("%+v encodes as %+v, %v", decoded, again, err)
			}
		}
	})
}

// Few prices make sums of different voids equal, so no search could find the bookings.
func TestRandomTakeoversKeepTheBookingOfEachVoid(t *testing.T) {
	for seed := range uint64(*bookingSeedCount) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSyncedLaneStore(t)
		pickCents := func() int64 { return 100 + 50*random.Int64N(1+int64(seed%8)*30) }
		pickOutbox := func() *testOutbox { return []*testOutbox{s.a, s.b}[random.IntN(2)] }
		addLines := func(o *testOutbox, lines ...simulate.Transaction) { o.lines = append(o.lines, lines...) }
		var delayedVoids []simulate.Transaction
		for index := range random.IntN(120) {
			id := fmt.Sprint("voided-", index)
			addLines(pickOutbox(), newSale(id, voidedSaleTime, pickCents()))
			if void := newVoid("void-"+id, id, voidedSaleTime); random.IntN(3) == 0 {
				delayedVoids = append(delayedVoids, void)
			} else {
				addLines(pickOutbox(), void)
			}
		}
		s.tradeInBothLanes(voidedSaleTime)
		s.tradeInBothLanes(oneDay + 13*time.Hour)
		s.sendThrough(pickOutbox(), delayedVoids...)
		s.tradeInBothLanes(2*oneDay + 9*time.Hour)
		s.settle()
		s.syncAsNewProcess()
		expected := s.sumCentral(cell.ViewPartition)
		for day := range time.Duration(2) {
			late := newPricedSales(fmt.Sprint("late", day), random.IntN(30), voidedSaleTime, pickCents())
			for index := range random.IntN(30) {
				late = append(late, newReturn(fmt.Sprint("return", day, index), "", voidedSaleTime, pickCents()))
			}
			addLines(pickOutbox(), late...)
			expected.Add(sumTransactions(late))
			s.takeOverAt((2+day)*oneDay + 12*time.Hour)
			s.reportUntil((3+day)*oneDay+9*time.Hour, s.a, s.b)
			s.settle()
			s.syncAsNewProcess()
			if actual := s.sumCentral(cell.ViewPartition); actual != expected || s.isFlagged(1) {
				t.Fatalf("seed %d: the totals are %+v and isFlagged(1)=%t, expected %+v", seed, actual, s.isFlagged(1), expected)
			}
		}
	}
}
