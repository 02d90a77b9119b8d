package storage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/vfs/memfs"
)

// syncPaddedRecords appends count records of up to three sectors, and syncs each.
func (h *harness) syncPaddedRecords(count int) {
	for range count {
		padding := strings.Repeat(" ", h.random.IntN(1500))
		record := []byte(string(rune(controlRecordKind)) + `{"promise":{"store":0,"epoch":1}}` + padding)
		h.db.wal.appendFrame(record, xxh3.Hash(record))
		requireNoError(h, h.db.Sync())
	}
}

func (h *harness) countDamageInImage(files map[string][]byte) float64 {
	requireNoError(h, h.db.Close())
	h.disk = memfs.New(files)
	h.open()
	return testutil.ToFloat64(h.db.metrics.damageCount)
}

func TestAnyDamageBeforeTheLastSyncIsReported(t *testing.T) {
	const sectorSize = 512
	for checkpointCount := range 4 {
		t.Run(fmt.Sprint("checkpoints=", checkpointCount), func(t *testing.T) {
			h := newHarness(t, 1)
			for range checkpointCount {
				h.syncPaddedRecords(20)
				requireNoError(t, h.db.Checkpoint())
			}
			h.syncPaddedRecords(4)
			h.reopen()
			h.syncPaddedRecords(4)
			synced := h.db.wal.end
			h.syncPaddedRecords(1)
			intact, name := memfs.New(h.disk.CopyFiles()), getWALName(synced.FileIndex)
			for offset := int64(0); offset+sectorSize <= synced.Offset; offset += sectorSize {
				for kind, damage := range map[string]func([]byte){
					"zeroed sector":          func(content []byte) { clear(content[offset : offset+sectorSize]) },
					"zeroed sectors":         func(content []byte) { clear(content[offset:synced.Offset]) },
					"flipped bit":            func(content []byte) { content[offset] ^= 1 },
					"flipped bit and length": func(content []byte) { content[offset+4], content[3] = ^content[offset+4], 1 },
				} {
					files := intact.CopyFiles()
					damage(files[name])
					if h.countDamageInImage(files) == 0 {
						t.Errorf("a %s at offset %d of %d synced bytes is not reported", kind, offset, synced.Offset)
					}
				}
			}
		})
	}
}

// The file's previous use has left frames and a sync record with a higher offset behind the torn write.
func TestTornWriteInAReusedFileIsNoDamage(t *testing.T) {
	h := newHarness(t, 1)
	for range 2 {
		h.syncPaddedRecords(20)
		requireNoError(t, h.db.Checkpoint())
	}
	h.syncPaddedRecords(2)
	synced := h.db.wal.end
	h.syncPaddedRecords(1)
	files := h.disk.CopyFiles()
	files[getWALName(synced.FileIndex)][synced.Offset] ^= 1
	if count := h.countDamageInImage(files); count != 0 {
		t.Errorf("damage_total is %v after a torn write, expected 0", count)
	}
}

func TestDamageIsNotReportedAgainAfterALaterWrite(t *testing.T) {
	h := newHarness(t, 1)
	h.syncPaddedRecords(20)
	files := h.disk.CopyFiles()
	clear(files[getWALName(h.db.wal.end.FileIndex)][:frameHeaderSize])
	firstCount := h.countDamageInImage(files)
	h.syncPaddedRecords(1)
	if secondCount := h.countDamageInImage(h.disk.CopyFiles()); firstCount != 1 || secondCount != 0 {
		t.Errorf("damage_total is %v and then %v, expected 1 and 0", firstCount, secondCount)
	}
}

// A checkpoint that follows a failed one starts inside a file.
func TestFileTagSurvivesACheckpointInsideAFile(t *testing.T) {
	h := newHarness(t, 1)
	h.syncPaddedRecords(2)
	h.db.wal.rotateFiles(h.db.checkpointFileIndex)
	h.syncPaddedRecords(2)
	requireNoError(t, h.db.Checkpoint())
	start := h.db.wal.end
	h.syncPaddedRecords(3)
	files := h.disk.CopyFiles()
	clear(files[getWALName(start.FileIndex)][start.Offset:][:frameHeaderSize])
	if start.Offset == 0 || h.countDamageInImage(files) == 0 {
		t.Errorf("a zeroed header at the checkpoint's position %+v is not reported", start)
	}
}
