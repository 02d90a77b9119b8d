package vfs

import (
	"sync"
	"time"
)

// Monitor times the operations of a directory, so that a caller can tell a hung disk from long work on a healthy one.
// The zero value is ready, and safe for concurrent use.
type Monitor struct {
	mutex      sync.Mutex
	lastID     uint64
	startTimes map[uint64]time.Time
}

// GetLongestWait returns how long the oldest unfinished operation has run, or 0.
func (m *Monitor) GetLongestWait() (longest time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, start := range m.startTimes {
		longest = max(longest, time.Since(start))
	}
	return longest
}

func (m *Monitor) beginOperation() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.startTimes == nil {
		m.startTimes = map[uint64]time.Time{}
	}
	m.lastID++
	m.startTimes[m.lastID] = time.Now()
	return m.lastID
}

func (m *Monitor) endOperation(id uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.startTimes, id)
}

// WrapDirectory returns directory with its opens, changes and syncs, and the I/O of its files, timed by m.
func (m *Monitor) WrapDirectory(directory Directory) Directory {
	return monitoredDirectory{directory, m}
}

type monitoredDirectory struct {
	Directory
	*Monitor
}

func (d monitoredDirectory) openFile(open func(string) (File, error), name string) (File, error) {
	defer d.endOperation(d.beginOperation())
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, d.Monitor}, nil
}

func (d monitoredDirectory) Open(name string) (File, error) {
	return d.openFile(d.Directory.Open, name)
}

func (d monitoredDirectory) Create(name string) (File, error) {
	return d.openFile(d.Directory.Create, name)
}

func (d monitoredDirectory) Rename(oldName, newName string) error {
	defer d.endOperation(d.beginOperation())
	return d.Directory.Rename(oldName, newName)
}

func (d monitoredDirectory) Remove(name string) error {
	defer d.endOperation(d.beginOperation())
	return d.Directory.Remove(name)
}

func (d monitoredDirectory) Sync() error {
	defer d.endOperation(d.beginOperation())
	return d.Directory.Sync()
}

type monitoredFile struct {
	File
	*Monitor
}

func (f monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.endOperation(f.beginOperation())
	return f.File.ReadAt(buffer, offset)
}

func (f monitoredFile) WriteAt(buffer []byte, offset int64) (int, error) {
	defer f.endOperation(f.beginOperation())
	return f.File.WriteAt(buffer, offset)
}

func (f monitoredFile) Sync() error {
	defer f.endOperation(f.beginOperation())
	return f.File.Sync()
}
