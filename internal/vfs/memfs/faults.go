package memfs

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

// sectorBytes is the unit that a power loss keeps or drops whole.
const sectorBytes = 512

// CopyFiles returns what a killed process leaves: every write, synced or not. Kept and passed to New later, it is also
// a backup or an old disk.
func (d *disk) CopyFiles() map[string][]byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	files := map[string][]byte{}
	for name, file := range d.files {
		files[name] = bytes.Clone(file.content)
	}
	return files
}

// CopyAfterPowerLoss returns what a power loss leaves: the synced state and, unless random is nil, some of the unsynced
// directory changes and sectors.
func (d *disk) CopyAfterPowerLoss(random *rand.Rand) map[string][]byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isChangeKept := func() bool { return random != nil && random.IntN(2) == 0 }
	entries := maps.Clone(d.syncedFiles)
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if isChangeKept() {
			entries[name] = d.files[name]
		}
	}
	files := map[string][]byte{}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if !entries[name].isRemoved || !isChangeKept() {
			files[name] = entries[name].copyAfterPowerLoss(random)
		}
	}
	return files
}

// SetCreationTime sets that of every file, which is 0 on a new disk. Another one makes the files a file-level copy.
func (d *disk) SetCreationTime(unixNanoseconds int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.creationTime = unixNanoseconds
}

// EnableReordering lets a power loss keep a file's later sectors and lose earlier ones, as a disk's write cache can.
func (d *disk) EnableReordering() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reordersSectors = true
}

// DropFailedSyncs makes a failed File.Sync mark the unsynced bytes as clean, as Linux does. They stay readable, and no
// later Sync saves them unless they are written again.
func (d *disk) DropFailedSyncs() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dropsFailedSyncs = true
}

// copyAfterPowerLoss keeps the unsynced sectors before a random offset: all of them, or a random subset.
func (f *file) copyAfterPowerLoss(random *rand.Rand) []byte {
	content := bytes.Clone(f.synced)
	if random == nil || len(f.unsynced) == 0 {
		return content
	}
	last := f.unsynced[random.IntN(len(f.unsynced))]
	sectorCount := last.start/sectorBytes + random.IntN((last.end-last.start)/sectorBytes+3)
	end := min(sectorCount*sectorBytes, len(f.content))
	content = resizeBytes(content, max(len(content), end))
	isInOrder := !f.disk.reordersSectors || random.IntN(2) == 0
	for start := 0; start < end; start += sectorBytes {
		if isInOrder || random.IntN(2) == 0 {
			copy(content[start:], f.content[start:min(start+sectorBytes, end)])
		}
	}
	return content
}

// GetWriteCount returns the number of calls so far that modify or sync.
func (d *disk) GetWriteCount() int {
	d.hookMutex.Lock()
	defer d.hookMutex.Unlock()
	return d.writeCount
}

// SetWriteHook makes hook, unless nil, run before each call that modifies or syncs, one call at a time. Its error fails
// the call. It may copy the disk.
func (d *disk) SetWriteHook(hook func() error) {
	d.hookMutex.Lock()
	defer d.hookMutex.Unlock()
	d.writeHook = hook
}

// FailWrites makes the calls that GetWriteCount numbers first to last fail with EIO. The first call is number 1.
func (d *disk) FailWrites(first, last int) {
	d.SetWriteHook(func() error {
		if d.writeCount >= first && d.writeCount <= last {
			return syscall.EIO
		}
		return nil
	})
}

// FailReads makes reads of the existing file at path fail with EIO from offset start up to end, as bad sectors do. A
// new file of the same name is readable.
func (d *disk) FailReads(path string, start, end int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files[path].unreadable = byteRange{start, end}
}

// SetFreeSpace makes writes fail with ENOSPC once the files have grown by byteCount.
func (d *disk) SetFreeSpace(byteCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = d.sumSizes() + byteCount
}

func (d *disk) sumSizes() (size int) {
	for _, file := range d.files {
		size += len(file.content)
	}
	return size
}

func (d *disk) runWriteHook() error {
	d.hookMutex.Lock()
	defer d.hookMutex.Unlock()
	d.writeCount++
	if d.writeHook == nil {
		return nil
	}
	return d.writeHook()
}

func (d *disk) runWrite(operation func() error) error {
	if err := d.runWriteHook(); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return operation()
}
