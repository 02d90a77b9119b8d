package mirror

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	// stagedPrefix precedes the name of each file of a copy that is not installed yet.
	stagedPrefix = "mirror-staged-"
	// manifestName lists the files of a complete copy. While it exists, the directory is between two states, and only
	// Recover may use it.
	manifestName                   = "mirror-manifest"
	manifestFormat encoding.Format = "storesum mirror manifest 1\n"
	nameSeparator                  = "/"
)

// isReserved also covers the temporary file of the manifest.
func isReserved(name string) bool {
	return strings.HasPrefix(name, stagedPrefix) || strings.Contains(name, manifestName)
}

// installStaged replaces the directory's files with the staged ones. The manifest's sync is the point of commit.
func installStaged(directory vfs.Directory) error {
	names, err := directory.List()
	var stagedNames []string
	for _, name := range names {
		if finalName, isStaged := strings.CutPrefix(name, stagedPrefix); isStaged && err == nil {
			stagedNames, err = append(stagedNames, finalName), useFile(directory, name, vfs.File.Sync)
		}
	}
	if err == nil {
		err = directory.Sync()
	}
	if err == nil {
		err = vfs.WriteChecksummed(directory, manifestName, manifestFormat, []byte(strings.Join(stagedNames, nameSeparator)))
	}
	if err != nil {
		return err
	}
	return Recover(directory)
}

// Recover completes an installation that has passed its point of commit, and deletes any other staged copy. It must
// precede every other use of a directory that a Receiver may have written.
func Recover(directory vfs.Directory) error {
	manifest, err := vfs.ReadChecksummed(directory, manifestName, manifestFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return removeFiles(directory, isReserved)
	}
	if err == nil { // The process that wrote the manifest may have ended before its sync.
		err = directory.Sync()
	}
	if err != nil {
		return err
	}
	names := strings.FieldsFunc(string(manifest), func(r rune) bool { return string(r) == nameSeparator })
	for _, name := range names {
		if err := directory.Rename(stagedPrefix+name, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	err = removeFiles(directory, func(name string) bool { return name != manifestName && !slices.Contains(names, name) })
	if err != nil {
		return err
	}
	return removeFiles(directory, isReserved)
}

// removeFiles removes the files that isSelected accepts, and syncs the directory.
func removeFiles(directory vfs.Directory, isSelected func(name string) bool) error {
	names, err := directory.List()
	for _, name := range names {
		if isSelected(name) && err == nil {
			err = directory.Remove(name)
		}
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
