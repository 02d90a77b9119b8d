package sums

import (
	"log/slog"
	"testing"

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
