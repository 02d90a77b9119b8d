package replica

import (
	"math"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestPushedSummaryIsBounded(t *testing.T) {
	const dayCount = int(cell.MaxDay) + 1
	bitmap, longBitmap := make([]byte, (dayCount+7)/8), make([]byte, (dayCount+7)/8+1)
	largest := &wire.PostedLate{Days: bitmap, CrossedDayEnds: bitmap, MinorDays: bitmap}
	for day := range int32(dayCount) {
		largest.AwaitingDays = append(largest.AwaitingDays, day)
	}
	if err := checkPush(0, &wire.Delta{Summary: &wire.Summary{Epoch: 1, PostedLate: largest}}); err != nil {
		t.Errorf("a summary that marks every date is refused: %v", err)
	}
	unknown := &wire.Summary{}
	unknown.ProtoReflect().SetUnknown(
		protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20)))
	for name, summary := range map[string]*wire.Summary{
		"long days":             {PostedLate: &wire.PostedLate{Days: longBitmap}},
		"long crossed_day_ends": {PostedLate: &wire.PostedLate{CrossedDayEnds: longBitmap}},
		"long minor_days":       {PostedLate: &wire.PostedLate{MinorDays: longBitmap}},
		"a late first_day":      {PostedLate: &wire.PostedLate{FirstDay: 8, Days: bitmap}},
		"a negative first_day":  {PostedLate: &wire.PostedLate{FirstDay: -1, Days: []byte{1}}},
		"a far awaiting day":    {PostedLate: &wire.PostedLate{AwaitingDays: []int32{int32(dayCount)}}},
		"far overdue_days":      {OverdueDays: &wire.DayRange{Last: math.MaxInt32}},
		"a far reserved hour":   {ReservedHours: []int64{math.MaxInt64}},
		"many reserved hours":   {ReservedHours: make([]int64, 1<<20)},
		"a large unknown field": unknown,
	} {
		summary.Epoch = 1
		if checkPush(0, &wire.Delta{Summary: summary}) == nil {
			t.Errorf("a summary with %s is accepted", name)
		}
	}
}

func TestUnreadyReplicaSendsNoManifest(t *testing.T) {
	s := newStalledNode(1, "b", "c")
	f, entries := &repairFixture{s, map[string][]chain.StoreCode{}}, []*wire.Entry{{Ready: true}}
	f.advanceTime(heartbeatInterval)
	f.receiveReply("b", entries)
	s.node.stores[0].local.wasEmpty = false // As on an old disk. An empty one takes no push before it is ready.
	s.sendPush(0, nil)
	s.operations[0](crdt.ErrDiverged)
	s.requireOperationCount(t, 1)

	for _, peerID := range []string{"c", "b", "c"} {
		f.receiveReply(peerID, entries)
	}
	s.requireOperationCount(t, 2)
	s.operations[1](nil)
	if s.findReply(func(reply *wire.AggregatorMessage) bool { return reply.GetDiverged() != nil }) == nil {
		t.Errorf("the replies of the ready replica are %v, expected a manifest", s.replies)
	}
}
