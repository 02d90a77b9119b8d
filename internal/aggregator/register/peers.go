package register

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/control"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// resendInterval, and resendTimePerByte for a large catalog, cover its transfer and the check of its signatures.
	resendInterval    = time.Second
	resendTimePerByte = 500 * time.Nanosecond
)

// peer is what the register knows of another node's catalog, and what it has sent there.
type peer struct {
	version                      control.Version
	forkDigests                  []uint64
	installed, proposed, offered sendLimit
}

// sendLimit keeps one catalog from being sent again while it may be on its way.
type sendLimit struct {
	key      string
	resendAt time.Time
}

func (r *Register) getPeer(id string) *peer {
	if r.peers[id] == nil {
		r.peers[id] = &peer{}
	}
	return r.peers[id]
}

func (r *Register) sendMessage(id string, m *message) (size int) {
	encoded, err := json.Marshal(m)
	if r.logError("cannot encode a catalog message", err) == nil {
		r.config.Send(id, &wire.PeerMessage{Body: &wire.PeerMessage_Register{Register: encoded}})
	}
	return len(encoded)
}

func (r *Register) sendLimited(id string, limit *sendLimit, key string, build func() *message) {
	if limit.key != key || time.Now().After(limit.resendAt) {
		size := r.sendMessage(id, build())
		*limit = sendLimit{key, time.Now().Add(resendInterval + resendTimePerByte*time.Duration(size))}
	}
}

func (h host) SendReport(id string, report control.Report) {
	encoded := encodeReport(report)
	encoded.Origin = h.origin
	for _, fork := range h.content.Forks {
		encoded.ForkDigests = append(encoded.ForkDigests, fork.HeadHash().GetPrefix())
	}
	h.config.Send(id, &wire.PeerMessage{Body: &wire.PeerMessage_RegisterReport{RegisterReport: encoded}})
}

func (h host) SendProposal(id string, proposed *Value) {
	h.sendLimited(id, &h.getPeer(id).proposed, proposed.getTag(), func() *message {
		return &message{Proposed: encodeValue(proposed, h.content.Value)}
	})
}

func (r *Register) sendOffer(id string, snapshot *signed.Snapshot) {
	r.sendLimited(id, &r.getPeer(id).offered, "", func() *message { return &message{Offered: snapshot.BuildUpdate(nil)} })
}

// sendInstalled sends the objects that the peer lacked at its last report. It does not send them to a peer that has
// recorded them as a fork.
func (r *Register) sendInstalled(id string) {
	p, value := r.getPeer(id), r.content.Value
	if value.Snapshot != nil && !slices.Contains(p.forkDigests, value.Snapshot.HeadHash().GetPrefix()) {
		r.sendLimited(id, &p.installed, value.getTag(), func() *message {
			return &message{Installed: encodeValue(value, findValue(r.recent, p.version))}
		})
	}
}

// queueTask drops task if the queue is full, like a lost message.
func (r *Register) queueTask(task func()) {
	select {
	case r.tasks <- task:
	default:
	}
}

// SendCatalog sends the whole signed catalog to the aggregator nodeID, whose reports may not reach this node.
func (r *Register) SendCatalog(nodeID string) {
	r.queueTask(func() {
		r.getPeer(nodeID).version = control.Version{}
		r.sendInstalled(nodeID)
	})
}

// HandleContact notes that the aggregator nodeID has answered a replica's probe. The register then recovers together
// with the replicas. Otherwise that node could die in between, and edits would wait for it although writes do not.
func (r *Register) HandleContact(nodeID string) {
	if status := r.GetStatus(); !status.IsReady && status.Snapshot != nil {
		r.queueTask(func() { r.core.HandleContact(nodeID) })
	}
}

// HandleMessage takes a message that the register of the aggregator nodeID has sent. It does not block.
func (r *Register) HandleMessage(nodeID string, received *wire.PeerMessage) {
	r.queueTask(func() {
		if report := received.GetRegisterReport(); report != nil {
			r.handleReport(nodeID, report)
		} else if err := r.handleObjects(received.GetRegister()); !errors.Is(err, errUnknownBase) {
			_ = r.logError("cannot use a peer's catalog message", err, "peer", nodeID)
		}
	})
}

func (r *Register) handleObjects(data []byte) error {
	m, err := decodeMessage(data)
	key := r.config.Bundle.GetRootKey()
	isNew := func(encoded *encodedValue) bool {
		return encoded != nil && encoded.Version.Compare(r.content.version) > 0
	}
	switch {
	case err != nil:
		return err
	case isNew(m.Proposed):
		if r.received == nil || r.received.version != m.Proposed.Version {
			r.received, err = m.Proposed.decode(r.recent, key)
			if err != nil {
				return err
			}
		}
		r.core.HandleProposal(r.received)
	case isNew(m.Installed):
		value, err := m.Installed.decode(r.recent, key)
		if err != nil {
			return err
		} else if isFork(r.content.Snapshot, value.Snapshot) {
			return r.recordFork(value.Snapshot)
		}
		value, err = r.selectPlacement(value)
		if err != nil {
			return err
		}
		return r.core.InstallValue(value)
	case m.Offered != nil:
		snapshot, err := r.verifyWholeUpdate(m.Offered)
		if err != nil {
			return err
		}
		r.addOffer(snapshot)
	}
	return nil
}

func (r *Register) handleReport(id string, encoded *wire.RegisterReport) {
	p, report := r.getPeer(id), decodeReport(encoded)
	p.version, p.forkDigests = report.Record.Version, encoded.ForkDigests
	r.mergeOrigin(encoded.Origin)
	r.core.HandleReport(id, report)
	switch order := p.version.Compare(r.content.version); {
	case order < 0 && report.Proposal.Version != r.content.version:
		r.sendInstalled(id)
	case order == 0:
		for _, fork := range r.content.Forks {
			if !slices.Contains(p.forkDigests, fork.HeadHash().GetPrefix()) {
				r.sendOffer(id, fork)
			}
		}
	}
}
