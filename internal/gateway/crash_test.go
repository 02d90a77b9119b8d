package gateway

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/txlog"
)

var offlineBaskets = flag.Int("offline-baskets", 100, "baskets a day in TestOfflineThenCatchUp; a real store has 16700")

// crashScenario has every kind of write: log commits, rolls, checkpoints, day files, the rejected file and deletion.
type crashScenario struct {
	steps        []func(*testStore) error
	transactions []simulate.Transaction
}

func newCrashScenario(t *testing.T) *crashScenario {
	scenario := &crashScenario{}
	addBatch := func(transactions []simulate.Transaction, isRejected bool) {
		lines := encodeLines(t, transactions)
		scenario.steps = append(scenario.steps, func(s *testStore) error { _, err := s.Ingest(lines, false); return err })
		if !isRejected {
			scenario.transactions = append(scenario.transactions, transactions...)
		}
	}
	addClock := func(sinceStart time.Duration) {
		scenario.steps = append(scenario.steps, func(s *testStore) error {
			_, err := s.SetManualClock(testStart.Add(sinceStart))
			return err
		})
	}
	var wide []simulate.Transaction // Enough cells for a day file.
	for hour := range 5 {
		wide = append(wide, newSales(fmt.Sprint("wide", hour), 10, time.Duration(hour)*time.Hour)...)
	}
	for index := range wide {
		for category := range 420 {
			wide[index].Lines = append(wide[index].Lines,
				simulate.Line{Category: getCategory(category), Units: 1, AmountCents: 7})
		}
	}
	addBatch(wide, false)
	addBatch(append(newSales("a", 12, 6*time.Hour), newVoid("void", "a-0", 6*time.Hour)), false)
	addClock(8 * time.Hour)
	addBatch(newSales("old", 1, -40*oneDay), true)
	addBatch(append(newSales("b", 4, 9*time.Hour), newReturn("return", "wide1-1", 9*time.Hour, 5)), false)
	addClock(oneDay + time.Hour)
	addBatch(newSales("c", 25, oneDay+time.Hour), false)
	addClock(33 * oneDay)
	addClock(33*oneDay + time.Hour) // The close of day 0 is acked now, so its raw data is deleted.
	addBatch(newSales("d", 15, 33*oneDay), false)
	return scenario
}

func TestFailureAtEveryWrite(t *testing.T) {
	scenario := newCrashScenario(t)
	reference := newTestStore(t)
	startCount := reference.disk.GetWriteCount()
	// recorded[n] is the totals after n steps.
	recorded := []oracle.Totals{{}}
	for _, step := range scenario.steps {
		reference.requireNoError(step(reference))
		reference.syncCentral()
		recorded = append(recorded, reference.getRecorded())
	}
	writeCount := reference.disk.GetWriteCount() - startCount
	if files := reference.disk.CopyFiles(); files["cells-2027-01-04"] == nil || files["log1-0000000000000000"] != nil {
		t.Fatal("the scenario wrote no day file or deleted no segment")
	}
	t.Logf("%d write points", writeCount)
	for mode, crash := range map[string]func(*testStore, *rand.Rand){
		"transient error":    nil,
		"kill":               func(s *testStore, _ *rand.Rand) { s.restart(s.disk.CopyFiles()) },
		"power loss":         func(s *testStore, _ *rand.Rand) { s.restart(s.disk.CopyAfterPowerLoss(nil)) },
		"partial power loss": func(s *testStore, random *rand.Rand) { s.restart(s.disk.CopyAfterPowerLoss(random)) },
	} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			for point := 1; point <= writeCount; point++ {
				s := newTestStore(t)
				s.disk.FailWrites(startCount+point, math.MaxInt)
				if crash == nil {
					s.disk.FailWrites(startCount+point, startCount+point)
				}
				for index, step := range scenario.steps {
					if step(s) != nil {
						if crash != nil {
							crash(s, rand.New(rand.NewPCG(uint64(point), 0)))
						}
						if actual := s.getRecorded(); actual.SalesCents < recorded[index].SalesCents {
							t.Fatalf("point %d: recorded %+v lacks acknowledged sales of %+v", point, actual, recorded[index])
						}
						s.requireNoError(step(s))
					}
					if s.engine != nil {
						s.syncCentral()
					}
					// A restore would mean that a version which had been visible was lost or refolded.
					if s.GetSummary().Version > 100 {
						t.Fatalf("point %d, step %d: the gateway restored from the central state", point, index)
					}
				}
				s.disk.FailWrites(0, 0)
				s.requireExact(scenario.transactions)
				s.requireGaps("rejected_transactions -40..-40, rejected_transactions 0..0, no_transactions 1..32")
			}
		})
	}
}

