package uplink

import (
	"errors"
	"testing"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/wire"
)

// rejectingSource lists rejectedDays as gaps, on day 100 with a correction window of 30 days. It records since day 50.
type rejectingSource struct {
	*crdttest.Source
	rejectedDays []int32
}

func (s *rejectingSource) ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	delta, err := s.Source.ReadDelta(fromVersion, manifest)
	delta.Summary.ReleasedThrough, delta.Summary.RevisableSince = 100*daySeconds, 70
	delta.Summary.RecordingSince = 50 * daySeconds
	for _, day := range s.rejectedDays {
		gap := &wire.Gap{First: day, Last: day, Reason: wire.Gap_REJECTED_TRANSACTIONS}
		delta.Summary.Gaps = append(delta.Summary.Gaps, gap)
	}
	return delta, err
}

func TestFencedGatewayReportsItsUnackedRejections(t *testing.T) {
	source := &rejectingSource{&crdttest.Source{}, []int32{80}}
	releaseSale(source.Source, 80, 500)
	requireFencedRejections(t, source, []int32{0, 80, 98, 100, 9000}, 98)
}

// An import's line of day 60 is rejected on day 100. The correction window starts on day 70.
func TestFencedGatewayReportsRejectedHistoryBeforeTheWindow(t *testing.T) {
	source := &rejectingSource{Source: &crdttest.Source{}}
	releaseSale(source.Source, 60, 500)
	requireFencedRejections(t, source, []int32{60, 100}, 60)
}

// requireFencedRejections acks the state of source, and then fences its release with rejectedDays.
func requireFencedRejections(t *testing.T, source *rejectingSource, rejectedDays []int32, expectedFirst int32) {
	t.Helper()
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	ackPush(t, protocol)
	source.rejectedDays = rejectedDays
	source.Release(nil, 0)
	refusal := &wire.AggregatorMessage{
		Body: &wire.AggregatorMessage_Refusal{Refusal: &wire.Refusal{Reason: wire.Refusal_FENCED}},
	}
	if _, err := exchangeRequest(t, protocol, refusal); !errors.Is(err, ErrFenced) {
		t.Fatalf("error = %v, expected ErrFenced", err)
	}
	protocol.Reset()
	request, err := protocol.PollRequest()
	if days := request.GetFencedDays(); days.GetFirst() != expectedFirst || days.GetLast() != 100 {
		t.Errorf("request %v, error %v, expected days %d to 100", request, err, expectedFirst)
	}
}
