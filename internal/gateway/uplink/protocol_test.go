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

func releaseSale(source *crdttest.Source, day cell.Day, salesCents int64) {
	values := cell.Values{cell.SalesCents: salesCents, cell.Shoppers: 10}
	source.Release([]cell.Cell{{Key: cell.Key{Day: day}, Values: values}}, 0)
}

// exchangeRequest answers the next request with reply, and returns that request.
func exchangeRequest(t *testing.T, protocol *Protocol, reply *wire.AggregatorMessage) (*wire.GatewayMessage, error) {
	t.Helper()
	request, err := protocol.PollRequest()
	if request == nil {
		t.Fatalf("no request; error %v", err)
	}
	reply.RequestId = request.RequestId
	return request, protocol.HandleMessage(reply)
}

func grantEpoch(t *testing.T, protocol *Protocol, grant *wire.Grant) {
	t.Helper()
	reply := &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Grant{Grant: grant}}
	if request, err := exchangeRequest(t, protocol, reply); err != nil || request.GetClaim() == nil {
		t.Fatalf("request %v, error %v", request, err)
	}
}

func ackPush(t *testing.T, protocol *Protocol) *wire.Delta {
	t.Helper()
	request, err := exchangeRequest(t, protocol, &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Ack{}})
	if err != nil || request.GetPush() == nil {
		t.Fatalf("request %v, error %v", request, err)
	}
	return request.GetPush()
}

func TestVersionJumpsOnlyIfAForkIsPossible(t *testing.T) {
	for _, test := range []struct {
		grant           *wire.Grant
		expectedVersion uint64
	}{
		{&wire.Grant{Epoch: 1}, 1},
		{&wire.Grant{Epoch: 2, Unanimous: true}, 1},
		{&wire.Grant{Epoch: 2}, 2 * crdt.VersionsPerEpoch},
	} {
		source := &crdttest.Source{}
		releaseSale(source, 1, 500)
		protocol := NewProtocol(0, source, 1)
		grantEpoch(t, protocol, test.grant)
		if version := ackPush(t, protocol).Summary.Version; version != test.expectedVersion {
			t.Errorf("grant %v: pushed version %d, expected %d", test.grant, version, test.expectedVersion)
		}
	}
}

func TestPushHoldsOnlyUnackedCells(t *testing.T) {
	source := &crdttest.Source{}
	releaseSale(source, 1, 500)
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	ackPush(t, protocol)
	if request, _ := protocol.PollRequest(); request != nil {
		t.Fatalf("an idle gateway sent %v", request)
	}
	releaseSale(source, 2, 700)
	if delta := ackPush(t, protocol); delta.FromVersion != 1 || len(delta.Blocks) != 1 || source.GetAckedVersion() != 2 {
		t.Errorf("delta %v, acked version %d", delta, source.GetAckedVersion())
	}
}

func TestOldDiskThatPassedTheCentralVersionAdoptsCentralCells(t *testing.T) {
	original := &crdttest.Source{}
	releaseSale(original, 1, 500)
	old := original.Clone()
	releaseSale(original, 2, 700)
	releaseSale(old, 3, 1)
	releaseSale(old, 3, 2)
	central := original.GetState().ReadDelta(0, old.GetManifest())
	central.Summary.Epoch = 1

	protocol := NewProtocol(0, old, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 2, Newest: central.Summary, Unanimous: true})
	reply := &wire.AggregatorMessage{Body: &wire.AggregatorMessage_State{State: central}}
	if request, err := exchangeRequest(t, protocol, reply); err != nil || request.GetRestore() == nil {
		t.Fatalf("request %v, error %v", request, err)
	}
	version := ackPush(t, protocol).Summary.Version
	cells := old.GetState().ListCells()
	if version != 2*crdt.VersionsPerEpoch || !slices.Equal(cells, original.GetState().ListCells()) {
		t.Errorf("version %d has cells %v", version, cells)
	}
}

func TestFencedGatewayReportsOnlyItsUnackedDays(t *testing.T) {
	source := &crdttest.Source{}
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	refusal := &wire.AggregatorMessage{
		Body: &wire.AggregatorMessage_Refusal{Refusal: &wire.Refusal{Reason: wire.Refusal_FENCED}},
	}
	if _, err := exchangeRequest(t, protocol, refusal); !errors.Is(err, ErrFenced) {
		t.Fatalf("error = %v, expected ErrFenced", err)
	}
	protocol.Reset()
	for _, day := range []cell.Day{3, 5} {
		if request, err := protocol.PollRequest(); request != nil || err != nil {
			t.Fatalf("request %v, error %v without a new version", request, err)
		}
		releaseSale(source, day, 500)
		saved := &wire.AggregatorMessage{Body: &wire.AggregatorMessage_ConflictSaved{ConflictSaved: true}}
		request, err := exchangeRequest(t, protocol, saved)
		if days := request.GetFencedDays(); err != nil || days.GetFirst() != int32(day) || days.GetLast() != int32(day) {
			t.Fatalf("request %v, error %v, expected only day %d, which no saved report has", request, err, day)
		}
	}
	protocol.Reset() // The aggregators may have lost the reports.
	request, err := protocol.PollRequest()
	if days := request.GetFencedDays(); days.GetFirst() != 3 || days.GetLast() != 5 {
		t.Fatalf("request %v, error %v on a new connection, expected days 3 to 5", request, err)
	}
}

// lateSource adds late postings to each delta.
type lateSource struct {
	*crdttest.Source
	posted *wire.PostedLate
}

func (s lateSource) ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	delta, err := s.Source.ReadDelta(fromVersion, manifest)
	delta.Summary.PostedLate = s.posted
	return delta, err
}

func TestUnackedDaysIncludeTheDatesOfLateSales(t *testing.T) {
	source := &crdttest.Source{}
	releaseSale(source, 10, 500)
	for expectedFirst, posted := range map[int32]*wire.PostedLate{
		4:  {AwaitingDays: []int32{4}},
		8:  {FirstDay: 5, CrossedDayEnds: []byte{0b11001}},
		10: {FirstDay: 5, CrossedDayEnds: []byte{0b01111}},
	} {
		days, err := NewProtocol(0, lateSource{source, posted}, 1).getUnackedDays()
		if err != nil || days.First != expectedFirst || days.Last != 10 {
			t.Errorf("postings %v give days %v and error %v, expected %d to 10", posted, days, err, expectedFirst)
		}
	}
}
