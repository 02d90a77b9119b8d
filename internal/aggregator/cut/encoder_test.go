package cut

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// codecPlacement makes the node "replica" one of shard 0 only.
var codecPlacement = chain.Placement{Shards: []chain.Shard{{Replicas: []string{"replica"}}, {}}}

func drawCut(t *rapid.T, shard chain.ShardCode, sequence uint64) *Cut {
	c := &Cut{Stamp: Stamp{ID{1, sequence}, []ID{{2, sequence}}}, Shard: shard}
	c.IsComplete = rapid.Bool().Draw(t, "complete")
	for code := range chain.StoreCode(4) {
		state := StoreState{Store: code}
		switch kind := rapid.Uint64Range(0, 7).Draw(t, "kind"); kind {
		case 0:
			continue
		case 1:
			state.IsUnavailable = true
		case 2:
			state.RestoreEpoch, state.Conflict = 9, &cell.DayRange{First: 1, Last: cell.Day(sequence % 2)}
		default:
			state.State = StateID{crdt.Head{Epoch: 1, Version: kind / 2}, 7, 8, kind % 2}
		}
		c.Stores = append(c.Stores, state)
	}
	return c
}

// describeStatus lists what a receiver may use of status.
func describeStatus(status *Status) string {
	text := fmt.Sprint(status.ID, status.CatalogDigest)
	for _, code := range slices.Sorted(maps.Keys(status.Shards)) {
		s := status.Shards[code]
		text += fmt.Sprintln(code, s.Floor.ID, getID(s.Confirmed), getID(s.Offer), s.Sealer, s.Request, s.IsCounted,
			s.HasBase, s.Unready)
		for _, c := range []*Cut{s.Confirmed, s.Offer} {
			if code > 0 || c == nil {
				continue
			}
			text += fmt.Sprintln(s.Floor.Covered, c.Stamp, c.Shard, c.IsComplete)
			for _, state := range c.Stores {
				text += fmt.Sprintln(state.Store, state.State, state.IsUnavailable, state.RestoreEpoch, state.Conflict)
			}
		}
	}
	return text
}

func drawNextStatus(t *rapid.T, previous *Status) *Status {
	next := &Status{ID{5, previous.ID.Sequence + 1}, previous.CatalogDigest, maps.Clone(previous.Shards)}
	if rapid.IntRange(0, 9).Draw(t, "placement") == 0 {
		next.CatalogDigest, next.Shards = next.CatalogDigest+1, map[chain.ShardCode]ShardStatus{}
	}
	code, sequence := rapid.Uint32Range(0, 1).Draw(t, "shard"), next.ID.Sequence
	before := next.Shards[code]
	candidates := []*Cut{nil, before.Confirmed, before.Offer, drawCut(t, code, 2*sequence), drawCut(t, code, 2*sequence+1)}
	next.Shards[code] = ShardStatus{
		Floor: &candidates[3].Stamp, Sealer: sequence, Request: ID{3, sequence},
		Confirmed: rapid.SampledFrom(candidates).Draw(t, "confirmed"), Offer: rapid.SampledFrom(candidates).Draw(t, "offer"),
		IsCounted: sequence%2 == 0, HasBase: sequence%3 == 0, Unready: []chain.StoreCode{1, 2}[:sequence%3],
	}
	return next
}

func TestDecodedStatusIsTheSentOneDespiteLossAndReordering(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var encoder Encoder
		var decoder Decoder
		status := &Status{ID: ID{Incarnation: 5}, Shards: map[chain.ShardCode]ShardStatus{}}
		var sent []*wire.CutMessage
		var expected []string
		sendStatus := func() {
			sent = append(sent, encoder.EncodeMessage(&Message{Status: status}, codecPlacement, "replica"))
			expected = append(expected, describeStatus(status))
		}
		deliverMessage := func(index int) (isDecoded bool) {
			message, brokenStream := decoder.DecodeMessage(sent[index])
			encoder.RestartStream(brokenStream)
			if message.Status != nil && describeStatus(message.Status) != expected[index] {
				t.Fatalf("decoded %s, expected %s", describeStatus(message.Status), expected[index])
			}
			return message.Status != nil
		}
		for range rapid.IntRange(1, 20).Draw(t, "step count") {
			if rapid.Bool().Draw(t, "changes") {
				status = drawNextStatus(t, status)
			}
			sendStatus()
			switch rapid.IntRange(0, 6).Draw(t, "fault") {
			case 0: // The message is lost.
			case 1:
				deliverMessage(rapid.IntRange(0, len(sent)-1).Draw(t, "delayed message"))
			default:
				deliverMessage(len(sent) - 1)
			}
		}
		sendStatus()
		deliverMessage(len(sent) - 1)
		sendStatus()
		if !deliverMessage(len(sent) - 1) {
			t.Fatal("the stream has not recovered after one round trip")
		}
	})
}

func TestStatusSizeDependsOnTheChangesAndNotOnTheStores(t *testing.T) {
	base := &Cut{Stamp: Stamp{ID: ID{1, 1}}}
	for code := range chain.StoreCode(1000) {
		base.Stores = append(base.Stores, StoreState{Store: code, State: StateID{Digest: 1}})
	}
	offer := &Cut{Stamp: Stamp{ID: ID{1, 2}}, Stores: slices.Clone(base.Stores)}
	offer.Stores[7].State.Version = 2
	var encoder Encoder
	for index, step := range []struct {
		confirmed, offer *Cut
		maxBytes         int
	}{{base, nil, 30_000}, {base, offer, 100}, {offer, nil, 80}, {offer, nil, 20}} {
		status := ShardStatus{Floor: &step.confirmed.Stamp, Confirmed: step.confirmed, Offer: step.offer}
		shards := map[chain.ShardCode]ShardStatus{0: status}
		message := &Message{Status: &Status{ID: ID{5, uint64(index)}, Shards: shards}}
		if size := proto.Size(encoder.EncodeMessage(message, codecPlacement, "replica")); size > step.maxBytes {
			t.Errorf("status %d has %d bytes, expected at most %d", index, size, step.maxBytes)
		}
	}
}
