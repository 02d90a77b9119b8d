package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
)

// loseFirstDay deletes the segments of testFirstDay in shard 0, and has the DB find that.
func (h *harness) loseFirstDay() {
	requireNoError(h, h.db.Checkpoint())
	for _, s := range h.db.GetSnapshot(0).findDay(testFirstDay).segments {
		requireNoError(h, os.Remove(filepath.Join(h.path, segmentDirectoryName, s.getFileName())))
	}
	h.db.Scrub()
}

func (h *harness) repairStore(state crdt.State) {
	h.Helper()
	requireNoError(h, h.stageManifestDelta(0, state))
	h.publish(0, state)
}

func TestRepairFromLaggingPeerStaysHidden(t *testing.T) {
	// The barrier of a query also passes on a publication that the damage has overtaken.
	for _, isPublishedAfterDamage := range []bool{false, true} {
		h := newHarnessAt(t, 1, t.TempDir())
		h.applyCells(0, newHourlyCell(testFirstDay, 9, 100))
		delta, newest := h.buildDelta(0, []cell.Cell{newHourlyCell(testLastDay, 9, 50)})
		requireNoError(t, errors.Join(h.db.Stage(delta), h.db.Sync()))
		if !isPublishedAfterDamage {
			h.publish(0, newest)
		}
		h.loseFirstDay()
		h.publish(0, newest)

		h.repairStore(h.staged[0])
		if snapshot := h.db.GetSnapshot(0); !snapshot.IsDamaged(0) {
			t.Fatalf("the store shows version %d after version 2", snapshot.GetVersions()[0])
		}
		h.repairStore(newest)
		requireNoError(t, h.checkAllScans())
	}
}

func TestRepairOfLargeAmountsIsAccepted(t *testing.T) {
	h := newHarnessAt(t, 1, t.TempDir())
	const salesCents = cell.MaxStoreMagnitude * 2 / 5
	h.applyCells(0, newHourlyCell(testFirstDay, 9, salesCents), newHourlyCell(testLastDay, 9, salesCents))
	h.loseFirstDay()
	h.repairStore(h.staged[0])
	requireNoError(t, h.checkAllScans())

	excess, _ := h.buildDelta(0, []cell.Cell{newHourlyCell(testLastDay, 10, salesCents)})
	if err := h.db.Stage(excess); !errors.Is(err, crdt.ErrInvalid) {
		t.Errorf("a delta over MaxStoreMagnitude returned %v, expected ErrInvalid", err)
	}
}
