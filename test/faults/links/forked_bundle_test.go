package links

import (
	"context"
	"net"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/storesum/storesum/internal/chain/catalogfile"
)

func TestGatewayDialsTheAddressesOfAForkedBundle(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		lost, restored := f.compileCategories(categoryCount), f.compileCategories(categoryCount)
		for index := range lost.Aggregators {
			lost.Aggregators[index].SyncAddress = formatAddress(aggregatorCount + index)
		}
		lostSnapshot := f.signCatalog(lost)
		restored.Stores[0].Name = "restored"
		f.installCatalog(0, restored)
		installed := f.nodes[0].GetRegister().GetStatus().Snapshot
		f.requireNoError(catalogfile.SaveSnapshot(filepath.Join(f.directory, "stores/S1"), installed.ForStore(0)))

		f.startGatewayWithSnapshot(lostSnapshot, func(ctx context.Context, address string) (net.Conn, error) {
			if f.listeners[address] == nil {
				return nil, syscall.ECONNREFUSED
			}
			return f.dialDirectly(ctx, address)
		})
		f.waitUntil("the gateway has handed its fork back", func() bool {
			return len(f.nodes[0].GetRegister().GetStatus().Forks) > 0
		})
	})
}
