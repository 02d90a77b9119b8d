package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// goldenDirectory holds files that the first release wrote. They are never regenerated.
var goldenDirectory = filepath.Join("testdata", "format1")

var goldenPromise = crdt.Promise{Epoch: 2, Claimant: 77}

// writeGoldenDirectory makes a directory with a segment, a span cell, a pending record, and WAL records of both kinds.
func writeGoldenDirectory(t *testing.T) *harness {
	h := newHarnessAt(t, 1, t.TempDir())
	requireNoError(t, h.db.Close())
	requireNoError(t, (&checkpoint{Format: directoryFormat, ChainID: "test"}).writeFile(h.db.directory))
	h.open()
	span := cell.Cell{
		Key: cell.Key{Day: testFirstDay, Span: 2, Slot: cell.NoSlot}, Values: cell.Values{900, 14, 0, 10, 0, 0, 10},
	}
	for _, store := range []chain.StoreCode{0, 1, 2, 4} {
		h.applyCells(store, newHourlyCell(testFirstDay, 9, 100+int64(store)), span)
	}
	delta, next := h.buildDelta(0, []cell.Cell{newHourlyCell(testFirstDay, 9, 90)})
	h.staged[0] = next
	requireNoError(t, errors.Join(h.db.Stage(delta), h.db.Checkpoint()))
	requireNoError(t, h.db.StagePromise(1, goldenPromise))
	h.applyCells(1, newHourlyCell(testLastDay, 10, 55))
	requireNoError(t, errors.Join(h.db.Close(), os.Truncate(filepath.Join(h.path, getWALName(1)), h.db.wal.end.Offset)))
	return h
}

// TestFormatsAreStable pins the bytes that this version writes. They have the first release's format, without its
// optional sums and product filters.
func TestFormatsAreStable(t *testing.T) {
	h, goldenDirectory := writeGoldenDirectory(t), filepath.Join("testdata", "written")
	for _, name := range []string{"checkpoint", "wal-1", "segments/0-2022-01-08-1.seg"} {
		actual, err := os.ReadFile(filepath.Join(h.path, name))
		requireNoError(t, err)
		expected, err := os.ReadFile(filepath.Join(goldenDirectory, name))
		requireNoError(t, err)
		if !bytes.Equal(actual, expected) {
			t.Errorf("%s differs from the file in %s", name, goldenDirectory)
		}
	}
}

func TestDirectoryOfFirstReleaseOpensWhole(t *testing.T) {
	h := writeGoldenDirectory(t)
	h.path = t.TempDir()
	requireNoError(t, os.CopyFS(h.path, os.DirFS(goldenDirectory)))
	h.open()
	for store, state := range h.staged {
		record := h.db.GetRecord(chain.StoreCode(store))
		if !proto.Equal(record.Summary, state.Summary) || (record.Promise == goldenPromise) != (store == 1) {
			t.Errorf("record is %v, expected the summary %v, and a promise only for store 1", record, state.Summary)
		}
	}
	h.db.Scrub()
	h.publishAll()
	requireNoError(t, h.checkAllScans())

	h.populate(1)
	requireNoError(t, h.db.Checkpoint())
	h.reopen()
	h.publishAll()
	requireNoError(t, h.checkAllScans())
}

// FuzzStage checks that Stage refuses a delta, or stores exactly what the reference join does.
func FuzzStage(f *testing.F) {
	h := newHarness(f, 1)
	h.populate(2)
	for range 4 {
		delta, _ := h.generateDelta(0)
		data, err := proto.Marshal(delta)
		requireNoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		delta := &wire.Delta{}
		if proto.Unmarshal(data, delta) != nil || crdt.CheckShape(delta) != nil {
			return
		}
		expected, referenceError := h.staged[0].ApplyBlocks(delta.Blocks)
		delta.Summary.Digest = expected.ComputeDigest()
		base, err := h.db.getStoreSnapshot(0, h.db.wal.durableBytes.Load())
		requireNoError(t, err)
		w := new(workspace)
		record, err := base.joinDelta(w, delta)
		if err != nil || referenceError != nil {
			if errors.Is(err, ErrDamaged) {
				t.Fatalf("a delta was reported as damage: %v", err)
			}
			return
		}
		base.pending = []*stateRecord{record}
		for _, info := range expected.ListDays() {
			requireNoError(t, base.readParts(w, info.Day, wholeBlockAccess, func(parts []blockReference) error {
				rows, err := w.readRows(nil, parts)
				if !describeParts(parts).isExpired && w.computeDigest(info.Day, rows) != info.Digest {
					t.Errorf("day %s differs from the reference join", info.Day)
				}
				return err
			}))
		}
	})
}

// FuzzFileDecoders checks that no file content makes a decoder panic, and that a verified segment has readable entries.
func FuzzFileDecoders(f *testing.F) {
	for _, name := range []string{"checkpoint", "wal-1", "segments/0-2022-01-08-1.seg"} {
		data, err := os.ReadFile(filepath.Join(goldenDirectory, name))
		requireNoError(f, err)
		f.Add(data)
		if c, _ := decodeCheckpoint(data); c != nil {
			f.Add(c.pendingPayloads[0])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := decodeCheckpoint(data); c != nil && (err != nil || len(c.pendingPayloads) != c.PendingCount) {
			t.Errorf("checkpoint has %d of %d pending records, and the error %v", len(c.pendingPayloads), c.PendingCount, err)
		}
		if len(data) > 0 {
			_, _ = decodeStateRecord(data, new(block.Codec))
		}
		s := &segment{segmentInfo: segmentInfo{ID: 1, Size: len(data), StoreCount: 7}, day: testFirstDay}
		s.setData(data)
		if s.verifyChecksums() == nil {
			_, err := (&shardDay{segments: []*segment{s}}).appendParts(nil, 0, true)
			requireNoError(t, err)
		}
	})
}
