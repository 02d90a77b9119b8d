// Package catalogfile stores a catalog on disk, with a checksum and a second copy.
package catalogfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// FileName is the name of the catalog in a bundle, an output directory and a data directory.
const FileName = "catalog.json"

// BackupFileName is a second copy. A damaged catalog cannot be rebuilt offline, and stored cells depend on it.
const BackupFileName = "catalog.backup.json"

// ErrDamaged is the error of a file whose checksum does not match.
var ErrDamaged = errors.New("is damaged or was edited: checksum mismatch")

// Content is what a catalog file holds.
type Content struct {
	Catalog *chain.Catalog
	// Snapshot is nil if the catalog is unsigned. Otherwise only it is stored, and Catalog is built from it.
	Snapshot *signed.Snapshot
}

// NewContent builds the catalog of snapshot: a gateway's, if snapshot is from ForStore.
func NewContent(snapshot *signed.Snapshot) (Content, error) {
	buildCatalog := snapshot.BuildCatalog
	if snapshot.IsForStore() {
		buildCatalog = snapshot.BuildStoreCatalog
	}
	catalog, err := buildCatalog()
	if err != nil {
		return Content{}, err
	}
	return Content{catalog, snapshot}, nil
}

// CheckSuccessor returns an error unless next is c or descends from it, and keeps its codes. Of two signed catalogs it
// compares the headers, because a central loss can lower the numbers that only the aggregators had raised.
func (c Content) CheckSuccessor(next Content) error {
	required := *c.Catalog
	if c.Snapshot != nil {
		if !next.Snapshot.Contains(c.Snapshot.HeadHash()) && required.ChainID == next.Catalog.ChainID {
			return fmt.Errorf("catalog revision %d does not descend from revision %d", next.Catalog.Revision, required.Revision)
		}
		required.Revision, required.Placement, required.Regions, required.AnalystTokens = 0, chain.Placement{}, nil, nil
	}
	return required.CheckSuccessor(next.Catalog)
}

// ForStore returns the content of the bundle of the store with code.
func (c Content) ForStore(code chain.StoreCode) Content {
	scoped := Content{Catalog: c.Catalog.ForStore(code)}
	if c.Snapshot != nil {
		scoped.Snapshot = c.Snapshot.ForStore(code)
	}
	return scoped
}

// Save is Content.Save for an unsigned catalog.
func Save(directory string, catalog *chain.Catalog) error {
	return Content{Catalog: catalog}.Save(directory)
}

// SaveSnapshot is Content.Save for a signed catalog.
func SaveSnapshot(directory string, snapshot *signed.Snapshot) error {
	return Content{Snapshot: snapshot}.Save(directory)
}

// Save durably and atomically replaces the catalog in directory, which it creates if needed. The caller serializes
// calls and checks that c is a successor.
func (c Content) Save(directory string) error {
	data, err := c.Encode()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, name := range []string{FileName, BackupFileName} {
		if err := vfs.ReplaceFile(filepath.Join(directory, name), data); err != nil {
			return fmt.Errorf("save catalog: %w", err)
		}
	}
	return nil
}

// ReadSaved returns the zero Content if directory has no catalog. isIntact reports that both copies are equal.
func ReadSaved(directory string) (content Content, isIntact bool, err error) {
	primaryPath, backupPath := filepath.Join(directory, FileName), filepath.Join(directory, BackupFileName)
	content, primaryData, primaryErr := readFile(primaryPath)
	if primaryErr == nil {
		backupData, _ := os.ReadFile(backupPath) // An unreadable copy differs.
		return content, bytes.Equal(primaryData, backupData), nil
	}
	content, backupErr := ReadContent(backupPath)
	if backupErr == nil || errors.Is(primaryErr, fs.ErrNotExist) && errors.Is(backupErr, fs.ErrNotExist) {
		return content, false, nil
	}
	return Content{}, false, primaryErr
}

// Encode returns the bytes of a catalog file. It refuses a catalog that could not be read again.
func (c Content) Encode() (data []byte, err error) {
	signedField := ""
	if c.Snapshot != nil {
		data, signedField = c.Snapshot.BuildUpdate(nil).Encode(), `"is_signed":true,`
	} else {
		data, err = chain.EncodeCatalog(c.Catalog)
	}
	if err := cmp.Or(err, chain.CheckDecodingLimits(data)); err != nil {
		return nil, err
	}
	checksum := crc32.Checksum(data, encoding.CRCTable)
	return fmt.Appendf(nil, "{\"crc32c\":%d,%s\"catalog\":%s}\n", checksum, signedField, data), nil
}

// Read is ReadContent for a caller that needs only the catalog.
func Read(path string) (*chain.Catalog, error) {
	content, err := ReadContent(path)
	return content.Catalog, err
}

// ReadContent reads one catalog file. It checks the checksum and the hashes, but no signature: whoever can write the
// file can replace the root certificate too. It takes no lock; writers replace the file atomically.
func ReadContent(path string) (Content, error) {
	content, _, err := readFile(path)
	return content, err
}

// fileEnvelope is the outer object of a catalog file.
type fileEnvelope struct {
	Checksum uint32         `json:"crc32c"`
	IsSigned bool           `json:"is_signed"`
	Catalog  jsontext.Value `json:"catalog"`
}

// lenientSyntax accepts what encoding/json does, which takes several times as long to skip a value.
var lenientSyntax = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

func readEnvelope(path string) (envelope fileEnvelope, data []byte, err error) {
	data, err = os.ReadFile(path)
	if err == nil && (json.Unmarshal(data, &envelope, lenientSyntax) != nil ||
		crc32.Checksum(envelope.Catalog, encoding.CRCTable) != envelope.Checksum) {
		err = fmt.Errorf("%s %w", path, ErrDamaged)
	}
	return envelope, data, err
}

// ReadShared is Read for a client, which needs the aggregators and the revocations. It may omit the stores and the
// central sections, which are nearly all of a large chain's file.
func ReadShared(path string) (*chain.Catalog, error) {
	envelope, _, err := readEnvelope(path)
	if err != nil {
		return nil, err
	}
	if !envelope.IsSigned {
		return Read(path)
	}
	var parts struct {
		signed.Update
		Entries jsontext.Value `json:"entries"`
		Central jsontext.Value `json:"central"`
	}
	if err := json.Unmarshal(envelope.Catalog, &parts, lenientSyntax); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	snapshot, err := signed.NewSnapshot(&parts.Update, nil)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return snapshot.BuildSections(), nil
}

func readFile(path string) (content Content, data []byte, err error) {
	envelope, data, err := readEnvelope(path)
	if err != nil {
		return Content{}, nil, err
	}
	if envelope.IsSigned {
		content, err = decodeSigned(envelope.Catalog)
	} else {
		content.Catalog, err = chain.DecodeCatalog(envelope.Catalog)
	}
	if err != nil {
		return Content{}, nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, data, nil
}

func decodeSigned(data []byte) (Content, error) {
	update, err := signed.DecodeUpdate(data)
	if err != nil {
		return Content{}, err
	}
	snapshot, err := signed.NewSnapshot(update, nil)
	if err != nil {
		return Content{}, err
	}
	return NewContent(snapshot)
}
