package bundle

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/storesum/storesum/internal/vfs"
)

// The output directory has each store's admin token, and a TCP proxy hides a caller's address. So the AdminTokenFile of
// an installed bundle ends in a local suffix: a secret that is generated on the store's machine, and that no command
// sends to an aggregator. A program that reads the file there presents the suffix without knowing of it.
const localSuffixPrefix = ".local-"

func generateLocalSuffix() string { return localSuffixPrefix + rand.Text() }

// splitAdminToken divides the content of an AdminTokenFile. localSuffix is empty if it has none.
func splitAdminToken(content string) (adminToken, localSuffix string) {
	adminToken, _, _ = strings.Cut(content, localSuffixPrefix)
	return adminToken, content[len(adminToken):]
}

// isInOutputDirectory reports whether the bundle at path is the operator's own. Its file gets no local suffix,
// because every copy of it would have the same one.
func isInOutputDirectory(path string) bool {
	return IsOutputDirectory(path + "/../..")
}

// IsOutputDirectory reports whether the directory at path has the root key.
func IsOutputDirectory(path string) bool {
	_, err := os.Stat(path + "/" + authorityDirectory + "/" + authorityKeyFile) // Join would not follow a symlink.
	return err == nil
}

// IsInOutputDirectory reports whether b is the operator's own copy, as in a trial on one machine.
func (b *Bundle) IsInOutputDirectory() bool { return isInOutputDirectory(b.directory) }

// ReadLocalSuffix returns the suffix that follows adminToken in the AdminTokenFile of directory, or empty text if that
// file is unreadable, truncated or of another token.
func ReadLocalSuffix(directory, adminToken string) string {
	content, _ := ReadToken(filepath.Join(directory, AdminTokenFile))
	token, localSuffix := splitAdminToken(content)
	if token != adminToken || len(localSuffix) < len(generateLocalSuffix()) {
		return ""
	}
	return localSuffix
}

// EnsureLocalSuffix gives a store bundle a LocalSuffix, and saves the whole token in dataDirectory and, unless it is
// the operator's own, in the bundle. The first copy also serves a bundle that is read-only or copied again. The suffix
// applies even after an error. It must precede any concurrent use of the bundle.
func (b *Bundle) EnsureLocalSuffix(dataDirectory string) (err error) {
	directories := []string{dataDirectory, b.directory}
	if b.IsInOutputDirectory() {
		directories = directories[:1]
	}
	b.LocalSuffix = cmp.Or(b.LocalSuffix, ReadLocalSuffix(dataDirectory, b.AdminToken), generateLocalSuffix())
	for _, directory := range directories {
		if ReadLocalSuffix(directory, b.AdminToken) != b.LocalSuffix {
			content := []byte(b.AdminToken + b.LocalSuffix + "\n")
			err = errors.Join(err, os.MkdirAll(directory, directoryMode),
				vfs.ReplaceFile(filepath.Join(directory, AdminTokenFile), content))
		}
	}
	return err
}

// addLocalSuffix returns adminToken for the bundle at path. It keeps the bundle's suffix, which a running gateway has.
func addLocalSuffix(adminToken, path string) string {
	existing, _ := ReadToken(filepath.Join(path, AdminTokenFile)) // A new bundle has no file.
	_, localSuffix := splitAdminToken(existing)
	if localSuffix == "" && !isInOutputDirectory(path) {
		localSuffix = generateLocalSuffix()
	}
	return adminToken + localSuffix
}
