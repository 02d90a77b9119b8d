package gateway

import (
	"archive/zip"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// version1Totals is what the gateway that wrote testdata/directory-v1.zip reported as recorded before it was killed.
var version1Totals = oracle.Totals{SalesCents: 8000, Units: 80, RefundCents: 40, RefundUnits: 1, Footfall: 80}

func (s *testStore) loadDirectory(archivePath string) map[string][]byte {
	archive, err := zip.OpenReader(archivePath)
	s.requireNoError(err)
	defer archive.Close()
	files := map[string][]byte{}
	for _, file := range archive.File {
		files[file.Name], err = fs.ReadFile(archive, file.Name)
		s.requireNoError(err)
	}
	return files
}

// loadVersion1 configures s for testdata/directory-v1.zip and returns its files. The directory has the sales a-0 to
// a-29 on day 0, a return of 40 cents of a-0, a multi-day cell, and a future_time rejection for day 5. On day 3 it has
// five unreleased sales by 00700 to 00704, two of them after the checkpoint.
func (s *testStore) loadVersion1() map[string][]byte {
	files := s.loadDirectory("testdata/directory-v1.zip")
	catalogPath := filepath.Join(s.t.TempDir(), catalogfile.FileName)
	s.requireNoError(os.WriteFile(catalogPath, files[catalogfile.FileName], 0o600))
	var err error
	s.config.Catalog, err = catalogfile.Read(catalogPath)
	s.requireNoError(err)
	s.config.PreviousShopperKey, err = hex.DecodeString(strings.TrimSpace(string(files["shopper.key"])))
	s.requireNoError(err)
	s.config.ManualTime = testStart.Add(3*oneDay + 10*time.Hour + 10*time.Minute)
	return files
}

// newMilkSales is newSales for the fixture's catalog, with shopper ids from shopperFormat.
func newMilkSales(prefix string, count int, sinceStart time.Duration, shopperFormat string) []simulate.Transaction {
	sales := newSales(prefix, count, sinceStart)
	for index := range sales {
		sales[index].Shopper, sales[index].Lines[0].Category = fmt.Sprintf(shopperFormat, index), "milk"
	}
	return sales
}

func (s *testStore) hasHourlyCell(dayOffset int) bool {
	return slices.ContainsFunc(s.readPartition(dayOffset, dayOffset), func(c Cell) bool { return c.Hour != nil })
}

func TestVersion1DirectoryOpensWholeAfterAPowerLossAtAnyWrite(t *testing.T) {
	for point, isInterrupted := 1, true; isInterrupted; point++ {
		s := newTestStore(t)
		s.useDisk(s.loadVersion1())
		s.disk.FailWrites(point, math.MaxInt)
		isInterrupted = s.tryOpen() != nil
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		if recorded := s.getRecorded(); recorded != version1Totals {
			t.Fatalf("point %d: recorded %+v", point, recorded)
		}
		s.requireGaps("rejected_transactions 3..3, rejected_transactions 5..5")
		if report := s.send(newMilkSales("a", 30, 9*time.Hour, "loyalty-%d")...); report.Duplicates != 30 {
			t.Fatalf("point %d: a retry gave %+v", point, report)
		}
		if s.closeWithTotals(0, 3100, 0, 31).HasMismatch || s.GetSummary().RecordingSince != testStart.Unix() {
			t.Fatalf("point %d: the summary is %v", point, s.GetSummary())
		}
		s.send(newVoid("v", "a-0", 3*oneDay))
		s.settle()
		s.syncCentral()
		if central := s.sumCentral(cell.ViewPartition); central.SalesCents != 8000 || central.RefundCents != 100 {
			t.Fatalf("point %d: central totals %+v", point, central)
		}
	}
}

func TestShopperCountsOnceAcrossTheChangeOfKey(t *testing.T) {
	for _, isRebuild := range []bool{false, true} {
		for _, count := range []int{9, 10} {
			s := newTestStore(t)
			files := s.loadVersion1()
			if isRebuild {
				files[checkpointName][20] ^= 1
			}
			s.restart(files)
			s.config.PreviousShopperKey = nil
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			s.send(newMilkSales("cover", 10, 2*oneDay, "other-%d")...) // Day 2 then posts nothing to day 3.
			s.send(newMilkSales("again", count, 3*oneDay+9*time.Hour+30*time.Minute, "0070%d")...)
			s.settle()
			if isReleased := s.hasHourlyCell(3); isReleased != (count == 10) {
				t.Errorf("rebuild %t: the hour of %d shoppers is released: %t", isRebuild, count, isReleased)
			}
			s.advanceTo(40 * oneDay)
			if s.engine.state.PreviousShopperKey != nil {
				t.Errorf("rebuild %t, %d shoppers: the bundle's key is still saved", isRebuild, count)
			}
		}
	}
}

func TestVersion1DirectoryNeedsTheBundlesKeyOnce(t *testing.T) {
	s := newTestStore(t)
	files := s.loadVersion1()
	s.config.PreviousShopperKey = nil
	if err := s.tryRestart(files); err == nil || !strings.Contains(err.Error(), "shopper.key") {
		t.Errorf("error = %v", err)
	}
}

func TestRespelledShopperCountsOnce(t *testing.T) {
	for format, isReleased := range map[string]bool{"70%d.0": false, "0070%d": false, "7.%dE+12": false, "80%d": true} {
		s := newTestStore(t)
		s.send(slices.Concat(newMilkSales("a", 5, 0, "70%d"), newMilkSales("b", 5, 0, format))...)
		s.settle()
		if s.hasHourlyCell(0) != isReleased {
			t.Errorf("five shoppers each as 70%%d and %s: expected released = %t", format, isReleased)
		}
	}
}

// The test replaces rand.Reader, so it must not run in parallel.
func TestNewKeyHasTagOfNoEarlierHash(t *testing.T) {
	s := newTestStore(t)
	files := s.loadVersion1()
	previous, tags := newShopperHasher(s.config.PreviousShopperKey, nil), map[basket.Shopper]bool{}
	sales := newMilkSales("a", 30, 9*time.Hour, "loyalty-%d")
	for _, sale := range sales {
		tags[previous.computeHash(previous.mac, sale.Shopper)&keyTagMask] = true
	}
	collidingKey := make([]byte, shopperKeyBytes)
	const firstCollision = 493914 // A search from 0 takes seconds.
	for counter := uint64(firstCollision); !tags[newShopperHasher(collidingKey, nil).keyTag]; counter++ {
		binary.LittleEndian.PutUint64(collidingKey, counter)
	}
	systemReader := rand.Reader
	rand.Reader = io.MultiReader(bytes.NewReader(collidingKey), systemReader)
	defer func() { rand.Reader = systemReader }()
	s.restart(files)
	if report := s.send(sales...); report.Duplicates != len(sales) {
		t.Fatalf("a retry gave %+v", report)
	}
}

// testdata/directory-v3.zip has the sales of tradeOnDay for days 0 and 1, and control totals for day 0. On day 1, the
// return "other" of d0-0 has a category that its sale lacks, d0-1 is refunded, and a return of day 0 is voided. After
// the checkpoint come the sale s-0, its return "late" of day 2, its cancellation, and a void that waits for "missing".
func TestVersion3LinksKeepTheirMeaning(t *testing.T) {
	for point, isInterrupted := 1, true; isInterrupted; point++ {
		s := newTestStore(t)
		s.useDisk(s.loadDirectory("testdata/directory-v3.zip"))
		s.disk.FailWrites(point, math.MaxInt)
		_ = s.tryOpen()
		isInterrupted = s.disk.GetWriteCount() >= point
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.tradeOnDay(2)
		s.requireNetByDay(map[int]int64{0: 1900, 1: 1960, 2: 1993})
		s.requireGaps("")
		s.send(newVoid("a", "other", oneDay), newVoid("b", "late", 2*oneDay), newVoid("c", "d0-1", 2*oneDay),
			newReturn("d", "s-0", oneDay+time.Hour, 9), newSale("missing", oneDay, 500))
		s.requireNetByDay(map[int]int64{0: 1900, 1: 2000, 2: 2000})
	}
}

func TestUpgradeMarksTheDaysOfAGatewayThatReportedNoCaveats(t *testing.T) {
	for version, expected := range map[int][]cell.DayRange{3: {{First: getTestDay(0), Last: getTestDay(1)}}, 6: nil} {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.tradeOnDay(1)
		_, err := s.updateState(func(e *engine) error {
			e.state.Version, e.needsCheckpoint = version, true
			return nil
		})
		s.requireNoError(err)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.tradeOnDay(2)
		if actual := s.listUnconditionalCaveatDays(); !slices.Equal(actual, expected) {
			t.Errorf("state version %d gives caveats on %v, expected %v", version, actual, expected)
		}
	}
}

// c5e1586 opened directory-v3.zip, traded on the days 2 and 3, and wrote directory-v3-then-v6.zip.
func TestUpgradeMarksTheDaysThatPrecedeAnEarlierUpgrade(t *testing.T) {
	s := newTestStore(t)
	s.restart(s.loadDirectory("testdata/directory-v3-then-v6.zip"))
	s.tradeOnDay(4)
	expected := []cell.DayRange{{First: getTestDay(0), Last: getTestDay(3)}}
	if actual := s.listUnconditionalCaveatDays(); !slices.Equal(actual, expected) {
		t.Errorf("the caveats are on %v, expected %v", actual, expected)
	}
}

func TestLastUnreportedDayIsOneWindowAfterTheFirstDayWithIntervals(t *testing.T) {
	s := newTestStore(t)
	for day := range 3 {
		s.tradeOnDay(day)
	}
	e := s.engine
	requireLastDay := func(expected cell.Day) {
		t.Helper()
		if last := e.findLastUnreportedDay(); last != expected {
			t.Errorf("findLastUnreportedDay is %d, expected %d", last, expected)
		}
	}
	requireLastDay(-1)
	delete(e.state.Intervals, getTestDay(0))
	requireLastDay(getTestDay(1 + e.catalog.CorrectionWindowDays))
	clear(e.state.Intervals)
	requireLastDay(cell.MaxDay)
	e.state.AdoptedVersion = 1
	requireLastDay(-1)
}

func (s *testStore) listUnconditionalCaveatDays() (days []cell.DayRange) {
	for _, caveat := range s.engine.summary.Caveats {
		if caveat.Kind == wire.Caveat_NEGATIVE_DAILY_CATEGORY && caveat.IsUnconditional {
			days = append(days, crdt.ToDayRange(caveat))
		}
	}
	return days
}
