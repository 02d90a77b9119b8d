package vfs

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// A hole is in no page cache until it is read, on a disk and in a tmpfs.
func TestReadBatchLoadsOnlyUncachedParts(t *testing.T) {
	pageSize := os.Getpagesize()
	file, err := os.Create(filepath.Join(t.TempDir(), "holes"))
	if err != nil || file.Truncate(int64(64*pageSize)) != nil {
		t.Fatal("cannot create the file:", err)
	}
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 64*pageSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapping) }()
	AllowEviction(mapping, 0, len(mapping))
	var batch ReadBatch
	startParts := func() (pageCounts []int) {
		for _, part := range [][]byte{mapping[41*pageSize-1:][:2], mapping[5:9], nil, mapping[42*pageSize:][:1]} {
			batch.Add(part)
		}
		if batch.Start() != (len(batch.ranges) > 0) {
			t.Errorf("Start disagrees with its %d uncached ranges", len(batch.ranges))
		}
		for _, r := range batch.ranges {
			pageCounts = append(pageCounts, int(r.end-r.start)/pageSize)
		}
		return pageCounts
	}
	if actual := startParts(); !slices.Equal(actual, []int{1, 3}) {
		t.Errorf("the first batch reads ranges of %v pages, expected [1 3]", actual)
	}
	batch.Wait()
	touchPages(mapping[40*pageSize:][:3*pageSize]) // An old kernel's Wait does nothing.
	touchPages(mapping[:1])
	if actual := startParts(); actual != nil {
		t.Errorf("the second batch reads ranges of %v pages, expected none", actual)
	}
}
