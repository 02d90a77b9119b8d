package relay

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/refusal"
)

// peerVersion is the version of the relays' protocol. A relay of version 1 announces none, and sends no proof.
const peerVersion = 2

var errOutdatedPeer = refusal.New(refusal.Unauthorized,
	"the peer speaks version 1 of the relays' protocol, as release 0.5.0 did; upgrade it to 0.6.0 or later")

// push is the body of POST /v1/peer. Transactions only ever travel in requests, to the configured peer, so no endpoint
// of a relay returns one.
type push struct {
	Lane        string `json:"lane"`
	Incarnation uint64 `json:"incarnation"`
	// Proof is the result of Config.computePeerProof.
	Proof []byte `json:"proof,omitempty"`
	// A receiver with another incarnation than ReceiverIncarnation saves nothing, and replies with its vector.
	ReceiverIncarnation uint64         `json:"receiver_incarnation"`
	Entries             []outbox.Entry `json:"-"`
	ChainRevision       uint64         `json:"chain_revision"`
	Store               outbox.Store   `json:"store,omitzero"`
	// LateConfirmations is set if they have changed since the receiver's last reply.
	LateConfirmations map[uint64]outbox.LateConfirmation `json:"late_confirmations,omitempty"`
	// IsEarly makes Entries one batch out of order. The push then has no other effect.
	IsEarly bool `json:"is_early,omitempty"`
	// ClosingDay, unless it is 0, asks for the delivery of that day's watched receipts, and for nothing else.
	ClosingDay cell.Day `json:"closing_day,omitzero"`
	// Recovery is set if the receiver is not known to be reconciled, and with Entries has all of the sender's outbox.
	Recovery *recovery `json:"recovery,omitempty"`
}

type pushReply struct {
	Version     int           `json:"version"`
	Incarnation uint64        `json:"incarnation"`
	Vector      outbox.Vector `json:"vector,omitempty"`
	Uptime      time.Duration `json:"uptime_ns"`
	// State is nil until the receiver is reconciled.
	State    *peerState `json:"state,omitempty"`
	HasLease bool       `json:"has_lease"`
	// HasFileSource is that of the receiver's Config.
	HasFileSource bool `json:"has_file_source,omitempty"`
	// IsReplicated means that the sender has every transaction that the receiver has confirmed.
	IsReplicated bool `json:"is_replicated"`
	// Time is outbox.Outbox.GetSharedTime, for a sender that reaches no gateway.
	Time time.Time `json:"time,omitzero"`
	// Outages accompanies State, and has the recent times at which the receiver could not confirm.
	// OutageTime is the current time of the clock that has timed them.
	Outages    []lane.Span `json:"outages,omitempty"`
	OutageTime time.Time   `json:"outage_time,omitzero"`
}

// listOutages returns the receiver's outages by both clocks, since either may be wrong. The sender's shows now.
func (p pushReply) listOutages(now time.Time) []lane.Span {
	outages, offset := slices.Clone(p.Outages), now.Sub(p.OutageTime).Milliseconds()
	for _, span := range p.Outages {
		outages = append(outages, lane.Span{Since: span.Since + offset, Through: span.Through + offset})
	}
	return outages
}

// encodeBody returns the JSON of p after its length, and then the entries. Decoding those from JSON would take most of
// the time in which a wiped relay has one copy.
func (p *push) encodeBody() ([]byte, error) {
	header, err := json.Marshal(p)
	return outbox.AppendEntries(encoding.AppendBytes(nil, header), p.Entries), err
}

func decodePush(body []byte) (request push, err error) {
	decoder := encoding.NewDecoder(body)
	if err := json.Unmarshal(decoder.ReadBytes(), &request); err != nil {
		return request, err
	}
	request.Entries, err = outbox.DecodeEntries(&decoder)
	return request, err
}

// saveCopies returns once the entries of request, and all that was staged before them, are durable.
func (r *replicator) saveCopies(request push) error {
	if r.outbox.StageLateConfirmations(request.LateConfirmations) {
		if err := r.outbox.CommitIfPossible(); err != nil {
			return err
		}
	}
	if err := r.outbox.StageCopies(request.Entries); err != nil {
		return err
	}
	return r.outbox.CommitBefore(r.outbox.GetStatus().NextSequence)
}
