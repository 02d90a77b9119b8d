package gateway

// Lines whose outbox has no confirmation time, so that a replay cannot repeat their verdict.

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/lane"
)

func TestReplayFlagsARejectedLineWithoutItsConfirmationTime(t *testing.T) {
	for name, test := range map[string]struct {
		arrivalDay, statedDay time.Duration
		isOnline              bool
	}{
		"future": {1, 3, true}, "future while offline": {1, 3, false}, "too old": {40, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.reportUntil(test.arrivalDay*oneDay+11*time.Hour, s.a, s.b)
			s.sendThrough(s.a, newSale("misdated", test.statedDay*oneDay+13*time.Hour, 700))
			s.resolveRejections("misdated")
			s.reportUntil((test.arrivalDay+4)*oneDay, s.a, s.b)
			s.requireGaps("")
			s.requireUnverifiedDays("")
			if test.isOnline {
				s.syncAsNewProcess()
			}
			s.takeOverAt((test.arrivalDay + 5) * oneDay)
			s.reportUntil((test.arrivalDay+7)*oneDay, s.a, s.b)
			if !s.isFlagged(int(test.statedDay)) {
				t.Errorf("day %d is exact with the totals %+v", test.statedDay, s.getRecorded())
			}
		})
	}
}

// The lost gateway has left no mark, as one of release 0.5.0. It has rejected the claimed lines that it lacks.
func TestReplayFlagsALineThatItsEstimatedArrivalMisdates(t *testing.T) {
	for _, test := range []struct {
		arrival  time.Duration
		wasSaved bool
	}{{oneDay + 10*time.Hour, false}, {3*oneDay + time.Hour, false}, {3*oneDay + time.Hour, true}} {
		s, sales := newSyncedLaneStore(t), newSales("replayed", 20, 3*oneDay+10*time.Hour)
		if test.wasSaved {
			s.reportUntil(3*oneDay+time.Hour, s.a, s.b)
			s.sendThrough(s.a, sales...)
			sales = nil
		}
		s.reportUntil(5*oneDay, s.a, s.b)
		s.syncAsNewProcess()
		s.confirmInRelay(s.a, s.a, 0, sales...)
		for index := range s.a.confirmations {
			estimate := min(s.a.lines[index].Time.Unix(), testStart.Add(test.arrival).Unix())
			s.a.confirmations[index] = lane.Confirmation{Time: estimate, IsEstimate: true}
		}
		s.takeOverAt(6 * oneDay)
		s.reportUntil(8*oneDay, s.a, s.b)
		if s.isFlagged(3) == test.wasSaved {
			t.Errorf("%+v: isFlagged(3)=%t, expected %t", test, test.wasSaved, !test.wasSaved)
		}
	}
}

// An outbox of 0.5.0 sends no estimate, and its gateway has left no mark of the rejection. After any other gateway,
// the same lines are late sales.
func TestReplayWithoutEstimatesFlagsAResolvedRejection(t *testing.T) {
	for _, test := range []struct {
		lostGateway  string
		addedCount   int
		expectedDays string
	}{{"0.5.0", 12, "3..3"}, {"0.5.0", 0, ""}, {"upgraded", 12, "3..3"}, {"current", 12, ""}} {
		s := newLaneStoreWithWindow(t, 4)
		s.a.isOfProtocol1, s.b.isOfProtocol1 = true, true
		s.tradeDays(0, 3)
		position := len(s.a.lines)
		s.tradeDays(4, 5)
		switch test.lostGateway {
		case "0.5.0":
			s.central.Summary.LaneDigest = 0
		case "upgraded":
			s.restartFromVersion8()
		}
		s.a.lines = slices.Insert(s.a.lines, position, newSales("resolved", test.addedCount, 3*oneDay+10*time.Hour)...)
		s.takeOverAt(5*oneDay + 12*time.Hour)
		s.tradeDays(6, 7)
		s.requireUnverifiedDays(test.expectedDays)
	}
}

// takeOverOnDayOfRejection has rejectedCount lines at 09:00 of day 5, which a gateway of 0.5.0 has rejected without a
// mark. Their outbox is upgraded, so it sends estimates. A later hour of that day lets the first one leave its reserve.
func takeOverOnDayOfRejection(t *testing.T, rejectedCount int, hasLaterHour bool) *laneStore {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 4)
	position := len(s.a.lines)
	s.a.lines = append(s.a.lines, newSale("cancelled", 5*oneDay+9*time.Hour, 700))
	s.b.lines = append(s.b.lines, newVoid("void", "cancelled", 5*oneDay+9*time.Hour))
	s.tradeDays(5, 5)
	if hasLaterHour {
		s.tradeInBothLanes(5*oneDay + 11*time.Hour)
		s.syncCentral()
	}
	s.a.lines = slices.Insert(s.a.lines, position, newSales("resolved", rejectedCount, 5*oneDay+9*time.Hour)...)
	for _, line := range s.a.lines {
		s.a.confirmations = append(s.a.confirmations, lane.Confirmation{Time: line.Time.Unix(), IsEstimate: true})
	}
	s.takeOverAt(5*oneDay + 13*time.Hour)
	for day := 6 * oneDay; day <= 7*oneDay; day += oneDay {
		s.confirmInRelay(s.a, s.a, day+9*time.Hour, newSales(day.String(), 20, day+9*time.Hour)...)
		s.reportUntil(day+11*time.Hour, s.a, s.b)
		s.syncCentral()
	}
	return s
}

func TestReplayFlagsAResolvedRejectionOfAReleasedHour(t *testing.T) {
	takeOverOnDayOfRejection(t, 1, true).requireUnverifiedDays("5..5")
	takeOverOnDayOfRejection(t, 0, true).requireUnverifiedDays("")
	takeOverOnDayOfRejection(t, 0, false).requireUnverifiedDays("")
}

func TestReplayFlagsAResolvedRejectionOfAnOpenDay(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 5 is exact with 5200 cents`) {
		return
	}
	s := takeOverOnDayOfRejection(t, 12, false)
	if cents := s.sumCentralDay(5)[cell.SalesCents]; cents != 4000 && !s.isFlagged(5) {
		t.Errorf("day 5 is exact with %d cents, expected 4000 or a flag", cents)
	}
}
