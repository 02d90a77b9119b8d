package register

import (
	"os"
	"path/filepath"
	"testing"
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
