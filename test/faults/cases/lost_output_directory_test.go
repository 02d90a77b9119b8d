package cases

import (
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
	if status := s.waitForCodeCheck(ackedVersion); status.AckedVersion > ackedVersion+100 {
		f.t.Fatalf("version %d is acked under other category codes", status.AckedVersion)
	}

	backups.restoreWithOutputDirectory(oldOutput)
	applyCategories("kefir")
	applyCategories("apples", "kefir")
	s.waitUntilAcked()
}

// waitForCodeCheck waits until either side refuses the other's codes, or a restored replica acks the gateway.
func (s *store) waitForCodeCheck(ackedVersion uint64) gatewayStatus {
	return s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "other category codes") ||
			strings.Contains(status.SyncError, "lost its id") || status.AckedVersion > ackedVersion+100
	})
}

func (f *fixture) replaceOutputDirectory(oldOutput string) {
	f.requireNoError(os.RemoveAll(f.BundleDirectory))
	f.requireNoError(os.CopyFS(f.BundleDirectory, os.DirFS(oldOutput)))
}

func (d backupDirectory) restoreWithOutputDirectory(oldOutput string) {
	d.replaceOutputDirectory(oldOutput)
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
	f, s := startWithLostEdits(t, renameRegion, renameRegion, renameRegion)
	f.Chain.Categories = append(f.Chain.Categories, chain.FileCategory{ID: "kefir", Department: "dairy"})
	f.applyChain()
	s.requireSyncWithKefir()
}

// The lost region keeps its code in the gateway's catalog, although the chain file no longer lists it.
func TestGatewaySyncsAfterALostRegion(t *testing.T) {
	f, s := startWithLostEdits(t,
		func(file *chain.File) { file.Regions = append(file.Regions, chain.Named{ID: "islands"}) })
	f.Chain.Regions = f.Chain.Regions[:len(f.Chain.Regions)-1]
	f.Chain.Categories = append(f.Chain.Categories, chain.FileCategory{ID: "kefir", Department: "dairy"})
	f.applyChain()
	s.requireSyncWithKefir()
}

func (s *store) requireSyncWithKefir() {
	f, t := s.fixture, s.fixture.t
	s.tradeUntil(s.now.Add(time.Hour))
	s.waitUntilAcked()
	var reply struct{ Catalog []byte }
	f.requireNoError(s.Client.Call(f.ctx, http.MethodGet, "/v1/catalog", nil, &reply))
	if !strings.Contains(string(reply.Catalog), "kefir") {
		t.Error("the gateway has synced without the category kefir")
	}
}

func TestGatewayThatIsAheadOfEmptyAggregatorsIsRefusedUntilApply(t *testing.T) {
	requireRefusalUntilApply(t, 4)
}

// See journal/bug-older-output-directory-swaps-categories.md.
func TestGatewayWithAReusedRevisionIsRefusedUntilApply(t *testing.T) {
	if knownbug.ExpectFailure(t, `has synced without the new min_shoppers`) {
		return
	}
	requireRefusalUntilApply(t, 2)
}

// editOnEmptyAggregators raises min_shoppers in an output directory of revision 1, after a loss without a backup. The
// gateway has lostRevision, and is down during the edit.
func editOnEmptyAggregators(s *store, lostRevision uint64) {
	f := s.fixture
	oldOutput := f.copyDirectory(f.BundleDirectory)
	f.startOnEmptyDisksWithOldBundles(func() {
		for range lostRevision - 1 {
			renameRegion(f.Chain)
			f.applyChain()
		}
		s.waitForStatus("on lostRevision", func(status gatewayStatus) bool { return status.ChainRevision == lostRevision })
		s.Kill()
		f.replaceOutputDirectory(oldOutput)
	})
	f.Chain.Privacy.MinShoppers = 11
	f.applyChain()
	s.restartAtTillTime()
}

func requireRefusalUntilApply(t *testing.T, lostRevision uint64) {
	f, s := startTradingStore(t, getTime(0, 12))
	editOnEmptyAggregators(s, lostRevision)
	status := s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "run storesum cluster apply") || status.Connected
	})
	if status.Connected {
		t.Fatal("the gateway has synced without the new min_shoppers")
	}
	f.Chain.Categories = append(f.Chain.Categories, chain.FileCategory{ID: "kefir", Department: "dairy"})
	f.applyChain()
	s.requireSyncWithKefir()
}

// Both catalogs have revision 2 and equal ids, so only member_digest differs.
func TestGatewayWithOtherMembersIsRefused(t *testing.T) {
	requireProductRefusal(t, func(file *chain.File, index int) { file.Categories[2*index].Department = "bakery" })
}

// Both catalogs have revision 2 and equal members, so only product_digest differs.
func TestGatewayWithOtherCategoryIDsIsRefused(t *testing.T) {
	requireProductRefusal(t, func(file *chain.File, index int) {
		id := []string{"kefir", "apples"}[index]
		file.Categories = append(file.Categories, chain.FileCategory{ID: id, Department: "dairy"})
	})
}

// requireProductRefusal gives the gateway the edit with index 0, and the aggregators that with index 1, under one
// revision. The gateway receives no catalog, so only the aggregators can refuse.
func requireProductRefusal(t *testing.T, edit func(file *chain.File, index int)) {
	f, s := startTradingStore(t, getTime(0, 12))
	oldOutput, categories := f.copyDirectory(f.BundleDirectory), slices.Clone(f.Chain.Categories)
	f.startOnEmptyDisksWithOldBundles(func() {
		edit(f.Chain, 0)
		f.applyChain()
		s.waitForStatus("on revision 2", func(status gatewayStatus) bool { return status.ChainRevision == 2 })
		s.Kill()
		f.replaceOutputDirectory(oldOutput)
	})
	f.Chain.Categories = categories
	edit(f.Chain, 1)
	f.applyChain()
	s.restartAtTillTime()
	status := s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "other category codes") || status.Connected
	})
	if status.Connected {
		t.Error("the gateway has synced under other product codes")
	}
}

func TestGatewaySyncsAfterALostMoveOfACategory(t *testing.T) {
	if knownbug.ExpectFailure(t, `the gateway is refused: .*(other category codes|lost its id)`) {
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
	if status := s.waitForCodeCheck(ackedVersion); !status.Connected {
		t.Errorf("the gateway is refused: %s", status.SyncError)
	}
}
