package gateway

import (
	"errors"
	"io/fs"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// The file releasedCopyName repeats the checkpoint's progress and cells sections. Without them the day files are
// unusable, and after a central loss those are the only copy of the days that have left the log.
const (
	releasedCopyName                   = "released"
	releasedCopyFormat encoding.Format = "SSGWREL1"
)

// writeReleasedCopy follows a checkpoint and precedes its compaction, so the day files always suit the copy. A crash
// can leave the copy one checkpoint behind. The log then has the transactions that its cells lack.
func writeReleasedCopy(directory vfs.Directory, progress, cells []byte) error {
	payload := encoding.AppendBytes(encoding.AppendBytes(nil, progress), cells)
	if err := vfs.WriteChecksummed(directory, releasedCopyName, releasedCopyFormat, payload); err != nil {
		return err
	}
	return directory.Sync()
}

// repairReleasedCopy has the next commit write the file again if it is missing or damaged.
func (e *engine) repairReleasedCopy() error {
	progress, _, err := readReleasedCopy(e.directory)
	e.needsCheckpoint = e.needsCheckpoint || progress == nil && len(e.cells.ListDays()) > 0
	return err
}

// readReleasedCopy returns empty sections if the file is missing or damaged.
func readReleasedCopy(directory vfs.Directory) (progress, cells []byte, err error) {
	payload, err := vfs.ReadChecksummed(directory, releasedCopyName, releasedCopyFormat)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, encoding.ErrDamaged) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	decoder := encoding.NewDecoder(payload)
	return decoder.ReadBytes(), decoder.ReadBytes(), nil
}
