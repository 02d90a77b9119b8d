package uplink

import (
	"testing"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/wire"
)

func TestBackupOfAFastClockDoesNotFenceTheReplacement(t *testing.T) {
	const now, daySeconds = 1_800_000_000, 86400
	source := &crdttest.Source{}
	releaseSale(source, 9, 500)
	protocol := NewProtocol(0, source, 1)
	grantEpoch(t, protocol, &wire.Grant{Epoch: 1})
	ackPush(t, protocol)
	protocol.epoch, protocol.heldThrough, protocol.centralTime = 0, now, now
	backup := &wire.Summary{Epoch: 5, Version: 90, RecordingSince: daySeconds, ReleasedThrough: now + daySeconds}
	grant := &wire.AggregatorMessage_Grant{Grant: &wire.Grant{Epoch: 6 + crdt.RestoreMargin, Newest: backup}}
	if _, err := exchangeRequest(t, protocol, &wire.AggregatorMessage{Body: grant}); err != nil {
		t.Fatal(err)
	}
	if request, err := protocol.PollRequest(); request.GetRestore() == nil {
		t.Errorf("request %v, error %v; expected a restore", request, err)
	}
}
