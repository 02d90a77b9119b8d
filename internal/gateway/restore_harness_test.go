package gateway

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// countTransactions returns the number of distinct ids in journal that are dated on the day at offset.
func countTransactions(journal []simulate.Transaction, offset int) int64 {
	ids := map[string]bool{}
	for _, transaction := range journal {
		if cell.GetDay(transaction.Time.UTC()) == getTestDay(offset) {
			ids[transaction.ID] = true
		}
	}
	return int64(len(ids))
}

// closeWithCounts closes the days from firstOffset to lastOffset with the transaction counts of journal.
func (s *testStore) closeWithCounts(journal []simulate.Transaction, firstOffset, lastOffset int) {
	s.t.Helper()
	for offset := firstOffset; offset <= lastOffset; offset++ {
		totals := ControlTotals{TransactionCount: new(countTransactions(journal, offset))}
		_, err := s.CloseDay(getTestDay(offset), totals, localCaller)
		s.requireNoError(err)
	}
}

// replayWithCounts follows the manual's restore procedure: it sends journal, ends the current day, and closes each day.
func (s *testStore) replayWithCounts(journal []simulate.Transaction) {
	s.t.Helper()
	s.syncCentral()
	if codes := s.sendForCodes(true, journal...); codes != "" {
		s.t.Fatalf("the replay has the rejections %q", codes)
	}
	today := int(s.clock.now.Add(clockTolerance).Sub(testStart) / oneDay)
	s.advanceTo(time.Duration(today+1) * oneDay)
	s.closeWithCounts(journal, 0, today)
}

// requireUnverifiedDays compares the unverified days with expected, such as "0..2 5..5".
func (s *testStore) requireUnverifiedDays(expected string) {
	s.t.Helper()
	var ranges []string
	for _, days := range s.GetStatus().Unverified {
		ranges = append(ranges, fmt.Sprintf("%d..%d", days.First-getTestDay(0), days.Last-getTestDay(0)))
	}
	if actual := strings.Join(ranges, " "); actual != expected {
		s.t.Fatalf("the unverified days are %q, expected %q; gaps are %q", actual, expected, s.formatGaps())
	}
}

// closeWithRecordedCounts is closeWithCounts for days of which the test has lost no transaction.
func (s *testStore) closeWithRecordedCounts(firstOffset, lastOffset int) {
	s.t.Helper()
	var journal []simulate.Transaction
	days := slices.Collect(daySet{{First: getTestDay(firstOffset), Last: getTestDay(lastOffset)}}.iterateDays)
	page, err := s.ListTransactions(days, 0)
	s.requireNoError(err)
	for _, recorded := range page.Transactions {
		journal = append(journal, newVoid(recorded.ID, "", recorded.Time.Sub(testStart)))
	}
	s.closeWithCounts(journal, firstOffset, lastOffset)
}

// isFlagged reports whether the day at offset is a gap or unverified.
func (s *testStore) isFlagged(offset int) bool {
	return s.hasGapOnDay(offset) || daySet(s.GetStatus().Unverified).contains(getTestDay(offset))
}

// unmarkFirstDay removes the flag that day 0 has as the store's first day, which would hide the lack of a loss's flag.
func (s *testStore) unmarkFirstDay() {
	s.t.Helper()
	_, err := s.updateState(func(e *engine) error {
		e.needsCheckpoint = e.needsCheckpoint || e.state.UnverifiedDays.contains(getTestDay(0))
		e.state.UnverifiedDays.remove(getTestDay(0), getTestDay(0))
		return nil
	})
	s.requireNoError(err)
}
