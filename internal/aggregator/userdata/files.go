package userdata

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	baseFileName                   = "entries"
	recentFileName                 = "recent"
	fileFormat     encoding.Format = "SSUSERS\x01"
	// The recent file is merged into the base once it has maxRecentBytes, or 1/recentDivisor of the base's size.
	maxRecentBytes = 256 << 10
	recentDivisor  = 8
)

// tableFiles saves a table as a base file and the entries that have changed since, so that a write to a large table
// costs little. The recent file names its base by digest, so a crash during a merge leaves one that is ignored.
type tableFiles struct {
	directory   *vfs.LockedDirectory
	baseBytes   int
	baseDigest  uint64
	savedDigest uint64
	// recent has every entry of the table that the base file lacks.
	recent Entries
}

// readFile returns an empty table for a missing or damaged file.
func (f *tableFiles) readFile(name string, logger *slog.Logger) (*wire.UserData, error) {
	saved := &wire.UserData{}
	content, err := vfs.ReadChecksummed(f.directory, name, fileFormat)
	switch {
	case err == nil:
		err = proto.Unmarshal(content, saved)
	case errors.Is(err, encoding.ErrDamaged):
		logger.Warn("cannot read the sign-outs, store lists or alerts; the peers supply them again", "error", err)
		err = nil
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	}
	return saved, err
}

func (f *tableFiles) loadState(logger *slog.Logger) (*tableState, error) {
	base, baseErr := f.readFile(baseFileName, logger)
	recent, recentErr := f.readFile(recentFileName, logger)
	entries := Entries{}
	f.recent, f.baseBytes, f.baseDigest = Entries{}, proto.Size(base), base.Digest
	if recent.Digest == base.Digest {
		maps.Copy(f.recent, recent.Entries)
	}
	maps.Copy(entries, base.Entries)
	maps.Copy(entries, f.recent)
	state, _ := new(tableState).join(entries)
	f.savedDigest = state.digest
	return state, errors.Join(baseErr, recentErr)
}

// saveState saves state, which is the table with the entries changed.
func (f *tableFiles) saveState(state *tableState, changed Entries) error {
	recent := &wire.UserData{Digest: f.baseDigest, Entries: maps.Clone(f.recent)}
	maps.Copy(recent.Entries, changed)
	name, saved := recentFileName, recent
	if proto.Size(recent) > min(maxRecentBytes, f.baseBytes/recentDivisor) {
		name, saved = baseFileName, &wire.UserData{Digest: state.digest, Entries: state.getEntries()}
	}
	content, err := proto.Marshal(saved)
	if err == nil {
		err = vfs.WriteChecksummed(f.directory, name, fileFormat, content)
	}
	if err == nil {
		err = f.directory.Sync()
	}
	if err != nil {
		f.baseBytes = 0 // Either base may be on the disk, so the next write replaces it.
		return err
	}
	f.recent, f.savedDigest = recent.Entries, state.digest
	if name == baseFileName {
		f.recent, f.baseBytes, f.baseDigest = Entries{}, len(content), state.digest
	}
	return nil
}
