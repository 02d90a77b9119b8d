package bundle

import (
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
)

// readCatalog replaces a damaged catalog file with the one in dataDirectory, unless that is "". The root's signature
// shows that the replacement is of this chain.
func (b *Bundle) readCatalog(dataDirectory string) (catalogfile.Content, error) {
	content, err := catalogfile.ReadContent(filepath.Join(b.directory, catalogfile.FileName))
	if dataDirectory == "" || !errors.Is(err, catalogfile.ErrDamaged) {
		return content, err
	}
	saved, _, savedErr := catalogfile.ReadSaved(dataDirectory)
	if saved.Snapshot == nil {
		return content, errors.Join(err, savedErr)
	}
	if _, signatureErr := signed.NewSnapshot(saved.Snapshot.BuildUpdate(nil), b.GetRootKey()); signatureErr != nil {
		return content, errors.Join(err, signatureErr)
	}
	slog.Warn("using the data directory's catalog; copy the bundle again", "error", err)
	return saved, nil
}
