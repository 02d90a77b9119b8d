package relay

import (
	"encoding/json"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/outbox"
)

// peerVersion is the version of the relays' protocol. A relay of version 1 announces none. It refuses an entry with a
// confirmation, and ignores the later fields.
const peerVersion = 2

// push is the body of POST /v1/peer. Transactions only ever travel in requests, to the configured peer, so no endpoint
// of a relay returns one.
type push struct {
	Lane        string `json:"lane"`
	Incarnation uint64 `json:"incarnation"`
	// A receiver with another incarnation than ReceiverIncarnation saves nothing, and replies with its vector.
	ReceiverIncarnation uint64         `json:"receiver_incarnation"`
	Entries             []outbox.Entry `json:"-"`
	ChainRevision       uint64         `json:"chain_revision"`
	Store               outbox.Store   `json:"store,omitzero"`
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
	// IsReplicated means that the sender has every transaction that the receiver has confirmed.
	IsReplicated bool `json:"is_replicated"`
	// Outages accompanies State, and has the recent times at which the receiver could not confirm.
	Outages []lane.Span `json:"outages,omitempty"`
}

// listOutages takes a relay of version 1 to have been down until its start.
func (p pushReply) listOutages(now time.Time) []lane.Span {
	if p.Version < peerVersion {
		return []lane.Span{{Through: now.Add(-p.Uptime).UnixMilli()}}
	}
	return p.Outages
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
