package uplink

import (
	"errors"
	"testing"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/wire"
)

// An import's line of day 60 is rejected on day 100. The correction window starts on day 70.
func TestFencedGatewayReportsRejectedHistoryBeforeTheWindow(t *testing.T) {
	source := &rejectingSource{Source: &crdttest.Source{}}
	releaseSale(source.Source, 60, 500)
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	ackPush(t, protocol)
	source.rejectedDays = []int32{60, 100}
	source.Release(nil, 0)
	refusal := &wire.AggregatorMessage{
		Body: &wire.AggregatorMessage_Refusal{Refusal: &wire.Refusal{Reason: wire.Refusal_FENCED}},
	}
	if _, err := exchangeRequest(t, protocol, refusal); !errors.Is(err, ErrFenced) {
		t.Fatalf("error = %v, expected ErrFenced", err)
	}
	protocol.Reset()
	request, err := protocol.PollRequest()
	if err != nil {
		t.Fatal(err)
	}
	if days := request.GetFencedDays(); days.GetFirst() != 60 || days.GetLast() != 100 {
		t.Errorf("the fenced days are %d to %d, expected 60 to 100", days.GetFirst(), days.GetLast())
	}
}
