package cases

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

func TestRestoreTakesTheCatalogOfTheBackup(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 12))
	backups, dataDirectory := newBackupDirectory(f), t.TempDir()
	backups.createBackup()
	arguments := backups.buildRestoreArguments(f.Aggregators[0], dataDirectory)
	arguments[slices.Index(arguments, "--catalog")+1] = backups.listFiles("*/" + catalogfile.FileName)[0]
	f.requireCommandFailure("run storesum cluster recover --backup", arguments...)
	f.runCommand(append(arguments, "--skip-recover")...)
	_, err := catalogfile.Read(filepath.Join(dataDirectory, catalogfile.FileName))
	f.requireNoError(err)
}

// The manual's procedure: the aggregators' machines get copies of the backup and of catalog.json.
func TestRestoreTakesACopyOfTheRecoveredCatalog(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	f.installAggregatorBundles()
	backups := newBackupDirectory(f)
	backups.createBackup()
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.runClusterCommand("recover", "--backup", backups.path)
	catalogPath := filepath.Join(t.TempDir(), catalogfile.FileName)
	f.requireNoError(os.Link(filepath.Join(f.BundleDirectory, catalogfile.FileName), catalogPath))
	for _, aggregator := range f.Aggregators {
		f.runCommand(append(backups.buildRestoreArguments(aggregator, aggregator.DataDirectory), "--catalog", catalogPath)...)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	s.recordHours(1)
	s.waitUntilAcked()
	f.requireAckedState()
}

// Compiling the last chain file against revision 1 would swap the two categories' codes.
func TestRecoverKeepsTheCategoryCodesOfAGateway(t *testing.T) {
	prependCategory := func(id string) func(*chainfile.File) {
		return func(file *chainfile.File) {
			file.Categories = slices.Insert(file.Categories, 0, chainfile.FileCategory{ID: id, Department: "dairy"})
		}
	}
	f, s := startWithLostEdits(t, prependCategory("kefir"), prependCategory("apples"))
	f.applyChain()
	s.requireSyncWithKefir()
	if codes := chain.NewIndex(f.readCommittedCatalog()).Categories; codes["kefir"] > codes["apples"] {
		t.Errorf("the categories have the codes %v, expected kefir before apples", codes)
	}
}

func (f *fixture) replaceOutputDirectory(oldOutput string) {
	f.requireNoError(os.RemoveAll(f.BundleDirectory))
	f.requireNoError(os.CopyFS(f.BundleDirectory, os.DirFS(oldOutput)))
}

func (d backupDirectory) restoreWithOutputDirectory(oldOutput string) {
	for _, aggregator := range d.Aggregators {
		aggregator.Kill()
	}
	d.replaceOutputDirectory(oldOutput)
	d.restoreAggregators(d.Aggregators...)
}

// applyEdits applies each of edits to a chain at revision 1, and waits until the gateway has them all.
func (s *store) applyEdits(edits ...func(*chainfile.File)) {
	for _, edit := range edits {
		edit(s.fixture.Chain)
		s.fixture.applyChain()
	}
	s.waitForStatus("on the last revision", func(status gatewayStatus) bool {
		return status.ChainRevision == uint64(1+len(edits))
	})
}

// waitForFork waits until the aggregators refuse the gateway, whose catalog has forked from theirs.
func (s *store) waitForFork() {
	s.waitForStatus("refused", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "cluster recover") && !status.Connected
	})
}

func (s *store) recoverFork() (output string) {
	s.waitForFork()
	return s.fixture.runClusterCommand("recover")
}

// startWithLostEdits returns a chain that was restored at revision 1, and has recovered edits from its gateway.
func startWithLostEdits(t *testing.T, edits ...func(*chainfile.File)) (*fixture, *store) {
	f, s := startTradingStore(t, getTime(0, 12))
	backups, oldOutput := newBackupDirectory(f), f.copyDirectory(f.BundleDirectory)
	backups.createBackup()
	s.applyEdits(edits...)
	backups.restoreWithOutputDirectory(oldOutput)
	s.recoverFork()
	return f, s
}

func renameRegion(file *chainfile.File) { file.Regions[0].Name += "x" }

func TestGatewayThatIsAheadOfAnOlderOutputDirectoryGetsItsEdits(t *testing.T) {
	f, s := startWithLostEdits(t, renameRegion, renameRegion, renameRegion)
	f.Chain.Categories = append(f.Chain.Categories, chainfile.FileCategory{ID: "kefir", Department: "dairy"})
	f.applyChain()
	s.requireSyncWithKefir()
}

