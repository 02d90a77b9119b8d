package gateway

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/txlog"
)

// tradeDays sells to 20 shoppers at noon of each day from firstOffset to lastOffset, and then closes the last day.
func (s *testStore) tradeDays(firstOffset, lastOffset time.Duration) (journal []simulate.Transaction) {
	s.t.Helper()
	for offset := firstOffset; offset <= lastOffset; offset++ {
		noon := offset*oneDay + 12*time.Hour
		sales := newPricedSales("day-"+noon.String(), 20, noon, 100+int64(offset))
		s.advanceTo(noon)
		s.send(sales...)
		s.unmarkFirstDay()
		journal = append(journal, sales...)
	}
	s.advanceTo((lastOffset+1)*oneDay + 7*time.Hour)
	return journal
}

func (s *testStore) findLastSegment() (name string, usedBytes int) {
	files := s.disk.CopyFiles()
	for _, candidate := range slices.Sorted(maps.Keys(files)) {
		if _, isSegment := txlog.ParseSegmentName(candidate); isSegment {
			name = candidate
		}
	}
	return name, len(bytes.TrimRight(files[name], "\x00"))
}

func TestAdoptedHistorySurvivesACrashAndACentralRestore(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.syncCentral()
	backup := s.central
	s.tradeDays(2, 3)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.central = backup
	s.requireCentralFootfall(80)
}

// newStoreOnOldDisk returns a store that has restarted on a copy from before its last version, which changed no cell.
func newStoreOnOldDisk(t *testing.T) *testStore {
	s := newTestStore(t)
	s.advanceTo(2 * time.Hour)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.send(newSales("lost", 3, 0)...)
	s.advanceTo(3 * time.Hour)
	s.syncCentral()
	s.replaceDisk(backup)
	return s
}

func TestOldDiskIsNoticedAfterOfflineRestarts(t *testing.T) {
	s := newStoreOnOldDisk(t)
	for range 2 {
		s.restart(s.disk.CopyAfterPowerLoss(nil))
	}
	s.syncCentral()
	s.requireGaps("gateway_replaced 0..0")
}

// newStoreWithQuietTail returns a store whose last log segment ends, from offset on, with quietCount acked versions
// that change no cell, and one sale.
func newStoreWithQuietTail(t *testing.T, quietCount time.Duration) (s *testStore, segmentName string, offset int) {
	s = newTestStore(t)
	s.tradeDays(0, 0)
	s.syncCentral()
	s.send(newSales("kept", 1, oneDay+20*time.Hour)...)
	segmentName, offset = s.findLastSegment()
	for hour := range quietCount {
		s.advanceTo(oneDay + (8+hour)*time.Hour)
	}
	s.send(newSales("lost", 1, oneDay+8*time.Hour)...)
	s.syncCentral()
	return s, segmentName, offset
}

func (s *testStore) requireCentralDamageAfter(version uint64) {
	s.t.Helper()
	s.syncCentral()
	if central := s.central.Summary; central.Version <= version || !strings.Contains(central.String(), "DAMAGED_LOG") {
		s.t.Fatalf("the central summary is %v, expected a version over %d with a DAMAGED_LOG gap", central, version)
	}
}

func TestLogDamageWhileRunningLowersNoVersion(t *testing.T) {
	s, segmentName, offset := newStoreWithQuietTail(t, 5)
	version := s.GetSummary().Version
	file, err := s.disk.Open(segmentName)
	s.requireNoError(err)
	s.requireNoError(file.Truncate(int64(offset)))
	if _, err := s.Ingest(encodeLines(t, newSales("lost", 1, oneDay+8*time.Hour)), false); err == nil {
		t.Fatal("the lost record was read without an error")
	}
	if next := s.GetSummary().Version; next <= version {
		t.Fatalf("the version went from %d to %d", version, next)
	}
	s.requireCentralDamageAfter(version)
}

func TestSalvageAtTheStartSendsNoUsedVersion(t *testing.T) {
	s, segmentName, offset := newStoreWithQuietTail(t, 1)
	version, files := s.GetSummary().Version, s.disk.CopyFiles()
	files[segmentName] = files[segmentName][:offset]
	s.restart(files)
	s.requireCentralDamageAfter(version)
}

func TestRebuildKeepsTheEpoch(t *testing.T) {
	s := newTestStore(t)
	s.requireNoError(s.SaveEpoch(7, 0))
	s.rebuild()
	if epoch, err := s.GetEpoch(); err != nil || epoch != 7 {
		t.Errorf("the epoch is %d, expected 7; error %v", epoch, err)
	}
}

func TestUnackedDaysSurviveADamagedCheckpoint(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	journal = append(journal, s.tradeDays(1, 39)...)
	files := s.disk.CopyFiles()
	files[checkpointName][20] ^= 1
	s.config.Rebuild = true
	s.replaceDisk(files)
	s.requireExact(journal)
	s.advanceTo(71 * oneDay) // An adoption postpones deletion by one correction window.
	if _, isDeleted := s.engine.state.Deleted[getTestDay(5)]; !isDeleted {
		t.Error("the raw data of day 5 was kept after its ack")
	}
}
