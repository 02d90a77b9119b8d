package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

// exchangeRequest answers the protocol's next request with reply.
func (s *testStore) exchangeRequest(protocol *uplink.Protocol, reply *wire.AggregatorMessage) error {
	s.t.Helper()
	request, err := protocol.PollRequest()
	s.requireNoError(err)
	reply.RequestId = request.GetRequestId()
	return protocol.HandleMessage(reply)
}

// fenceAfterRestore adopts the central state, and refuses the first push as fenced.
func (s *testStore) fenceAfterRestore() *uplink.Protocol {
	s.t.Helper()
	protocol := uplink.NewProtocol(0, s.Gateway, 1)
	grant := &wire.AggregatorMessage_Grant{Grant: &wire.Grant{Epoch: s.epoch + 1, Newest: s.central.Summary}}
	state := &wire.AggregatorMessage_State{State: s.central.ReadDelta(0, s.GetManifest())}
	refusal := &wire.AggregatorMessage_Refusal{Refusal: &wire.Refusal{Reason: wire.Refusal_FENCED}}
	s.requireNoError(s.exchangeRequest(protocol, &wire.AggregatorMessage{Body: grant}))
	s.requireNoError(s.exchangeRequest(protocol, &wire.AggregatorMessage{Body: state}))
	if err := s.exchangeRequest(protocol, &wire.AggregatorMessage{Body: refusal}); !errors.Is(err, uplink.ErrFenced) {
		s.t.Fatalf("error = %v, expected ErrFenced", err)
	}
	protocol.Reset()
	return protocol
}

func TestGatewayFencedBeforeItsFirstAckReportsOnlyItsOwnDays(t *testing.T) {
	const currentDay, noon = 5, 12 * time.Hour
	for name, test := range map[string]struct {
		saleTime       time.Duration
		expectedOffset int
	}{
		"sales of the current day":           {currentDay*oneDay + noon, currentDay},
		"late sales in an hour with no cell": {3*oneDay + noon + 2*time.Hour, 3},
		"late sales that adopted cells hide": {2*oneDay + noon, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			for day := range time.Duration(currentDay) {
				s.advanceTo(day*oneDay + noon)
				s.send(newSales("original-"+day.String(), 20, day*oneDay+noon)...)
			}
			s.advanceTo(currentDay*oneDay + noon)
			s.syncCentral()
			s.replaceDisk(nil)
			protocol := s.fenceAfterRestore()
			s.send(newSales("second", 12, test.saleTime)...)
			s.advanceTo(currentDay*oneDay + noon + 2*time.Hour)

			request, err := protocol.PollRequest()
			s.requireNoError(err)
			expected := cell.DayRange{First: getTestDay(test.expectedOffset), Last: getTestDay(currentDay)}
			if days := crdt.ToDayRange(request.GetFencedDays()); days != expected {
				t.Errorf("the fenced days are %v, expected %v", days, expected)
			}
		})
	}
}

// requireFencedDay requires that a fenced gateway has reported the day of saleTime if it saves sales at arrivalTime,
// and stops before the release that follows releaseTime.
func requireFencedDay(t *testing.T, releaseTime, arrivalTime, saleTime time.Duration) {
	s := newTestStore(t)
	s.tradeDays(0, 0)
	s.advanceTo(4 * oneDay)
	s.settle()
	s.syncCentral()
	s.replaceDisk(nil)
	protocol := s.fenceAfterRestore()
	s.advanceTo(releaseTime)
	s.advanceTo(arrivalTime)
	saved := &wire.AggregatorMessage_ConflictSaved{ConflictSaved: true}
	s.requireNoError(s.exchangeRequest(protocol, &wire.AggregatorMessage{Body: saved}))
	isNotified := false
	s.OnVersion(func() { isNotified = true })
	s.send(newSales("last", 3, saleTime)...)

	request, err := protocol.PollRequest()
	s.requireNoError(err)
	saleDay := getTestDay(int(saleTime / oneDay))
	if days := crdt.ToDayRange(request.GetFencedDays()); !days.Contains(saleDay) {
		t.Errorf("the fenced days are %v, expected them to contain %v", days, saleDay)
	}
	if !isNotified {
		t.Error("the OnVersion function was not called for the sales")
	}
	s.requireNoError(protocol.HandleMessage(&wire.AggregatorMessage{RequestId: request.GetRequestId(), Body: saved}))
	request, err = protocol.PollRequest()
	if request != nil || err != nil {
		t.Errorf("PollRequest after the saved report = %v, %v, expected no request", request, err)
	}
}

