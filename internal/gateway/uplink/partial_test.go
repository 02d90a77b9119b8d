package uplink

import (
	"errors"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/wire"
)

func TestHistoryOverThePushLimitLeavesInParts(t *testing.T) {
	source, days := &crdttest.Source{}, []cell.Day{1, 2, 3, 4}
	for _, day := range days {
		releaseSale(source, day, 500)
	}
	protocol := NewProtocol(0, source, 1)
	protocol.MaxPushBytes = 1
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	var central crdt.State
	for range 2 * len(days) {
		request, err := protocol.PollRequest()
		if push := request.GetPush(); push == nil || len(push.Blocks) > 1 || source.GetAckedVersion() != 0 {
			t.Fatalf("request %v, error %v, acked version %d; expected a push of at most one day, and no acked version",
				request, err, source.GetAckedVersion())
		}
		reply := &wire.AggregatorMessage{RequestId: request.RequestId, Body: &wire.AggregatorMessage_Ack{}}
		central, err = central.Join(request.GetPush())
		if errors.Is(err, crdt.ErrDiverged) {
			reply.Body, err = &wire.AggregatorMessage_Diverged{Diverged: crdt.BuildManifest(central.ListDays())}, nil
		}
		if err := errors.Join(err, protocol.HandleMessage(reply)); err != nil {
			t.Fatal(err)
		}
		for _, day := range days[:len(days)-len(central.ListDays())] {
			isListed := func(withheld *wire.DayRange) bool { return crdt.ToDayRange(withheld).Contains(day) }
			if central.Summary != nil && !slices.ContainsFunc(central.Summary.Withholding, isListed) {
				t.Fatalf("summary %v does not list the missing day %d", central.Summary, day)
			}
		}
	}
	if !slices.Equal(central.ListCells(), source.GetState().ListCells()) || len(central.Summary.Withholding) > 0 ||
		source.GetAckedVersion() != source.GetSummary().Version {
		t.Errorf("central summary is %v, acked version is %d; expected %v",
			central.Summary, source.GetAckedVersion(), source.GetSummary())
	}
}
