package mirror

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/storesum/storesum/internal/vfs"
)

// Source is a directory whose changes go to its current stream, if it has one. It is safe for concurrent use.
type Source struct {
	directory vfs.Directory
	// mutex makes a change and its entry in the stream one step, so that both directories see the same order. No sync
	// holds it. It guards the fields below, and those of each link.
	mutex sync.Mutex
	// links has the files with an open handle, by name.
	links  map[string]*link
	stream *Stream
}

// link is the directory entry of an open file. Its name is empty once the file is unlinked, and changes of the file
// then concern no one else.
type link struct {
	name        string
	handleCount int
}

// NewSource wraps directory, which must no longer be changed directly.
func NewSource(directory vfs.Directory) *Source {
	return &Source{directory: directory, links: map[string]*link{}}
}

// sendOperation needs the mutex, like the next three methods.
func (s *Source) sendOperation(o operation) {
	if s.stream != nil && (o.name != "" || o.kind >= syncDirectory) {
		s.stream.queueOperation(o)
	}
}

// sendChange sends a change that ended with err. A failed one may have had an effect, so it ends the stream.
func (s *Source) sendChange(o operation, err error) {
	if err == nil {
		s.sendOperation(o)
	} else if s.stream != nil && !errors.Is(err, fs.ErrNotExist) {
		s.stream.endWithError(fmt.Errorf("a change of %q has failed at the source: %w", o.name, err))
	}
}

func (s *Source) unlinkName(name string) {
	if old := s.links[name]; old != nil {
		old.name = ""
		delete(s.links, name)
	}
}

func (s *Source) openFile(name string, open func(string) (vfs.File, error)) (*sourceFile, error) {
	if !isValidName(name) {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrInvalid}
	}
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	if s.links[name] == nil {
		s.links[name] = &link{name: name}
	}
	s.links[name].handleCount++
	return &sourceFile{File: file, source: s, link: s.links[name]}, nil
}

// Open implements vfs.Directory.
func (s *Source) Open(name string) (vfs.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, err := s.openFile(name, s.directory.Open)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Create implements vfs.Directory.
func (s *Source) Create(name string) (vfs.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, err := s.openFile(name, func(name string) (vfs.File, error) {
		file, err := s.directory.Create(name)
		if err == nil || errors.Is(useFile(s.directory, name, func(vfs.File) error { return nil }), fs.ErrNotExist) {
			s.unlinkName(name)
		}
		s.sendChange(operation{kind: createFile, name: name}, err)
		return file, err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Rename implements vfs.Directory.
func (s *Source) Rename(oldName, newName string) error {
	if !isValidName(oldName) || !isValidName(newName) {
		return &fs.PathError{Op: "rename", Path: oldName + " to " + newName, Err: fs.ErrInvalid}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.directory.Rename(oldName, newName)
	if moved := s.links[oldName]; err == nil {
		delete(s.links, oldName)
		s.unlinkName(newName)
		if moved != nil {
			moved.name, s.links[newName] = newName, moved
		}
	}
	s.sendChange(operation{kind: renameFile, name: oldName, data: []byte(newName)}, err)
	return err
}

// Remove implements vfs.Directory.
func (s *Source) Remove(name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.directory.Remove(name)
	if err == nil {
		s.unlinkName(name)
	}
	s.sendChange(operation{kind: removeFile, name: name}, err)
	return err
}

// List implements vfs.Directory.
func (s *Source) List() ([]string, error) { return s.directory.List() }

// Sync implements vfs.Directory. Both machines sync at the same time, and only Stream.Flush waits for the other.
func (s *Source) Sync() error {
	s.mutex.Lock()
	s.sendOperation(operation{kind: syncDirectory})
	s.mutex.Unlock()
	return s.directory.Sync()
}

// OpenSubdirectory fails, because a copy is installed within one directory.
func (s *Source) OpenSubdirectory(name string) (vfs.Directory, error) {
	return nil, fmt.Errorf("cannot open subdirectory %q of a mirrored directory: %w", name, errors.ErrUnsupported)
}

type sourceFile struct {
	vfs.File
	source   *Source
	link     *link
	isClosed bool
}

func (f *sourceFile) WriteAt(buffer []byte, offset int64) (int, error) {
	f.source.mutex.Lock()
	defer f.source.mutex.Unlock()
	count, err := f.File.WriteAt(buffer, offset)
	for start := 0; start < count; start += maxDataBytes {
		data := buffer[start:min(count, start+maxDataBytes)]
		f.source.sendOperation(operation{writeFile, f.link.name, offset + int64(start), data})
	}
	return count, err
}

func (f *sourceFile) Truncate(size int64) error {
	f.source.mutex.Lock()
	defer f.source.mutex.Unlock()
	err := f.File.Truncate(size)
	f.source.sendChange(operation{kind: truncateFile, name: f.link.name, offset: size}, err)
	return err
}

func (f *sourceFile) Sync() error {
	f.source.mutex.Lock()
	f.source.sendOperation(operation{kind: syncFile, name: f.link.name})
	f.source.mutex.Unlock()
	return f.File.Sync()
}

func (f *sourceFile) Close() error {
	f.source.mutex.Lock()
	defer f.source.mutex.Unlock()
	if !f.isClosed {
		f.isClosed = true
		f.link.handleCount--
		if f.link.handleCount == 0 {
			f.source.unlinkName(f.link.name)
		}
	}
	return f.File.Close()
}
