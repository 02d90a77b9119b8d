package bundle

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/gofrs/flock"
)

func TestRenewalLeavesTheFilesToAnotherProcessThatWritesThem(t *testing.T) {
	output := createChain(t)
	aggregator := mustLoad(t, output, "aggregators/agg-1")
	gateway, relay := mustLoad(t, output, "stores/S1"), mustLoad(t, output, "stores/S1")
	lock := flock.New(filepath.Join(gateway.directory, AuthorityFile))
	requireNoError(t, lock.Lock())
	expectError(t, renewAt(t, relay, aggregator, time.Now()), "another process is renewing")
	requireNoError(t, lock.Close())

	for _, store := range []*Bundle{relay, gateway, relay} {
		requireNoError(t, renewAt(t, store, aggregator, time.Now()))
		if !gateway.certificate.getCurrent().Leaf.Equal(relay.certificate.getCurrent().Leaf) {
			t.Error("the gateway and the relay have different certificates, expected the last renewed one")
		}
	}
}
