package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// resubmitAfterCopy repeats a resubmission once the outboxes have its mark, as the server does.
func (s *laneStore) resubmitAfterCopy(options ResubmitOptions) {
	s.t.Helper()
	_, err := s.Resubmit(options)
	if errors.Is(err, ErrMarkNotCopied) {
		s.sendHeartbeats()
		_, err = s.Resubmit(options)
	}
	s.requireNoError(err)
}

func TestResubmissionIsSavedOnlyAfterACopyOfItsMark(t *testing.T) {
	for name, copyMark := range map[string]func(*laneStore){
		"outboxes": (*laneStore).sendHeartbeats, "aggregators": (*laneStore).syncAsNewProcess,
	} {
		s := newSyncedLaneStore(t)
		s.reportUntil(directPostTime+30*time.Minute, s.a, s.b)
		_, _ = s.Ingest(encodeLines(t, newSales("direct", 15, directPostTime)), false)
		if report, err := s.Resubmit(ResubmitOptions{}); !errors.Is(err, ErrMarkNotCopied) || report.Accepted != 0 {
			t.Fatalf("Resubmit returns %+v, %v before any copy of the mark, expected ErrMarkNotCopied", report, err)
		}
		copyMark(s)
		if report, err := s.Resubmit(ResubmitOptions{}); err != nil || report.Accepted != 15 {
			t.Fatalf("Resubmit returns %+v, %v after a copy in the %s, expected 15 accepted lines", report, err, name)
		}
		s.takeOverAt(3 * oneDay)
		if !s.isFlagged(1) {
			t.Errorf("day 1 is exact without the resubmitted sales, whose mark the %s have", name)
		}
	}
}

func TestTakeoverFlagsTheOldDayOfAResubmission(t *testing.T) {
	const postTime = 40 * oneDay
	s := newSyncedLaneStore(t)
	s.reportUntil(postTime, s.a, s.b)
	s.syncCentral()
	_, _ = s.Ingest(encodeLines(t, newSales("direct", 15, directPostTime)), false)
	if _, err := s.Resubmit(ResubmitOptions{IsHistory: true}); !errors.Is(err, ErrMarkNotCopied) {
		t.Fatalf("Resubmit returns %v before any copy of the mark, expected ErrMarkNotCopied", err)
	}
	s.syncCentral()
	if report, err := s.Resubmit(ResubmitOptions{IsHistory: true}); err != nil || report.Accepted != 15 {
		t.Fatalf("Resubmit returns %+v, %v, expected 15 accepted lines", report, err)
	}
	s.takeOverAt(postTime + oneDay)
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the resubmitted sales")
	}
}

func TestResubmissionOfMisdatedLinesMarksNoDay(t *testing.T) {
	s := newSyncedLaneStore(t)
	_, _ = s.Ingest(encodeLines(t, newSales("direct", 1, 9*oneDay)), false)
	report, err := s.Resubmit(ResubmitOptions{})
	if days := s.engine.listOutsideDays(); err != nil || len(report.Rejected) != 1 || len(days) > 0 {
		t.Errorf("Resubmit returns %+v, %v and marks %v, expected one rejection and no mark", report, err, days)
	}
}

func TestResubmittedVoidMarksItsDayOnlyWithItsOriginal(t *testing.T) {
	for originalID, expectsMark := range map[string]bool{"unknown": false, "direct": true} {
		s := newSyncedLaneStore(t)
		s.reportUntil(3*oneDay, s.a, s.b)
		_, _ = s.Ingest(encodeLines(t, []simulate.Transaction{newSale("direct", directPostTime, 100)}), false)
		s.sendThrough(s.a, newVoid("void", originalID, 2*oneDay+time.Hour))
		s.resubmitAfterCopy(ResubmitOptions{})
		if days := s.engine.listOutsideDays(); days.contains(getTestDay(2)) != expectsMark {
			t.Errorf("a void of %q leaves the marks %v, expected day 2 among them: %t", originalID, days, expectsMark)
		}
	}
}