func TestFailureAtEveryWriteOfTheFirstStart(t *testing.T) {
	writeCount := newTestStore(t).disk.GetWriteCount()
	for point := 1; point <= writeCount; point++ {
		s := newTestStore(t)
		s.useDisk(nil)
		s.disk.FailWrites(point, math.MaxInt)
		_, _ = Open(s.config)
		s.restart(s.disk.CopyAfterPowerLoss(rand.New(rand.NewPCG(uint64(point), 0))))
		s.requireGaps("")
	}
}

func TestPowerLossAtEveryWriteOfARestoreOrRebuild(t *testing.T) {
	t.Parallel()
	source := newTestStore(t)
	journal := newSales("a", 30, time.Hour)
	source.send(journal...)
	source.advanceTo(2 * time.Hour)
	backup := source.disk.CopyFiles()
	journal = append(journal, newSales("b", 30, 2*time.Hour)...)
	source.send(journal...)
	source.requireExact(journal)
	for _, isRebuild := range []bool{false, true} {
		for point, isInterrupted := 1, true; isInterrupted; point++ {
			s := newTestStore(t)
			s.central, s.epoch, s.config.ManualTime, s.config.Rebuild = source.central, source.epoch+1,
				testStart.Add(oneDay), isRebuild
			s.useDisk(backup)
			s.disk.FailWrites(point, math.MaxInt)
			if restored, err := Open(s.config); err == nil {
				_ = restored.Rebase(s.epoch*crdt.VersionsPerEpoch, s.central.ReadDelta(0, restored.GetManifest()))
			}
			isInterrupted, s.config.Rebuild = s.disk.GetWriteCount() >= point, false
			s.restart(s.disk.CopyAfterPowerLoss(rand.New(rand.NewPCG(uint64(point), 0))))
			s.requireBetween(journal)
			s.send(journal...)
			s.requireExact(journal)
		}
	}
}

func TestFullDiskRefusesWritesAndRecovers(t *testing.T) {
	s := newTestStore(t)
	saved, refused := newSales("a", 30, time.Hour), newSales("b", 2000, time.Hour)
	s.send(saved...)
	s.disk.SetFreeSpace(100)
	_, ingestErr := s.Ingest(encodeLines(t, refused), false)
	s.disk.SetFreeSpace(0)
	_, settleErr := s.Settle()
	for _, err := range []error{ingestErr, settleErr, s.CheckReady()} {
		if refusal.GetCode(err) != refusal.DiskFull {
			t.Errorf("error = %v, expected %s", err, refusal.DiskFull)
		}
	}
	s.useDisk(s.disk.CopyFiles())
	s.disk.SetFreeSpace(0)
	s.config.ManualTime = testStart.Add(5 * time.Hour)
	var err error
	s.Gateway, err = Open(s.config)
	s.requireNoError(err)
	if recorded := s.getRecorded(); recorded != sumTransactions(saved) || len(s.readPartition(0, 0)) > 0 {
		t.Errorf("recorded %+v includes a refused write", recorded)
	}
	s.disk.SetFreeSpace(1 << 30)
	s.requireNoError(s.CheckReady())
	s.send(refused...)
	s.requireExact(append(saved, refused...))
}

