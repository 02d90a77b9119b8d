package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

// crashImage is the disk after a power loss, with the versions and promise that had been confirmed by then.
type crashImage struct {
	files          map[string][]byte
	syncedVersions []uint64
	syncedEpoch    uint64
}

// TestPowerLossKeepsEverySyncedState takes images of the disk in the middle of syncs, checkpoints and restarts.
// Each must open with a state that the store really had, no older than the last confirmed one.
func TestPowerLossKeepsEverySyncedState(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, seed)
			h.disk.EnableReordering()
			histories := make([]map[uint64]crdt.State, testStoreCount)
			for store := range histories {
				histories[store] = map[uint64]crdt.State{0: {}}
			}
			confirmed := crashImage{syncedVersions: make([]uint64, testStoreCount)}
			var images []crashImage
			crashRandom := rand.New(rand.NewPCG(seed, 2))
			h.disk.SetWriteHook(func() error {
				if crashRandom.IntN(8) == 0 {
					files := h.disk.CopyAfterPowerLoss(crashRandom)
					images = append(images, crashImage{files, slices.Clone(confirmed.syncedVersions), confirmed.syncedEpoch})
				}
				return nil
			})
			for step := range uint64(45) {
				store := chain.StoreCode(h.random.IntN(testStoreCount))
				h.stageRandomDelta(store)
				histories[store][h.staged[store].Summary.Version] = h.staged[store]
				requireNoError(t, h.db.StagePromise(0, crdt.Promise{Epoch: step + 1}))
				switch h.random.IntN(10) {
				case 0, 1:
					continue
				case 2:
					requireNoError(t, h.db.Checkpoint())
				case 3:
					h.reopen()
				default:
					h.publish(store, h.staged[store])
				}
				for store, state := range h.staged {
					confirmed.syncedVersions[store] = state.Summary.GetVersion()
				}
				confirmed.syncedEpoch = step + 1
			}
			h.disk.SetWriteHook(nil)
			if len(images) < 10 {
				t.Fatalf("took %d images, expected at least 10", len(images))
			}
			for _, image := range images {
				h.checkCrashImage(image, histories)
			}
		})
	}
}

// A WAL file holds its old frames until it is recycled, and they must not be reported as damage.
func TestCrashAtAnyStepOfACheckpointIsNoDamage(t *testing.T) {
	for _, hasFailedCheckpoint := range []bool{false, true} {
		h := newHarness(t, 1)
		h.populate(2)
		if hasFailedCheckpoint { // The next checkpoint then starts in the middle of a file.
			h.disk.SetWriteHook(func() error { return syscall.ENOSPC })
			if err := h.db.Checkpoint(); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("Checkpoint returned %v, expected ENOSPC", err)
			}
			h.disk.SetWriteHook(nil)
			h.populate(1)
		}
		var images []map[string][]byte
		crashRandom := rand.New(rand.NewPCG(1, 2))
		copyDisk := func() error {
			images = append(images, h.disk.CopyFiles(), h.disk.CopyAfterPowerLoss(crashRandom))
			return nil
		}
		h.disk.SetWriteHook(copyDisk)
		requireNoError(t, errors.Join(h.db.Checkpoint(), copyDisk()))
		h.disk.SetWriteHook(nil)
		requireNoDamage := func(imageIndex int) {
			if count := testutil.ToFloat64(h.db.metrics.damageCount); count != 0 {
				t.Fatalf("image %d of %d: damage_total is %v, expected 0", imageIndex, len(images), count)
			}
		}
		for index, files := range images {
			requireNoError(t, h.db.Close())
			h.disk = memfs.New(files)
			h.open()
			requireNoDamage(index)
			// The next checkpoint starts in the file that the crash left unrecycled.
			requireNoError(t, errors.Join(h.db.StagePromise(0, crdt.Promise{Epoch: 99}), h.db.Checkpoint()))
			h.reopen()
			requireNoDamage(index)
		}
	}
}

