package wire

import (
	"slices"
	"time"
)

// Priority separates small, urgent work from bulk work, on disk and between peers.
type Priority int

// The priorities.
const (
	PriorityLive Priority = iota
	PriorityBacklog
	PriorityCount
)

// MaxPendingInterval is the longest time between two pending messages.
const MaxPendingInterval = 5 * time.Second

// GetPendingInterval returns the time from a pending message, for a request of the given age, to the next one. It
// grows, because at a fixed interval the messages for a long queue take the CPU that would shorten it.
func GetPendingInterval(age time.Duration) time.Duration {
	return min(2*age, MaxPendingInterval)
}

// IsLast reports whether the fragment ends its message.
func (f *Fragment) IsLast() bool { return f.Offset+uint64(len(f.Data)) == f.Size }

// ListDeltas returns every delta that the message carries. The caller must not modify the result.
func (m *PeerMessage) ListDeltas() []*Delta {
	if repair := m.GetRepair(); repair != nil {
		return append(slices.Clip(m.Forwards), repair)
	}
	return m.GetForwards()
}

// IsCleared reports whether the operator has accepted the gap.
func (r Gap_Reason) IsCleared() bool { return r == Gap_CLEARED || r == Gap_CLEARED_SILENCE }

// IsSilence reports whether the gap rests on silence alone, so that its cells may be all that the store sold.
func (r Gap_Reason) IsSilence() bool { return r == Gap_NO_TRANSACTIONS || r == Gap_CLEARED_SILENCE }

// IsUnverified reports whether queries list the days of a caveat as unverified. Stored summaries, and gateways of the
// previous release, have two kinds that claim a narrower doubt without evidence.
func (k Caveat_Kind) IsUnverified() bool {
	return k == Caveat_UNVERIFIED || k == Caveat_LOST_RETURNS || k == Caveat_UNLINKED_RETURNS
}

// NegativePartKinds are the caveats that a folded cell can need if nothing is known about its lines.
var NegativePartKinds = []Caveat_Kind{
	Caveat_NEGATIVE_HOURLY_CATEGORY, Caveat_NEGATIVE_DAILY_CATEGORY, Caveat_NEGATIVE_HOUR,
	Caveat_NEGATIVE_REFUND, Caveat_NEGATIVE_REFUND_PAID,
}
