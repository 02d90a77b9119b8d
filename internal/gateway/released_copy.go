package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
)

// The file releasedCopyName is a second checkpoint, so that damage to one of the two loses nothing. It is never older
// than a version that has been sent: a copy that cannot be written is removed.
const (
	releasedCopyName                  = "released"
	partialCopyFormat encoding.Format = "SSGWREL1"
)

// writeReleasedCopy follows a checkpoint and precedes its compaction, so the day files always suit the copy. payload
// is that of the checkpoint.
func (s *session) writeReleasedCopy(payload ...[]byte) (isWritten bool) {
	err := vfs.WriteChecksummed(s.directory, releasedCopyName, checkpointFormat, payload...)
	if err != nil {
		err = errors.Join(err, s.directory.Remove(releasedCopyName))
	}
	err = errors.Join(err, s.directory.Sync())
	if err != nil {
		s.logger.Warn("writing the copy of the checkpoint failed", "error", err)
	}
	return err == nil
}

// readCheckpointPayload returns the payload of the checkpoint or, if that is damaged or missing, of its copy. It
// rewrites whichever of the two files differs.
func (s *session) readCheckpointPayload() ([]byte, error) {
	payload, err := vfs.ReadChecksummed(s.directory, checkpointName, checkpointFormat)
	copied, copyErr := vfs.ReadChecksummed(s.directory, releasedCopyName, checkpointFormat)
	switch {
	case err == nil && !bytes.Equal(payload, copied):
		s.writeReleasedCopy(payload)
	case copyErr == nil && (errors.Is(err, encoding.ErrDamaged) || errors.Is(err, fs.ErrNotExist)):
		s.logger.Error("continuing from the copy of the checkpoint; check the disk", "error", err)
		s.lastDamage = fmt.Errorf("read %s: %w", checkpointName, err)
		if err := s.keepDamagedCheckpoint(); err != nil {
			return nil, err
		}
		return copied, cmp.Or(vfs.WriteChecksummed(s.directory, checkpointName, checkpointFormat, copied), s.directory.Sync())
	}
	return payload, err
}

func (s *session) keepDamagedCheckpoint() error {
	if err := s.directory.Rename(checkpointName, damagedCheckpointName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// readPartialCopy returns the sections that the copy had up to state version 7, which serve only a rebuild. They are
// empty if the file is missing, damaged or of the later format.
func readPartialCopy(directory vfs.Directory) (*checkpoint, error) {
	saved := &checkpoint{}
	payload, err := vfs.ReadChecksummed(directory, releasedCopyName, partialCopyFormat)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, encoding.ErrDamaged) || errors.Is(err, encoding.ErrOtherFormat) {
		return saved, nil
	} else if err != nil {
		return nil, err
	}
	var deleted struct {
		LogStart txlog.Position `json:"log_start"`
		Totals   dailyTotals    `json:"deleted"`
		Through  int64          `json:"deleted_through"`
	}
	decoder := encoding.NewDecoder(payload)
	saved.progress, saved.cells = decoder.ReadBytes(), decoder.ReadBytes()
	if decoder.HasMore() {
		err = json.Unmarshal(decoder.ReadBytes(), &deleted)
	}
	saved.state.Log.Start, saved.state.Deleted, saved.state.DeletedThrough =
		deleted.LogStart, deleted.Totals, deleted.Through
	return saved, err
}
