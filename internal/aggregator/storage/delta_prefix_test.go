package storage

import (
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestDeltaPrefixesTransferAHistoryInBoundedMessages(t *testing.T) {
	h := newHarness(t, 1)
	h.populate(10)
	whole, err := h.db.ReadDelta(0, 0, &wire.Manifest{}, wire.Block_ROWS)
	requireNoError(t, err)
	var received []crdt.DayInfo
	for len(received) < len(whole.Blocks) {
		delta, err := h.db.ReadDeltaPrefix(0, 0, crdt.BuildManifest(received), wire.Block_ROWS, 1)
		requireNoError(t, err)
		expected := whole.Blocks[len(received)]
		if len(delta.Blocks) != 1 || delta.Blocks[0].Day != expected.Day {
			t.Fatalf("the prefix has %d blocks, expected only that of day %d", len(delta.Blocks), expected.Day)
		}
		cells, err := cell.DecodeRows(nil, cell.Day(expected.Day), delta.Blocks[0].Cells)
		requireNoError(t, err)
		received = append(received, crdt.DayInfo{Day: cell.Day(expected.Day), Digest: cell.SumHashes(cells)})
	}
	if len(received) < 2 {
		t.Errorf("the history has %d days, expected several", len(received))
	}
}
