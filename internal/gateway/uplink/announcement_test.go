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

// announcingSource needs an announcement after each call of releaseDay.
type announcingSource struct {
	*crdttest.Source
	exposedThrough int64
	chainRevision  uint64
}

func (s *announcingSource) ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	delta, err := s.Source.ReadDelta(fromVersion, manifest)
	delta.Summary.ChainRevision, delta.Summary.RecordedThrough = s.chainRevision, s.exposedThrough
	return delta, err
}

func (s *announcingSource) GetExposedThrough() (int64, bool) { return s.exposedThrough, true }

func (s *announcingSource) releaseDay(day cell.Day) {
	releaseSale(s.Source, day, 500)
	s.exposedThrough += 3600
}

// replicaPair answers a gateway from connected. majority is the state that a quorum holds.
type replicaPair struct {
	t                   *testing.T
	source              *announcingSource
	protocol            *Protocol
	connected, majority crdt.State
	epoch               uint64
	announcedThrough    int64
}

func newReplicaPair(t *testing.T) *replicaPair {
	source := &announcingSource{Source: &crdttest.Source{}}
	return &replicaPair{t: t, source: source, protocol: NewProtocol(0, source, 1)}
}

// answerRequest returns the reply to the next request, or nil if there is none.
func (r *replicaPair) answerRequest() *wire.AggregatorMessage {
	request, err := r.protocol.PollRequest()
	if err != nil {
		r.t.Fatal(err)
	}
	if request == nil {
		return nil
	}
	reply := &wire.AggregatorMessage{RequestId: request.RequestId, Body: &wire.AggregatorMessage_Ack{}}
	if request.GetClaim() != nil {
		r.epoch, r.connected = r.epoch+1, r.majority // A replica grants an epoch only when no voter is ahead of it.
		reply.Body = &wire.AggregatorMessage_Grant{Grant: &wire.Grant{Epoch: r.epoch, Newest: r.majority.Summary}}
		return reply
	}
	if len(request.GetPush().GetBlocks()) > 0 && r.announcedThrough < r.source.exposedThrough {
		r.t.Fatalf("cells were sent with announced_through %d, expected %d", r.announcedThrough, r.source.exposedThrough)
	}
	if revision := request.GetPush().GetSummary().GetChainRevision(); revision != r.source.chainRevision {
		r.t.Fatalf("the push has chain revision %d, expected %d", revision, r.source.chainRevision)
	}
	r.connected, err = r.connected.Join(request.GetPush())
	switch {
	case errors.Is(err, crdt.ErrGap):
		reply.Body = &wire.AggregatorMessage_Rewind{Rewind: r.connected.Summary.GetVersion()}
	case errors.Is(err, crdt.ErrDiverged):
		reply.Body = &wire.AggregatorMessage_Diverged{Diverged: crdt.BuildManifest(r.connected.ListDays())}
	case err != nil:
		r.t.Fatal(err)
	case len(r.connected.ListCells()) < len(r.majority.ListCells()):
		r.t.Fatalf("version %d has %d cells, and replaces version %d with %d", r.connected.Summary.Version,
			len(r.connected.ListCells()), r.majority.Summary.GetVersion(), len(r.majority.ListCells()))
	case r.connected.Summary.RecordedThrough < 3600*int64(len(r.connected.ListDays())):
		r.t.Fatalf("summary %v has a recorded_through before the last of its %d days",
			r.connected.Summary, len(r.connected.ListDays()))
	default:
		r.majority, r.announcedThrough = r.connected, r.connected.Summary.AnnouncedThrough
	}
	return reply
}

func (r *replicaPair) deliverReply(reply *wire.AggregatorMessage) {
	if err := r.protocol.HandleMessage(reply); err != nil {
		r.t.Fatal(err)
	}
}

// syncSource answers requests until the majority has the source's cells.
func (r *replicaPair) syncSource() {
	for range 10 {
		reply := r.answerRequest()
		if reply == nil {
			if !slices.Equal(r.majority.ListCells(), r.source.GetState().ListCells()) {
				r.t.Fatalf("the majority has the cells %v of summary %v", r.majority.ListCells(), r.majority.Summary)
			}
			return
		}
		r.deliverReply(reply)
	}
	r.t.Fatal("the gateway still sends after 10 requests")
}

func TestAnnouncementAtLaggingReplicaKeepsTheCellsOfTheMajority(t *testing.T) {
	for name, finishPush := range map[string]func(*replicaPair, *wire.AggregatorMessage){
		"ack delivered":    (*replicaPair).deliverReply,
		"ack lost":         func(*replicaPair, *wire.AggregatorMessage) {},
		"delivery assumed": func(r *replicaPair, _ *wire.AggregatorMessage) { r.protocol.AssumePushDelivered() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplicaPair(t)
			r.source.releaseDay(1)
			r.syncSource()
			lagging := r.connected
			r.source.releaseDay(2)
			r.deliverReply(r.answerRequest()) // The announcement.
			finishPush(r, r.answerRequest())
			r.source.releaseDay(3)
			r.connected = lagging
			r.protocol.Reset()
			r.syncSource()
		})
	}
}

