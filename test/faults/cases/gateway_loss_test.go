package cases

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// replayJournal sends the till's journal from firstDate on with storesum import.
func (s *store) replayJournal(firstDate string, flags ...string) {
	f := s.fixture
	f.t.Helper()
	var content bytes.Buffer
	f.requireNoError(simulate.WriteJSONLines(&content,
		slices.DeleteFunc(slices.Clone(s.journal), func(transaction simulate.Transaction) bool {
			return transaction.Time.Format(time.DateOnly) < firstDate
		})))
	path := filepath.Join(f.t.TempDir(), "journal.jsonl")
	f.requireNoError(os.WriteFile(path, content.Bytes(), 0o600))
	f.runCommand(append([]string{"import", "--bundle", s.BundleDirectory, "--gateway", s.HTTPAddress, path}, flags...)...)
}

// requireNoOvercount requires central totals that are at least previous and at most the oracle's.
func (s *store) requireNoOvercount(previous client.Totals) {
	s.fixture.t.Helper()
	actual, limit := s.acked.Released, s.oracle.SumTotals()
	if actual.SalesCents < previous.SalesCents || actual.RefundCents < previous.RefundCents ||
		actual.SalesCents > limit.SalesCents || actual.RefundCents > limit.RefundCents {
		s.fixture.t.Fatalf("store %s has released %+v, expected from %+v to %+v", s.ID, actual, previous, limit)
	}
	s.fixture.requireAckedState()
}

func (f *fixture) listGaps() []client.Gap {
	f.t.Helper()
	return f.waitForAnswer(f.Aggregators[0], buildQuery()).Coverage.Gaps
}

// replayGaps requires coverage.gaps to list days, replays the whole journal, and requires exact totals.
func (s *store) replayGaps() {
	f := s.fixture
	f.t.Helper()
	if len(f.listGaps()) == 0 {
		f.t.Fatalf("store %s has lost sales, but coverage.gaps is empty", s.ID)
	}
	s.replayJournal(formatDate(0))
	f.requireOracleTotalsWithoutGaps()
}

// requireOracleTotalsWithoutGaps ends the current day, and sends each day's control totals.
func (f *fixture) requireOracleTotalsWithoutGaps() {
	f.t.Helper()
	f.requireOracleTotals()
	for _, s := range f.stores {
		dayCount := int(s.now.Sub(startTime)/oneDay) + 1
		s.advanceClock(getTime(dayCount, 0).Sub(s.now))
		for dayOffset := range dayCount {
			s.closeDay(dayOffset)
		}
	}
	f.requireOracleTotals()
	if len(f.listGaps()) > 0 {
		f.t.Fatalf("coverage.gaps is %+v after the replay and its control totals", f.listGaps())
	}
	for _, s := range f.stores {
		s.waitForStatus("without an ended day that is unverified", func(status gatewayStatus) bool {
			return len(status.Unverified) == 0 || status.Unverified[0].From >= s.now.Format(time.DateOnly)
		})
	}
}

// loseUnsentSales sells for three days, of which the last hours never leave the store.
func (s *store) loseUnsentSales() {
	s.sellDays(2)
	s.recordHours(3)
	s.waitUntilAcked()
	s.Link.Cut()
	s.recordHours(2)
}

func TestGatewayLosesDataAndJournalIsReplayed(t *testing.T) {
	runOnEmptyAndOldDisk(t, fixtureOptions{storeCount: 1}, func(f *fixture, backUp func(*localcluster.Node) string) {
		s := f.stores[0]
		s.sellDays(1)
		backup := backUp(s.Node)
		s.loseUnsentSales()
		central := s.acked.Released

		f.replaceDisk(s.Node, backup)
		s.Link.Restore()
		f.requireNoError(s.Restart(f.ctx))
		s.waitUntilAcked()
		s.requireNoOvercount(central)
		f.sellAndSync(2)
		s.replayGaps()
	})
}

// The restored disk reuses the numbers of versions that the aggregators hold with other content.
func TestRestoredGatewayRecordsOfflinePastCentralVersion(t *testing.T) {
	runOnEmptyAndOldDisk(t, fixtureOptions{storeCount: 1}, func(f *fixture, backUp func(*localcluster.Node) string) {
		s := f.stores[0]
		s.sellDays(1)
		backup := backUp(s.Node)
		s.loseUnsentSales()
		central := s.acked

		f.replaceDisk(s.Node, backup)
		f.requireNoError(s.Restart(f.ctx))
		for s.getTotals().Version <= central.Version+2 {
			s.recordHours(1)
		}
		s.Link.Restore()
		s.waitUntilAcked()
		s.requireNoOvercount(central.Released)
		s.replayGaps()
	})
}

