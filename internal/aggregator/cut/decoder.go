package cut

import (
	"cmp"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// Decoder decodes the messages of one Encoder. The zero value is ready for use.
type Decoder struct {
	stream   uint64
	received *Status
}

// DecodeMessage leaves out a status that does not continue the previous one, and returns its stream as brokenStream.
// The sender needs that for Encoder.RestartStream.
func (d *Decoder) DecodeMessage(encoded *wire.CutMessage) (message *Message, brokenStream uint64) {
	message = &Message{Probe: decodeID(encoded.Probe), ReplyTo: decodeID(encoded.ReplyTo)}
	for _, receipt := range encoded.Receipts {
		message.Receipts = append(message.Receipts, Receipt{receipt.Shard, decodeID(receipt.Target)})
	}
	for _, fetch := range encoded.Fetches {
		message.Fetches = append(message.Fetches,
			Fetch{fetch.Shard, decodeID(fetch.Base), decodeID(fetch.Target), fetch.AllowsFull})
	}
	if encoded.Status == nil {
		return message, 0
	}
	message.Status = d.decodeStatus(encoded.Status)
	if message.Status == nil {
		return message, encoded.Status.Stream
	}
	d.stream, d.received = encoded.Status.Stream, message.Status
	return message, 0
}

func (d *Decoder) decodeStatus(encoded *wire.CutStatus) *Status {
	previous := d.received
	switch {
	case encoded.BaseSequence == nil:
		previous = &Status{ID{Incarnation: encoded.Incarnation}, encoded.CatalogDigest, map[chain.ShardCode]ShardStatus{}}
	case previous == nil || encoded.Stream != d.stream || *encoded.BaseSequence != previous.ID.Sequence:
		return nil
	case encoded.Sequence == previous.ID.Sequence:
		return previous
	}
	status := &Status{ID{previous.ID.Incarnation, encoded.Sequence}, previous.CatalogDigest, maps.Clone(previous.Shards)}
	for _, shard := range encoded.Shards {
		base := previous.Shards[shard.Shard]
		next := ShardStatus{
			Floor: new(decodeStamp(shard.Floor)), Sealer: shard.Sealer, Request: decodeID(shard.Request),
			Confirmed: decodeCut(shard.Shard, shard.Confirmed, base), Offer: decodeCut(shard.Shard, shard.Offer, base),
			IsCounted: shard.IsCounted, HasBase: shard.HasBase, Unready: shard.Unready,
		}
		status.Shards[shard.Shard] = next
	}
	return status
}

func decodeCut(shard chain.ShardCode, encoded *wire.CutChanges, previous ShardStatus) *Cut {
	if encoded == nil {
		return nil
	}
	stamp := decodeStamp(encoded.Stamp)
	if known := previous.findCut(stamp.ID); known != nil {
		return known
	}
	states := slices.Clone(previous.getBaseStates())
	for _, code := range encoded.RemovedStores {
		states = slices.DeleteFunc(states, func(state StoreState) bool { return state.Store == code })
	}
	for _, change := range encoded.Stores {
		head := crdt.Head{Epoch: change.Epoch, Version: change.Version}
		id := StateID{head, change.Digest, change.HistoryId, change.FinalRetirement}
		state := StoreState{change.Store, id, change.IsUnavailable, change.RestoreEpoch, nil}
		if change.Conflict != nil {
			state.Conflict = new(crdt.ToDayRange(change.Conflict))
		}
		index, isFound := slices.BinarySearchFunc(states, change.Store, func(s StoreState, code chain.StoreCode) int {
			return cmp.Compare(s.Store, code)
		})
		if isFound {
			states[index] = state
		} else {
			states = slices.Insert(states, index, state)
		}
	}
	return &Cut{Stamp: stamp, Shard: shard, Stores: states, IsComplete: encoded.IsComplete}
}

func decodeStamp(encoded *wire.CutStamp) Stamp {
	stamp := Stamp{ID: decodeID(encoded.GetId())}
	for _, id := range encoded.GetCovered() {
		stamp.Covered = append(stamp.Covered, decodeID(id))
	}
	return stamp
}

func decodeID(encoded *wire.CutId) ID { return ID{encoded.GetIncarnation(), encoded.GetSequence()} }

// DecodeFrame returns a Frame without its Payload and Size.
func DecodeFrame(encoded *wire.CutFrame) *Frame {
	c := &Cut{Stamp: decodeStamp(encoded.Stamp), Shard: encoded.Shard, IsComplete: encoded.IsComplete}
	return &Frame{Base: decodeID(encoded.Base), Cut: c}
}
