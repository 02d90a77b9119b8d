package cases

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
)

func TestRestoreTakesTheCatalogOfTheBackup(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 12))
	backups, dataDirectory := newBackupDirectory(f), t.TempDir()
	backups.createBackup()
	arguments := backups.buildRestoreArguments(f.Aggregators[0], dataDirectory)
	arguments[slices.Index(arguments, "--catalog")+1] = backups.listFiles("*/" + catalogfile.FileName)[0]
	f.runCommand(arguments...)
	_, err := catalogfile.Read(filepath.Join(dataDirectory, catalogfile.FileName))
	f.requireNoError(err)
}

func TestGatewayWithOtherCategoryCodesIsRefused(t *testing.T) {
	requireRefusalOfOtherCategoryCodes(startTradingStore(t, getTime(0, 12)))
}

func requireRefusalOfOtherCategoryCodes(f *fixture, s *store) {
	backups, oldOutput, categories := newBackupDirectory(f), f.copyDirectory(f.BundleDirectory), f.Chain.Categories
	backups.createBackup()
	applyCategories := func(ids ...string) {
		f.Chain.Categories = slices.Clone(categories)
		for _, id := range ids {
			f.Chain.Categories = append(f.Chain.Categories, chain.FileCategory{ID: id, Department: categories[0].Department})
		}
		f.applyChain()
	}
	restoreCentralSite := func() {
		f.requireNoError(os.RemoveAll(f.BundleDirectory))
		f.requireNoError(os.CopyFS(f.BundleDirectory, os.DirFS(oldOutput)))
		backups.restoreAggregators(f.Aggregators...)
	}
	applyCategories("kefir")
	applyCategories("apples", "kefir")
	s.waitForStatus("on revision 3", func(status gatewayStatus) bool { return status.ChainRevision == 3 })

	restoreCentralSite()
	applyCategories("apples", "kefir")
	ackedVersion := s.acked.Version
	s.tradeUntil(s.now.Add(time.Hour))
	status := s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "other category codes") || status.AckedVersion > ackedVersion+100
	})
	if status.Connected {
		f.t.Fatalf("version %d is acked under other category codes", status.AckedVersion)
	}

	restoreCentralSite()
	applyCategories("kefir")
	applyCategories("apples", "kefir")
	s.waitUntilAcked()
}
