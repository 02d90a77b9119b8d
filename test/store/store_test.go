package store

import (
	"encoding/json"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
	. "github.com/storesum/storesum/test/store/storetest"
)

var (
	seedCount = flag.Int("seed-count", 32, "the number of histories; -short runs a fifth of them")
	shrinks   = flag.Bool("shrink", false, "shrink each failing history, and print its trace and its JSON")
	traces    = flag.Bool("print-history", false, "print the trace of each failing history")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // A history's heap is small, and its garbage is not.
	m.Run()
}

// checkHistory runs h with takeovers and, if it has any, again with restarts.
func checkHistory(t *testing.T, h history, options runOptions) (counters map[string]int, err error) {
	first, err := runHistory(t, h, options)
	if err != nil || first.counters["takeovers"] == 0 {
		return first.counters, err
	}
	options.restarts = true
	second, err := runHistory(t, h, options)
	if err == nil {
		err = compareOutcomes(first.outcomes, second.outcomes)
	}
	return first.counters, err
}

func reportFailure(t *testing.T, h history, err error) {
	if *shrinks {
		h = shrinkHistory(h, func(candidate history) bool {
			_, candidateError := checkHistory(t, candidate, runOptions{})
			return GetProperty(candidateError) == GetProperty(err)
		})
		t.Logf("the shrunk history is\n%v", h)
	}
	if *shrinks || *traces {
		_, err = checkHistory(t, h, runOptions{trace: t.Output()})
	}
	t.Error(err)
}

func TestRandomHistoriesKeepEveryProperty(t *testing.T) {
	RunSeeds(t, ListSeeds(*seedCount), func(seed uint64) (map[string]int, error) {
		return checkHistory(t, generateHistory(seed), runOptions{})
	}, func(t *testing.T, seed uint64, err error) {
		t.Logf("seed %d:", seed)
		reportFailure(t, generateHistory(seed), err)
	})
}

func checkSavedHistory(t *testing.T, path string) {
	var h history
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &h)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := checkHistory(t, h, runOptions{}); err != nil {
		reportFailure(t, h, err)
	}
}

func TestSavedHistoriesKeepEveryProperty(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.json")
	if len(paths) == 0 {
		t.Fatalf("testdata has no history: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkSavedHistory(t, path) })
	}
}

func TestSuccessorFoldsNoHourAgainThatALostSettleReleased(t *testing.T) {
	if knownbug.ExpectFailure(t, `second_fold: too_few_shoppers`) {
		return
	}
	checkSavedHistory(t, "testdata/known_bugs/lost_settle_of_an_open_hour.json")
}

func TestResubmissionEndsAConflictAfterTwoDamagedLogs(t *testing.T) {
	if knownbug.ExpectFailure(t, `sequence 4 is not in GET /v1/rejected`) {
		return
	}
	checkSavedHistory(t, "testdata/known_bugs/resubmitted_conflict_after_two_damaged_logs.json")
}

// The count of writes decides where a fault strikes.
func TestHistoryRepeatsItsOutcomesAndWrites(t *testing.T) {
	RunSeeds(t, ListSeeds(*seedCount/10), func(seed uint64) (map[string]int, error) {
		h := generateHistory(seed)
		first, _ := runHistory(t, h, runOptions{})
		second, _ := runHistory(t, h, runOptions{})
		if first.disk.GetWriteCount() != second.disk.GetWriteCount() || !maps.Equal(first.counters, second.counters) {
			return nil, NewViolation("nondeterministic", "%d writes and %v, then %d and %v",
				first.disk.GetWriteCount(), first.counters, second.disk.GetWriteCount(), second.counters)
		}
		return nil, compareOutcomes(first.outcomes, second.outcomes)
	}, func(t *testing.T, seed uint64, err error) { t.Errorf("seed %d: %v", seed, err) })
}