func TestFencedGatewayReportsTheDayOfItsOpenHour(t *testing.T) {
	const morning, midnight = 5*oneDay + 9*time.Hour + 30*time.Minute, 6 * oneDay
	requireFencedDay(t, morning, morning, morning)
	requireFencedDay(t, midnight-30*time.Minute, midnight+time.Minute, midnight+time.Minute)
}

func TestFencedGatewayReportsALateSaleBeforeTheNextRelease(t *testing.T) {
	const morning = 5*oneDay + 9*time.Hour + 30*time.Minute
	requireFencedDay(t, morning, morning, oneDay+9*time.Hour)
}

func TestIdleFencedGatewayDoesNotReportTheCurrentDay(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 0)
	s.syncCentral()
	s.replaceDisk(nil)
	protocol := s.fenceAfterRestore()
	s.advanceTo(2*oneDay + 23*time.Hour + 20*time.Minute)
	request, err := protocol.PollRequest()
	s.requireNoError(err)
	if days := crdt.ToDayRange(request.GetFencedDays()); days.Last >= getTestDay(2) {
		t.Errorf("the fenced days are %v, expected none from %v on", days, getTestDay(2))
	}
}

// The clone records the return before it adopts the central state, and is fenced at its first push. The operator then
// replays and closes only the reported days.
func TestLateReturnOfAFencedCloneIsCountedOrFlagged(t *testing.T) {
	const returnOffset, currentOffset, returnCents = 1, 4, 30
	const cloneTime = currentOffset*oneDay + 12*time.Hour
	s := newTestStore(t)
	journal := s.tradeDays(0, currentOffset-1)
	s.syncCentral()
	cloneFiles := s.disk.CopyFiles()
	s.advanceTo(cloneTime)
	s.syncCentral()

	clone := newTestStore(t)
	clone.advanceTo(cloneTime)
	clone.central, clone.epoch = s.central, s.epoch
	clone.replaceDisk(cloneFiles)
	clone.advanceTo(cloneTime)
	cloneJournal := append(newSales("clone", 20, cloneTime),
		newReturn("late", journal[20*returnOffset].ID, returnOffset*oneDay+15*time.Hour, returnCents))
	clone.send(cloneJournal...)
	request, err := clone.fenceAfterRestore().PollRequest()
	s.requireNoError(err)
	reported := request.GetFencedDays()
	s.requireNoError(s.ReportSecondGateway(&wire.Conflict{Number: 1, First: reported.First, Last: reported.Last}))

	s.advanceTo((currentOffset+1)*oneDay + 7*time.Hour)
	for _, transaction := range cloneJournal {
		if crdt.ToDayRange(reported).Contains(cell.GetDay(transaction.Time)) {
			s.send(transaction)
		}
	}
	s.closeWithCounts(append(journal, cloneJournal...), int(cell.Day(reported.First)-getTestDay(0)), currentOffset)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentralDay(returnOffset)[cell.RefundCents]; cents != returnCents && !s.isFlagged(returnOffset) {
		t.Errorf("day %d lacks the clone's return, and has no flag: refund_cents is %d, expected %d; the fenced days are %v",
			returnOffset, cents, returnCents, crdt.ToDayRange(reported))
	}
}
