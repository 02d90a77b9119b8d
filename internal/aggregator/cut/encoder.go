package cut

import (
	"math/rand/v2"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// Encoder encodes the messages to one node. Their statuses form a stream, in which each has only the changes since the
// previous one. So a reply to a probe takes a few bytes, and a cut takes some for each store that it changes. After a
// loss, the receiver's Decoder names the stream, and the Encoder starts another. The zero value is ready for use.
type Encoder struct {
	stream uint64
	sent   *Status // Nil before the first status of a stream.
}

// RestartStream makes the next status the first of a new stream, if brokenStream is the present one.
func (e *Encoder) RestartStream(brokenStream uint64) {
	if brokenStream == e.stream {
		e.sent = nil
	}
}

// EncodeMessage takes the sender's placement, and the id of the receiver.
func (e *Encoder) EncodeMessage(message *Message, placement chain.Placement, nodeID string) *wire.CutMessage {
	encoded := &wire.CutMessage{Probe: encodeID(message.Probe), ReplyTo: encodeID(message.ReplyTo)}
	if message.Status != nil {
		encoded.Status = e.encodeStatus(message.Status, placement, nodeID)
	}
	for _, receipt := range message.Receipts {
		encoded.Receipts = append(encoded.Receipts, &wire.CutFetch{Shard: receipt.Shard, Target: encodeID(receipt.Cut)})
	}
	for _, fetch := range message.Fetches {
		encoded.Fetches = append(encoded.Fetches, &wire.CutFetch{
			Shard: fetch.Shard, Base: encodeID(fetch.Base), Target: encodeID(fetch.Target), AllowsFull: fetch.AllowsFull,
		})
	}
	return encoded
}

func (e *Encoder) encodeStatus(status *Status, placement chain.Placement, nodeID string) *wire.CutStatus {
	encoded, previous := &wire.CutStatus{Sequence: status.ID.Sequence}, e.sent
	if previous == nil || previous.CatalogDigest != status.CatalogDigest {
		e.stream, previous = rand.Uint64()|1, &Status{}
		encoded.Incarnation, encoded.CatalogDigest = status.ID.Incarnation, status.CatalogDigest
	} else {
		encoded.BaseSequence = new(previous.ID.Sequence)
	}
	encoded.Stream, e.sent = e.stream, status
	if status == previous {
		return encoded
	}
	for code, next := range status.Shards {
		base, hasBase := previous.Shards[code]
		if hasBase && base.isEqual(next) {
			continue
		}
		placed := placement.Shards[code]
		isReplica := slices.Contains(placed.Replicas, nodeID) || slices.Contains(placed.Next, nodeID)
		shard := &wire.CutShardStatus{
			Shard: code, Floor: &wire.CutStamp{Id: encodeID(next.Floor.ID)}, Sealer: next.Sealer,
			Confirmed: encodeCut(next.Confirmed, base, isReplica), Offer: encodeCut(next.Offer, base, isReplica),
			Request: encodeID(next.Request), IsCounted: next.IsCounted, HasBase: next.HasBase, Unready: next.Unready,
		}
		if isReplica {
			shard.Floor = encodeStamp(next.Floor)
		}
		encoded.Shards = append(encoded.Shards, shard)
	}
	return encoded
}

// findCut returns the cut of s with id, or nil.
func (s ShardStatus) findCut(id ID) *Cut {
	switch id {
	case getID(s.Confirmed):
		return s.Confirmed
	case getID(s.Offer):
		return s.Offer
	}
	return nil
}

// getBaseStates returns what the changes of a cut in the successor of s refer to.
func (s ShardStatus) getBaseStates() []StoreState {
	if s.Confirmed == nil {
		return nil
	}
	return s.Confirmed.Stores
}

func encodeCut(c *Cut, previous ShardStatus, isForReplica bool) *wire.CutChanges {
	if c == nil {
		return nil
	}
	if !isForReplica || previous.findCut(c.ID) != nil {
		return &wire.CutChanges{Stamp: &wire.CutStamp{Id: encodeID(c.ID)}}
	}
	encoded, base := &wire.CutChanges{Stamp: encodeStamp(&c.Stamp), IsComplete: c.IsComplete}, previous.getBaseStates()
	for index := range max(len(c.Stores), len(base)) {
		if index < len(c.Stores) && hasStateAt(base, index, &c.Stores[index]) {
			continue
		}
		if index < len(c.Stores) {
			if before, isFound := findStore(base, c.Stores[index].Store, index); !isFound || !before.isEqual(c.Stores[index]) {
				encoded.Stores = append(encoded.Stores, encodeState(c.Stores[index]))
			}
		}
		if index < len(base) {
			if _, isFound := findStore(c.Stores, base[index].Store, index); !isFound {
				encoded.RemovedStores = append(encoded.RemovedStores, base[index].Store)
			}
		}
	}
	return encoded
}

func encodeState(state StoreState) *wire.CutStoreState {
	id := state.State
	encoded := &wire.CutStoreState{
		Store: state.Store, IsUnavailable: state.IsUnavailable, RestoreEpoch: state.RestoreEpoch, Epoch: id.Epoch,
		Version: id.Version, Digest: id.Digest, HistoryId: id.HistoryID, FinalRetirement: id.FinalRetirement,
	}
	if days := state.Conflict; days != nil {
		encoded.Conflict = &wire.DayRange{First: int32(days.First), Last: int32(days.Last)}
	}
	return encoded
}

func encodeStamp(stamp *Stamp) *wire.CutStamp {
	encoded := &wire.CutStamp{Id: encodeID(stamp.ID), Covered: make([]*wire.CutId, len(stamp.Covered))}
	for index, id := range stamp.Covered {
		encoded.Covered[index] = encodeID(id)
	}
	return encoded
}

func encodeID(id ID) *wire.CutId {
	if id == (ID{}) {
		return nil
	}
	return &wire.CutId{Incarnation: id.Incarnation, Sequence: id.Sequence}
}

// EncodeFrame takes the result of Data.PlanFrame's function as data.
func EncodeFrame(base ID, c *Cut, data []byte) *wire.CutFrame {
	return &wire.CutFrame{
		Shard: c.Shard, Base: encodeID(base), Stamp: encodeStamp(&c.Stamp), IsComplete: c.IsComplete, Data: data,
	}
}
