// Package memfs is an in-memory vfs.Directory for tests. It can fail at any read or write, fill up, and lose or tear
// unsynced writes.
package memfs

import (
	"bytes"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/vfs"
)

// Directory is one directory of a disk. It is safe for concurrent use.
type Directory struct {
	*disk
	prefix string // Empty, or the directory's path with a final slash.
}

// disk holds the files of all directories by path, and the injected faults.
type disk struct {
	mutex            sync.Mutex
	files            map[string]*file
	syncedFiles      map[string]*file
	capacity         int
	creationTime     int64
	reordersSectors  bool
	dropsFailedSyncs bool

	// hookMutex is taken before mutex, so that writeHook can copy the disk.
	hookMutex  sync.Mutex
	writeCount int
	writeHook  func() error
}

// New returns the root directory of a disk on which files, keyed by path, are durable.
func New(files map[string][]byte) *Directory {
	d := &disk{files: map[string]*file{}, capacity: math.MaxInt}
	for name, content := range files {
		d.files[name] = &file{disk: d, content: bytes.Clone(content), synced: bytes.Clone(content)}
	}
	d.syncedFiles = maps.Clone(d.files)
	return &Directory{disk: d}
}

func (d *Directory) findFile(name string) (*file, error) {
	if found := d.files[d.prefix+name]; found != nil {
		return found, nil
	}
	return nil, &fs.PathError{Op: "open", Path: d.prefix + name, Err: fs.ErrNotExist}
}

// Open implements vfs.Directory.
func (d *Directory) Open(name string) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found, err := d.findFile(name)
	if err != nil {
		return nil, err
	}
	return found, nil
}

// Create implements vfs.Directory.
func (d *Directory) Create(name string) (created vfs.File, err error) {
	err = d.runWrite(func() error {
		d.files[d.prefix+name] = &file{disk: d.disk}
		created = d.files[d.prefix+name]
		return nil
	})
	return created, err
}

// Rename implements vfs.Directory.
func (d *Directory) Rename(oldName, newName string) error {
	return d.runWrite(func() error {
		found, err := d.findFile(oldName)
		if err == nil {
			delete(d.files, d.prefix+oldName)
			d.files[d.prefix+newName] = found
		}
		return err
	})
}

// Remove implements vfs.Directory.
func (d *Directory) Remove(name string) error {
	return d.runWrite(func() error {
		found, err := d.findFile(name)
		if err == nil {
			found.isRemoved = true
			delete(d.files, d.prefix+name)
		}
		return err
	})
}

func (d *Directory) isParentOf(filePath string) bool {
	parent, _ := path.Split(filePath)
	return parent == d.prefix
}

// List implements vfs.Directory.
func (d *Directory) List() (names []string, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for filePath := range d.files {
		if d.isParentOf(filePath) {
			names = append(names, path.Base(filePath))
		}
	}
	slices.Sort(names)
	return names, nil
}

// Sync implements vfs.Directory.
func (d *Directory) Sync() error {
	return d.runWrite(func() error {
		maps.DeleteFunc(d.syncedFiles, func(filePath string, _ *file) bool { return d.isParentOf(filePath) })
		for filePath, file := range d.files {
			if d.isParentOf(filePath) {
				d.syncedFiles[filePath] = file
			}
		}
		return nil
	})
}

// OpenSubdirectory implements vfs.Directory.
func (d *Directory) OpenSubdirectory(name string) (vfs.Directory, error) {
	return &Directory{d.disk, d.prefix + name + "/"}, nil
}