func countSegments(files map[string][]byte) (count int) {
	for name := range files {
		if _, isSegment := txlog.ParseSegmentName(name); isSegment {
			count++
		}
	}
	return count
}

func TestOfflineThenCatchUp(t *testing.T) {
	for _, dayCount := range []int{7, 60} {
		t.Run(fmt.Sprint(dayCount, " days"), func(t *testing.T) {
			t.Parallel()
			s := newTestStore(t)
			feed, random := s.newFeed(3, *offlineBaskets), rand.New(rand.NewPCG(5, 6))
			uploaded := s.runFeed(feed, time.Hour, 2*oneDay)
			s.syncCentral()
			for s.clock.now.Sub(testStart) < time.Duration(2+dayCount)*oneDay {
				uploaded = append(uploaded, s.runFeed(feed, 3*time.Hour,
					s.clock.now.Sub(testStart)+time.Duration(1+random.IntN(80))*time.Hour)...)
				s.restart(s.disk.CopyAfterPowerLoss(random))
			}
			s.requireExact(uploaded)
			s.requireGaps("")
			if count := countSegments(s.disk.CopyFiles()); count > s.catalog.CorrectionWindowDays+2 {
				t.Errorf("%d daily segments are retained", count)
			}
			// The first two days were synced before the outage, so their later refunds arrived as corrections.
			model := oracle.NewStore(time.UTC)
			model.Record(uploaded)
			s.requireDailyTotals(model.SumDays())
		})
	}
}

// requireDailyTotals compares the central cells with expected, in every measure. A day must be exact unless it is
// listed as posted late, and the days up to a day's end must be unless that end is listed as crossed.
func (s *testStore) requireDailyTotals(expected map[string]oracle.Totals) {
	s.t.Helper()
	actual := map[cell.Day]oracle.Totals{}
	for _, c := range s.central.ListCells() {
		if c.View == cell.ViewPartition {
			sum := actual[c.Day]
			sum.Add(oracle.Totals(convertTotals(c.Values)))
			actual[c.Day] = sum
		}
	}
	posted := s.central.Summary.PostedLate
	var actualSum, expectedSum oracle.Totals
	for day := getTestDay(-1); day <= cell.GetDay(s.clock.now); day++ {
		isListed := func(bitmap []byte) bool {
			bit := int(day) - int(posted.GetFirstDay())
			return bit >= 0 && bit < 8*len(bitmap) && bitmap[bit/8]>>(bit%8)&1 == 1
		}
		if actual[day] != expected[day.String()] && !isListed(posted.GetDays()) {
			s.t.Fatalf("%s has %+v, expected %+v", day, actual[day], expected[day.String()])
		}
		actualSum.Add(actual[day])
		expectedSum.Add(expected[day.String()])
		if actualSum != expectedSum && !isListed(posted.GetCrossedDayEnds()) {
			s.t.Fatalf("the days up to %s sum to %+v, expected %+v", day, actualSum, expectedSum)
		}
	}
	if expected[getTestDay(0).String()].RefundCents == 0 {
		s.t.Error("the first day has no refund")
	}
}

func TestUnreleasedSalesOutliveTheWindowOnlyAsSums(t *testing.T) {
	s := newTestStore(t)
	unreleased, more := newSales("unreleased", 2000, time.Hour), newSales("more", 20, 40*oneDay)
	for index := range unreleased[3:] {
		unreleased[index].Shopper = ""
	}
	s.send(unreleased...)
	s.advanceTo(40 * oneDay)
	for name, content := range s.disk.CopyFiles() {
		if content := bytes.TrimRight(content, "\x00"); len(content) > 4*len(unreleased) { // A segment is padded.
			t.Errorf("file %s has %d bytes, enough for the unreleased baskets", name, len(content))
		}
	}
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.send(more...)
	s.requireExact(append(unreleased, more...))
}
