package cases

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const openingHour, closingHour = 8, 20

func getTime(dayOffset, hour int) time.Time {
	return startTime.AddDate(0, 0, dayOffset).Add(time.Duration(hour) * time.Hour)
}

// sellUntil generates the sales of the opening hours up to end, and returns them. It does not call the gateway.
func (s *store) sellUntil(end time.Time) (transactions []simulate.Transaction) {
	for ; s.now.Before(end); s.now = s.now.Add(time.Hour) {
		if hour := s.now.Hour(); openingHour <= hour && hour < closingHour {
			transactions = append(transactions, s.generateHour()...)
		}
	}
	return transactions
}

// tradeUntil sends each hour's sales, and closes the hour.
func (s *store) tradeUntil(end time.Time) {
	for s.now.Before(end) {
		if transactions := s.sellUntil(s.now.Add(time.Hour)); len(transactions) > 0 {
			s.sendTransactions(transactions)
		}
		s.advanceClock(0)
	}
}

// restartAtTillTime starts the gateway, which is not running, at the time that the tills have reached.
func (s *store) restartAtTillTime() {
	_, _ = s.SetClock(s.fixture.ctx, s.now) // The call fails, and only sets --manual-clock.
	s.fixture.requireNoError(s.Restart(s.fixture.ctx))
}

// closeDay sends the oracle's control totals.
func (s *store) closeDay(dayOffset int) {
	s.fixture.t.Helper()
	totals := s.oracle.GetTillTotals(formatDate(dayOffset))
	_, err := s.Client.CloseDay(s.fixture.ctx, formatDate(dayOffset),
		&client.ControlTotals{SalesCents: totals.SalesCents, RefundCents: totals.RefundCents, Footfall: totals.Footfall})
	s.fixture.requireNoError(err)
}

// requireDay compares the store's status of one day, followed by the reasons of its gaps, with expected on each
// aggregator. The status "exact" also requires the oracle's sales.
func (s *store) requireDay(dayOffset int, expected string) {
	f, date := s.fixture, formatDate(dayOffset)
	f.t.Helper()
	query := buildQuery()
	query.From, query.To, query.Filter.Store = date, date, []string{s.ID}
	for _, aggregator := range f.Aggregators {
		result := f.waitForAnswer(aggregator, query)
		words := []string{result.Status}
		if result.IsExact {
			words[0] = "exact"
		}
		for _, gap := range result.Coverage.Gaps {
			words = append(words, gap.Reason)
		}
		salesCents, expectedCents := result.getTotals(s.ID).SalesCents, s.oracle.GetTillTotals(date).SalesCents
		if actual := strings.Join(words, " "); actual != expected || result.IsExact && salesCents != expectedCents {
			f.t.Fatalf("%s answers day %d as %q with %d of %d cents, expected %q; coverage is %+v",
				aggregator.ID, dayOffset, actual, salesCents, expectedCents, expected, result.Coverage)
		}
	}
}

func (s *store) requireAckedDay(dayOffset int, expected string) {
	s.fixture.t.Helper()
	s.waitUntilAcked()
	s.requireDay(dayOffset, expected)
}

// startTradingStore returns the only store of a chain, after it has traded until end. Its first day is verified if
// that has closed by then.
func startTradingStore(t *testing.T, end time.Time) (*fixture, *store) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	f.stores[0].tradeUntil(end)
	if !end.Before(getTime(1, 7)) {
		f.stores[0].closeDay(0)
	}
	f.stores[0].waitUntilAcked()
	return f, f.stores[0]
}

func TestTillOutageOverMidnightIsAGapUntilItsSalesArrive(t *testing.T) {
	_, s := startTradingStore(t, getTime(1, 9))
	queued := s.sellUntil(getTime(2, 21))
	s.tradeUntil(getTime(3, 7))
	s.requireAckedDay(0, "exact")
	s.requireDay(1, "partial no_transactions")
	s.requireDay(2, "partial no_transactions")
	s.sendTransactions(queued)
	s.tradeUntil(getTime(3, 8))
	s.settle()
	s.requireDay(1, "exact")
	s.requireDay(2, "exact")
}

func TestRestartFromACopyThatLooksCurrentIsAGap(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 9))
	s.Link.Cut()
	f.requireNoError(s.Stop()) // After a kill, the copy would not look current.
	backup := f.backUpDisk(s.Node)
	s.tradeUntil(getTime(1, 19))
	f.replaceDisk(s.Node, backup)
	s.Link.Restore()
	f.requireNoError(s.Restart(f.ctx))
	s.tradeUntil(getTime(2, 7))
	s.requireAckedDay(1, "partial no_transactions")

	journal := s.journal
	s.journal = slices.DeleteFunc(slices.Clone(journal), func(transaction simulate.Transaction) bool {
		return transaction.Time.After(getTime(1, 12))
	})
	s.replayJournal(formatDate(1))
	s.requireAckedDay(1, "partial no_transactions")
	s.journal = journal
	s.replayJournal(formatDate(1), "--trust-files")
	s.settle()
	s.requireDay(1, "exact")
}

