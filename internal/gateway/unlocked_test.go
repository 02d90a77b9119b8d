package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/vfs"
)

// hookedDirectory calls beforeCheckpoint, once, when a checkpoint is about to be written.
type hookedDirectory struct {
	vfs.Directory
	beforeCheckpoint func()
}

func (d *hookedDirectory) Create(name string) (vfs.File, error) {
	if hook := d.beforeCheckpoint; hook != nil && strings.Contains(name, checkpointName) {
		d.beforeCheckpoint = nil
		hook()
	}
	return d.Directory.Create(name)
}

// The hook runs inside the release, so this test deadlocks if a till has to wait for it.
func TestTransactionsDuringReleaseSurviveEveryFailure(t *testing.T) {
	for failedWrite := range 16 {
		s := newTestStore(t)
		saved := slices.Concat(newSales("closed", 30, 0), newSales("open", 12, time.Hour))
		s.send(saved...)
		during := append(newSales("during", 3, time.Hour), newVoid("void", "open-0", time.Hour))
		whole := slices.Concat(saved, during)
		var crashedFiles map[string][]byte
		expectedGaps := ""
		s.directory = &hookedDirectory{s.disk, func() {
			first := s.disk.GetWriteCount() + failedWrite
			s.disk.FailWrites(first, first)
			lines := encodeLines(t, slices.Concat(during, newSales("rejected", 1, 3*oneDay)))
			if _, err := s.Ingest(lines, false); err == nil {
				saved, expectedGaps = append(saved, during...), "rejected_transactions 0..0"
			}
			crashedFiles = s.disk.CopyAfterPowerLoss(nil)
		}}
		_, _ = s.SetManualClock(testStart.Add(time.Hour + 10*time.Minute)) // It fails with the injected write.
		if crashedFiles == nil {
			t.Fatal("the release wrote no checkpoint")
		}
		s.disk.FailWrites(-1, -1)
		s.requireNoError(s.RunDueReleases())
		for _, files := range []map[string][]byte{nil, s.disk.CopyAfterPowerLoss(nil), crashedFiles} {
			if files != nil {
				s.restart(files)
			}
			// A write can fail after the log's fsync, so a refused batch is saved either whole or not at all.
			recorded := s.getRecorded()
			if recorded != sumTransactions(saved) && (expectedGaps != "" || recorded != sumTransactions(whole)) {
				t.Fatalf("write %d: recorded %+v, expected %+v", failedWrite, recorded, sumTransactions(saved))
			}
			if gaps := s.formatGaps(); !strings.HasPrefix(gaps, expectedGaps) {
				t.Fatalf("write %d: gaps are %q, expected %q", failedWrite, gaps, expectedGaps)
			}
			s.sendForCodes(false, slices.Concat(during, newSales("rejected", 1, 3*oneDay))...)
			recorded, gaps := s.getRecorded(), s.formatGaps()
			if recorded != sumTransactions(whole) || !strings.Contains(gaps, "rejected_transactions 0..0") {
				t.Fatalf("write %d: a retry gives %+v and gaps %q, expected %+v and the rejection's gap",
					failedWrite, recorded, gaps, sumTransactions(whole))
			}
		}
	}
}

func TestTillsRunBesideReleases(t *testing.T) {
	t.Parallel()
	s := newTestStore(t)
	var tills sync.WaitGroup
	sent := make([][]simulate.Transaction, 4)
	for day := range 34 {
		start := time.Duration(day) * oneDay
		for till := range sent {
			tills.Go(func() {
				for batch := range 5 {
					sales := newSales(fmt.Sprint(day, "-", till, "-", batch), 30, start+time.Duration(batch)*time.Hour)
					sales = append(sales, newReturn("return-"+sales[0].ID, sales[0].ID, start+6*time.Hour, 10))
					if _, err := s.Ingest(encodeLines(t, sales), false); err != nil {
						t.Error(err)
					}
					sent[till] = append(sent[till], sales...)
					s.GetStatus()
				}
			})
		}
		for _, hours := range []time.Duration{3, 7, 24} {
			s.advanceTo(start + hours*time.Hour)
			s.syncCentral()
		}
		tills.Wait()
	}
	all := slices.Concat(sent...)
	if report := s.send(selectFrom(all, 5*oneDay)...); report.Accepted > 0 {
		t.Errorf("%d repeated transactions were accepted", report.Accepted)
	}
	s.restart(s.disk.CopyAfterPowerLoss(rand.New(rand.NewPCG(1, 1))))
	s.requireExact(all)
}

func TestStepMayEndWhileATillCommitsTheRejectedList(t *testing.T) {
	s := newTestStore(t)
	var till sync.WaitGroup
	_, err := s.updateState(func(e *engine) error {
		return e.runUnlocked(nil, func() error {
			isCommitting := make(chan struct{})
			till.Go(func() {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				e.rejected.needsSnapshot = true
				e.ingestError = e.commitWithRejected(commitPoint{}, func() error {
					close(isCommitting)
					time.Sleep(50 * time.Millisecond) // It stands for the fsync, during which the step returns.
					return nil
				})
			})
			<-isCommitting
			return nil
		})
	})
	till.Wait()
	s.requireNoError(err)
}
