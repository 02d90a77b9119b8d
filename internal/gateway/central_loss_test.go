package gateway

import (
	"errors"
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

// The winner has kept a higher epoch from before the central loss, and has only day 0.
func TestRestartedGatewayReportsItsAckedDaysThatAnotherOverwrites(t *testing.T) {
	for _, isFork := range []bool{false, true} {
		t.Run(fmt.Sprint("isFork=", isFork), func(t *testing.T) {
			s := newTestStore(t)
			s.tradeDays(0, 0)
			s.syncCentral()
			winner := s.central
			if !isFork {
				s.replaceDisk(nil)
			}
			s.central = crdt.State{}
			s.tradeDays(1, 2)
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
			s.requireNoError(s.Close())
			s.restart(s.disk.CopyFiles())
			protocol := uplink.NewProtocol(0, s.Gateway, 2)
			s.runProtocol(protocol)

			protocol.Reset()
			refusal := &wire.Refusal{Reason: wire.Refusal_FENCED, WrittenEpoch: s.epoch + 5}
			err := s.exchangeRequest(protocol, &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}})
			if !errors.Is(err, uplink.ErrFenced) {
				t.Fatalf("error = %v, expected ErrFenced", err)
			}
			protocol.Reset()
			request, err := protocol.PollRequest()
			if request.GetRestore() != nil {
				state := &wire.AggregatorMessage_State{State: winner.ReadDelta(0, request.GetRestore())}
				s.requireNoError(protocol.HandleMessage(&wire.AggregatorMessage{RequestId: request.RequestId, Body: state}))
				request, err = protocol.PollRequest()
			}
			if days := request.GetFencedDays(); days == nil || !crdt.ToDayRange(days).Contains(getTestDay(1)) {
				t.Errorf("request %v, error %v, expected a report of day 1", request, err)
			}
		})
	}
}
