package cases

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// sendLateSales uploads three sales of a day that has closed, which are too few to release.
func (s *store) sendLateSales(dayOffset int) {
	now := s.now
	s.now, s.returnable = getTime(dayOffset, 12), nil
	s.sendTransactions(s.generateHour()[:3])
	s.now = now
	s.advanceClock(2 * time.Hour)
	s.waitUntilAcked()
}

func TestClosedStoreWithLateSalesIsUnfinished(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	f.Chain.Stores[0].Closed = formatDate(0)
	f.applyChain()
	s.sendLateSales(0)
	s.Kill()
	f.requireChainStatus(2, "partial")
	f.waitForStatusOutput(formatDate(0) + " to " + formatDate(0) + " unfinished")
}

func TestReplayDatesIncludeLateSales(t *testing.T) {
	f, s := startTradingStore(t, getTime(2, 10))
	s.sendLateSales(0)
	s.Kill()
	if output := f.runClusterCommand("replace-gateway", s.ID); !strings.Contains(output, "dates "+formatDate(-61)+" to") {
		t.Errorf("the replay does not start two windows before %s: %s", formatDate(-1), output)
	}
}

func TestDeletedStoreThatHasSyncedIsBehind(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	trading, offline := f.stores[0], f.stores[1]
	offline.advanceClock(time.Hour)
	offline.waitUntilAcked()
	offline.Link.Cut()
	offline.tradeUntil(getTime(1, 7))
	trading.tradeUntil(getTime(1, 7))
	trading.waitUntilAcked()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
	f.requireChainStatus(0, "partial")
}

func TestAnonymousSalesAfterTheClosedDateKeepTheirDayOpen(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	s.returnable = nil
	sales := s.sellUntil(getTime(1, 12))
	for index := range sales {
		sales[index].Shopper = ""
	}
	s.sendTransactions(slices.DeleteFunc(sales, func(sale simulate.Transaction) bool { return sale.OriginalID != "" }))
	s.advanceClock(13 * time.Hour)
	s.waitUntilAcked()
	s.Kill()
	f.Chain.Stores[0].Closed = formatDate(0)
	f.applyChain()
	f.requireChainStatus(1, "partial")
}

func TestReplacementAggregatorCannotTakeTheAddressOfARunningOne(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	departingID := f.Aggregators[1].ID
	f.Chain.Aggregators[1].ID = "agg-new"
	f.writeChainFile()
	f.requireCommandFailure("has the address", "cluster", "replace-aggregator", departingID, "agg-new",
		"--chain", f.ChainPath, "--chain-dir", f.BundleDirectory)
}
