package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// testOutbox is one lane's outbox, in memory.
type testOutbox struct {
	downtimes  []lane.Span
	laneID, id string
	lines      []simulate.Transaction
	since      time.Duration
	losses     []lane.Span
	// confirmations is aligned with lines in the outbox of a relay, and otherwise empty.
	confirmations []lane.Confirmation
	// isRelay reports two copies even without confirmations.
	isRelay bool
	// watchedID is that of a line whose id a watcher has derived.
	watchedID string
	// hasFileSource makes it the outbox of a relay that watches files, and hasDerivedIDs marks all its lines.
	hasFileSource, hasDerivedIDs bool
}

// laneStore is a testStore with the lanes "a" and "b".
type laneStore struct {
	*testStore
	a, b *testOutbox
}

func newLaneStore(t testing.TB) *laneStore {
	s := &laneStore{newTestStore(t), &testOutbox{laneID: "a", id: "a1"}, &testOutbox{laneID: "b", id: "b1"}}
	s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b"})
	return s
}

func (s *laneStore) setLanes(lanes ...chain.Lane) {
	s.config.Catalog = s.config.Catalog.Clone()
	s.config.Catalog.Stores[0].Lanes = lanes
	s.requireNoError(s.SetCatalog(s.config.Catalog))
}

// editLanes makes the next revision, as the chain file's compiler does, and does not send it to the gateway.
func (s *laneStore) editLanes(lanes ...chain.Lane) {
	s.config.Catalog = s.config.Catalog.Clone()
	s.config.Catalog.Stores[0].EditLanes(lanes, s.config.Catalog.Revision)
	s.config.Catalog.Revision++
}

// deliverThrough sends what the gateway lacks of o, with a claim up to through.
func (s *laneStore) deliverThrough(o *testOutbox, through time.Time) LaneReport {
	s.t.Helper()
	report, err := s.IngestLane(lane.Header{Lane: o.laneID}, nil)
	s.requireNoError(err)
	header := lane.Header{Lane: o.laneID, Outbox: o.id, IsRestart: true, Since: testStart.Add(o.since), Through: through}
	if report.Lane.Outbox == o.id {
		header.First, header.IsRestart = report.Lane.NextSequence, false
	}
	header.Version, header.Losses, header.Except = lane.Version, o.losses, o.downtimes
	if len(o.confirmations) > 0 {
		header.Confirmations, header.CopyCount = o.confirmations[header.First:], 2
	}
	if o.isRelay {
		header.CopyCount = 2
	}
	header.IsSignOff, header.HasFileSource = through.After(s.clock.now), o.hasFileSource
	lines := encodeLines(s.t, o.lines[header.First:])
	for index := range lines {
		lines[index].HasDerivedID = o.hasDerivedIDs || o.watchedID != "" && lines[index].ID == o.watchedID
	}
	report, err = s.IngestLane(header, lines)
	if err != nil || report.IsOutOfSequence {
		s.t.Fatalf("IngestLane(%+v) = %+v, %v", header, report, err)
	}
	return report
}

// sendThrough adds transactions to o, and delivers it.
func (s *laneStore) sendThrough(o *testOutbox, transactions ...simulate.Transaction) LaneReport {
	s.t.Helper()
	o.lines = append(o.lines, transactions...)
	return s.deliverThrough(o, s.clock.now)
}

// reportUntil advances the clock, and runs a release after each of outboxes has reported.
func (s *laneStore) reportUntil(sinceStart time.Duration, outboxes ...*testOutbox) {
	s.t.Helper()
	s.clock.now = testStart.Add(sinceStart)
	for _, o := range outboxes {
		s.sendThrough(o)
	}
	s.advanceTo(sinceStart)
}

// tradeInBothLanes gives each lane 20 sales in the hour that starts at sinceStart, and releases it.
func (s *laneStore) tradeInBothLanes(sinceStart time.Duration) {
	s.t.Helper()
	for _, o := range []*testOutbox{s.a, s.b} {
		o.lines = append(o.lines, newSales(o.laneID+sinceStart.String(), 20, sinceStart)...)
	}
	s.reportUntil(sinceStart+90*time.Minute, s.a, s.b)
}

// syncAsNewProcess runs the sync protocol from its claim on.
func (s *laneStore) syncAsNewProcess() {
	s.t.Helper()
	s.epoch++
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, s.epoch))
}

// closeAfterLoss ends the current day, and closes each day that a loss has left unproven with the tills' count.
func (s *laneStore) closeAfterLoss() {
	s.t.Helper()
	today := int(s.clock.now.Sub(testStart) / oneDay)
	s.reportUntil(time.Duration(today+1)*oneDay+time.Hour, s.a, s.b)
	for offset := -1; offset <= today; offset++ {
		if !s.engine.state.Recovery.IsProven(getTestDay(offset)) {
			s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), offset, offset)
		}
	}
}

// requireHealed requires that the outboxes make every day exact, after a loss together with control totals.
func (s *laneStore) requireHealed() {
	s.t.Helper()
	s.closeAfterLoss()
	s.settle()
	s.syncAsNewProcess()
	if expected := sumTransactions(slices.Concat(s.a.lines, s.b.lines)); s.sumCentral(cell.ViewPartition) != expected {
		s.t.Errorf("the central totals are %+v, expected %+v", s.sumCentral(cell.ViewPartition), expected)
	}
	s.requireGaps("")
	s.requireUnverifiedDays("")
}
