// Package catalogfile stores a catalog on disk, with a checksum and a second copy.
package catalogfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// FileName is the name of the catalog in a bundle, an output directory and a data directory.
const FileName = "catalog.json"

// catalogBackupFile is a second copy. A damaged catalog cannot be rebuilt offline, and stored cells depend on it.
const catalogBackupFile = "catalog.backup.json"

// Load returns the newer of bundleCatalog and the catalog saved in dataDirectory, and saves it there. It refuses
// a directory of another chain or another store. If only the saving fails, it returns the catalog with the error.
func Load(dataDirectory string, bundleCatalog *chain.Catalog) (*chain.Catalog, error) {
	saved, isIntact, err := ReadSaved(dataDirectory)
	if err != nil {
		return nil, fmt.Errorf("%w; replace it with %s from a bundle of the current revision", err, FileName)
	}
	newest := bundleCatalog
	if saved != nil {
		older := saved
		if saved.Revision >= bundleCatalog.Revision {
			older, newest = bundleCatalog, saved
		}
		if err := older.CheckSuccessor(newest); err != nil {
			return nil, fmt.Errorf("data directory %s does not belong to this bundle: %w", dataDirectory, err)
		}
	}
	if newest == saved && isIntact {
		return newest, nil
	}
	return newest, Save(dataDirectory, newest)
}

// LoadOrKeep is Load for a gateway, which must keep recording, and receives each newer catalog from the aggregators.
// It returns the saved catalog of the same store if the bundle's cannot be saved, as on a full disk, or has other
// codes, as from an older copy of the output directory.
func LoadOrKeep(dataDirectory string, bundleCatalog *chain.Catalog) (*chain.Catalog, error) {
	newest, err := Load(dataDirectory, bundleCatalog)
	if err == nil {
		return newest, nil
	}
	isSameStore := func(a, b chain.Store) bool { return a.ID == b.ID && a.Code == b.Code }
	saved, _, _ := ReadSaved(dataDirectory)
	if saved == nil || saved.ChainID != bundleCatalog.ChainID ||
		!slices.EqualFunc(saved.Stores, bundleCatalog.Stores, isSameStore) {
		return nil, err
	}
	if bundleCatalog.Revision > saved.Revision {
		if successor, err := saved.BuildGatewaySuccessor(bundleCatalog); err == nil && Save(dataDirectory, successor) == nil {
			return successor, nil
		}
	}
	return saved, nil
}

// Save durably and atomically replaces the catalog in dataDirectory, which it creates if needed.
// The caller serializes calls and checks that catalog is a successor.
func Save(dataDirectory string, catalog *chain.Catalog) error {
	data, err := Encode(catalog)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return err
	}
	for _, name := range []string{FileName, catalogBackupFile} {
		if err := vfs.ReplaceFile(filepath.Join(dataDirectory, name), data); err != nil {
			return fmt.Errorf("save catalog revision %d: %w", catalog.Revision, err)
		}
	}
	return nil
}

// ReadSaved returns nil if directory has no catalog. isIntact reports that both copies have the same revision.
func ReadSaved(directory string) (catalog *chain.Catalog, isIntact bool, err error) {
	primary, primaryErr := Read(filepath.Join(directory, FileName))
	backup, backupErr := Read(filepath.Join(directory, catalogBackupFile))
	switch {
	case primaryErr == nil:
		return primary, backupErr == nil && backup.Revision == primary.Revision, nil
	case backupErr == nil:
		return backup, false, nil
	case errors.Is(primaryErr, fs.ErrNotExist) && errors.Is(backupErr, fs.ErrNotExist):
		return nil, false, nil
	}
	return nil, false, primaryErr
}

// Encode returns the content of a catalog file.
func Encode(catalog *chain.Catalog) ([]byte, error) {
	data, err := chain.EncodeCatalog(catalog)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "{\"crc32c\":%d,\"catalog\":%s}\n", crc32.Checksum(data, encoding.CRCTable), data), nil
}

// Read reads and verifies one catalog file. It takes no lock; writers replace the file atomically.
func Read(path string) (*chain.Catalog, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var envelope struct {
		Checksum uint32          `json:"crc32c"`
		Catalog  json.RawMessage `json:"catalog"`
	}
	if json.Unmarshal(data, &envelope) != nil || crc32.Checksum(envelope.Catalog, encoding.CRCTable) != envelope.Checksum {
		return nil, fmt.Errorf("%s is damaged or was edited: checksum mismatch", path)
	}
	catalog, err := chain.DecodeCatalog(envelope.Catalog)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return catalog, nil
}
