package uplink

import (
	"testing"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/wire"
)

const lastAckTime, daySeconds = 1_800_000_000, 86400

func TestBackupOfAFastClockDoesNotFenceTheReplacement(t *testing.T) {
	requireRestoreOfFastClockBackup(t, lastAckTime, &wire.Summary{})
}

func TestBackupWithAWrongClockGapDoesNotFenceTheReplacementLater(t *testing.T) {
	const day = lastAckTime / daySeconds
	gaps := []*wire.Gap{{First: day, Last: day + 1, Reason: wire.Gap_WRONG_CLOCK}}
	requireRestoreOfFastClockBackup(t, lastAckTime+2*daySeconds, &wire.Summary{Gaps: gaps})
}

// fastSource has released a day past lastAckTime.
type fastSource struct{ *crdttest.Source }

func (s fastSource) ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	delta, err := s.Source.ReadDelta(fromVersion, manifest)
	delta.Summary.ReleasedThrough = lastAckTime + daySeconds
	return delta, err
}

// A gateway with whose clock no aggregator has ever agreed lists no gap.
func TestBackupOfAnUnnoticedFastClockDoesNotFenceTheReplacementLater(t *testing.T) {
	source := fastSource{&crdttest.Source{}}
	releaseSale(source.Source, 9, 500)
	protocol := NewProtocol(0, source, 2)
	protocol.centralTime = lastAckTime
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	request, err := protocol.PollRequest()
	if err != nil {
		t.Fatal(err)
	}
	requireRestoreOfFastClockBackup(t, lastAckTime+2*daySeconds, request.GetPush().GetSummary())
}

// A backup lacks is_clock_ahead if 0.5.0 wrote it, or if the aggregator had the same fast clock.
func TestBackupOfAnUnmarkedFastClockDoesNotFenceTheReplacementLater(t *testing.T) {
	if knownbug.ExpectFailure(t, "another gateway has claimed this store") {
		return
	}
	requireRestoreOfFastClockBackup(t, lastAckTime+2*daySeconds, &wire.Summary{})
}

// requireRestoreOfFastClockBackup grants an epoch at centralTime, over a backup that is a day ahead of lastAckTime.
func requireRestoreOfFastClockBackup(t *testing.T, centralTime int64, backup *wire.Summary) {
	source := &crdttest.Source{}
	releaseSale(source, 9, 500)
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	ackPush(t, protocol)
	protocol.epoch, protocol.heldThrough, protocol.centralTime = 0, lastAckTime, centralTime
	backup.Epoch, backup.Version, backup.RecordingSince, backup.ReleasedThrough = 5, 90, daySeconds, lastAckTime+daySeconds
	grant := &wire.AggregatorMessage_Grant{Grant: &wire.Grant{Epoch: 6 + crdt.RestoreMargin, Newest: backup}}
	if _, err := exchangeRequest(t, protocol, &wire.AggregatorMessage{Body: grant}); err != nil {
		t.Fatal(err)
	}
	if request, err := protocol.PollRequest(); request.GetRestore() == nil {
		t.Errorf("request %v, error %v; expected a restore", request, err)
	}
}
