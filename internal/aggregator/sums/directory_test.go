package sums

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

// revertedDirectory opens the files of old, as if each write were overwritten with an older copy at once.
type revertedDirectory struct {
	vfs.Directory
	old vfs.Directory
}

func (d revertedDirectory) Open(name string) (vfs.File, error) { return d.old.Open(name) }

func TestFileOverwrittenBeforeItIsMappedIsNotRead(t *testing.T) {
	f := newFixture(t, 1, 10)
	f.releaseHistory()
	f.maintain()
	for store := range f.cells {
		f.release(store, today-1, today)
	}
	f.shard = NewDirectory(revertedDirectory{memfs.New(nil), f.files}, slog.New(slog.DiscardHandler), nil).GetShard(0)
	f.maintain()
	f.checkReads(20)
}

func TestDeletedDirectoryIsRecreated(t *testing.T) {
	f, path := newFixture(t, 1, 10), filepath.Join(t.TempDir(), DirectoryName)
	files, err := vfs.Lock(path)
	f.requireSuccess(err)
	defer files.Close()
	var log bytes.Buffer
	directory := NewDirectory(files, slog.New(slog.NewTextHandler(&log, nil)), nil)
	f.shard = directory.GetShard(0)
	f.requireSuccess(os.RemoveAll(path))
	f.requireSuccess(directory.KeepShards(func(chain.ShardCode) bool { return true }))
	f.releaseHistory()
	f.maintain()
	f.checkReads(20)
	if names, err := files.List(); len(names) == 0 || log.Len() > 0 {
		t.Errorf("the directory has %v (%v) and the log %q, expected files and an empty log", names, err, &log)
	}
}

func TestFileOfAnotherFormatIsRebuiltWithoutAWarning(t *testing.T) {
	f := newFixture(t, 1, 10)
	f.releaseHistory()
	name, header := f.shard.getFileName(getPeriodStart(today)), encoding.Format("SSBASE_0").Encode()
	content := append(binary.LittleEndian.AppendUint32(nil, uint32(len(header))), header...)
	f.requireSuccess(vfs.WriteFile(f.files, name, content))
	var log bytes.Buffer
	f.shard = NewDirectory(f.files, slog.New(slog.NewTextHandler(&log, nil)), nil).GetShard(0)
	f.maintain()
	f.checkReads(20)
	_, err := openBase(f.files, name)
	f.requireSuccess(err)
	expected := ` level=INFO msg="a file of sums has another format version, and will be rebuilt" file=` + name + "\n"
	if !strings.HasSuffix(log.String(), expected) || strings.Count(log.String(), "\n") != 1 {
		t.Errorf("the log is %q, expected only %q", &log, expected)
	}
}
