package register

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/vfs"
)

// Node 2 is dead, and the disk of node 1 has space for a vote but not for the catalog.
func TestMemberWithoutSpaceForTheCatalogCastsNoVote(t *testing.T) {
	mountPath := t.TempDir()
	if err := unix.Mount("tmpfs", mountPath, "tmpfs", 0, "size=1m"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	defer func() { requireNoError(t, unix.Unmount(mountPath, unix.MNT_DETACH)) }()
	runFixture(t, func(f *fixture) {
		f.commitEdit(setGroupEntries(10_000))
		f.nodes[1].dataDirectory = filepath.Join(mountPath, "data")
		f.restartNode(1)
		time.Sleep(3 * time.Second)
		f.nodes[2].stop()
		time.Sleep(5 * time.Second)
		info, err := os.Stat(filepath.Join(f.nodes[1].dataDirectory, catalogfile.FileName))
		requireNoError(f, err)
		availableBytes, err := vfs.MeasureAvailableBytes(mountPath)
		requireNoError(f, err)
		fillerPath := filepath.Join(mountPath, "filler")
		requireNoError(f, os.WriteFile(fillerPath, make([]byte, int64(availableBytes)-info.Size()/2), 0o600))

		declareLost := func(catalog *chain.Catalog) { catalog.Aggregators[2].Lost = true }
		base, child := f.signEdit(declareLost)
		if f.commitSnapshot(0, base, child) == nil {
			f.Fatal("the edit is acknowledged without a majority")
		}
		for index := range 2 {
			if status := f.getRegister(index).GetStatus(); status.version != base.version || status.IsChangingMembers {
				f.Fatalf("a%d has %v and %+v, expected the earlier catalog and no proposal", index, status.version, status.Status)
			}
		}
		requireNoError(f, os.Remove(fillerPath))
		f.commitEdit(declareLost)
	})
}
