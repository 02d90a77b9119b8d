// Package standby decides which of a store's two gateways is active. See docs/integrators/lanes.md.
//
// No result depends on that decision: the aggregators' epochs admit one writer, and the outboxes supply whichever
// gateway is active. It only keeps one gateway running, and adoptions rare. So it needs no quorum, and works offline.
package standby

import (
	"cmp"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// maxFencedDelay bounds the wait of a fenced gateway that cannot reach its peer.
const maxFencedDelay = time.Hour

// Role is a gateway's part in its pair.
type Role string

// The roles. A standby has not opened its data directory, and does not sync.
const (
	Active  Role = "active"
	Standby Role = "standby"
)

// State is the reply of GET /v1/role.
type State struct {
	Role Role `json:"role"`
	// Epoch is the last one in which the gateway's disk was the store's writer. The disk with the higher one can
	// continue without an adoption.
	Epoch uint64 `json:"epoch"`
	// ProcessID is random, and breaks ties.
	ProcessID string `json:"process_id"`
	IsFenced  bool   `json:"fenced"`
	// IsFailing is set while the gateway's disk fails.
	IsFailing bool `json:"failing"`
	// ActiveUntil is no earlier than the last time at which the gateway was active. It is zero if that is unknown.
	ActiveUntil time.Time `json:"active_until,omitzero"`
	// ActiveSince is when this process last became active, and EarlierActiveUntil was ActiveUntil then. ActiveSince is
	// zero unless both are known.
	ActiveSince        time.Time `json:"active_since,omitzero"`
	EarlierActiveUntil time.Time `json:"earlier_active_until,omitzero"`
	// FailedDays joins the results of Service.ShareFailedDays in both gateways. It is never changed in place.
	FailedDays map[cell.Day]int `json:"failed_days,omitempty"`
	// Time is zero unless the gateway has a manual clock.
	Time time.Time `json:"time,omitzero"`
}

func (s State) outranks(other State) bool {
	if s.IsFailing != other.IsFailing {
		return other.IsFailing
	}
	if s.Role != other.Role {
		return s.Role == Active
	}
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.ProcessID, other.ProcessID)) > 0
}

// Election is one gateway's side of the decision. It does no I/O and reads no clock.
type Election struct {
	// Timeout is how long the peer must be silent before a standby takes over.
	Timeout time.Duration

	silence time.Duration
	// fencedDelay extends Timeout. Two gateways that reach the aggregators but not each other would otherwise keep
	// taking the store from each other.
	fencedDelay time.Duration
}

// DecideRole returns the role that own must take. peer is nil if it has not answered the last poll, which took
// elapsed since the previous one.
func (e *Election) DecideRole(own State, peer *State, elapsed time.Duration) Role {
	if peer != nil {
		e.silence, e.fencedDelay = 0, 0
	} else {
		e.silence += min(elapsed, e.Timeout/2) // After a pause of this process, one failed poll shows nothing.
	}
	switch {
	case own.IsFenced:
		e.silence, e.fencedDelay = 0, min(4*cmp.Or(e.fencedDelay, e.Timeout), maxFencedDelay)
		return Standby
	case peer == nil && e.silence < e.Timeout+e.fencedDelay:
		return own.Role
	case peer == nil || own.outranks(*peer) || peer.IsFenced && own.Role == Active:
		return Active
	}
	return Standby
}
