package mirror

import (
	"testing"

	"github.com/storesum/storesum/internal/vfs/memfs"
)

func TestSecondCloseKeepsTheStagedCopyOfALaterReceiver(t *testing.T) {
	disk := memfs.New(map[string][]byte{"log": []byte("old")})
	earlier := requireValue(NewReceiver(disk, 0))
	requireNoError(t, earlier.Close())
	stream := NewSource(memfs.New(map[string][]byte{"log": []byte("new")})).StartStream(t.Context(), connectTarget(disk))
	requireNoError(t, stream.Copy())
	requireNoError(t, earlier.Close())
	requireNoError(t, stream.Install())
	if files := disk.CopyFiles(); string(files["log"]) != "new" {
		t.Errorf("the directory has %q, expected the source's log", files)
	}
}
