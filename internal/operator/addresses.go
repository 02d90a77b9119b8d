package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/vfs"
)

// previousAddressesFile, in the output directory, lists the aggregators as they were before an address change that no
// node has received yet. A node listens on its previous address until it restarts, so a rerun needs that address.
const previousAddressesFile = "previous-addresses.json"

func (o *Operator) getPreviousAddressesPath() string {
	return filepath.Join(o.path, previousAddressesFile)
}

func (o *Operator) loadPreviousAddresses() error {
	content, err := os.ReadFile(o.getPreviousAddressesPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(content, &o.previousAddresses); err != nil {
		return fmt.Errorf("%s is damaged; delete it: %w", o.getPreviousAddressesPath(), err)
	}
	return nil
}

// savePreviousAddresses precedes the commit of next.
func (o *Operator) savePreviousAddresses(next *chain.Catalog) error {
	o.previousAddresses = slices.DeleteFunc(o.listEndpoints(), func(old chain.Aggregator) bool {
		current := next.GetAggregator(old.ID)
		return current == nil || current.Lost || current.HTTPAddress == old.HTTPAddress
	})
	if len(o.previousAddresses) == 0 {
		return nil
	}
	content, err := json.Marshal(o.previousAddresses)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(o.getPreviousAddressesPath(), content)
}

// deletePreviousAddresses follows the installation of the committed catalog.
func (o *Operator) deletePreviousAddresses() error {
	o.previousAddresses = nil
	return os.RemoveAll(o.getPreviousAddressesPath())
}

// listEndpoints returns the aggregators of the committed catalog, and again each that has a previous address.
func (o *Operator) listEndpoints() []chain.Aggregator {
	return slices.Concat(o.directory.Catalog.Aggregators, o.previousAddresses)
}
