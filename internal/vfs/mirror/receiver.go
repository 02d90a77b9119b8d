package mirror

import (
	"errors"
	"fmt"
	"sync"

	"github.com/storesum/storesum/internal/vfs"
)

// ErrClosed means that a stream has ended.
var ErrClosed = errors.New("the mirror stream has ended")

// Receiver applies one stream to a directory, which nothing else may change until Close. It is safe for concurrent use.
type Receiver struct {
	directory vfs.Directory
	streamID  uint64

	mutex        sync.Mutex
	nextSequence uint64
	// prefix is stagedPrefix until the copy is installed, and then empty.
	prefix string
	// err is the first failure. The directory may then lack part of a batch, so no later one applies.
	err      error
	isClosed bool
}

// NewReceiver returns the receiver of the stream with streamID. The directory's earlier receiver must be closed.
func NewReceiver(directory vfs.Directory, streamID uint64) (*Receiver, error) {
	if err := Recover(directory); err != nil {
		return nil, err
	}
	return &Receiver{directory: directory, streamID: streamID, prefix: stagedPrefix}, nil
}

// Apply applies the stream's next batch. An invalid, repeated or foreign batch is refused and changes nothing.
func (r *Receiver) Apply(content []byte) error {
	b, err := decodeBatch(content)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil && (b.streamID != r.streamID || b.sequence != r.nextSequence) {
		return fmt.Errorf("got batch %d of mirror stream %x, expected batch %d of %x",
			b.sequence, b.streamID, r.nextSequence, r.streamID)
	}
	r.nextSequence++
	for index := 0; index < len(b.operations) && r.err == nil; index++ {
		r.err = r.applyOperation(b.operations[index])
	}
	return r.err
}

func (r *Receiver) applyOperation(o operation) error {
	name := r.prefix + o.name
	switch o.kind {
	case createFile:
		file, err := r.directory.Create(name)
		if err != nil {
			return err
		}
		return file.Close()
	case writeFile:
		return useFile(r.directory, name, func(file vfs.File) error { _, err := file.WriteAt(o.data, o.offset); return err })
	case truncateFile:
		return useFile(r.directory, name, func(file vfs.File) error { return file.Truncate(o.offset) })
	case syncFile:
		return useFile(r.directory, name, vfs.File.Sync)
	case renameFile:
		return r.directory.Rename(name, r.prefix+string(o.data))
	case removeFile:
		return r.directory.Remove(name)
	case syncDirectory:
		return r.directory.Sync()
	}
	if r.prefix == "" {
		return errors.New("the mirror stream has already installed its copy")
	}
	r.prefix = ""
	return installStaged(r.directory)
}

// IsInstalled reports whether the directory's own files are the stream's.
func (r *Receiver) IsInstalled() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.prefix == "" && r.err == nil
}

// Close waits for the batch in progress, and refuses all later ones. After it has returned nil, the directory can be
// opened, and another call changes nothing, since the staged files may then be a later receiver's.
func (r *Receiver) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	r.err = ErrClosed
	err := Recover(r.directory)
	r.isClosed = err == nil
	return err
}
