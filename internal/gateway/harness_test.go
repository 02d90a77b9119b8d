package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

const oneDay = 24 * time.Hour

var getTestCatalog = sync.OnceValue(func() *chain.Catalog {
	file := simulate.NewChain(simulate.Options{}).BuildFile()
	file.Stores[0].TimeZone = "UTC"
	file.Aggregators = []chainfile.FileAggregator{
		{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"},
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		panic(err)
	}
	catalog.ChainID = "test"
	return catalog.ForStore(0)
})

// testStart is midnight of a Monday.
var testStart = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)

func getTestDay(offset int) cell.Day { return cell.GetDay(testStart) + cell.Day(offset) }

// testStore is a gateway on an in-memory disk, with the reference join as its central tier.
type testStore struct {
	*Gateway
	t       testing.TB
	config  Config
	disk    *memfs.Directory
	central crdt.State
	epoch   uint64
	chain   *simulate.Chain
}

func newTestStore(t testing.TB) *testStore {
	s := &testStore{t: t, epoch: 1, config: Config{Catalog: getTestCatalog(), ManualTime: testStart,
		Logger: slog.New(slog.DiscardHandler)}}
	s.restart(nil)
	return s
}

// newFeed returns simulated uploads from testStart on.
func (s *testStore) newFeed(seed uint64, basketsPerDay int) *simulate.Feed {
	s.chain = simulate.NewChain(simulate.Options{Seed: seed, BasketsPerDay: basketsPerDay})
	s.chain.Stores[0].Location = time.UTC
	return s.chain.NewFeed(0, testStart)
}

func (s *testStore) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *testStore) useDisk(files map[string][]byte) {
	s.disk = memfs.New(files)
	s.config.Directory = s.disk
}

// tryRestart abandons the process and starts another on files.
func (s *testStore) tryRestart(files map[string][]byte) error {
	s.useDisk(files)
	return s.tryOpen()
}

func (s *testStore) tryOpen() (err error) {
	s.Gateway, err = Open(s.config)
	s.epoch++
	return err
}

func (s *testStore) restart(files map[string][]byte) {
	s.t.Helper()
	s.requireNoError(s.tryRestart(files))
}

// replaceDisk restarts on files at the current time, as an operator does after a disk failure.
func (s *testStore) replaceDisk(files map[string][]byte) {
	s.t.Helper()
	s.config.ManualTime = s.clock.now
	s.restart(files)
}

