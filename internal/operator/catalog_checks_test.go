package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/pki"
)

func TestOversizedCatalogIsNotProposed(t *testing.T) {
	m := newMockCluster(t, 1)
	err := m.runProcedure(func(o *Operator) error {
		current, err := o.syncCache(t.Context(), 0)
		requireNoError(t, err)
		_, err = o.buildProposal(t.Context(), current, func(_ *record, next *chain.Catalog) ([]pki.Node, error) {
			for index := range 1 << 17 {
				next.StoreGroups = append(next.StoreGroups, chain.StoreGroup{
					Named: chain.Named{ID: fmt.Sprintf("%06d", index)}, Stores: []chain.StoreCode{0, 1, 2, 3, 4, 5, 6, 7},
				})
			}
			return nil, nil
		})
		return err
	})
	expectError(t, err, "list entries; the limit is")
}

func TestStaleTimeZoneDatabaseUndoesNoRules(t *testing.T) {
	m := newMockCluster(t, 1)
	swapDirectories := m.copyOutputDirectory()
	requireNoError(t, m.runProcedure(func(o *Operator) error {
		return o.editCatalog(t.Context(), func(next *chain.Catalog) error {
			next.TimeZones[0] = next.TimeZones[0].ReplaceOffsets(time.Now().AddDate(1, 0, 0).Unix(), time.FixedZone("", 3600))
			return next.BindTimeZones()
		})
	}))
	swapDirectories()
	m.file.Stores[0].Name = "Renamed"
	expectError(t, m.applyFile(), "time zone UTC")
	m.expectRevision(2)
}

func TestCopiedCatalogKeepsTheOverwriteCheck(t *testing.T) {
	for name, removedFiles := range map[string][]string{
		"intact directory":    nil,
		"lost second copy":    {catalogfile.BackupFileName},
		"directory of v0.5.0": {"applied-catalog.json"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMockCluster(t, 1)
			swapDirectories := m.copyOutputDirectory()
			m.file.Privacy.MinShoppers = 30
			requireNoError(t, m.applyFile())
			data, err := m.readCache().Encode()
			requireNoError(t, err)
			swapDirectories()
			requireNoError(t, os.WriteFile(filepath.Join(m.outputDirectory, catalogfile.FileName), data, 0o600))
			for _, file := range removedFiles {
				requireNoError(t, os.RemoveAll(filepath.Join(m.outputDirectory, file)))
			}
			m.file.Privacy.MinShoppers = 0
			expectError(t, m.applyFile(), "privacy (now")
			requireNoError(t, m.addToken("analyst"))
			expectError(t, m.applyFile(), "privacy (now")
		})
	}
}

func TestFirstSignatureTellsToUpgradeTheBackupCommand(t *testing.T) {
	m := newMockCluster(t, 1)
	requireNoError(t, m.runProcedure(func(o *Operator) error {
		committed := &proposal{Content: o.directory.Content}
		o.directory.Snapshot = nil
		requireNoError(t, o.saveProposal(committed, nil))
		return o.saveProposal(committed, nil)
	}))
	if count := strings.Count(m.output.String(), "storesum backup"); count != 1 {
		t.Errorf("the output names storesum backup %d times, expected once:\n%s", count, &m.output)
	}
}
