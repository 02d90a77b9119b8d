package pki

import (
	"crypto/rand"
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

// isInOutputDirectory reports whether the bundle at path is the operator's own. It gets no local suffix, because every
// copy of it would have the same one.
func isInOutputDirectory(path string) bool {
	return !isMissing(path + "/../../" + authorityDirectory + "/" + authorityKeyFile) // Join would not follow a symlink.
}

// EnsureLocalSuffix gives an installed store bundle a LocalSuffix, and saves it. After an error no caller has that
// suffix. It must precede any concurrent use of the bundle.
func (b *Bundle) EnsureLocalSuffix() error {
	if b.LocalSuffix != "" || isInOutputDirectory(b.directory) {
		return nil
	}
	b.LocalSuffix = generateLocalSuffix()
	return vfs.ReplaceFile(filepath.Join(b.directory, AdminTokenFile), []byte(b.AdminToken+b.LocalSuffix+"\n"))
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
