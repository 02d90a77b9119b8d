package stormbench

import (
	"path/filepath"
	"testing"
)

func TestNodeBinaryPreparesAndReusesItsHistory(t *testing.T) {
	t.Parallel()
	options, local := buildTestOptions(t)
	local.NodeBinary, local.CacheDirectory = options.Binary, t.TempDir()
	for range 2 {
		report, err := RunLocal(t.Context(), options, local)
		if err != nil {
			t.Fatal(err)
		}
		checkReport(t, options, report)
	}
	sumFiles, err := filepath.Glob(filepath.Join(local.CacheDirectory, "*-build-*", "*-sums-pages", "*"))
	if err != nil || len(sumFiles) == 0 {
		t.Errorf("the cache has no sums of the node binary: %v", err)
	}
}
