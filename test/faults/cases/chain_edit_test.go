package cases

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

func TestFutureOpenedDateUnlocksNoTimeZone(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 12))
	f.Chain.Stores[0].Opened = "2100-01-01"
	f.applyChain()
	f.Chain.Stores[0].TimeZone = "America/Chicago"
	f.writeChainFile()
	f.requireCommandFailure("has recorded sales since "+formatDate(0),
		"cluster", "apply", "--chain", f.ChainPath, "--chain-dir", f.BundleDirectory)
}

func TestVerifyNamesTheStoresOfAnOmittedReplicaGroup(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 4, aggregatorCount: 6})
	catalog, err := catalogfile.Read(filepath.Join(f.BundleDirectory, catalogfile.FileName))
	f.requireNoError(err)
	var addresses []string
	for _, aggregator := range f.Aggregators {
		if slices.Contains(catalog.Placement.Shards[0].Replicas, aggregator.ID) {
			addresses = append(addresses, aggregator.HTTPAddress)
		}
	}
	f.requireCommandFailure("no aggregator that answered holds this store",
		"verify", "--chain-dir", f.BundleDirectory, "--aggregator", strings.Join(addresses, ","), "--wait", "2s")
}

// The promise of one restored replica reaches the others, whose gateway has no reason to send anything.
func TestConnectedGatewayEndsARestoreOfAnotherReplicaAtOnce(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	backups, s, restored := newBackupDirectory(f), f.stores[0], f.Aggregators[0]
	f.sellAndSync(3)
	backups.createBackup()
	restored.Kill()
	f.sellAndSync(1)
	backups.restoreAggregators(restored)
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	f.requireNoError(localcluster.WaitUntil(ctx, func() error {
		if s.getTotals().Version == s.acked.Version {
			return errors.New("the gateway has not claimed a new epoch")
		}
		return nil
	}))
	s.waitUntilAcked()
	f.requireAckedState()
}

// loseRevocation revokes the shared token, stops the gateway, and starts the aggregators on empty disks. Their bundles
// are lost too, and are installed again from copies that precede the revocation.
func loseRevocation(t *testing.T) (*fixture, *store) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	f.startOnEmptyDisksWithOldBundles(func() {
		f.runClusterCommand("revoke-token", "shared")
		s.waitForStatus("on revision 2", func(status gatewayStatus) bool { return status.ChainRevision == 2 })
		s.Kill()
	})
	return f, s
}

func (f *fixture) requireSharedTokenRevoked() {
	for _, aggregator := range f.Aggregators {
		f.requireRefusal(f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodGet, "/v1/catalog", nil, nil),
			http.StatusUnauthorized, client.CodeUnauthorized)
	}
}

func TestRevocationsSurviveTheLossOfAllDisks(t *testing.T) {
	f, s := loseRevocation(t)
	f.requireNoError(s.Restart(f.ctx))
	s.waitForStatus("connected", func(status gatewayStatus) bool { return status.Connected })
	f.requireSharedTokenRevoked()
}

// This is a limit: the aggregators' inputs equal those of a new chain's first start, which must accept the token.
func TestRevocationLapsesWhileNoHolderIsReachable(t *testing.T) {
	f, _ := loseRevocation(t)
	f.requireNoError(f.callEndpoint(f.Aggregators[0].Node, f.AnalystToken, http.MethodGet, "/v1/catalog", nil, nil))
	f.runClusterCommand("list-tokens") // The output directory is a holder too.
	f.requireSharedTokenRevoked()
}
