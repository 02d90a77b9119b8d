package pki

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestEachInstalledBundleKeepsItsOwnLocalSuffix(t *testing.T) {
	output := createChain(t)
	directory, aggregator := openDirectory(t, output), mustLoad(t, output, "aggregators/agg-1")
	original := mustLoad(t, output, "stores/agg-0")
	requireNoError(t, original.EnsureLocalSuffix())
	copiedPath, enrolledPath := t.TempDir(), t.TempDir()
	requireNoError(t, os.CopyFS(copiedPath, os.DirFS(filepath.Join(output, "stores/agg-0"))))
	requireNoError(t, mustLoad(t, copiedPath, "").EnsureLocalSuffix())
	requireNoError(t, enrolStore(t, createToken(t, directory, "agg-0", time.Hour), aggregator, enrolledPath))

	isUsed := map[string]bool{mustLoad(t, output, "stores/agg-0").LocalSuffix: true, "": true}
	for _, path := range []string{copiedPath, enrolledPath} {
		installed := mustLoad(t, path, "")
		if installed.AdminToken != original.AdminToken || isUsed[installed.LocalSuffix] {
			t.Errorf("%s has another admin token, or the used suffix %q", path, installed.LocalSuffix)
		}
		isUsed[installed.LocalSuffix] = true
		requireNoError(t, mustLoad(t, path, "").EnsureLocalSuffix())
		requireNoError(t, enrolStore(t, createToken(t, directory, "agg-0", time.Hour), aggregator, path))
		if mustLoad(t, path, "").LocalSuffix != installed.LocalSuffix {
			t.Errorf("a restart or another enrolment changed the suffix of %s", path)
		}
	}
}

func TestUnsavedLocalSuffixStillApplies(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bundle")
	requireNoError(t, os.CopyFS(path, os.DirFS(filepath.Join(createChain(t), "stores/agg-0"))))
	bundle := mustLoad(t, path, "")
	requireNoError(t, os.RemoveAll(path))
	if err := bundle.EnsureLocalSuffix(); err == nil || bundle.LocalSuffix == "" {
		t.Errorf("error %v, suffix %q; expected both", err, bundle.LocalSuffix)
	}
}
