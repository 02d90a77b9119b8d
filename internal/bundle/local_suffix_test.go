package bundle

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestEachInstalledBundleKeepsItsOwnLocalSuffix(t *testing.T) {
	output := createChain(t)
	directory, aggregator := openDirectory(t, output), mustLoad(t, output, "aggregators/agg-1")
	original := mustLoad(t, output, "stores/agg-0")
	requireNoError(t, original.EnsureLocalSuffix(t.TempDir()))
	copiedPath, enrolledPath := t.TempDir(), t.TempDir()
	requireNoError(t, os.CopyFS(copiedPath, os.DirFS(filepath.Join(output, "stores/agg-0"))))
	requireNoError(t, mustLoad(t, copiedPath, "").EnsureLocalSuffix(t.TempDir()))
	requireNoError(t, enrolStore(t, createToken(t, directory, "agg-0", time.Hour), aggregator, enrolledPath))

	isUsed := map[string]bool{mustLoad(t, output, "stores/agg-0").LocalSuffix: true, "": true}
	for _, path := range []string{copiedPath, enrolledPath} {
		installed := mustLoad(t, path, "")
		if installed.AdminToken != original.AdminToken || isUsed[installed.LocalSuffix] {
			t.Errorf("%s has another admin token, or the used suffix %q", path, installed.LocalSuffix)
		}
		isUsed[installed.LocalSuffix] = true
		requireNoError(t, mustLoad(t, path, "").EnsureLocalSuffix(t.TempDir()))
		requireNoError(t, enrolStore(t, createToken(t, directory, "agg-0", time.Hour), aggregator, path))
		if mustLoad(t, path, "").LocalSuffix != installed.LocalSuffix {
			t.Errorf("a restart or another enrolment changed the suffix of %s", path)
		}
	}
}

func TestDataDirectoryKeepsTheSuffixOfAnUnwritableBundle(t *testing.T) {
	issued, dataDirectory := os.DirFS(filepath.Join(createChain(t), "stores/agg-0")), t.TempDir()
	var suffixes [2]string
	for index := range suffixes {
		path := filepath.Join(t.TempDir(), "bundle")
		requireNoError(t, os.CopyFS(path, issued))
		bundle := mustLoad(t, path, "")
		// Permissions would not stop root, but a file in place of the directory does.
		requireNoError(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, fileMode)))
		err := bundle.EnsureLocalSuffix(dataDirectory)
		suffixes[index] = ReadLocalSuffix(dataDirectory, bundle.AdminToken)
		if err == nil || bundle.LocalSuffix == "" || bundle.LocalSuffix != suffixes[index] {
			t.Errorf("error %v, suffix %q, saved suffix %q; expected all three", err, bundle.LocalSuffix, suffixes[index])
		}
	}
	if suffixes[0] != suffixes[1] {
		t.Errorf("a restart changed the suffix: %q", suffixes)
	}
}
