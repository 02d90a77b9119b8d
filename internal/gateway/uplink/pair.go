package uplink

// For a store's two machines the aggregators are the witness. A machine's exclusion of its peer is the announcement
// with which it starts an epoch that the peer's directory lacks. See journal/decisions/gateway-mirror.md.

import (
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/pairing"
	"github.com/storesum/storesum/internal/wire"
)

// Pair decides what a gateway with a standby may send. Its owner calls Client.Notify after each change of the task.
type Pair interface {
	GetSyncTask() pairing.SyncTask
	// AcceptGrant reports whether the gateway may start the epoch now.
	AcceptGrant(grant pairing.Grant) (bool, error)
	// HandleAck follows each ack in epoch.
	HandleAck(epoch uint64) error
	// ConfirmWrites reports whether the source's writes so far may leave the machine.
	ConfirmWrites() bool
}

// followPair returns the pair's task, and gives up an epoch that the peer's directory may have.
func (p *Protocol) followPair() pairing.SyncTask {
	if p.Pair == nil {
		return pairing.Sync
	}
	task := p.Pair.GetSyncTask()
	if task == pairing.Claim {
		p.epoch, p.grant, p.isConfirmed = 0, nil, false // The epoch's first push is then sent even if it is empty.
		p.isRestoring, p.needsCentralManifest, p.isFenced = false, false, false
	}
	return task
}

func (p *Protocol) confirmWrites() bool { return p.Pair == nil || p.Pair.ConfirmWrites() }

// askPair reports whether p.grant may be applied now.
func (p *Protocol) askPair(needsRestore bool) (bool, error) {
	if p.Pair == nil {
		return true, nil
	}
	newest := p.grant.GetNewest()
	return p.Pair.AcceptGrant(pairing.Grant{
		Epoch: p.grant.Epoch, Newest: crdt.GetHead(newest), NeedsRestore: needsRestore,
		HasLostVersions: p.hasLostVersions(newest),
	})
}

// hasLostVersions reports whether the aggregators may have acked a version after newest, that of the last grant.
func (p *Protocol) hasLostVersions(newest *wire.Summary) bool {
	return p.followsRestore || newest.GetVersion() < p.source.GetAckedVersion()
}
