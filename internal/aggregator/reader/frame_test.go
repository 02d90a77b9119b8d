package reader

import (
	"encoding/hex"
	"errors"
	"fmt"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/cell"
)

// pinnedFrame has a new version of store 1, and a section. Changing it needs a new frameVersion.
const pinnedFrame = "010803120b080112070801100158901c18013a051203312032"

// sendFrame applies the frame of sealer from base to next on n, and returns its encoding.
func (n *testNode) sendFrame(sealer *testNode, base cut.ID, next *cut.Cut) []byte {
	encoded, err := sealer.PlanFrame(base, next)()
	requireNoError(n.t, err)
	payload, _, err := n.StageFrame(0, encoded)
	requireNoError(n.t, err)
	n.ApplyFrame(&cut.Frame{Base: base, Cut: next, Payload: payload})
	return encoded
}

func describeStatus(snapshot *Snapshot, tracker *coverage.Tracker) string {
	status := snapshot.GetStatus(tracker)
	return fmt.Sprint(status.ListVersions(model.StoreSet{1<<testStoreCount - 1}), status.Statuses[0].Unavailable)
}

func TestFrameFormatIsPinned(t *testing.T) {
	n := newTestNode(t, "a")
	n.publishVersion(0)
	first := n.keepCut(1)
	n.sendFrame(n, cut.ID{}, first)
	n.publishVersion(1)
	assertEqual(t, hex.EncodeToString(n.sendFrame(n, first.ID, n.keepCut(2))), pinnedFrame)
}

func TestFramesMoveTheReaderAndLeaveEarlierSnapshots(t *testing.T) {
	sealer, n := newTestNode(t, "a"), newTestNode(t, "b")
	tracker := coverage.NewTracker(n.layout)
	sealer.publishVersion(0)
	first := sealer.keepCut(1)
	n.sendFrame(sealer, cut.ID{}, first)
	earlier := n.GetSnapshot()

	sealer.publishVersion(1)
	second := buildCut(2)
	second.Stores[0].IsUnavailable, second.Stores[2].Conflict = true, &cell.DayRange{First: 5, Last: 6}
	sealer.layout.Shards[0].Schema.Stores = nil // The test's sums have no states to add the conflict to.
	requireNoError(t, sealer.KeepCut(second))
	n.sendFrame(sealer, first.ID, second)
	assertEqual(t, describeStatus(n.GetSnapshot(), tracker), "[0 1 0] [0]")
	assertEqual(t, n.GetSnapshot().GetState(0).Stores[2].Conflict, cell.DayRange{First: 5, Last: 6})

	sealer.part.appendError = errors.New("injected")
	n.sendFrame(sealer, second.ID, sealer.keepCut(3))
	assertEqual(t, describeStatus(n.GetSnapshot(), tracker), "[1 1 0] []")
	assertEqual(t, n.GetSnapshot().GetState(0).Stores[2].HasConflict, false)
	assertEqual(t, describeStatus(earlier, tracker), "[1 0 0] []")
	assertEqual(t, fmt.Sprint(n.part.applied), "[<nil> 1 2 <nil>]")
}

func TestStoreOfALaterCatalogIsEmptyOnlyInACompleteCut(t *testing.T) {
	for isComplete, expected := range map[bool]string{true: "[0 0 0] []", false: "[0 0 0] [2]"} {
		n, c := newTestNode(t, "a"), buildCut(1)
		c.Stores, c.IsComplete = c.Stores[:2], isComplete
		requireNoError(t, n.KeepCut(c))
		n.sendFrame(n, cut.ID{}, c)
		assertEqual(t, describeStatus(n.GetSnapshot(), coverage.NewTracker(n.layout)), expected)
	}
}

func FuzzStageFrame(f *testing.F) {
	n := newTestNode(f, "a")
	seed, _ := hex.DecodeString(pinnedFrame)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if payload, _, err := n.StageFrame(0, encoded); err == nil {
			n.ApplyFrame(&cut.Frame{Cut: buildCut(1), Payload: payload})
			assertEqual(t, len(n.GetSnapshot().GetState(0).Stores), payload.(*stagedFrame).storeCount)
			n.part.applied = nil
		}
	})
}
