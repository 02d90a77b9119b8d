package cases

import (
	"strings"
	"testing"
	"time"
)

// removeSecondStore deletes the second store from the chain file once its newest version is acked.
func (f *fixture) removeSecondStore() {
	f.stores[1].waitUntilAcked()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
}

func (f *fixture) requirePurgeRefusal(expected string, arguments ...string) {
	f.t.Helper()
	command := []string{"cluster", "purge-store", "--chain-dir", f.BundleDirectory}
	output, err := f.tryCommand(append(command, arguments...)...)
	if err == nil || !strings.Contains(output, expected) {
		f.t.Fatalf("purge-store %v gave error %v and output %q, expected %q", arguments, err, output, expected)
	}
}

func TestPurgeKeepsUnreleasedSales(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	removed := f.stores[1]
	removed.sendTransactions(removed.generateHour())
	f.removeSecondStore()
	f.requirePurgeRefusal("sales", removed.ID)
	removed.settle()
	f.requirePurgeRefusal("has sales", removed.ID, "--confirm-no-sales")
}

func TestPurgeOfAWithholdingStoreCannotBeConfirmed(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	removed := f.stores[1]
	removed.sendTransactions(removed.generateHour()[:1])
	removed.advanceClock(2 * time.Hour)
	f.removeSecondStore()
	f.requirePurgeRefusal("has sales", removed.ID, "--confirm-no-sales")
}

func TestPurgeOfAnIdleGatewayNeedsConfirmation(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	removed := f.stores[1]
	removed.advanceClock(oneDay + 2*time.Hour)
	f.removeSecondStore()
	removed.Kill()
	f.requirePurgeRefusal("--confirm-no-sales", removed.ID)
	f.runClusterCommand("purge-store", removed.ID, "--confirm-no-sales")
}
