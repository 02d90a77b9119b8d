package cases

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

// Any later command, and any node that starts with a new bundle, would spread the catalog that init writes.
func TestInitThatWouldCutOffANodeNeedsConfirmation(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildPreviousBinary(t)})
	f.Chain.Closures = []chain.FileClosure{{Weekdays: []string{"sunday"}}}
	f.writeChainFile()
	arguments := []string{"init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory}
	f.requireCommandFailure("would cut off aggregator "+f.Aggregators[0].ID, arguments...)
	f.runCommand(append(arguments, "--confirm-cutoff")...)
}

func TestInitRaisesTheFormatOfAChainThatDoesNotRun(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1})
	f.Chain.Closures = []chain.FileClosure{{Weekdays: []string{"sunday"}}}
	f.writeChainFile()
	f.runCommand("init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
}
