package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// damageKinds changes a file at an offset.
var damageKinds = map[string]func(path string, offset int64) error{
	"flipped bit": func(path string, offset int64) error {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		var data [1]byte
		if _, err := file.ReadAt(data[:], offset); err != nil {
			return err
		}
		_, err = file.WriteAt([]byte{data[0] ^ 1<<(offset%8)}, offset)
		return err
	},
	"truncation": os.Truncate,
	"deletion":   func(path string, _ int64) error { return os.Remove(path) },
}

// forEachDamage runs test on a DB with segments and layers, for each kind of damage and several seeds.
func forEachDamage(t *testing.T, seedCount uint64, test func(h *harness, damage func(path string, size int64))) {
	for kind, apply := range damageKinds {
		for seed := range seedCount {
			t.Run(fmt.Sprint(kind, ",seed=", seed), func(t *testing.T) {
				t.Parallel()
				h := newHarnessAt(t, seed, t.TempDir())
				h.populate(3)
				requireNoError(t, h.db.Checkpoint())
				h.populate(1)
				test(h, func(path string, size int64) { requireNoError(t, apply(path, h.random.Int64N(size))) })
			})
		}
	}
}

func (h *harness) damageRandomSegment(damage func(path string, size int64)) *segment {
	days := h.db.GetSnapshot(0).days
	s := days[h.random.IntN(len(days))].segments[0]
	damage(filepath.Join(h.path, segmentDirectoryName, s.getFileName()), int64(s.Size-block.Padding))
	return s
}

// repairAndCheck sends manifest deltas to the stores that are behind, as a peer does, and checks all scans before and
// after a restart.
func (h *harness) repairAndCheck() {
	requireNoError(h, h.db.Sync())
	for store, state := range h.staged {
		if crdt.GetHead(h.db.GetRecord(chain.StoreCode(store)).Summary) != crdt.GetHead(state.Summary) {
			requireNoError(h, h.stageManifestDelta(chain.StoreCode(store), state))
		}
	}
	h.publishAll()
	requireNoError(h, h.checkAllScans())
	h.reopen()
	h.publishAll()
	requireNoError(h, h.db.Checkpoint())
	requireNoError(h, h.checkAllScans())
}

// checkScansAreRightOrRefused relies on checkAllScans, which fails the test on a wrong total.
func (h *harness) checkScansAreRightOrRefused() {
	if err := h.checkAllScans(); err != nil && !errors.Is(err, ErrDamaged) {
		h.Fatalf("scans returned %v, expected ErrDamaged", err)
	}
}

func TestSegmentDamagedWhileOpen(t *testing.T) {
	forEachDamage(t, 6, func(h *harness, damage func(string, int64)) {
		h.stageRandomDelta(0)
		damaged := h.damageRandomSegment(damage)
		h.checkScansAreRightOrRefused()
		h.db.Scrub()
		if len(h.damagedStores) == 0 {
			h.Fatal("OnDamage was not called")
		}
		for _, store := range h.damagedStores {
			h.db.Publish([]crdt.StoreHead{{Store: store, Head: crdt.GetHead(h.published[store].Summary)}})
			storeIndex := slices.Index(h.db.GetSnapshot(0).GetStoreCodes(), store)
			if h.db.GetRecord(store).Summary != nil || !h.db.GetSnapshot(0).IsDamaged(storeIndex) {
				h.Fatalf("store %d is not marked as damaged", store)
			}
			manifest, err := h.db.GetManifest(store)
			requireNoError(h, err)
			intactDays := slices.DeleteFunc(h.staged[store].ListDays(), func(info crdt.DayInfo) bool {
				return info.Day == damaged.day
			})
			if expected := crdt.BuildManifest(intactDays); !slices.Equal(manifest.Digests, expected.Digests) {
				h.Fatalf("manifest of store %d is %v, expected its intact days %v", store, manifest, expected)
			}
		}
		if _, err := h.db.GetSnapshot(0).SumCells(AllStores, 0, cell.MaxDay); !errors.Is(err, ErrDamaged) {
			h.Fatalf("a scan before the repair returned %v, expected ErrDamaged", err)
		}
		h.repairAndCheck()
	})
}