// The lost region keeps its code in the gateway's catalog, although the chain file no longer lists it.
func TestGatewaySyncsAfterALostRegion(t *testing.T) {
	f, s := startWithLostEdits(t,
		func(file *chainfile.File) { file.Regions = append(file.Regions, chain.Named{ID: "islands"}) })
	f.Chain.Regions = f.Chain.Regions[:len(f.Chain.Regions)-1]
	f.Chain.Categories = append(f.Chain.Categories, chainfile.FileCategory{ID: "kefir", Department: "dairy"})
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

func TestGatewayWithAReusedRevisionIsRefusedUntilApply(t *testing.T) {
	requireRefusalUntilApply(t, 2)
}

// editOnEmptyAggregators raises min_shoppers in an output directory of revision 1, after a loss without a backup. The
// gateway has lostRevision, and is down during the edit.
func editOnEmptyAggregators(s *store, lostRevision uint64) {
	f := s.fixture
	oldOutput := f.copyDirectory(f.BundleDirectory)
	f.startOnEmptyDisksWithOldBundles(func() {
		s.applyEdits(slices.Repeat([]func(*chainfile.File){renameRegion}, int(lostRevision-1))...)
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
		return strings.Contains(status.SyncError, "cluster recover") || status.Connected
	})
	if status.Connected {
		t.Fatal("the gateway has synced without the new min_shoppers")
	}
	s.recoverFork()
	f.Chain.Categories = append(f.Chain.Categories, chainfile.FileCategory{ID: "kefir", Department: "dairy"})
	f.applyChain()
	s.requireSyncWithKefir()
}

// Both catalogs have revision 2 and equal ids, so only member_digest differs.
func TestGatewayWithOtherMembersIsRefused(t *testing.T) {
	requireProductRefusal(t, func(file *chainfile.File, index int) { file.Categories[2*index].Department = "bakery" })
}

// Both catalogs have revision 2 and equal members, so only product_digest differs.
func TestGatewayWithOtherCategoryIDsIsRefused(t *testing.T) {
	requireProductRefusal(t, func(file *chainfile.File, index int) {
		id := []string{"kefir", "apples"}[index]
		file.Categories = append(file.Categories, chainfile.FileCategory{ID: id, Department: "dairy"})
	})
}

// requireProductRefusal gives the gateway the edit with index 0, and the aggregators that with index 1, under one
// revision.
func requireProductRefusal(t *testing.T, edit func(file *chainfile.File, index int)) {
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
		return strings.Contains(status.SyncError, "cluster recover") || status.Connected
	})
	if status.Connected {
		t.Fatal("the gateway has synced under other product codes")
	}
	if output := s.recoverFork(); !strings.Contains(output, "other category codes") {
		t.Errorf("recover does not report the conflict:\n%s", output)
	}
	s.restartAtTillTime()
	status = s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "other category codes") ||
			strings.Contains(status.SyncError, "lost its id") || status.Connected
	})
	if status.Connected {
		t.Error("the gateway has synced under other product codes after the merge")
	}
}

func TestGatewaySyncsAfterALostMoveOfACategory(t *testing.T) {
	moveTo := func(department string) func(*chainfile.File) {
		return func(file *chainfile.File) { file.Categories[0].Department = department }
	}
	f, s := startWithLostEdits(t, moveTo("bakery"), moveTo("dairy"))
	renameRegion(f.Chain)
	f.applyChain()
	ackedVersion := s.acked.Version
	f.requireNoError(s.Restart(f.ctx))
	s.waitForStatus("acked by a restored replica", func(status gatewayStatus) bool {
		return status.Connected && status.AckedVersion > ackedVersion+100
	})
}

// Only the aggregators had the lost revision, as they have those of repairs and exclusions.
func TestRestoreReusesNoLostRevision(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 10))
	backups, oldOutput := newBackupDirectory(f), f.copyDirectory(f.BundleDirectory)
	backups.createBackup()
	s.Kill()
	for index := range 4 { // The fixture signs a restore for each aggregator.
		f.Chain.Regions[0].Name = fmt.Sprint("name ", index)
		f.applyChain()
	}
	readRevision := func() uint64 { return f.loadBundle(f.Aggregators[0].BundleDirectory).Catalog.Revision }
	lostRevision := readRevision()
	backups.restoreWithOutputDirectory(oldOutput)
	if revision := readRevision(); revision <= lostRevision {
		t.Errorf("the restore has revision %d, expected one above the lost %d", revision, lostRevision)
	}
}
