package query

import (
	"io/fs"
	"sync"

	"github.com/storesum/storesum/internal/vfs"
)

// creationGuard refuses new files after a test has ended. A build of sums can outlive the query that started it, and
// would race with the removal of t.TempDir.
type creationGuard struct {
	mutex    sync.RWMutex
	isClosed bool
}

func (g *creationGuard) close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosed = true
}

func createUnlessClosed[T any](g *creationGuard, create func(string) (T, error), name string) (created T, err error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.isClosed {
		return created, fs.ErrClosed
	}
	return create(name)
}

// testDirectory creates files only until its guard is closed.
type testDirectory struct {
	vfs.Directory
	guard *creationGuard
}

func (d testDirectory) Create(name string) (vfs.File, error) {
	return createUnlessClosed(d.guard, d.Directory.Create, name)
}

func (d testDirectory) OpenSubdirectory(name string) (vfs.Directory, error) {
	return createUnlessClosed(d.guard, d.Directory.OpenSubdirectory, name)
}
