package bundle

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	directoryMode   = 0o700
	fileMode        = 0o600
	temporarySuffix = ".tmp"
)

// writeIfChanged replaces an existing file atomically. It does not sync: a rerun of init repairs a bundle file, and
// vfs.ReplaceFile makes init 2 to 3 times as slow (journal/decisions/enrolment.md).
func writeIfChanged(path string, data []byte) error {
	existing, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return os.WriteFile(path, data, fileMode)
	case bytes.Equal(existing, data):
		return nil
	}
	if err := os.WriteFile(path+temporarySuffix, data, fileMode); err != nil {
		return err
	}
	return os.Rename(path+temporarySuffix, path)
}

// ensureToken returns the token in path, and first writes a random one if the file is missing or empty.
func ensureToken(path string, write func(path string, data []byte) error) (string, error) {
	if fileInfo, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && fileInfo.Size() == 0 {
		token := rand.Text()
		return token, write(path, []byte(token+"\n"))
	}
	return ReadToken(path)
}

// ensureStoreTokens is ensureToken for both bearer tokens of the store bundle at path.
func ensureStoreTokens(path string) (posToken, adminToken string, err error) {
	posToken, posErr := ensureToken(filepath.Join(path, POSTokenFile), writeIfChanged)
	adminToken, adminErr := ensureToken(filepath.Join(path, AdminTokenFile), writeIfChanged)
	return posToken, adminToken, errors.Join(posErr, adminErr)
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
