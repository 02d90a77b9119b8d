//go:build linux

package feed_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/operator/inspect"
)

// The catalog of a second chain stands for one in which every aggregator has been replaced.
func TestRunningFeedFollowsTheAggregatorsOfItsDirectory(t *testing.T) {
	t.Parallel()
	first, second := startFixture(t), startFixture(t)
	reader := &inspect.ChangeReader{
		Access: &inspect.Access{Directory: first.BundleDirectory, TokenFileName: bundle.AnalystTokenFile},
	}
	defer reader.Close()
	readChanges := func() error {
		_, err := reader.ReadChanges(t.Context(), "")
		return err
	}
	first.waitUntil(readChanges)
	for _, aggregator := range first.Aggregators {
		aggregator.Kill()
	}
	for _, name := range []string{bundle.AnalystTokenFile, bundle.AuthorityFile, catalogfile.FileName} {
		source, target := filepath.Join(second.BundleDirectory, name), filepath.Join(first.BundleDirectory, name)
		first.requireNoError(os.Rename(source, target))
	}
	second.waitUntil(readChanges)
}