func parseLines(t testing.TB, body []byte) []pos.Line {
	lines, err := pos.ParseBatch(body)
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

func encodeLines(t testing.TB, transactions []simulate.Transaction) []pos.Line {
	var body bytes.Buffer
	if err := simulate.WriteJSONLines(&body, transactions); err != nil {
		t.Fatal(err)
	}
	return parseLines(t, body.Bytes())
}

// send requires that no transaction is rejected.
func (s *testStore) send(transactions ...simulate.Transaction) IngestReport {
	s.t.Helper()
	report, err := s.Ingest(encodeLines(s.t, transactions), false)
	if err != nil || len(report.Rejected) > 0 {
		s.t.Fatalf("Ingest: %v, rejected %v", err, report.Rejected[:min(len(report.Rejected), 3)])
	}
	return report
}

// sendForCodes returns the rejection codes, separated by spaces.
func (s *testStore) sendForCodes(isHistory bool, transactions ...simulate.Transaction) string {
	s.t.Helper()
	report, err := s.Ingest(encodeLines(s.t, transactions), isHistory)
	s.requireNoError(err)
	var codes []string
	for _, rejected := range report.Rejected {
		codes = append(codes, rejected.Code)
	}
	return strings.Join(codes, " ")
}

func (s *testStore) advanceTo(sinceStart time.Duration) {
	s.t.Helper()
	_, err := s.SetManualClock(testStart.Add(sinceStart))
	s.requireNoError(err)
}

func (s *testStore) settle() {
	s.t.Helper()
	_, err := s.Settle()
	s.requireNoError(err)
}

type uploadFeed interface {
	ReadUntil(end time.Time) []simulate.Transaction
}

// runFeed uploads and advances the clock in steps until end, and returns what it uploaded.
func (s *testStore) runFeed(feed uploadFeed, step, end time.Duration) (uploaded []simulate.Transaction) {
	s.t.Helper()
	for elapsed := s.clock.now.Sub(testStart); elapsed < end; {
		elapsed = min(elapsed+step, end)
		transactions := feed.ReadUntil(testStart.Add(elapsed))
		s.send(transactions...)
		s.advanceTo(elapsed)
		uploaded = append(uploaded, transactions...)
	}
	return uploaded
}

// syncCentral does what the sync client does, and checks that the patch alone brings the central state up to date.
func (s *testStore) syncCentral() {
	s.t.Helper()
	head := s.central.Summary
	if !s.HasVersion(head.GetVersion(), head.GetDigest()) {
		s.requireNoError(s.Rebase(s.epoch*crdt.VersionsPerEpoch, s.central.ReadDelta(0, s.GetManifest())))
	}
	if !s.hasClaimed {
		err := s.SaveEpoch(s.epoch, 0)
		if err != nil && strings.Contains(err.Error(), syscall.EIO.Error()) {
			return // An injected write failure keeps the gateway from starting an epoch.
		}
		s.requireNoError(err)
	}
	delta, err := s.ReadDelta(head.GetVersion(), nil)
	s.requireNoError(err)
	delta.Summary.Epoch = s.epoch
	joined, err := s.central.Join(delta)
	if errors.Is(err, crdt.ErrStale) && delta.Summary.Digest == head.Digest {
		return
	}
	s.requireNoError(errors.Join(err, crdt.CheckShape(delta), s.catalog.GetCellRules().Validate(joined.ListCells())))
	s.central = joined
	s.SetAckedVersion(delta.Summary.Version)
}

func (s *testStore) sumCentral(view cell.View) oracle.Totals {
	var sum cell.Values
	for _, c := range s.central.ListCells() {
		if c.View == view {
			sum.Add(&c.Values)
		}
	}
	return oracle.Totals(convertTotals(sum))
}

// getRecorded also checks that recorded = released + withheld.
func (s *testStore) getRecorded() oracle.Totals {
	s.t.Helper()
	totals, err := s.GetTotals()
	s.requireNoError(err)
	sum := oracle.Totals(totals.Released)
	sum.Add(oracle.Totals(totals.Withheld))
	if sum != oracle.Totals(totals.Recorded) {
		s.t.Fatalf("recorded is not released + withheld: %+v", totals)
	}
	return sum
}

func sumTransactions(transactions []simulate.Transaction) oracle.Totals {
	model := oracle.NewStore(time.UTC)
	model.Record(transactions)
	return model.SumTotals()
}

// requireExact settles, syncs, and compares the store's and the central totals with those of transactions.
func (s *testStore) requireExact(transactions []simulate.Transaction) {
	s.t.Helper()
	s.syncCentral()
	s.settle()
	s.syncCentral()
	expected := sumTransactions(transactions)
	recorded, central := s.getRecorded(), s.sumCentral(cell.ViewPartition)
	if recorded != expected || central != expected {
		s.t.Fatalf("\nrecorded %+v\ncentral  %+v\nexpected %+v", recorded, central, expected)
	}
	if paid := s.sumCentral(cell.ViewRefundsPaid); paid.RefundCents != expected.RefundCents {
		s.t.Fatalf("refunds by return day sum to %d, expected %d", paid.RefundCents, expected.RefundCents)
	}
}

func (s *testStore) getTillTotals(journal []simulate.Transaction, dayOffset int) oracle.Totals {
	model := oracle.NewStore(time.UTC)
	model.Record(journal)
	return model.GetTillTotals(getTestDay(dayOffset).String())
}

// closeDaysWithTotals sends the control totals of journal for each day up to the current one, which it ends first.
func (s *testStore) closeDaysWithTotals(journal []simulate.Transaction) {
	s.t.Helper()
	dayCount := int(s.clock.now.Sub(testStart)/oneDay) + 1
	s.advanceTo(time.Duration(dayCount) * oneDay)
	for offset := range dayCount {
		totals := s.getTillTotals(journal, offset)
		_, err := s.CloseDay(getTestDay(offset), ControlTotals{SalesCents: &totals.SalesCents, Footfall: &totals.Footfall,
			RefundCents: &totals.RefundCents, TransactionCount: new(countTransactions(journal, offset))}, localCaller)
		s.requireNoError(err)
	}
}

// requireVerified requires that the control totals of journal make the totals exact, and leave no gap or flag.
func (s *testStore) requireVerified(journal []simulate.Transaction) {
	s.t.Helper()
	s.syncCentral()
	s.closeDaysWithTotals(journal)
	s.requireExact(journal)
	s.requireGaps("")
	s.requireUnverifiedDays("")
}

// formatGaps returns the gaps as "reason first-last", with days as offsets from testStart.
func (s *testStore) formatGaps() string {
	var gaps []string
	for _, gap := range s.GetStatus().Gaps {
		gaps = append(gaps, fmt.Sprintf("%s %d..%d", gap.Reason, gap.First-getTestDay(0), gap.Last-getTestDay(0)))
	}
	return strings.Join(gaps, ", ")
}

func (s *testStore) requireGaps(expected string) {
	s.t.Helper()
	if actual := s.formatGaps(); actual != expected {
		s.t.Fatalf("gaps are %q, expected %q", actual, expected)
	}
}

func getCategory(index int) string {
	for _, product := range getTestCatalog().Products {
		if product.IsCategory() && product.ID != chain.UnknownID {
			index--
			if index < 0 {
				return product.ID
			}
		}
	}
	panic("index is past the last category")
}

// newSales returns count sales of 100 cents by distinct shoppers, with ids prefix-0 and so on.
func newSales(prefix string, count int, sinceStart time.Duration) (sales []simulate.Transaction) {
	for index := range count {
		sales = append(sales, simulate.Transaction{Transaction: client.Transaction{
			ID: fmt.Sprint(prefix, "-", index), Type: client.TypeSale, Time: testStart.Add(sinceStart),
			Shopper: fmt.Sprint("loyalty-", index),
			Lines:   []simulate.Line{{Category: getCategory(0), Units: 1, AmountCents: 100}},
		}})
	}
	return sales
}

func newReturn(id, originalID string, sinceStart time.Duration, cents int64) simulate.Transaction {
	return simulate.Transaction{Transaction: client.Transaction{
		ID: id, Type: client.TypeReturn, OriginalID: originalID, Time: testStart.Add(sinceStart),
		Lines: []simulate.Line{{Category: getCategory(0), Units: 1, AmountCents: cents}},
	}}
}

func newVoid(id, originalID string, sinceStart time.Duration) simulate.Transaction {
	return simulate.Transaction{Transaction: client.Transaction{ID: id, Type: client.TypeVoid, OriginalID: originalID,
		Time: testStart.Add(sinceStart)}}
}
