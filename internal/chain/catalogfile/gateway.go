package catalogfile

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/vfs"
)

// unsignedFile is a gateway's last unsigned catalog. It exists only if that has revocations that no header has.
const unsignedFile = "catalog.unsigned.json"

// LoadForGateway returns the later of bundle and the catalog saved in dataDirectory, and saves it there. It refuses a
// directory of another chain or store. A gateway must keep recording, and gets each later catalog from the aggregators.
// So the saved catalog stays if bundle is no successor of it, or cannot be saved, as on a full disk.
func LoadForGateway(dataDirectory string, bundle Content) (Content, error) {
	saved, isIntact, err := ReadSaved(dataDirectory)
	if err != nil {
		return Content{}, fmt.Errorf("%w; replace it with %s from a bundle of the current revision", err, FileName)
	}
	if saved.Catalog == nil {
		return bundle, bundle.Save(dataDirectory)
	}
	if err := checkSameStore(saved.Catalog, bundle.Catalog); err != nil {
		return Content{}, fmt.Errorf("data directory %s does not belong to this bundle: %w", dataDirectory, err)
	}
	if unsigned, err := Read(filepath.Join(dataDirectory, unsignedFile)); err == nil {
		saved.Catalog.AddRevokedSerials(unsigned.RevokedSerials)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return Content{}, fmt.Errorf("%w; delete it", err)
	}
	if next, err := saved.BuildGatewaySuccessor(bundle); err == nil && next != saved &&
		saved.SaveGatewaySuccessor(dataDirectory, next) == nil {
		return next, nil
	}
	if !isIntact {
		_ = saved.Save(dataDirectory) // One copy is readable, and the next start tries again.
	}
	return saved, nil
}

func checkSameStore(saved, bundle *chain.Catalog) error {
	if saved.ChainID != bundle.ChainID {
		return fmt.Errorf("its catalog belongs to chain %s, not to chain %s", saved.ChainID, bundle.ChainID)
	}
	isSameStore := func(a, b chain.Store) bool { return a.ID == b.ID && a.Code == b.Code }
	if !slices.EqualFunc(saved.Stores, bundle.Stores, isSameStore) {
		return fmt.Errorf("it has store %q with code %d, not store %q with code %d",
			saved.Stores[0].ID, saved.Stores[0].Code, bundle.Stores[0].ID, bundle.Stores[0].Code)
	}
	return nil
}

// BuildGatewaySuccessor returns what a gateway with c installs for next, which is c unless next is later. A signed
// catalog is later than an unsigned one of the same revision.
func (c Content) BuildGatewaySuccessor(next Content) (_ Content, err error) {
	isLater := next.Catalog.Revision > c.Catalog.Revision
	if c.Snapshot != nil {
		isLater = isLater && next.Snapshot.Contains(c.Snapshot.HeadHash())
	} else if next.Snapshot != nil {
		isLater = next.Catalog.Revision >= c.Catalog.Revision
	}
	if !isLater {
		return c, nil
	}
	next.Catalog, err = c.Catalog.BuildGatewaySuccessor(next.Catalog)
	return next, err
}

// SaveGatewaySuccessor replaces c in dataDirectory with next, a result of BuildGatewaySuccessor.
func (c Content) SaveGatewaySuccessor(dataDirectory string, next Content) error {
	if c.Snapshot == nil && next.Snapshot != nil {
		if signedSerials, _, _ := next.Snapshot.ListRevocations(); len(signedSerials) < len(next.Catalog.RevokedSerials) {
			data, err := c.Encode()
			if err != nil {
				return err
			}
			if err := vfs.ReplaceFile(filepath.Join(dataDirectory, unsignedFile), data); err != nil {
				return err
			}
		}
	}
	return next.Save(dataDirectory)
}
