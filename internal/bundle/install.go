package bundle

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	// stagingName is the subdirectory in which Install checks an archive's files.
	stagingName     = "incomplete"
	maxArchiveBytes = 2 * chain.MaxCatalogBytes
)

// aggregatorFiles is in the order of installation. A directory without the last one does not load.
var aggregatorFiles = []string{
	AuthorityFile, AnalystTokenFile, OperatorTokenFile, IssuerFile, CertificateFile, catalogfile.FileName,
}

// Install copies the bundle of aggregatorID from a gzipped tar archive into directory. It keeps an existing catalog,
// because the node saves later revocations there. A refused archive changes no file.
func Install(aggregatorID string, archive io.Reader, directory string) error {
	locked, err := vfs.Lock(directory)
	if err != nil {
		return err
	}
	defer locked.Close()
	stagingPath := filepath.Join(directory, stagingName)
	if err := errors.Join(os.RemoveAll(stagingPath), os.Mkdir(stagingPath, directoryMode)); err != nil {
		return err
	}
	defer os.RemoveAll(stagingPath)
	files, err := readArchive(archive)
	if err != nil {
		return fmt.Errorf("read the archive (expected tar -czf of aggregators/%s): %w", aggregatorID, err)
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(stagingPath, name), content, fileMode); err != nil {
			return err
		}
	}
	staged, err := Load(stagingPath)
	if err != nil {
		return err
	}
	if staged.ID != aggregatorID {
		return fmt.Errorf("the archive has the bundle of aggregator %s; expected %s", staged.ID, aggregatorID)
	}
	installed, err := catalogfile.ReadContent(filepath.Join(directory, catalogfile.FileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case installed.Catalog.ChainID != staged.Catalog.ChainID:
		return fmt.Errorf("%s has the bundle of another chain than the archive", directory)
	default:
		delete(files, catalogfile.FileName)
	}
	for _, name := range aggregatorFiles {
		if files[name] == nil {
			continue
		}
		if err := vfs.ReplaceFile(filepath.Join(directory, name), files[name]); err != nil {
			return err
		}
	}
	return nil
}

// readArchive returns the content of each of aggregatorFiles that archive has, in any one of its directories.
func readArchive(archive io.Reader) (map[string][]byte, error) {
	decompressed, err := gzip.NewReader(archive)
	if err != nil {
		return nil, err
	}
	limited := &io.LimitedReader{R: decompressed, N: maxArchiveBytes}
	files, reader := map[string][]byte{}, tar.NewReader(limited)
	for err == nil {
		var header *tar.Header
		header, err = reader.Next()
		if err != nil || header.Typeflag != tar.TypeReg || !slices.Contains(aggregatorFiles, path.Base(header.Name)) {
			continue
		}
		name := path.Base(header.Name)
		if files[name] != nil {
			return nil, fmt.Errorf("it has more than one %s", name)
		}
		files[name], err = io.ReadAll(io.LimitReader(reader, limited.N)) // A sparse file can exceed its archive.
	}
	if errors.Is(err, io.EOF) {
		_, err = io.Copy(io.Discard, limited) // gzip verifies its checksum at the end.
	}
	if limited.N == 0 {
		return nil, fmt.Errorf("it has over %d MiB", maxArchiveBytes>>20)
	}
	return files, err
}
