package gateway

import (
	"errors"
	"testing"
	"time"
)

// resubmitAfterCopy repeats a resubmission once the aggregators have its mark, as the server does.
func (s *laneStore) resubmitAfterCopy(options ResubmitOptions) {
	s.t.Helper()
	_, err := s.Resubmit(options)
	if errors.Is(err, ErrMarkNotCopied) {
		s.syncCentral()
		_, err = s.Resubmit(options)
	}
	s.requireNoError(err)
}

func TestResubmissionIsSavedOnlyAfterACopyOfItsMark(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.reportUntil(directPostTime+30*time.Minute, s.a, s.b)
	_, _ = s.Ingest(encodeLines(t, newSales("direct", 15, directPostTime)), false)
	if report, err := s.Resubmit(ResubmitOptions{}); !errors.Is(err, ErrMarkNotCopied) || report.Accepted != 0 {
		t.Fatalf("Resubmit returns %+v, %v before any copy of the mark, expected ErrMarkNotCopied", report, err)
	}
	s.syncCentral()
	if report, err := s.Resubmit(ResubmitOptions{}); err != nil || report.Accepted != 15 {
		t.Fatalf("Resubmit returns %+v, %v after a sync, expected 15 accepted lines", report, err)
	}
	s.recoverAt(3 * oneDay)
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the resubmitted sales")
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
	s.recoverAt(postTime + oneDay)
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the resubmitted sales")
	}
}
