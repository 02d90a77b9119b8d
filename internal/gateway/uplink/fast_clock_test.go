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
	requireRestoreOfFastClockBackup(t, lastAckTime, nil)
}

func TestBackupWithAWrongClockGapDoesNotFenceTheReplacementLater(t *testing.T) {
	const day = lastAckTime / daySeconds
	gaps := []*wire.Gap{{First: day, Last: day + 1, Reason: wire.Gap_WRONG_CLOCK}}
	requireRestoreOfFastClockBackup(t, lastAckTime+2*daySeconds, gaps)
}

// A gateway that never reached an aggregator with a right clock lists no gap.
func TestBackupOfAnUnnoticedFastClockDoesNotFenceTheReplacementLater(t *testing.T) {
	if knownbug.ExpectFailure(t, "another gateway has claimed this store") {
		return
	}
	requireRestoreOfFastClockBackup(t, lastAckTime+2*daySeconds, nil)
}

// requireRestoreOfFastClockBackup grants an epoch at centralTime, over a backup that is a day ahead of lastAckTime.
func requireRestoreOfFastClockBackup(t *testing.T, centralTime int64, gaps []*wire.Gap) {
	source := &crdttest.Source{}
	releaseSale(source, 9, 500)
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	ackPush(t, protocol)
	protocol.epoch, protocol.heldThrough, protocol.centralTime = 0, lastAckTime, centralTime
	backup := &wire.Summary{
		Epoch: 5, Version: 90, RecordingSince: daySeconds, ReleasedThrough: lastAckTime + daySeconds, Gaps: gaps,
	}
	grant := &wire.AggregatorMessage_Grant{Grant: &wire.Grant{Epoch: 6 + crdt.RestoreMargin, Newest: backup}}
	if _, err := exchangeRequest(t, protocol, &wire.AggregatorMessage{Body: grant}); err != nil {
		t.Fatal(err)
	}
	if request, err := protocol.PollRequest(); request.GetRestore() == nil {
		t.Errorf("request %v, error %v; expected a restore", request, err)
	}
}
