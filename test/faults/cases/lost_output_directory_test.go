package cases

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/knownbug"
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
	applyCategories("kefir")
	applyCategories("apples", "kefir")
	s.waitForStatus("on revision 3", func(status gatewayStatus) bool { return status.ChainRevision == 3 })

	backups.restoreWithOutputDirectory(oldOutput)
	applyCategories("apples", "kefir")
	ackedVersion := s.acked.Version
	s.tradeUntil(s.now.Add(time.Hour))
	status := s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "other category codes") || status.AckedVersion > ackedVersion+100
	})
	if status.Connected {
		f.t.Fatalf("version %d is acked under other category codes", status.AckedVersion)
	}

	backups.restoreWithOutputDirectory(oldOutput)
	applyCategories("kefir")
	applyCategories("apples", "kefir")
	s.waitUntilAcked()
}

func (d backupDirectory) restoreWithOutputDirectory(oldOutput string) {
	d.requireNoError(os.RemoveAll(d.BundleDirectory))
	d.requireNoError(os.CopyFS(d.BundleDirectory, os.DirFS(oldOutput)))
	d.restoreAggregators(d.Aggregators...)
}

// startWithLostEdits returns a restored chain at revision 1, whose gateway has the revisions of edits.
func startWithLostEdits(t *testing.T, edits ...func(*chain.File)) (*fixture, *store) {
	f, s := startTradingStore(t, getTime(0, 12))
	backups, oldOutput := newBackupDirectory(f), f.copyDirectory(f.BundleDirectory)
	backups.createBackup()
	for _, edit := range edits {
		edit(f.Chain)
		f.applyChain()
	}
	s.waitForStatus("on the last revision", func(status gatewayStatus) bool {
		return status.ChainRevision == uint64(1+len(edits))
	})
	backups.restoreWithOutputDirectory(oldOutput)
	return f, s
}

func renameRegion(file *chain.File) { file.Regions[0].Name += "x" }

func TestGatewayThatIsAheadOfAnOlderOutputDirectoryGetsItsEdits(t *testing.T) {
	if knownbug.ExpectFailure(t, `the gateway has synced without the category kefir`) {
		return
	}
	f, s := startWithLostEdits(t, renameRegion, renameRegion, renameRegion)
	f.Chain.Categories = append(f.Chain.Categories, chain.FileCategory{ID: "kefir", Department: "dairy"})
	f.applyChain()
	s.tradeUntil(s.now.Add(time.Hour))
	s.waitUntilAcked()
	var catalog json.RawMessage
	f.requireNoError(s.Client.Call(f.ctx, http.MethodGet, "/v1/catalog", nil, &catalog))
	if !strings.Contains(string(catalog), "kefir") {
		t.Error("the gateway has synced without the category kefir")
	}
}

func TestGatewaySyncsAfterALostMoveOfACategory(t *testing.T) {
	if knownbug.ExpectFailure(t, `the gateway is refused: .*other category codes`) {
		return
	}
	moveTo := func(department string) func(*chain.File) {
		return func(file *chain.File) { file.Categories[0].Department = department }
	}
	f, s := startWithLostEdits(t, moveTo("bakery"), moveTo("dairy"))
	renameRegion(f.Chain)
	f.applyChain()
	ackedVersion := s.acked.Version
	f.requireNoError(s.Restart(f.ctx))
	status := s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "other category codes") || status.AckedVersion > ackedVersion+100
	})
	if !status.Connected {
		t.Errorf("the gateway is refused: %s", status.SyncError)
	}
}
