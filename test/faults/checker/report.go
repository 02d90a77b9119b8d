package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// The names of the checks. docs/internals/fault-checker.md maps them to the promises.
const (
	checkExactlyOnce  = "exactly_once"
	checkAgreement    = "agreement"
	checkMonotonic    = "monotonic"
	checkAckDurable   = "ack_durable"
	checkOneContent   = "one_content"
	checkAnswer       = "answer"
	checkCoverage     = "coverage"
	checkThreshold    = "threshold"
	checkIncrements   = "increments"
	checkPartition    = "partition"
	checkIdentifiers  = "identifiers"
	checkOffline      = "offline"
	checkProgress     = "progress"
	checkProtocol     = "protocol"
	checkDayClose     = "day_close"
	checkRefunds      = "refunds"
	checkMissingSales = "missing_sales"
	checkCatalog      = "catalog"
	checkComparison   = "comparison"
	checkBounds       = "bounds"
	checkGaps         = "gaps"
	checkUnverified   = "unverified"
	checkDoubts       = "doubts"
	checkDecreases    = "decreases"
	checkRanking      = "ranking"
	checkEntityTag    = "entity_tag"
	checkCrash        = "crash"
)

const (
	maxEvidenceCount  = 3
	evidenceTimestamp = "15:04:05.000000"
)

// Report holds the outcome of one or more runs. Its methods are safe for concurrent use.
type Report struct {
	mutex           sync.Mutex
	faultCounts     map[string]int
	eventCounts     map[string]int
	violationCounts map[string]int
	// undecidedCount counts the cells whose raw lines the subset search could neither find nor rule out.
	undecidedCount int
	// maxRecoveryDuration is the longest time from a restart to an answer, while another aggregator was dead.
	maxRecoveryDuration time.Duration
	evidence            []string
}

// NewReport returns an empty Report.
func NewReport() *Report {
	return &Report{faultCounts: map[string]int{}, eventCounts: map[string]int{}, violationCounts: map[string]int{}}
}

func (r *Report) addFault(kind string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faultCounts[kind]++
}

func (r *Report) addEvents(kind string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.eventCounts[kind] += count
}

func (r *Report) addViolation(check, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violationCounts[check]++
	if r.violationCounts[check] <= maxEvidenceCount {
		r.evidence = append(r.evidence, check+": "+fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) addUndecided(description string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.undecidedCount++
	r.evidence = append(r.evidence, "undecided: "+description)
}

func (r *Report) addRecovery(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.maxRecoveryDuration = max(r.maxRecoveryDuration, duration)
}

// Merge adds the counts of other, which must no longer change, to r.
func (r *Report) Merge(other *Report) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addCounts(r.faultCounts, other.faultCounts)
	addCounts(r.eventCounts, other.eventCounts)
	addCounts(r.violationCounts, other.violationCounts)
	r.undecidedCount += other.undecidedCount
	r.maxRecoveryDuration = max(r.maxRecoveryDuration, other.maxRecoveryDuration)
}

// CountFaults returns the number of injected faults.
func (r *Report) CountFaults() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return sumCounts(r.faultCounts)
}

// HasPassed reports whether there is no violation and no undecided cell.
func (r *Report) HasPassed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.violationCounts) == 0 && r.undecidedCount == 0
}

// String lists the counts, and the evidence of the first violations of each check.
func (r *Report) String() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return strings.Join(append([]string{
		"checked:" + formatCounts(r.eventCounts),
		fmt.Sprintf("%d faults:%s", sumCounts(r.faultCounts), formatCounts(r.faultCounts)),
		fmt.Sprintf("%d violations:%s", sumCounts(r.violationCounts), formatCounts(r.violationCounts)),
		fmt.Sprintf("%d undecided cells", r.undecidedCount),
		fmt.Sprint("slowest recovery from a double fault: ", r.maxRecoveryDuration.Round(time.Millisecond)),
	}, r.evidence...), "\n")
}

func addCounts(destination, source map[string]int) {
	for name, count := range source {
		destination[name] += count
	}
}

func sumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func formatCounts(counts map[string]int) (text string) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf(" %s=%d", name, counts[name])
	}
	return text
}

func formatTimestamp(instant time.Time) string { return instant.UTC().Format(evidenceTimestamp) }
