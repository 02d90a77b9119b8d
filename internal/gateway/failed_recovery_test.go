package gateway

import (
	"syscall"
	"testing"

	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// exhaustedDirectory has no file descriptors left.
type exhaustedDirectory struct{ vfs.Directory }

func (exhaustedDirectory) Open(string) (vfs.File, error)   { return nil, syscall.EMFILE }
func (exhaustedDirectory) Create(string) (vfs.File, error) { return nil, syscall.EMFILE }

func TestFailedRecoveryAtAGrantStartsNoRestore(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.syncCentral()
	protocol := uplink.NewProtocol(0, s.Gateway, 1)
	claim, err := protocol.PollRequest()
	s.requireNoError(err)
	s.directory = exhaustedDirectory{s.disk}
	if _, err := s.Settle(); err == nil {
		t.Fatal("Settle succeeded without file descriptors")
	}
	grant := &wire.AggregatorMessage_Grant{Grant: &wire.Grant{Epoch: s.epoch + 1, Newest: s.central.Summary}}
	_ = protocol.HandleMessage(&wire.AggregatorMessage{RequestId: claim.RequestId, Body: grant}) // It may fail too.
	s.directory = s.disk
	s.runProtocol(protocol)
	s.requireGaps("")
}
