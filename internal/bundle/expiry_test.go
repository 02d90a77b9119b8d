package bundle

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/pki"
)

// The store has been offline for too long to renew, and its tills verify the gateway's certificate.
func TestTillReachesAGatewayWhoseCertificateHasExpired(t *testing.T) {
	if knownbug.ExpectFailure(t, `certificate has expired`) {
		return
	}
	path := createChain(t)
	directory, err := OpenDirectory(path)
	requireNoError(t, err)
	defer directory.Close()
	requireNoError(t, directory.ReissueBundles([]pki.Node{{ID: "S1"}}, time.Now().Add(-pki.BundleValidity-pki.OneDay)))
	store := mustLoad(t, path, "stores/S1")
	requireNoError(t, connectHTTPS(t, store, store.roots, "localhost"))
}