func TestSegmentDamagedWhileClosed(t *testing.T) {
	forEachDamage(t, 6, func(h *harness, damage func(string, int64)) {
		requireNoError(h, h.db.Close())
		h.damageRandomSegment(damage)
		h.open()
		for store := range chain.StoreCode(testStoreCount) {
			if h.db.GetRecord(store).Summary != nil {
				h.publish(store, h.staged[store])
			}
		}
		h.checkScansAreRightOrRefused()
		h.db.Scrub()
		h.repairAndCheck()
	})
}

func TestDamagedWALYieldsEarlierStates(t *testing.T) {
	forEachDamage(t, 4, func(h *harness, damage func(string, int64)) {
		requireNoError(h, h.db.Close())
		damage(filepath.Join(h.path, getWALName(h.db.wal.end.FileIndex)), h.db.wal.end.Offset)
		h.open()
		hasLostRecord := false
		for store := range chain.StoreCode(testStoreCount) {
			version := h.db.GetRecord(store).Summary.GetVersion()
			if version != 3 && (version != 4 || hasLostRecord) {
				h.Fatalf("store %d has version %d; the recovered records are not a prefix of the WAL", store, version)
			}
			hasLostRecord = version == 3
		}
		if !hasLostRecord {
			h.Fatal("replay accepted a damaged record")
		}
		h.repairAndCheck()
	})
}

func TestDamagedCheckpoint(t *testing.T) {
	for _, names := range [][]string{checkpointFileNames[:1], checkpointFileNames[1:], checkpointFileNames[:]} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			forEachDamage(t, 1, func(h *harness, damage func(string, int64)) {
				requireNoError(h, h.db.Close())
				for _, name := range names {
					info, err := os.Stat(filepath.Join(h.path, name))
					requireNoError(h, err)
					damage(filepath.Join(h.path, name), info.Size())
				}
				h.open()
				_, err := os.Stat(filepath.Join(h.path, quarantineDirectoryName, segmentDirectoryName))
				if isEmpty := h.db.GetRecord(0).Summary == nil; isEmpty != (len(names) == 2) || isEmpty != (err == nil) {
					h.Fatalf("with %v damaged, the state is empty: %t, and the quarantine directory has the error %v",
						names, isEmpty, err)
				}
				h.repairAndCheck()
			})
		})
	}
}

// TestReadErrorIsDamage makes one sector of each kind of file unreadable in turn.
func TestReadErrorIsDamage(t *testing.T) {
	for _, test := range []struct {
		names  []string
		offset int
		// The versions of the first and the last store in the WAL. The checkpoint has version 3, and the WAL version 4.
		expected [2]uint64
	}{
		{[]string{"checkpoint"}, 0, [2]uint64{4, 4}},
		{[]string{"checkpoint.copy"}, 512, [2]uint64{4, 4}},
		{[]string{"checkpoint", "checkpoint.copy"}, 0, [2]uint64{0, 0}},
		{[]string{"wal-0"}, 0, [2]uint64{4, 4}},
		{[]string{"wal-1"}, 0, [2]uint64{3, 3}},
		{[]string{"wal-1"}, 8 << 10, [2]uint64{4, 3}},
	} {
		t.Run(fmt.Sprint(test.names, test.offset), func(t *testing.T) {
			h := newHarness(t, 1)
			h.populate(3)
			requireNoError(t, h.db.Checkpoint())
			h.populate(1)
			for _, name := range test.names {
				h.disk.FailReads(name, test.offset, test.offset+512)
			}
			h.reopen()
			first, last := h.db.GetRecord(0).Summary, h.db.GetRecord(testStoreCount-1).Summary
			if versions := [2]uint64{first.GetVersion(), last.GetVersion()}; versions != test.expected {
				t.Errorf("versions are %v, expected %v", versions, test.expected)
			}
			h.repairAndCheck()
		})
	}
}
