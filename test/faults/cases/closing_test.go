package cases

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// waitForStatusOutput waits until the output of storesum status, whatever its exit status, has each of substrings.
func (f *fixture) waitForStatusOutput(substrings ...string) (hasSucceeded bool) {
	f.t.Helper()
	f.waitUntil(func() error {
		output, err := f.tryCommand("status", "--chain-dir", f.BundleDirectory)
		hasSucceeded = err == nil
		if slices.ContainsFunc(substrings, func(text string) bool { return !strings.Contains(output, text) }) {
			return fmt.Errorf("expected each of %q in:\n%s", substrings, output)
		}
		return nil
	})
	return hasSucceeded
}

// waitForMetric waits until each running aggregator serves line.
func (f *fixture) waitForMetric(line string) {
	f.t.Helper()
	for _, aggregator := range f.Aggregators {
		f.waitUntil(func() error {
			var metrics []byte
			err := f.callEndpoint(aggregator.Node, "", http.MethodGet, "/metrics", nil, &metrics)
			if aggregator.GetPID() != 0 && !strings.Contains(string(metrics), "\n"+line+"\n") {
				return fmt.Errorf("the metrics of %s lack %q: %w", aggregator.ID, line, err)
			}
			return nil
		})
	}
}

// requireChainStatus compares the whole chain's status from day 0 to lastDayOffset, or "exact", with expected.
func (f *fixture) requireChainStatus(lastDayOffset int, expected string) {
	f.t.Helper()
	for _, aggregator := range f.Aggregators {
		result := f.waitForAnswer(aggregator, client.Query{From: formatDate(0), To: formatDate(lastDayOffset)})
		if actual := map[bool]string{true: "exact", false: result.Status}[result.IsExact]; actual != expected {
			f.t.Fatalf("%s answers days 0 to %d with %+v, expected %s", aggregator.ID, lastDayOffset, result, expected)
		}
	}
}

// startWithDeadStore returns a chain on day 3, in which one gateway was killed at deathTime.
func startWithDeadStore(t *testing.T, deathTime time.Time) (f *fixture, trading, dead *store) {
	f = startFixture(t, fixtureOptions{hasManualAggregatorClock: true, tillsRetry: true})
	f.requireNoError(f.SetAggregatorClock(f.ctx, getTime(3, 7)))
	trading, dead = f.stores[0], f.stores[1]
	trading.tradeUntil(getTime(3, 7))
	dead.tradeUntil(deathTime)
	trading.closeDay(0)
	dead.closeDay(0)
	trading.settle()
	dead.waitUntilAcked()
	dead.Kill()
	return f, trading, dead
}

func TestStoreUnpluggedOnItsLastDayIsFinishedFromTheCentre(t *testing.T) {
	f, _, closing := startWithDeadStore(t, getTime(1, 21))
	f.Chain.Stores[1].Closed = formatDate(1)
	f.applyChain()
	f.requireChainStatus(2, "partial")
	f.waitForStatusOutput(formatDate(1)+" to "+formatDate(1)+" unfinished", "problems: unfinished (1)")
	f.waitForMetric("storesum_stores_unfinished 1")

	f.runClusterCommand("clear-gaps", closing.ID, "--from", formatDate(0), "--to", formatDate(2))
	requireFinished := func() {
		t.Helper()
		f.requireChainStatus(2, "complete")
		closing.requireDay(1, "complete cleared")
		closing.requireDay(2, "exact")
		f.requireStores(f.waitForAnswer(f.Aggregators[0], buildQuery()), closing)
		f.waitForStatusOutput("problems: none")
		f.waitForMetric("storesum_stores_unfinished 0")
	}
	requireFinished()

	// The decision outlasts the store's removal from the chain file, and a restart.
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Restart(f.ctx))
	}
	requireFinished()

	// A gateway that returns after all replaces the decision with its sales.
	closing.now = getTime(2, 7)
	closing.restartAtTillTime()
	closing.settle()
	closing.requireDay(1, "exact")
}

func TestDeadStoresDaysAreClearedAndLeftOutOfComparisons(t *testing.T) {
	f, trading, dead := startWithDeadStore(t, getTime(1, 12))
	f.waitForStatusOutput("disconnected (1)")

	output := f.runClusterCommand("clear-gaps", dead.ID, "--from", formatDate(2))
	if !strings.Contains(output, "still behind: it has not released "+formatDate(1)) {
		t.Errorf("clearing only a later day printed %q", output)
	}
	dead.requireDay(0, "exact")
	dead.requireDay(2, "partial")
	f.runClusterCommand("clear-gaps", dead.ID, "--from", formatDate(1))
	dead.requireDay(0, "complete") // The gateway may have held refunds of it.
	dead.requireDaySales(0)
	dead.requireDay(1, "complete cleared")
	dead.requireDay(2, "complete cleared")
	dead.requireDay(3, "partial")

	analyst := client.NewAnalyst(f.ListHTTPAddresses(), f.AnalystToken)
	defer analyst.Close()
	result, err := analyst.Query(f.ctx, &client.Query{
		From: formatDate(1), To: formatDate(1), CompareDays: 1, Columns: []string{"sales_cents_previous"},
	})
	f.requireNoError(err)
	actual, expected := result.GetTotal("sales_cents_previous"), trading.oracle.GetTillTotals(formatDate(0)).SalesCents
	if actual != expected {
		t.Errorf("the comparison's earlier side is %d cents, expected only the %d of %s", actual, expected, trading.ID)
	}
}

func TestNothingIsExpectedAfterAClosedDateThatWasAppliedLate(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 0))
	s.closeDay(0)
	for s.now.Before(getTime(2, 3)) {
		s.advanceClock(oneDay / 24)
	}
	s.requireAckedDay(1, "partial no_transactions")
	f.waitForMetric("storesum_stores_with_gaps 1")
	s.Kill()
	f.Chain.Stores[0].Closed = formatDate(0)
	f.applyChain()
	// Only the gateway knows that the open day has no sales.
	s.requireDay(1, "partial")
	f.waitForStatusOutput(formatDate(1) + " to " + formatDate(2) + " unfinished")
	s.restartAtTillTime()
	s.waitForStatus("on the new revision", func(status gatewayStatus) bool { return status.ChainRevision == 2 })
	s.advanceClock(time.Hour)
	s.waitUntilAcked()
	s.Kill()
	f.requireChainStatus(2, "exact")
	f.waitForStatusOutput("problems: none")
	f.waitForMetric("storesum_stores_with_gaps 0")
}

func TestSalesAfterTheClosedDateKeepTheirDayOpen(t *testing.T) {
	f, s := startTradingStore(t, getTime(2, 3))
	s.Kill()
	f.Chain.Stores[0].Closed = formatDate(0)
	f.applyChain()
	s.requireDay(1, "partial")
	f.waitForStatusOutput(formatDate(1) + " to " + formatDate(2) + " unfinished")
}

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
	// A gateway that lacks the closed date also withholds the current day.
	s.waitForStatus("on the new revision", func(status gatewayStatus) bool { return status.ChainRevision == 2 })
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