func TestRestoredDayIsAGapUntilControlTotalsAgree(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 10))
	replayed := slices.Clone(s.journal)
	s.Link.Cut()
	s.tradeUntil(getTime(1, 22))
	f.replaceDisk(s.Node, "")
	s.Link.Restore()
	f.requireNoError(s.Restart(f.ctx))
	s.waitUntilAcked()
	s.sendTransactions(replayed)
	_, err := s.Settle(f.ctx)
	f.requireNoError(err)
	s.tradeUntil(getTime(2, 7))
	s.requireAckedDay(1, "partial gateway_replaced no_transactions")
	s.sendTransactions(s.journal)
	s.settle()
	s.requireDay(1, "partial gateway_replaced")
	s.closeDay(1)
	s.requireAckedDay(1, "exact")
}

func TestDayStaysOpenForTheLateWindowAfterADowntime(t *testing.T) {
	_, s := startTradingStore(t, getTime(0, 12))
	s.Kill()
	queued := s.sellUntil(getTime(1, 8))
	s.restartAtTillTime()
	s.requireAckedDay(0, "partial")
	s.sendTransactions(queued)
	s.tradeUntil(getTime(1, 13))
	s.requireAckedDay(0, "partial")
	s.tradeUntil(getTime(1, 15))
	s.requireAckedDay(0, "complete")
	s.closeDay(0)
	s.requireAckedDay(0, "exact")
}

func TestDowntimeIsExactOnlyOnEvidence(t *testing.T) {
	for tillsRetry, expected := range map[bool]string{false: "complete", true: "exact"} {
		t.Run(fmt.Sprint("tills_retry=", tillsRetry), func(t *testing.T) {
			s := startFixture(t, fixtureOptions{storeCount: 1, tillsRetry: tillsRetry}).stores[0]
			s.tradeUntil(getTime(1, 12))
			s.Kill()
			queued := s.sellUntil(getTime(1, 13))
			s.restartAtTillTime()
			s.sendTransactions(queued)
			s.tradeUntil(getTime(2, 7))
			s.requireAckedDay(0, "complete")
			s.requireDay(1, expected)
			s.closeDay(1)
			s.requireAckedDay(1, "exact")
		})
	}
}

func TestRejectedSalesAreAGapOnTheirDayOfArrival(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 8))
	sendForRejections := func(transactions []client.Transaction) {
		report, err := s.Client.SendTransactions(f.ctx, transactions)
		if err != nil || len(report.Rejected) != len(transactions) {
			t.Fatalf("got report %+v and error %v, expected only rejections", report, err)
		}
	}
	sendForRejections([]client.Transaction{{ID: "void", Type: client.TypeVoid, OriginalID: "unknown", Time: s.now}})
	s.tradeUntil(getTime(1, 12))
	secondTill := s.generateHour()
	var misdated []client.Transaction
	for _, transaction := range secondTill {
		transaction.Time = time.Date(2000, 1, 1, 12, 0, 0, 0, time.UTC)
		misdated = append(misdated, transaction.Transaction)
	}
	sendForRejections(misdated[:salesPerHour])
	s.tradeUntil(getTime(1, 14))
	s.requireAckedDay(0, "complete")
	s.closeDay(0)
	s.requireAckedDay(0, "exact")
	sendForRejections(misdated[salesPerHour:]) // These returns would revise day 0.
	s.tradeUntil(getTime(2, 7))
	s.requireAckedDay(0, "partial rejected_transactions")
	s.requireDay(1, "partial rejected_transactions")
	s.sendTransactions(secondTill)
	s.settle()
	s.requireDay(0, "exact")
	s.requireDay(1, "exact")
}

func TestDayThatAFastClockClosedStaysAGapAfterRealTimePasses(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 3, hasManualAggregatorClock: true})
	fast := f.stores[0]
	advanceChain := func(stores []*store, end time.Time) {
		f.requireNoError(f.SetAggregatorClock(f.ctx, end))
		for _, s := range stores {
			s.tradeUntil(end)
			s.waitUntilAcked()
		}
	}
	advanceChain(f.stores, getTime(1, 11))
	fast.sellUntil(getTime(2, 11))
	fast.advanceClock(0)
	fast.waitUntilAcked()
	fast.Link.Cut()
	advanceChain(f.stores[1:], getTime(2, 11))
	fast.requireDay(1, "partial no_transactions")
	f.stores[1].requireDay(1, "exact")
}

