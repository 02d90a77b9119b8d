package gateway

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/txlog"
	"github.com/storesum/storesum/internal/vfs"
)

// The file releasedCopyName repeats the checkpoint's progress and cells sections. Without them the day files are
// unusable, and after a central loss those are the only copy of the days that have left the log.
const (
	releasedCopyName                   = "released"
	releasedCopyFormat encoding.Format = "SSGWREL1"
)

// releasedCopy is the content of releasedCopyName.
type releasedCopy struct {
	progress, cells []byte
	deleted         deletedSums
}

// deletedSums repeats the checkpoint's sums of the log before LogStart. No other file has the sales that were withheld
// for longer than the correction window. It is zero in the copy of an earlier release.
type deletedSums struct {
	LogStart txlog.Position `json:"log_start"`
	Totals   dailyTotals    `json:"deleted,omitempty"`
	Through  int64          `json:"deleted_through,omitempty"`
}

// writeReleasedCopy follows a checkpoint and precedes its compaction, so the day files always suit the copy. A crash
// can leave the copy one checkpoint behind. The log then has the transactions that its cells lack.
func writeReleasedCopy(directory vfs.Directory, progress, cells, deleted []byte) error {
	payload := encoding.AppendBytes(encoding.AppendBytes(encoding.AppendBytes(nil, progress), cells), deleted)
	if err := vfs.WriteChecksummed(directory, releasedCopyName, releasedCopyFormat, payload); err != nil {
		return err
	}
	return directory.Sync()
}

// repairReleasedCopy has the next commit write the file again if it is missing or damaged.
func (e *engine) repairReleasedCopy() error {
	saved, err := readReleasedCopy(e.directory)
	e.needsCheckpoint = e.needsCheckpoint || saved.progress == nil && len(e.cells.ListDays()) > 0
	return err
}

// readReleasedCopy returns empty sections if the file is missing or damaged.
func readReleasedCopy(directory vfs.Directory) (saved releasedCopy, err error) {
	payload, err := vfs.ReadChecksummed(directory, releasedCopyName, releasedCopyFormat)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, encoding.ErrDamaged) {
		return saved, nil
	} else if err != nil {
		return saved, err
	}
	decoder := encoding.NewDecoder(payload)
	saved.progress, saved.cells = decoder.ReadBytes(), decoder.ReadBytes()
	if decoder.HasMore() {
		err = json.Unmarshal(decoder.ReadBytes(), &saved.deleted)
	}
	return saved, err
}
