package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// release holds the paths of a released storesum, and of testdata/oldclient built with its Go client.
type release struct {
	binary, clientBinary string
	// isFirst means that it has no store groups, attributes, day close, named tokens or backups, and that
	// current aggregators refuse its Go client.
	isFirst bool
	// hasNegativeLimits means that its bounds allow for coupons, as the current ones do.
	hasNegativeLimits bool
	// lacksLocalTokens means that its settle does not look for a gateway's own admin token.
	lacksLocalTokens bool
}

func buildRelease(t *testing.T, commit string) release {
	if commit == clustertest.FirstCommit {
		binary := filepath.Join(clustertest.BuildRelease(t, commit), "storesum")
		return release{binary: binary, isFirst: true, lacksLocalTokens: true}
	}
	directory := clustertest.BuildRelease(t, commit, "testdata/oldclient")
	return release{
		binary: filepath.Join(directory, "storesum"), clientBinary: filepath.Join(directory, "oldclient"),
		hasNegativeLimits: commit == clustertest.PreviousCommit,
		lacksLocalTokens:  commit == clustertest.SecondCommit || commit == clustertest.ThirdCommit,
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
