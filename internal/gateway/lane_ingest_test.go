package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/refusal"
)

func TestCursorIsAsDurableAsItsBatch(t *testing.T) {
	s := newLaneStore(t)
	s.sendThrough(s.a, newSales("first", 3, 0)...)
	s.restart(s.disk.CopyFiles())
	lines := encodeLines(t, slices.Concat(newSales("next", 1, 0), newSales("first", 1, 0)))
	report, err := s.IngestLane(lane.Header{Version: lane.Version, Lane: "a", Outbox: "a1", First: 4}, lines)
	if err != nil || !report.IsOutOfSequence || report.Lane.NextSequence != 3 || s.getRecorded().Footfall != 3 {
		t.Fatalf("a batch that skips a number gives %+v, %v; expected the cursor 3, and nothing saved", report, err)
	}
	header := lane.Header{Version: lane.Version, Lane: "a", Outbox: "a2", PreviousOutbox: "a1", First: 3}
	report, err = s.IngestLane(header, lines)
	expected := lane.Position{Outbox: "a2", NextSequence: 5}
	if err != nil || report.Lane != expected || !slices.Equal(report.DuplicateLines, []int{2}) {
		t.Fatalf("the next batch gives %+v, %v; expected %+v and the duplicate line 2", report, err, expected)
	}
}

func TestBatchThatNoOutboxHasIsRefused(t *testing.T) {
	s := newLaneStore(t)
	lines := encodeLines(t, newSales("direct", 1, 0))
	_, directError := s.Ingest(lines, false)
	_, unlistedError := s.IngestLane(lane.Header{Version: lane.Version, Lane: "c", Outbox: "c1", IsRestart: true}, lines)
	_, handshakeError := s.IngestLane(lane.Header{Lane: "a"}, lines)
	codes := []refusal.Code{refusal.GetCode(directError), refusal.GetCode(unlistedError), refusal.GetCode(handshakeError)}
	if !slices.Equal(codes, []refusal.Code{refusal.Conflict, refusal.Invalid, refusal.Invalid}) {
		t.Errorf("the refusals are %v", codes)
	}
	if recorded := s.getRecorded(); recorded.Footfall != 0 {
		t.Errorf("recorded %+v, expected nothing", recorded)
	}
}

func TestCorrectionWindowOfALaneEndsAtItsLastClaim(t *testing.T) {
	s := newLaneStore(t)
	s.tradeInBothLanes(9 * time.Hour)
	s.reportUntil(40*oneDay, s.a)
	if report := s.sendThrough(s.b, newSales("queued", 1, oneDay)...); report.Accepted != 1 {
		t.Errorf("a sale after the lane's last claim gives %+v, expected it to be accepted", report)
	}
	if report := s.sendThrough(s.b, newSales("old", 1, oneDay)...); len(report.Rejected) != 1 {
		t.Errorf("a new sale of 39 days ago gives %+v, expected a rejection", report)
	}
}

func TestRestartOfAnOutboxRepeatsDeletedDaysHarmlessly(t *testing.T) {
	s := newSyncedLaneStore(t)
	for _, day := range []time.Duration{2, 40, 41} {
		s.reportUntil(day*oneDay+9*time.Hour, s.a, s.b)
		s.syncAsNewProcess()
	}
	s.a.id = "a2"
	if report := s.sendThrough(s.a); report.Duplicates != 40 || len(s.engine.state.Deleted) == 0 {
		t.Errorf("the replay gives %+v with %d deleted days, expected 40 duplicates", report, len(s.engine.state.Deleted))
	}
	s.requireHealed()
}

func TestAdoptedRejectionIsAGapUntilItsCorrectionAndControlTotals(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.sendThrough(s.a, newReturn("refund", "", oneDay+10*time.Hour, -100))
	s.syncAsNewProcess()
	s.replaceDisk(nil)
	s.syncAsNewProcess()
	s.reportUntil(oneDay+12*time.Hour, s.a, s.b)
	s.requireGaps("gateway_replaced 1..1, rejected_transactions 1..1")
	s.sendThrough(s.a, newReturn("refund", "", oneDay+10*time.Hour, 100))
	s.reportUntil(2*oneDay+12*time.Hour, s.a, s.b)
	s.requireGaps("gateway_replaced 1..1, rejected_transactions 1..1") // The lost gateway can have had others.
	s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 0, 1)
	s.requireGaps("")
	s.requireUnverifiedDays("")
}
