package gateway

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/txlog"
)

// describeState returns what a commit of transactions or a clearing can change.
func (s *testStore) describeState() string {
	s.t.Helper()
	entries, err := s.ListRejected()
	s.requireNoError(err)
	var ids []string
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	return fmt.Sprintf("recorded %+v, rejected %v, gaps %q, recording since %d",
		s.getRecorded(), ids, s.formatGaps(), s.GetSummary().RecordingSince)
}

func TestRetryAfterAFailedSyncAndRollbackIsDurable(t *testing.T) {
	s := newTestStore(t)
	s.disk.DropFailedSyncs()
	earlier, retried := newSales("a", 20, 0), newSales("b", 25, 0)
	s.send(earlier...)
	writeCount := s.disk.GetWriteCount()
	s.disk.FailWrites(writeCount+2, writeCount+3) // The fsync, and the truncation that rolls it back.
	if _, err := s.Ingest(encodeLines(t, retried), false); err == nil {
		t.Fatal("the batch was saved although its fsync failed")
	}
	s.send(retried...)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	if recorded := s.getRecorded(); recorded != sumTransactions(append(earlier, retried...)) {
		t.Fatalf("confirmed sales are lost: recorded %+v", recorded)
	}
}

// TestLogWriteCutAtAnyByteIsAtomic sends the first transactions of a random order, and cuts the write of the others.
func TestLogWriteCutAtAnyByteIsAtomic(t *testing.T) {
	cases := listVoidCases()
	for index, name := range slices.Sorted(maps.Keys(cases)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random, order := rand.New(rand.NewPCG(uint64(index), 5)), slices.Clone(cases[name].transactions)
			random.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
			split := 1 + random.IntN(len(order)-1)
			s := newTestStore(t)
			s.send(newSales("a", 2, 0)...)
			s.sendForCodes(false, order[:split]...)
			s.requireAtomicWrite(slices.Concat(order[split:], newSales("history", 1, -40*oneDay)))
		})
	}
}

// requireAtomicWrite cuts the log write of a history batch at each byte. The state must be that before or after the
// commit, and a retry must give the latter.
func (s *testStore) requireAtomicWrite(transactions []simulate.Transaction) {
	s.t.Helper()
	const name = "log1-0000000000000000"
	files, before, start := s.disk.CopyFiles(), s.describeState(), s.engine.log.GetEnd()
	s.sendForCodes(true, transactions...)
	written, after, end := s.disk.CopyFiles()[name], s.describeState(), s.engine.log.GetEnd()
	for cut := start; cut <= end; cut++ {
		files[name] = append(slices.Clone(written[:cut]), make([]byte, cut%2*txlog.Position(100))...)
		s.restart(files)
		if state := s.describeState(); state != before && state != after {
			s.t.Fatalf("cut at byte %d of %d:\n%s\nexpected\n%s\nor\n%s", cut-start, end-start, state, before, after)
		}
		s.sendForCodes(true, transactions...)
		if state := s.describeState(); state != after {
			s.t.Fatalf("retry after a cut at byte %d:\n%s\nexpected\n%s", cut-start, state, after)
		}
	}
}

// requireAtomicUpdate fails update from each of its writes on, and kills the gateway. The state must be that before or
// after the update.
func (s *testStore) requireAtomicUpdate(update func() error) {
	s.t.Helper()
	files, before := s.disk.CopyFiles(), s.describeState()
	s.requireNoError(update())
	after := s.describeState()
	for point, isInterrupted := 1, true; isInterrupted; point++ {
		s.restart(files)
		s.disk.FailWrites(s.disk.GetWriteCount()+point, math.MaxInt)
		isInterrupted = update() != nil
		for _, crashed := range []map[string][]byte{s.disk.CopyFiles(), s.disk.CopyAfterPowerLoss(nil)} {
			s.restart(crashed)
			if state := s.describeState(); state != after && (state != before || !isInterrupted) {
				s.t.Fatalf("failure at write %d:\n%s\nexpected\n%s\nor\n%s", point, state, before, after)
			}
		}
	}
}

func TestClearingIsAtomic(t *testing.T) {
	s := newTestStore(t)
	s.send(newSales("a", 20, 0)...)
	s.sendForCodes(false, newSales("a", 5, time.Minute)...)
	s.requireAtomicUpdate(func() error {
		_, err := s.ClearGaps(getTestDay(0), getTestDay(0))
		return err
	})
	s.requireGaps("cleared 0..0")
}

func TestBatchWithManyRejectionsIsAtomic(t *testing.T) {
	t.Parallel()
	s := newTestStore(t)
	s.sendForCodes(false, newVoid("void", "a-0", time.Minute))
	// The changes of the rejected list exceed one log record.
	lines := encodeLines(t, slices.Concat(newSales("a", 20, 0), newSales("old", 700, -40*oneDay)))
	s.requireAtomicUpdate(func() error {
		_, err := s.Ingest(lines, false)
		return err
	})
}
