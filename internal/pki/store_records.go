package pki

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/storesum/storesum/internal/vfs"
)

const (
	// StoreRecordsFile, in an installed aggregator's bundle, outlives the data directory.
	StoreRecordsFile   = "stores.json"
	storeRecordsFormat = 1
)

// StoreRecord is what an aggregator must know of a store after the loss of every data directory.
type StoreRecord struct {
	// HasSynced tells a store whose state is lost from one that never had any.
	HasSynced bool `json:"has_synced,omitempty"`
	// RestoredEpoch is the epoch that the last restore from a backup promised, or 0.
	RestoredEpoch uint64 `json:"restored_epoch,omitempty"`
}

type storeRecordsContent struct {
	Format int                    `json:"format"`
	Stores map[string]StoreRecord `json:"stores"`
}

// ReadStoreRecords returns the last argument of SaveStoreRecords, or an empty map.
func (b *Bundle) ReadStoreRecords() (map[string]StoreRecord, error) {
	path := filepath.Join(b.directory, StoreRecordsFile)
	var saved storeRecordsContent
	data, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return map[string]StoreRecord{}, nil
	case err != nil:
		return nil, err
	case json.Unmarshal(data, &saved) != nil || saved.Format != storeRecordsFormat || saved.Stores == nil:
		return nil, fmt.Errorf("%s is damaged, or not of format %d; delete it", path, storeRecordsFormat)
	}
	return saved.Stores, nil
}

// SaveStoreRecords makes records, by store id, durable. Only the operator's commands write to the output directory, so
// it does nothing for a bundle in there.
func (b *Bundle) SaveStoreRecords(records map[string]StoreRecord) error {
	if isInOutputDirectory(b.directory) {
		return nil
	}
	data, err := json.Marshal(storeRecordsContent{storeRecordsFormat, records})
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(filepath.Join(b.directory, StoreRecordsFile), append(data, '\n'))
}
