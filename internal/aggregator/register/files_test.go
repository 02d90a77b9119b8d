package register

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
)

func TestOneBundleRestoresTheCatalogUnderANewOrigin(t *testing.T) {
	runFixture(t, func(f *fixture) {
		lost, origin := f.commitEdit(addStore), f.getRegister(0).GetStatus().origin
		f.nodes[0].dataDirectory = f.TempDir()
		f.restartAll()
		f.requireEverywhere("the same origin", func(s *Status) bool { return s.origin == origin })
		f.loseAllDisks(2)
		f.requireEverywhere("the lost edit", func(s *Status) bool { return s.Snapshot.Includes(lost) && s.origin != origin })
	})
}

func TestDamagedFilesAreAnOldDisk(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.commitEdit(addStore)
		f.nodes[0].stop()
		for _, name := range []string{voteFile, unsignedFile, forksFile, originFile} {
			requireNoError(f, os.WriteFile(filepath.Join(f.nodes[0].dataDirectory, name), []byte("damaged"), 0o600))
		}
		f.restartNode(0)
		f.commitEdit(renameStore("renamed"))
	})
}

// commitRepair returns a later header that lacks the repair, and the check that a node has the repair.
func (f *fixture) commitRepair() (*signed.Snapshot, func(*Status) bool) {
	base, child := f.signEdit(renameStore("renamed"))
	placement := base.Catalog.Placement.Clone()
	placement.Number, placement.Replaced = placement.Number+1, []string{"a0"}
	requireNoError(f, f.getRegister(0).CommitPlacement(f.Context(), base, placement))
	hasRepair := func(s *Status) bool { return reflect.DeepEqual(s.Catalog.Placement, placement) }
	f.requireEverywhere("the repair", hasRepair)
	return child, hasRepair
}

func TestOneBundleRestoresARepair(t *testing.T) {
	runFixture(t, func(f *fixture) {
		_, hasRepair := f.commitRepair()
		version := f.getRegister(0).GetStatus().version
		f.loseAllDisks(2)
		f.requireEverywhere("the repair's version", func(s *Status) bool { return hasRepair(s) && s.version == version })
	})
}

func TestHeaderWithoutAQuorumUndoesNoRepair(t *testing.T) {
	installBundles := func(f *fixture, header *signed.Snapshot, count int) {
		for index := range count {
			requireNoError(f, catalogfile.SaveSnapshot(f.nodes[index].bundlePath, header))
		}
		f.restartAll()
	}
	for name, install := range map[string]func(*fixture, *signed.Snapshot){
		"from bundles": func(f *fixture, header *signed.Snapshot) { installBundles(f, header, len(f.nodes)) },
		"from a peer": func(f *fixture, header *signed.Snapshot) {
			f.nodes[0].dataDirectory = f.TempDir()
			installBundles(f, header, 1)
		},
		"from a command": func(f *fixture, header *signed.Snapshot) {
			_, err := f.getRegister(0).Recover(f.Context(), header.BuildUpdate(nil))
			requireNoError(f, err)
		},
		"from a restore": func(f *fixture, header *signed.Snapshot) {
			for index := range f.nodes {
				f.nodes[index].dataDirectory = f.TempDir()
				requireNoError(f, catalogfile.SaveSnapshot(f.nodes[index].dataDirectory, header))
			}
			f.restartAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				header, hasRepair := f.commitRepair()
				install(f, header)
				f.requireEverywhere("the header and the repair", func(s *Status) bool {
					return s.Snapshot.Includes(header) && hasRepair(s)
				})
				f.commitEdit(addStore)
			})
		})
	}
}
