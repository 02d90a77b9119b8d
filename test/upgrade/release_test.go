package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// release holds the path of a released storesum.
type release struct {
	binary string
	// clientBinary is testdata/oldclient, built with the release's Go client. It is empty unless the release's programs
	// run beside current aggregators.
	clientBinary string
	// isFirst means that it has no store groups, attributes, day close, named tokens or backups.
	isFirst bool
	// hasNegativeLimits means that its bounds allow for coupons, as the current ones do.
	hasNegativeLimits bool
}

func buildRelease(t *testing.T, commit string) release {
	if commit != clustertest.PreviousCommit {
		return release{
			binary:  filepath.Join(clustertest.BuildRelease(t, commit), "storesum"),
			isFirst: commit == clustertest.FirstCommit, hasNegativeLimits: commit == clustertest.FifthCommit,
		}
	}
	directory := clustertest.BuildRelease(t, commit, "testdata/oldclient")
	return release{
		binary: filepath.Join(directory, "storesum"), clientBinary: filepath.Join(directory, "oldclient"),
		hasNegativeLimits: true,
	}
}

func (r release) isSupported() bool { return r.clientBinary != "" }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