// This is the procedure in docs/operators/recover-store.md. The old gateway is stolen rather than dead, and keeps
// dialing.
func TestReplaceGatewayCommandAndJournalReplay(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	s.BundleDirectory = f.copyDirectory(s.BundleDirectory)
	f.requireNoError(s.Restart(f.ctx))
	s.sellDays(1)
	s.loseUnsentSales()

	output := f.runClusterCommand("replace-gateway", s.ID)
	dates := regexp.MustCompile(`business dates (\S+) to`).FindStringSubmatch(output)
	if dates == nil {
		t.Fatalf("replace-gateway named no dates:\n%s", output)
	}
	s.Link.Restore()
	s.waitForStatus("refused as revoked", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "revoked")
	})
	f.requireAckedState()

	central := s.acked.Released
	s.Gateway = s.startSecondGateway()
	s.waitUntilAcked()
	if s.acked.Released != central || len(f.listGaps()) == 0 {
		t.Fatalf("the new gateway has released %+v with gaps %+v, expected %+v and a gap",
			s.acked.Released, f.listGaps(), central)
	}
	s.replayJournal(dates[1])
	f.requireOracleTotalsWithoutGaps()
	f.sellAndSync(2)
	f.requireOracleTotals()
}

// startSecondGateway starts another process with the store's current bundle and an empty data directory.
func (s *store) startSecondGateway() *localcluster.Gateway {
	f := s.fixture
	f.t.Helper()
	second, err := f.AddGateway(s.ID)
	f.requireNoError(err)
	second.DataDirectory, second.LogPath = second.DataDirectory+"-second", second.LogPath+"-second"
	_, _ = second.SetClock(f.ctx, s.now) // The gateway is not running, so this only sets its --manual-clock.
	f.requireNoError(second.Restart(f.ctx))
	return second
}

func TestTwoGatewaysRunAsOneStore(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	f.sellAndSync(3)
	first, second := s.Gateway, s.startSecondGateway()
	s.Gateway = second
	s.waitUntilAcked()
	central := s.acked.Released

	// The till still sends to the first gateway, which records but must not write centrally.
	s.Gateway = first
	s.recordHours(2)
	s.waitForStatus("fenced", func(status gatewayStatus) bool { return status.IsFenced && !status.Connected })
	s.recordHours(1)
	if recorded := s.getTotals().Recorded; recorded != client.Totals(s.oracle.SumTotals()) {
		t.Fatalf("the fenced gateway recorded %+v, expected %+v", recorded, s.oracle.SumTotals())
	}
	f.requireAckedState()

	second.Kill()
	f.requireNoError(first.Restart(f.ctx))
	s.waitUntilAcked()
	s.requireNoOvercount(central)
	s.replayJournal(formatDate(0))
	f.requireOracleTotalsWithoutGaps()
}

// The isolated replica holds the highest version of the old epoch. It must lose to the restored gateway's state.
func TestVersionOnOnePartitionedReplicaLosesToRestoredGateway(t *testing.T) {
	options := fixtureOptions{storeCount: 1, useProxy: true}
	runOnEmptyAndOldDisk(t, options, func(f *fixture, backUp func(*localcluster.Node) string) {
		s, isolated := f.stores[0], f.Aggregators[2]
		f.sellAndSync(3)
		backup := backUp(s.Node)
		s.waitUntilAcked()
		f.sellAndSync(1)
		f.requireAckedState()

		var forkReportCount atomic.Int64
		ackedVersion := s.acked.Version
		f.proxy.SetFilter(func(sourceID, targetID string, message proto.Message) bool {
			peerMessage, _ := message.(*wire.PeerMessage)
			if sourceID == isolated.ID && slices.ContainsFunc(peerMessage.GetStatus().GetEntries(),
				func(e *wire.Entry) bool { return e.Version > ackedVersion }) {
				forkReportCount.Add(1)
				return false
			}
			return !carriesDelta(message) && (sourceID != s.ID || targetID == isolated.ID)
		})
		s.recordHours(2)
		f.waitForCount("reports of the fork", &forkReportCount, 1)
		f.replaceDisk(s.Node, backup)
		f.proxy.SetFilter(buildPartitionFilter(isolated.ID))

		f.requireNoError(s.Restart(f.ctx))
		s.waitUntilAcked()
		f.sellAndSync(1)
		f.proxy.SetFilter(nil)
		f.requireAckedState()
		s.replayGaps()
	})
}

// The clone releases nothing, so the central version and digest are those of the original's disk.
func TestCloneThatStopsBeforeItsFirstReleaseLeavesAGap(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	f.sellAndSync(2)
	s.Kill()
	original := filepath.Join(t.TempDir(), "original")
	f.requireNoError(os.CopyFS(original, os.DirFS(s.DataDirectory)))
	f.requireNoError(s.Restart(f.ctx))
	s.waitUntilAcked()
	s.sendTransactions(s.generateHour())

	f.replaceDisk(s.Node, original)
	f.requireNoError(s.Restart(f.ctx))
	s.waitUntilAcked()
	gaps := f.listGaps()
	if !strings.Contains(fmt.Sprint(gaps), "gateway_replaced") {
		t.Fatalf("the gaps are %+v", gaps)
	}
}