func TestAnnouncementAtCurrentReplicaNeedsNoNewEpoch(t *testing.T) {
	r := newReplicaPair(t)
	r.source.releaseDay(1)
	r.syncSource()
	r.source.releaseDay(2)
	r.deliverReply(r.answerRequest())
	r.answerRequest() // The ack is lost.
	r.source.releaseDay(3)
	r.protocol.Reset()
	r.syncSource()
	if r.epoch != 1 {
		t.Errorf("epoch is %d, expected 1", r.epoch)
	}
}

// Damage resets a store's summary and keeps its intact days, so no claim can return their digest.
func TestAnnouncementKeepsDaysThatNoSummaryDescribes(t *testing.T) {
	r := newReplicaPair(t)
	r.source.releaseDay(1)
	r.syncSource()
	r.majority.Summary, r.connected.Summary = nil, nil
	r.source.releaseDay(2)
	r.protocol.Reset()
	r.syncSource()
	if r.epoch > 2 {
		t.Errorf("epoch is %d, expected at most 2", r.epoch)
	}
}

// An aggregator refuses every push of an outdated revision, so the gateway could never send its next release.
func TestAnnouncementHasTheCurrentChainRevision(t *testing.T) {
	r := newReplicaPair(t)
	for day := range cell.Day(2) {
		r.source.chainRevision++
		r.source.releaseDay(day + 1)
		r.syncSource()
	}
}

func TestRestartAfterAnAnnouncementSendsTheAnnouncedCells(t *testing.T) {
	r := newReplicaPair(t)
	r.source.releaseDay(1)
	r.syncSource()
	r.source.releaseDay(2)
	r.answerRequest() // The announcement.
	r.protocol = NewProtocol(0, r.source, 2)
	for reply := r.answerRequest(); reply != nil; reply = r.answerRequest() {
		if reply.GetDiverged() != nil {
			t.Fatalf("a push diverged from version %d", r.connected.Summary.Version)
		}
		r.deliverReply(reply)
	}
	r.syncSource()
}

// A successor folds every sale after recorded_through, so it would count those of the replica's last day twice.
func TestAnnouncementAtAReplicaAheadOfTheGrantBoundsItsCells(t *testing.T) {
	r := newReplicaPair(t)
	r.source.releaseDay(1)
	r.syncSource()
	r.source.releaseDay(2)
	r.deliverReply(r.answerRequest()) // The announcement.
	granted := r.majority
	r.answerRequest() // Only one replica saves the push.
	ahead := r.connected
	r.majority, r.protocol = granted, NewProtocol(0, r.source, 2)
	r.deliverReply(r.answerRequest())
	r.connected = ahead
	r.source.releaseDay(3)
	r.syncSource()
}

// A replica that has acked on this connection can find damage afterward.
func TestAnnouncementAtDamagedReplicaKeepsTheCellsOfTheMajority(t *testing.T) {
	r := newReplicaPair(t)
	r.source.releaseDay(1)
	r.syncSource()
	r.connected = crdt.State{}
	r.source.releaseDay(2)
	r.syncSource()
}

func TestPartialVersionAtEmptyReplicaKeepsTheCellsOfTheMajority(t *testing.T) {
	r := newReplicaPair(t)
	for day := range cell.Day(3) {
		r.source.releaseDay(day + 1)
	}
	r.syncSource()
	r.connected, r.protocol.MaxPushBytes = crdt.State{}, 1
	r.protocol.Reset()
	r.syncSource()
}

func TestAnnouncementsIncludeEachOtherAndNoUnsentRelease(t *testing.T) {
	r := newReplicaPair(t)
	r.source.releaseDay(1)
	r.syncSource()
	included, unsent := []uint64{r.majority.Summary.Version}, []uint64{}
	for day := range cell.Day(3) {
		r.source.releaseDay(day + 2)
		unsent = append(unsent, r.source.GetSummary().Version)
		r.deliverReply(r.answerRequest()) // The announcement.
		included = append(included, r.majority.Summary.Version)
		for _, version := range slices.Concat(included, unsent) {
			if actual := crdt.IncludesVersion(r.majority.Summary, version); actual != slices.Contains(included, version) {
				t.Errorf("IncludesVersion(%v, %d) is %t; the unsent versions are %v", r.majority.Summary, version, actual, unsent)
			}
		}
	}
	r.syncSource()
	if !crdt.IncludesVersion(r.majority.Summary, unsent[2]) {
		t.Errorf("summary %v does not include version %d after the sync", r.majority.Summary, unsent[2])
	}
}
