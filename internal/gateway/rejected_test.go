package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func (s *testStore) resubmitWithSuffix(suffix string) {
	s.t.Helper()
	_, err := s.Resubmit(ResubmitOptions{IDSuffix: suffix})
	s.requireNoError(err)
}

func TestResubmittedConflictCountsOnce(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	conflicts := []simulate.Transaction{newSale("d0-0", time.Minute, 200), newSale("d0-0", 2*time.Minute, 200)}
	s.sendForCodes(false, conflicts...)
	s.resubmitWithSuffix("-b")
	s.resubmitWithSuffix("-c")
	s.requireNetByDay(map[int]int64{0: 2400})
	// The till's retry must not become another pair of conflicts.
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	if report := s.send(conflicts...); report.Duplicates != 2 {
		t.Errorf("report = %+v, expected 2 duplicates", report)
	}
	s.requireGaps("")
}

func TestWaitingVoidIsNotDiscarded(t *testing.T) {
	for name, discard := range map[string]func(*testStore){
		"clearing": func(s *testStore) {
			_, err := s.ClearGaps(getTestDay(0), getTestDay(0))
			s.requireNoError(err)
		},
		"eviction": func(s *testStore) { s.sendForCodes(false, newSales("old", 12_000, -40*oneDay)...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.tradeOnDay(0)
			s.sendForCodes(false, newVoid("v", "s", time.Hour))
			discard(s)
			s.send(newSale("s", time.Hour, 5000))
			s.requireNetByDay(map[int]int64{0: 2000})
		})
	}
}

func TestEvictedWaitingVoidLeavesAGap(t *testing.T) {
	s := newTestStore(t)
	var voids []simulate.Transaction
	for index := range 12_000 {
		voids = append(voids, newVoid(fmt.Sprint("v", index), fmt.Sprint("s", index), 0))
	}
	s.sendForCodes(false, voids...)
	s.requireGaps("rejected_transactions -30..0")
}

func TestOffsetOf24HoursIsInvalid(t *testing.T) {
	for _, offset := range []string{"+24:00", "-2400", "+23:60"} {
		s := newTestStore(t)
		report, err := s.Ingest(parseLines(t, []byte(`{"id":"s","type":"sale","time":"2020-01-01T00:00:00`+offset+
			`","lines":[{"category":"x","units":1,"amount_cents":5}]}`)), false)
		s.requireNoError(err)
		if len(report.Rejected) != 1 || report.Rejected[0].Code != CodeInvalid {
			t.Errorf("offset %s: report = %+v", offset, report)
		}
	}
}

func TestVoidOfAConflictSparesTheFirstOwnerOfItsID(t *testing.T) {
	for _, isResubmittedFirst := range []bool{false, true} {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.tradeOnDay(1)
		s.sendForCodes(false, newSale("d0-0", oneDay, 5000))
		if isResubmittedFirst {
			s.resubmitWithSuffix("-b")
		}
		s.sendForCodes(false, newVoid("v", "d0-0", oneDay+time.Minute))
		s.resubmitWithSuffix("-b")
		s.requireNetByDay(map[int]int64{0: 2000, 1: 2000})
		s.requireGaps("")
	}
}