// A power loss can keep later frames of an unsynced write and lose an earlier one. Only a synced frame can be damaged.
func TestTornWriteIsNoDamage(t *testing.T) {
	h := newHarness(t, 1)
	h.disk.EnableReordering()
	h.populate(1)
	syncedEnd := h.db.wal.end
	for range 5 { // Each record spans several sectors.
		record := []byte(string(rune(controlRecordKind)) + `{"promise":{"store":0,"epoch":1}}` + strings.Repeat(" ", 1000))
		h.db.wal.appendFrame(record, xxh3.Hash(record))
	}
	var images []map[string][]byte
	h.disk.SetWriteHook(func() error {
		for range 200 {
			images = append(images, h.disk.CopyAfterPowerLoss(h.random))
		}
		return nil
	})
	requireNoError(t, h.db.Sync())
	h.disk.SetWriteHook(nil)
	damaged := h.disk.CopyFiles()
	damaged[getWALName(syncedEnd.FileIndex)][syncedEnd.Offset-1]++
	for index, files := range append(images, damaged) {
		requireNoError(t, h.db.Close())
		h.disk = memfs.New(files)
		h.open()
		if count := testutil.ToFloat64(h.db.metrics.damageCount); (count > 0) != (index == len(images)) {
			t.Errorf("image %d has damage_total %v; expected damage only in image %d", index, count, len(images))
		}
	}
}

func (h *harness) checkCrashImage(image crashImage, histories []map[uint64]crdt.State) {
	requireNoError(h, h.db.Close())
	h.disk = memfs.New(image.files)
	h.open()
	if count := testutil.ToFloat64(h.db.metrics.damageCount); count != 0 {
		h.Fatalf("damage_total is %v after a power loss, expected 0", count)
	}
	if epoch := h.db.GetRecord(0).Promise.Epoch; epoch < image.syncedEpoch {
		h.Fatalf("promise has epoch %d, but %d was confirmed", epoch, image.syncedEpoch)
	}
	for store := range chain.StoreCode(testStoreCount) {
		version := h.db.GetRecord(store).Summary.GetVersion()
		state, exists := histories[store][version]
		if !exists || version < image.syncedVersions[store] {
			h.Fatalf("store %d has version %d, but %d was confirmed", store, version, image.syncedVersions[store])
		}
		h.staged[store] = state
	}
	// The recovered WAL must also take new records, and a checkpoint.
	h.stageRandomDelta(1)
	h.publishAll()
	if h.random.IntN(2) == 0 {
		requireNoError(h, h.db.Checkpoint())
	}
	h.reopen()
	h.publishAll()
	requireNoError(h, h.checkScans(h.db.GetSnapshot(0), h.published, AllStores, testFirstDay, testLastDay))
}

func TestFullDiskRefusesWritesAndRecovers(t *testing.T) {
	h := newHarness(t, 1)
	h.populate(2)
	durable := h.db.GetRecord(0)
	h.disk.SetWriteHook(func() error { return syscall.ENOSPC })
	h.stageRandomDelta(0)
	requireNoError(t, h.db.StagePromise(0, crdt.Promise{Epoch: 7}))
	refused, _ := h.generateDelta(1)
	results := map[string]error{"Sync": h.db.Sync(), "Stage": h.db.Stage(refused), "Checkpoint": h.db.Checkpoint()}
	for name, err := range results {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("%s returned %v, expected ENOSPC", name, err)
		}
	}
	h.db.Publish([]crdt.StoreHead{{Store: 0, Head: crdt.GetHead(h.staged[0].Summary)}})
	if record := h.db.GetRecord(0); record != durable {
		t.Errorf("GetRecord returned %v, which is not synced; expected %v", record, durable)
	}
	requireNoError(t, h.checkAllScans())

	h.disk.SetWriteHook(nil)
	h.populate(1)
	requireNoError(t, h.db.Close())
	h.disk = memfs.New(h.disk.CopyAfterPowerLoss(h.random))
	h.open()
	h.publishAll()
	requireNoError(t, h.checkAllScans())
	if epoch := h.db.GetRecord(0).Promise.Epoch; epoch != 7 {
		t.Errorf("promise has epoch %d, expected 7", epoch)
	}
}

// TestFailedCheckpointLosesNothing fills the disk at each step of a checkpoint in turn.
func TestFailedCheckpointLosesNothing(t *testing.T) {
	h := newHarness(t, 2)
	for allowedCount := 0; allowedCount < 50; allowedCount++ {
		h.populate(1)
		operationCount := 0
		h.disk.SetWriteHook(func() error {
			operationCount++
			if operationCount > allowedCount {
				return syscall.ENOSPC
			}
			return nil
		})
		if err := h.db.Checkpoint(); (operationCount > allowedCount) != errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Checkpoint returned %v after %d of %d allowed operations", err, operationCount, allowedCount)
		}
		h.disk.SetWriteHook(nil)
		h.populate(1)
		if allowedCount%2 == 0 {
			h.reopen()
			h.publishAll()
		}
		h.checkRandomScans(h.db.GetSnapshot(0), h.published)
	}
	requireNoError(t, h.checkAllScans())
}
