// Package backup copies the central data of a running chain into a directory, and restores aggregators from it.
// See docs/operators/backup.md and docs/internals/formats/backup.md.
package backup

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	manifestName                   = "manifest"
	manifestFormat encoding.Format = "SSBCKUP1"
	// signedCatalogName has the signed objects of the backup's catalog.
	signedCatalogName = "signed-catalog.json"
	// userDataName has a wire.UserData.
	userDataName = "user-data"
	// storageName is the storage directory of a backup, and of an aggregator's data directory.
	storageName = "storage"
	// incompleteName is the directory that a backup or a restore writes, and renames once it is complete.
	incompleteName = "incomplete"
)

// namePattern matches a backup's directory. The sequence number orders backups even if the clock steps back.
var namePattern = regexp.MustCompile(`^(\d{6})-\d{8}T\d{6}Z$`)

// Backup is one complete backup.
type Backup struct {
	Path string
	catalogfile.Content
	Manifest
	userEntries userdata.Entries
}

// Manifest describes what a backup's other files must hold.
type Manifest struct {
	// StartTime precedes every read barrier of the backup.
	StartTime   time.Time `json:"start_time"`
	CatalogHash uint64    `json:"catalog_hash"`
	// SignedCatalogHash is 0 if the chain was unsigned.
	SignedCatalogHash uint64 `json:"signed_catalog_hash,omitempty"`
	// UserDataHash is 0 in a backup of an earlier release.
	UserDataHash uint64 `json:"user_data_hash,omitempty"`
	// Generation and Origin identify the cluster's history. One of them changes with each recovery and each total loss.
	Generation uint64 `json:"generation,omitempty"`
	Origin     string `json:"origin,omitempty"`
	// LossID changes in a full backup if the aggregators lacked data of the previous one, or that was unusable. Later
	// backups inherit it, so it outlasts the rotation of that one.
	LossID string `json:"loss_id,omitempty"`
	// Stores is indexed by store code.
	Stores []StoreState `json:"stores"`
}

// StoreState identifies one store's state. Version is 0 for a store that had sent nothing.
type StoreState struct {
	Version  uint64         `json:"version"`
	Digest   uint64         `json:"digest"`
	Conflict *wire.Conflict `json:"conflict,omitempty"`
}

// Open reads the manifest of the backup at path or, if path holds backups, of the newest one.
func Open(path string) (*Backup, error) {
	names, err := listBackups(path)
	if err != nil {
		return nil, err
	}
	if len(names) > 0 {
		path = filepath.Join(path, names[len(names)-1])
	}
	b := &Backup{Path: path}
	err = b.readManifest()
	if err == nil {
		err = b.readCatalog()
	}
	if err == nil {
		err = b.readUserData()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not an intact backup: %w", path, err)
	}
	return b, nil
}

// listBackups returns the names of the backups in directory, oldest first.
func listBackups(directory string) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if namePattern.MatchString(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (b *Backup) readManifest() error {
	content, err := os.ReadFile(filepath.Join(b.Path, manifestName))
	if err != nil {
		return err
	}
	payload, err := manifestFormat.Decode(manifestName, content)
	if err != nil {
		return err
	}
	return json.Unmarshal(payload, &b.Manifest)
}

func (b *Backup) readFile(name string, expectedHash uint64) ([]byte, error) {
	content, err := os.ReadFile(filepath.Join(b.Path, name))
	if err == nil && xxh3.Hash(content) != expectedHash {
		err = fmt.Errorf("%s is %w", name, encoding.ErrDamaged)
	}
	return content, err
}

func (b *Backup) readCatalog() error {
	content, err := b.readFile(catalogfile.FileName, b.CatalogHash)
	if err == nil {
		b.Catalog, err = chain.DecodeCatalog(content)
	}
	if err != nil || b.SignedCatalogHash == 0 {
		return err
	}
	content, err = b.readFile(signedCatalogName, b.SignedCatalogHash)
	if err != nil {
		return err
	}
	update, err := signed.DecodeUpdate(content)
	if err == nil {
		b.Snapshot, err = signed.NewSnapshot(update, nil)
	}
	if err != nil {
		return err
	}
	// The command of an earlier release omits the fields that it does not know, except from the signed objects.
	catalog, err := b.Snapshot.BuildCatalog()
	if err != nil {
		return err
	}
	catalog.Revision, catalog.Placement = b.Catalog.Revision, b.Catalog.Placement
	b.Catalog = catalog
	return catalog.Validate()
}

func (b *Backup) writeFile(name string, content []byte) (hash uint64, err error) {
	return xxh3.Hash(content), vfs.ReplaceFile(filepath.Join(b.Path, name), content)
}

func (b *Backup) writeManifest() error {
	content, err := chain.EncodeCatalog(b.Catalog)
	if err == nil {
		b.CatalogHash, err = b.writeFile(catalogfile.FileName, content)
	}
	if err == nil && b.Snapshot != nil {
		b.Generation = b.Snapshot.Head().Generation
		b.SignedCatalogHash, err = b.writeFile(signedCatalogName, b.Snapshot.BuildUpdate(nil).Encode())
	}
	if err == nil {
		err = b.writeUserData()
	}
	if err != nil {
		return err
	}
	payload, err := json.Marshal(b.Manifest)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(filepath.Join(b.Path, manifestName), manifestFormat.Encode(payload))
}

// ListStores returns the version and digest of each store by id, without totals.
func (b *Backup) ListStores() map[string]client.StoreTotals {
	stores := map[string]client.StoreTotals{}
	for code, state := range b.Stores {
		id := b.Catalog.Stores[code].ID
		stores[id] = client.StoreTotals{Store: id, Version: state.Version, Digest: fmt.Sprintf("%016x", state.Digest)}
	}
	return stores
}

// ListFirstDays returns the first recorded day of each store that states one, by id.
func (b *Backup) ListFirstDays() (map[string]cell.Day, error) {
	summaries, err := storage.ReadImageSummaries(filepath.Join(b.Path, storageName))
	firstDays := map[string]cell.Day{}
	for code, summary := range summaries {
		if store := b.Catalog.GetStore(code); store != nil && summary.RecordingSince != 0 {
			firstDays[store.ID], _ = store.Calendar.GetSlot(time.Unix(summary.RecordingSince, 0))
		}
	}
	return firstDays, err
}

// ReadFootfall returns, by store id, the footfall of the days in ranges for which the backup has cells.
func (b *Backup) ReadFootfall(ranges map[string][]cell.DayRange) (map[string]map[cell.Day]int64, error) {
	rangesByCode := map[chain.StoreCode][]cell.DayRange{}
	for _, store := range b.Catalog.Stores {
		rangesByCode[store.Code] = ranges[store.ID]
	}
	footfallByCode, err := storage.ReadImageFootfall(filepath.Join(b.Path, storageName), b.Catalog, rangesByCode)
	footfall := map[string]map[cell.Day]int64{}
	for code, days := range footfallByCode {
		footfall[b.Catalog.Stores[code].ID] = days
	}
	return footfall, err
}

// ReadCatalog reads a catalog file of an output directory, a bundle or a backup. A backup's has no checksum of its own.
func ReadCatalog(path string) (catalogfile.Content, error) {
	directory := filepath.Dir(path)
	_, err := os.Stat(filepath.Join(directory, manifestName))
	if err != nil || filepath.Base(path) != catalogfile.FileName {
		return catalogfile.ReadContent(path)
	}
	b, err := Open(directory)
	if err != nil {
		return catalogfile.Content{}, err
	}
	return b.Content, nil
}
