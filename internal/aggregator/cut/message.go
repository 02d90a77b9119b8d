package cut

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// Message is all that nodes send each other, apart from frames. Any field may be zero.
type Message struct {
	// Probe asks for a Status with that ReplyTo.
	Probe, ReplyTo ID
	Status         *Status
	// Receipts lists the offered cuts that need not wait for the sender.
	Receipts []Receipt
	Fetches  []Fetch
}

// Status is the state of the shards of which its sender is a replica. It is immutable, and its ID changes with its
// content, so a transport need not repeat one.
type Status struct {
	ID            ID
	CatalogDigest uint64
	Shards        map[chain.ShardCode]ShardStatus
}

// ShardStatus is one replica's state. A node that is no replica of the shard uses only the IDs of its cuts.
type ShardStatus struct {
	Floor *Stamp
	// Confirmed is the last confirmed cut that the replica knows, and Offer the one that it has sealed since. Each may be
	// nil.
	Confirmed, Offer *Cut
	// Sealer is the ID.Incarnation of the replica's cuts.
	Sealer uint64
	// Request is a marker for which an ack waits.
	Request ID
	// IsCounted is ShardState.IsCounted.
	IsCounted bool
	// HasBase means that the replica has published Confirmed, and so can compute a frame from it.
	HasBase bool
	// IsCandidate means that the replica is the preferred sealer, and asks the incumbent to leave the next cut to it.
	IsCandidate bool
	// Unready lists the stores that the replica has not recovered, ascending, if it IsCounted.
	Unready []chain.StoreCode
}

func (s ShardStatus) isEqual(other ShardStatus) bool {
	return s.Floor == other.Floor && s.Confirmed == other.Confirmed && s.Offer == other.Offer &&
		s.Sealer == other.Sealer && s.Request == other.Request && s.IsCounted == other.IsCounted &&
		s.HasBase == other.HasBase && s.IsCandidate == other.IsCandidate && slices.Equal(s.Unready, other.Unready)
}

// Receipt names a cut whose frame a reader can apply.
type Receipt struct {
	Shard chain.ShardCode
	Cut   ID
}

// Fetch asks a replica for the frame from Base to Target.
type Fetch struct {
	Shard        chain.ShardCode
	Base, Target ID
	// AllowsFull permits a frame without a base, if the replica has not published Base.
	AllowsFull bool
}

// Frame takes a reader's data from one cut to another.
type Frame struct {
	// Base is a confirmed cut. If it is zero, the frame is full: it replaces all data of the shard.
	Base ID
	Cut  *Cut
	// Payload is the Host's, and takes Size bytes of memory.
	Payload any
	Size    int
}

func getID(c *Cut) ID {
	if c == nil {
		return ID{}
	}
	return c.ID
}
