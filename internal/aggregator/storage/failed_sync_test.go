package storage

import (
	"errors"
	"syscall"
	"testing"

	"github.com/storesum/storesum/internal/vfs/memfs"
)

func TestRestartAfterFailedSyncLosesNoLaterWrite(t *testing.T) {
	h := newHarness(t, 1)
	h.disk.DropFailedSyncs()
	h.applyCells(0, newHourlyCell(testFirstDay, 9, 100))
	delta, next := h.buildDelta(0, h.generateChanges(h.staged[0], testLastDay))
	requireNoError(t, h.db.Stage(delta))
	h.staged[0] = next
	syncNumber := h.disk.GetWriteCount() + 2
	h.disk.FailWrites(syncNumber, syncNumber)
	if err := h.db.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync returned %v, expected EIO", err)
	}

	h.open() // The process was killed, and the page cache still has the frame.
	h.applyCells(0, newHourlyCell(testFirstDay, 10, 50))
	h.disk = memfs.New(h.disk.CopyAfterPowerLoss(nil))
	h.open()
	if version := h.db.GetRecord(0).Summary.GetVersion(); version != 3 {
		t.Errorf("version %d is durable, expected 3", version)
	}
}
