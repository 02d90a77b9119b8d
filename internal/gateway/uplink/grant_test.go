package uplink

import (
	"errors"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/wire"
)

// failingSource fails each Rebase while it has a rebaseError.
type failingSource struct {
	*crdttest.Source
	rebaseError error
}

func (s *failingSource) Rebase(minVersion uint64, central *wire.Delta) error {
	if s.rebaseError != nil {
		return s.rebaseError
	}
	return s.Source.Rebase(minVersion, central)
}

func TestFailedRestoreKeepsItsEpoch(t *testing.T) {
	original, source := &crdttest.Source{}, &failingSource{&crdttest.Source{}, errors.New("the disk is full")}
	releaseSale(original, 1, 500)
	central := original.GetState().ReadDelta(0, source.GetManifest())
	central.Summary.Epoch = 1
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 2, Newest: central.Summary, Unanimous: true})
	for _, source.rebaseError = range []error{source.rebaseError, source.rebaseError, nil} {
		reply := &wire.AggregatorMessage{Body: &wire.AggregatorMessage_State{State: central}}
		request, err := exchangeRequest(t, protocol, reply)
		if request.GetRestore() == nil || !errors.Is(err, source.rebaseError) {
			t.Fatalf("request %v, error %v; expected a restore", request, err)
		}
		protocol.Reset()
	}
	if epoch := ackPush(t, protocol).Summary.Epoch; epoch != 2 {
		t.Errorf("the push has epoch %d, expected 2", epoch)
	}
}

func TestNewHistoryAdoptsARestoredOneWithTheSameNumbers(t *testing.T) {
	source := &crdttest.Source{}
	for range 3 {
		releaseSale(source, 9, 500)
	}
	source.SetAckedVersion(source.GetSummary().Version)
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1002, Newest: &wire.Summary{Epoch: 1, RecordingSince: 86400}})
	if request, err := protocol.PollRequest(); request.GetRestore() == nil {
		t.Errorf("request %v, error %v; expected a restore", request, err)
	}
}

func TestGatewayFencedAfterACentralRestoreReportsItsLostAckedDays(t *testing.T) {
	source := &crdttest.Source{}
	releaseSale(source, 1, 500)
	winner := source.Clone()
	releaseSale(winner, 9, 300)
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	for _, day := range []cell.Day{2, 3, 4} {
		releaseSale(source, day, 700)
		ackPush(t, protocol)
	}
	protocol.Reset()
	refusal := &wire.AggregatorMessage_Refusal{
		Refusal: &wire.Refusal{Reason: wire.Refusal_FENCED, WrittenEpoch: 2 + crdt.RestoreMargin},
	}
	if _, err := exchangeRequest(t, protocol, &wire.AggregatorMessage{Body: refusal}); !errors.Is(err, ErrFenced) {
		t.Fatalf("error = %v, expected ErrFenced", err)
	}
	protocol.Reset()
	request, err := protocol.PollRequest()
	if manifest := request.GetRestore(); manifest != nil {
		state := &wire.AggregatorMessage_State{State: winner.GetState().ReadDelta(0, manifest)}
		if err := protocol.HandleMessage(&wire.AggregatorMessage{RequestId: request.RequestId, Body: state}); err != nil {
			t.Fatal(err)
		}
		request, err = protocol.PollRequest()
	}
	if days := request.GetFencedDays(); days.GetFirst() != 2 || days.GetLast() != 4 {
		t.Errorf("request %v, error %v, expected days 2 to 4", request, err)
	}
}

func TestRestoreCollectsOneDayFromEachReply(t *testing.T) {
	original, source := &crdttest.Source{}, &crdttest.Source{}
	for _, day := range []cell.Day{1, 2, 3} {
		releaseSale(original, day, 500)
	}
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 2, Newest: original.GetSummary()})
	for range 3 {
		request, err := protocol.PollRequest()
		if request.GetRestore() == nil {
			t.Fatalf("request %v, error %v; expected a restore", request, err)
		}
		state := original.GetState().ReadDelta(0, request.GetRestore())
		state.Blocks = state.Blocks[:1]
		reply := &wire.AggregatorMessage{RequestId: request.RequestId, Body: &wire.AggregatorMessage_State{State: state}}
		if err := protocol.HandleMessage(reply); err != nil {
			t.Fatal(err)
		}
	}
	if digest := ackPush(t, protocol).Summary.Digest; digest != original.GetSummary().Digest {
		t.Errorf("the restored digest is %d, expected %d", digest, original.GetSummary().Digest)
	}
}

func TestOversizedPushAsksForTheManifestFirst(t *testing.T) {
	source := &crdttest.Source{}
	releaseSale(source, 1, 500)
	manifest := source.GetManifest()
	releaseSale(source, 2, 700)
	protocol := NewProtocol(0, source, 1)
	protocol.MaxPushBytes = 1
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	diverged := &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Diverged{Diverged: manifest}}
	if request, err := exchangeRequest(t, protocol, diverged); err != nil || len(request.GetPush().GetBlocks()) != 0 {
		t.Fatalf("request %v, error %v; expected a push without blocks", request, err)
	}
	if blocks := ackPush(t, protocol).Blocks; len(blocks) != 1 || blocks[0].Day != 2 {
		t.Errorf("the second push has blocks %v, expected only day 2", blocks)
	}
}