func TestSilentDaysAreGapsUntilAWeeklyClosureExplainsThem(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 10))
	s.advanceClock(7*oneDay - 10*time.Hour)
	for dayOffset := 1; dayOffset <= 6; dayOffset++ {
		s.requireAckedDay(dayOffset, "partial no_transactions")
	}
	for dayOffset := 7; dayOffset < 29; dayOffset++ {
		if dayOffset%7 != 6 {
			s.sendTransactions(s.sellUntil(getTime(dayOffset, 10)))
		}
		s.now = getTime(dayOffset+1, 0)
		s.advanceClock(0)
	}
	for _, dayOffset := range []int{13, 20, 27} {
		s.requireAckedDay(dayOffset, "partial no_transactions")
	}
	f.Chain.Closures = []chainfile.FileClosure{{Weekdays: []string{getTime(6, 0).Weekday().String()}}}
	f.applyChain()
	s.requireDay(6, "exact")
	s.waitForStatus("on the new catalog", func(status gatewayStatus) bool {
		s.advanceClock(0)
		return len(status.Gaps) == 1
	})
	s.requireAckedDay(27, "exact")
	s.requireDay(5, "partial no_transactions")
}

func TestClearedGapIsCompleteListedAndNeverExact(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 14))
	s.sellUntil(getTime(1, 0))
	s.advanceClock(0)
	s.closeDay(0)
	s.requireAckedDay(0, "partial control_total_mismatch")
	f.runClusterCommand("clear-gaps", s.ID, "--from", formatDate(0))
	s.tradeUntil(getTime(2, 7))
	s.requireAckedDay(0, "complete cleared")
	s.requireDay(1, "exact")

	f.replaceDisk(s.Node, "")
	f.requireNoError(s.Restart(f.ctx))
	s.requireAckedDay(0, "complete cleared")
}

// The first day is not exact if the totals of the second show missing returns, which can be of its sales.
func TestRestoredStoreIsPartialUntilItsGatewayReconnects(t *testing.T) {
	for expected, hasReturns := range map[string]bool{"exact": false, "complete": true} {
		t.Run(expected, func(t *testing.T) {
			f, s := startTradingStore(t, getTime(2, 7))
			backups := newBackupDirectory(f)
			backups.createBackup()
			s.now = getTime(1, 12)
			if !hasReturns {
				s.returnable = nil
			}
			s.generateHour() // A second till's sales, which only the control totals show.
			s.now = getTime(2, 7)
			s.closeDay(1)
			s.requireAckedDay(1, "partial control_total_mismatch")
			s.Link.Cut()
			backups.restoreAggregators(f.Aggregators...)
			backups.acceptLoss(-1, s)
			s.requireDay(0, "partial restored_backup")
			s.requireDay(1, "partial restored_backup")
			restoredVersion := s.acked.Version
			s.Link.Restore()
			s.waitForStatus("reconnected", func(status gatewayStatus) bool { return status.AckedVersion > restoredVersion })
			s.requireDay(0, expected)
			s.requireDay(1, "partial control_total_mismatch")
		})
	}
}

func TestRemoteCallerGetsThreeControlTotalsADay(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 1))
	requireStatus := func(salesCents int, expected int) {
		t.Helper()
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost,
			fmt.Sprintf("http://%s/v1/days/%s/close", s.HTTPAddress, formatDate(0)),
			strings.NewReader(fmt.Sprintf(`{"sales_cents":%d}`, salesCents)))
		f.requireNoError(err)
		request.Header.Set("Authorization", "Bearer "+s.POSToken)
		request.Header.Set("X-Forwarded-For", "192.0.2.1")
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		f.requireNoError(err)
		f.requireNoError(response.Body.Close())
		if response.StatusCode != expected {
			t.Fatalf("sales_cents=%d got status %d, expected %d", salesCents, response.StatusCode, expected)
		}
	}
	for _, salesCents := range []int{1, 2, 3, 3} { // A repeat is no change.
		requireStatus(salesCents, http.StatusOK)
		f.requireNoError(s.Restart(f.ctx))
	}
	requireStatus(4, http.StatusConflict)
	f.requireNoError(s.Client.Call(f.ctx, http.MethodDelete,
		fmt.Sprintf("/v1/gaps?from=%s&to=%[1]s", formatDate(0)), nil, nil))
	requireStatus(4, http.StatusConflict)
	s.closeDay(0) // A local caller has no limit.
	s.tradeUntil(getTime(2, 0))
	requireStatus(4, http.StatusOK)
}
