package feed

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// applyAfterRestart applies one page that has the first dayCount days of S1, each with cents of sales.
func applyAfterRestart(t *testing.T, directory string, dayCount int, cents int64) {
	t.Helper()
	destination, err := NewParquetDestination(directory)
	requireNoError(t, err)
	defer destination.Close()
	_, err = destination.LoadCursor(t.Context())
	requireNoError(t, err)
	requireNoError(t, destination.ApplyPage(t.Context(), buildPage(dayCount, cents)))
}

func listFileNames(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	requireNoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func backdateFiles(t *testing.T, directory string) {
	for _, name := range listFileNames(t, directory) {
		requireNoError(t, os.Chtimes(filepath.Join(directory, name), time.Time{}, time.Now().Add(-defaultFileRetention)))
	}
}

func TestReplacedFilesAreDeletedAfterTheirRetention(t *testing.T) {
	directory := t.TempDir()
	expected := []string{manifestName, viewsName, "notes.txt", formatFileName("other_table", 1)}
	for _, name := range expected[2:] {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	applyAfterRestart(t, directory, 3, 100)
	firstNames := listFileNames(t, directory)
	backdateFiles(t, directory) // The retention starts at a file's replacement, not at its creation.
	applyAfterRestart(t, directory, 2, 70)
	for _, name := range firstNames {
		_, err := os.Stat(filepath.Join(directory, name))
		requireNoError(t, err)
	}

	// A crash has left a file that no manifest names.
	requireNoError(t, os.WriteFile(filepath.Join(directory, formatFileName(daysTable.name, 999)), nil, 0o600))
	secondManifest, err := readManifest(directory)
	requireNoError(t, err)
	backdateFiles(t, directory)
	applyAfterRestart(t, directory, 0, 0)
	lastManifest, err := readManifest(directory)
	requireNoError(t, err)
	for name := range lastManifest.Files {
		for _, number := range slices.Concat(secondManifest.Files[name], lastManifest.Files[name]) {
			expected = append(expected, formatFileName(name, number))
		}
	}
	slices.Sort(expected)
	expected = slices.Compact(expected)
	if names := listFileNames(t, directory); !slices.Equal(names, expected) {
		t.Fatalf("the directory has %q, expected %q", names, expected)
	}

	var totalCents int64
	tableName := detailTables[categoryDaysIndex].name
	for _, number := range lastManifest.Files[tableName] {
		requireNoError(t, visitParquetRows(filepath.Join(directory, formatFileName(tableName, number)),
			func(row parquet.Row) { totalCents += row[1].Int64() }))
	}
	if totalCents != 70+70+100 {
		t.Fatalf("the remaining files have %d cents of sales, expected 240 after compaction", totalCents)
	}
}

// On a full disk, no commit succeeds until the replaced files are gone.
func TestExpiredFilesAreDeletedWithoutACommit(t *testing.T) {
	for _, areViewsCurrent := range []bool{true, false} {
		directory := t.TempDir()
		applyAfterRestart(t, directory, 1, 100)
		firstViews, err := os.ReadFile(filepath.Join(directory, viewsName))
		requireNoError(t, err)
		applyAfterRestart(t, directory, 1, 70)
		if !areViewsCurrent { // A crash came between the manifest and the views.
			requireNoError(t, os.WriteFile(filepath.Join(directory, viewsName), firstViews, 0o600))
		}
		backdateFiles(t, directory)
		destination, err := NewParquetDestination(directory)
		requireNoError(t, err)
		_, err = destination.LoadCursor(t.Context())
		requireNoError(t, errors.Join(err, destination.Close()))
		if slices.Contains(listFileNames(t, directory), formatFileName(storesTable.name, 1)) == areViewsCurrent {
			t.Errorf("the directory has %q; views.sql is current: %t", listFileNames(t, directory), areViewsCurrent)
		}
	}
}
