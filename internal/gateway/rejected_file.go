package gateway

// A change of the rejected list that no log record holds must still be atomic with its commit. So the commit first
// stages a snapshot under another name, and installs it afterwards. Recovery installs it only if the commit is durable.

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	rejectedName                       = "rejected"
	stagedRejectedName                 = "rejected-staged"
	rejectedFormat     encoding.Format = "SSGWREJ1"
)

// commitPoint identifies a commit, which is durable once the log and the summary have both reached it.
type commitPoint struct {
	LogEnd  txlog.Position `json:"log_end,omitempty"`
	Version uint64         `json:"version,omitempty"`
}

// loadRejected reads the file name. It holds no saved sale, so a missing or damaged one counts as empty.
func (s *session) loadRejected(name string) (*rejectedList, error) {
	list := &rejectedList{
		ResentIDSums: map[cell.Day]uint64{}, EvictedRefunds: map[cell.Day]evictedRefunds{},
		EvictedVoids: map[uint64]cell.Day{}, RemovedConflicts: map[uint64]removedConflicts{},
		ConflictRanges: map[uint16]conflictRange{},
	}
	payload, err := vfs.ReadChecksummed(s.directory, name, rejectedFormat)
	switch {
	case err == nil:
		list.hasFile = true
		err = json.Unmarshal(payload, list)
	case errors.Is(err, encoding.ErrDamaged):
		s.logger.Error("rejected transactions are lost; their days stay listed as gaps", "error", err)
		err = nil
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	}
	list.rebuildIndex()
	return list, err
}

func (e *engine) writeRejected(name string) error {
	payload, err := json.Marshal(e.rejected)
	if err != nil {
		return err
	}
	if err := vfs.WriteChecksummed(e.directory, name, rejectedFormat, payload); err != nil {
		return err
	}
	e.rejected.hasFile, e.rejected.isFileOutdated, e.rejected.needsSnapshot = true, false, false
	return e.directory.Sync()
}

// commitWithRejected calls commit, which makes point durable, and saves the rejected list atomically with it.
func (e *engine) commitWithRejected(point commitPoint, commit func() error) error {
	if !e.rejected.needsSnapshot {
		return commit()
	}
	e.rejected.Commit = point
	if err := e.writeRejected(stagedRejectedName); err != nil {
		return err
	}
	// No batch may change the list while the staged file waits.
	ingestMutex := e.ingestMutex
	e.ingestMutex = nil
	err := commit()
	e.ingestMutex = ingestMutex
	if err != nil {
		return err
	}
	return e.installStagedRejected()
}

func (e *engine) installStagedRejected() error {
	if err := e.directory.Rename(stagedRejectedName, rejectedName); err != nil {
		return err
	}
	return e.directory.Sync()
}

// recoverStagedRejected completes or undoes an interrupted commitWithRejected. The log and the summary must be loaded.
func (e *engine) recoverStagedRejected() error {
	staged, err := e.loadRejected(stagedRejectedName)
	if err != nil || !staged.hasFile {
		return err
	}
	if e.log.GetEnd() >= staged.Commit.LogEnd && e.summary.Version >= staged.Commit.Version {
		e.rejected = staged
		return e.installStagedRejected()
	}
	if err := e.directory.Remove(stagedRejectedName); err != nil {
		return err
	}
	return e.directory.Sync() // A later commit can reach the same point.
}
