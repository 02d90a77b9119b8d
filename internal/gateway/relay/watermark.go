package relay

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"sync"

	"github.com/storesum/storesum/internal/outbox"
)

const (
	watermarkName = "watermark1"
	counterBytes  = 8
)

// watermark records which transactions the relay has confirmed, in a file that lasts as long as the machine's boot and
// is no part of its disk. So a process knows what an empty, old or damaged data directory lacks, whatever the network
// did. Its methods do nothing without a directory. See journal/decisions/relay-watermark.md.
type watermark struct {
	BootID string `json:"boot_id"`
	// IsComplete is set from the boot's first reconciliation on. Each transaction that the lane has ever confirmed is
	// then in Vector, or outside Coverage.
	IsComplete bool            `json:"is_complete"`
	Vector     outbox.Vector   `json:"vector"`
	Coverage   outbox.Coverage `json:"coverage"`
	// Writer is the current incarnation. The file starts with its counter, which extends Vector.
	Writer uint64 `json:"writer"`

	path    string
	mutex   sync.Mutex
	file    *os.File
	counter uint64
	failure error
}

// openWatermark ignores a file that is damaged or of another boot.
func openWatermark(directory, bootID string, writer uint64) (*watermark, error) {
	if directory == "" || bootID == "" {
		return &watermark{}, nil
	}
	w, path := &watermark{}, filepath.Join(directory, watermarkName)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(content) > counterBytes && json.Unmarshal(content[counterBytes:], w) == nil && w.BootID == bootID &&
		w.Vector != nil {
		w.Vector[w.Writer] = max(w.Vector[w.Writer], binary.LittleEndian.Uint64(content))
	} else {
		w = &watermark{BootID: bootID, Vector: outbox.Vector{}}
	}
	w.path, w.Writer = path, writer
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return w, w.replaceFile()
}

// replaceFile needs the mutex, and no fsync: the page cache lasts as long as the boot.
func (w *watermark) replaceFile() (err error) {
	encoded, _ := json.Marshal(w) // It has only strings, numbers and valid times.
	if err := w.closeFile(); err != nil {
		return err
	}
	w.file, err = os.OpenFile(w.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err := w.file.Write(append(binary.LittleEndian.AppendUint64(nil, w.counter), encoded...)); err != nil {
		return err
	}
	return os.Rename(w.path+".new", w.path)
}

func (w *watermark) closeFile() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}

// recordConfirmation precedes the reply that confirms this incarnation's entries up to counter.
func (w *watermark) recordConfirmation(counter uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.path == "" || counter <= w.counter {
		return nil
	}
	if _, err := w.file.WriteAt(binary.LittleEndian.AppendUint64(nil, counter), 0); err != nil {
		return fmt.Errorf("write %s: %w", w.path, err)
	}
	w.counter = counter
	return nil
}

// recordReconciliation takes the durable entries and the corrected coverage of the outbox.
func (w *watermark) recordReconciliation(vector outbox.Vector, coverage outbox.Coverage) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.path == "" {
		return nil
	}
	w.IsComplete, w.Vector, w.Coverage = true, vector, coverage
	if err := w.replaceFile(); err != nil {
		return errors.Join(err, w.closeFile()) // A file that lacks its name must record no confirmation.
	}
	return nil
}

// recordCoverage follows a change of the coverage of queue after the reconciliation. Its failure is permanent.
func (w *watermark) recordCoverage(queue *outbox.Outbox) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if coverage := queue.GetStatus().Coverage; w.file != nil && w.failure == nil &&
		!reflect.DeepEqual(w.Coverage, coverage) {
		w.Coverage = coverage
		w.failure = w.replaceFile()
	}
	return w.failure
}

// hasCheckedSince reports whether a gateway's clock has confirmed the start of the last process's coverage.
func (w *watermark) hasCheckedSince() bool { return w.IsComplete && !w.Coverage.Unchecked.HasSince }

// restoreCoverage returns the coverage of the boot's last process, within saved, which may be that of an old disk.
func (w *watermark) restoreCoverage(saved outbox.Coverage) outbox.Coverage {
	if !w.IsComplete {
		return saved
	}
	restored := w.Coverage.InheritUnchecked().TrimBefore(saved.Since).AddDowntimes(saved.Downtimes)
	restored.Unchecked.HasSince = saved.Unchecked.HasSince
	restored.Unchecked.IsInherited = restored.Unchecked.IsInherited || saved.Unchecked.IsInherited
	return restored
}

// hasLostEntry reports whether a confirmed entry is in neither outbox.
func (w *watermark) hasLostEntry(own, peer outbox.Vector) bool {
	for writer, counter := range w.Vector {
		if counter > max(own[writer], peer[writer]) {
			return true
		}
	}
	return false
}
