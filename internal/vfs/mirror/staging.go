package mirror

import (
	"errors"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/vfs"
)

const (
	// stagedPrefix precedes the name of each file of a copy that is not installed yet.
	stagedPrefix = "mirror-staged-"
	// While one of the marks exists, the directory is between two states, and only Recover may use it. They name the two
	// steps of an installation, and are empty, so they have no content that damage could make unreadable.
	removingMarkName = "mirror-removing"
	renamingMarkName = "mirror-renaming"
)

func isReserved(name string) bool {
	return strings.HasPrefix(name, stagedPrefix) || name == removingMarkName || name == renamingMarkName
}

// installStaged replaces the directory's files with the staged ones. The first mark's sync is the point of commit.
func installStaged(directory vfs.Directory) error {
	err := visitFiles(directory, func(name string) error {
		if !strings.HasPrefix(name, stagedPrefix) {
			return nil
		}
		return useFile(directory, name, vfs.File.Sync)
	})
	if err == nil {
		err = vfs.WriteFile(directory, removingMarkName, nil)
	}
	if err != nil {
		return err
	}
	return Recover(directory)
}

// Recover completes an installation that has passed its point of commit, and deletes any other staged copy. It must
// precede every other use of a directory that a Receiver may have written.
func Recover(directory vfs.Directory) error {
	names, err := directory.List()
	if err != nil || !slices.ContainsFunc(names, isReserved) {
		return err
	}
	// The process that wrote a mark may have ended before its sync.
	if err := directory.Sync(); err != nil {
		return err
	}
	if slices.Contains(names, removingMarkName) && !slices.Contains(names, renamingMarkName) {
		if err := removeFiles(directory, func(name string) bool { return !isReserved(name) }); err != nil {
			return err
		}
		if err := directory.Rename(removingMarkName, renamingMarkName); err != nil {
			return err
		}
		return Recover(directory)
	}
	if slices.Contains(names, renamingMarkName) {
		err = visitFiles(directory, func(name string) error {
			if finalName, isStaged := strings.CutPrefix(name, stagedPrefix); isStaged {
				return directory.Rename(name, finalName)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return removeFiles(directory, isReserved)
}

// removeFiles removes the files that isSelected accepts, and syncs the directory.
func removeFiles(directory vfs.Directory, isSelected func(name string) bool) error {
	return visitFiles(directory, func(name string) error {
		if !isSelected(name) {
			return nil
		}
		return directory.Remove(name)
	})
}

// visitFiles calls visit for each file until it fails, and then syncs the directory.
func visitFiles(directory vfs.Directory, visit func(name string) error) error {
	names, err := directory.List()
	for index := 0; index < len(names) && err == nil; index++ {
		err = visit(names[index])
	}
	if err != nil {
		return err
	}
	return directory.Sync()
}

func useFile(directory vfs.Directory, name string, use func(vfs.File) error) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}
