package bundle

import (
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain/catalogfile"
)

func createArchive(t testing.TB, directory, member string) []byte {
	archive, err := exec.CommandContext(t.Context(), "tar", "-cz", "-C", directory, member).Output()
	requireNoError(t, err)
	return archive
}

func TestInstallReplacesCredentialsAndKeepsTheCatalog(t *testing.T) {
	outputDirectory, target := createChain(t), filepath.Join(t.TempDir(), "bundle")
	source := filepath.Join(outputDirectory, "aggregators", "agg-0")
	first := createArchive(t, source, ".")
	requireNoError(t, Install("agg-0", bytes.NewReader(first), target))

	applyEdit(t, chainText+"  - {id: S2, region: north, time_zone: UTC}\n", outputDirectory)
	later, err := catalogfile.ReadContent(filepath.Join(outputDirectory, catalogfile.FileName))
	requireNoError(t, err)
	requireNoError(t, mustLoad(t, target, ".").SaveSnapshot(later.Snapshot))
	requireNoError(t, Install("agg-0", bytes.NewReader(first), target))
	if storeCount := len(mustLoad(t, target, ".").Catalog.Stores); storeCount != 3 {
		t.Errorf("the installed catalog has %d stores, expected the later one with 3", storeCount)
	}

	requireNoError(t, os.WriteFile(filepath.Join(source, OperatorTokenFile), []byte("rotated"), fileMode))
	requireNoError(t, Install("agg-0", bytes.NewReader(createArchive(t, outputDirectory, "aggregators/agg-0")), target))
	if token := mustLoad(t, target, ".").OperatorToken; token != "rotated" {
		t.Errorf("the operator token is %q, expected the archive's", token)
	}
}

func TestRefusedArchiveChangesNothing(t *testing.T) {
	outputDirectory, target := createChain(t), t.TempDir()
	valid := createArchive(t, outputDirectory, "aggregators/agg-0")
	requireNoError(t, Install("agg-0", bytes.NewReader(valid), target))
	before, wrongChecksum := readTree(t, target), bytes.Clone(valid)
	wrongChecksum[len(valid)-5] ^= 1
	for expected, archive := range map[string][]byte{
		"aggregator agg-1; expected agg-0": createArchive(t, outputDirectory, "aggregators/agg-1"),
		"another chain":                    createArchive(t, createChain(t), "aggregators/agg-0"),
		"more than one":                    createArchive(t, outputDirectory, "aggregators"),
		"load bundle":                      createArchive(t, outputDirectory, "stores/agg-0"),
		"unexpected EOF":                   valid[:len(valid)/2],
		"invalid checksum":                 wrongChecksum,
		"expected tar -czf":                []byte(strings.Repeat("text", 10)),
	} {
		expectError(t, Install("agg-0", bytes.NewReader(archive), target), expected)
		if !maps.Equal(readTree(t, target), before) {
			t.Errorf("the archive with the error %q changed the directory", expected)
		}
	}
}

func FuzzReadArchive(f *testing.F) {
	f.Add(createArchive(f, createChain(f), "aggregators/agg-0"))
	f.Fuzz(func(t *testing.T, archive []byte) {
		files, _ := readArchive(bytes.NewReader(archive))
		for name := range files {
			if !slices.Contains(aggregatorFiles, name) {
				t.Errorf("the archive yields the file %q, which no bundle has", name)
			}
		}
	})
}
