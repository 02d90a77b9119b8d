package store

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

// idleTimeout is below the 24 hours without a transaction after which a release is forced.
const idleTimeout = 12 * time.Hour

type transactionSet map[*Transaction]bool

// checker holds what the properties need to know of a run.
type checker struct {
	// journal has every transaction of the tills, even if it was rejected or lost.
	journal []*Transaction
	// received has those that the current directory was sent, and written those that the writer of a saved version was.
	received, written transactionSet
	latest            *Version
	// outcomes has the central state after each step.
	outcomes []*Version
	observer PushObserver
	counters map[string]int

	lastSaleTime time.Duration
	// isPrivacyExempt is set if the next sync may have a forced release.
	isPrivacyExempt bool
	// isOrdinary holds while no input or fault may leave a flag, and isUnsynced from a disk loss until the next sync.
	isOrdinary, isUnsynced                      bool
	hasLostDisks, hasLostOutbox, hasDeletedLane bool
	// excusedDays may be flagged after true totals, since a transaction is lost or repeated for good, or they are cleared.
	excusedDays, importedDays DaySet
}

func (c *checker) isIdle(now time.Duration) bool { return now > c.lastSaleTime+idleTimeout }

// excuseDays includes the days that a refund of first to last can change, and those with refunds of their sales.
func (c *checker) excuseDays(first, last int) {
	c.excusedDays |= NewDaySet(first-2*WindowDays-1, last+WindowDays+1)
}

func (c *checker) excuseUndelivered() {
	for _, t := range c.journal {
		if !c.received[t] || c.isUnsynced || t.IsMalformed {
			c.excuseDays(GetDay(t.Time), GetDay(t.Time))
		}
	}
}

// excuseOrphanedVoids covers the voids whose originals shrinking has removed.
func (c *checker) excuseOrphanedVoids() {
	for _, t := range c.journal {
		isOriginal := func(other *Transaction) bool { return other.Key == t.OriginalKey }
		if t.Type == pos.Void && !slices.ContainsFunc(c.journal, isOriginal) {
			c.excuseDays(GetDay(t.Time), GetDay(t.Time))
			c.isOrdinary = false
		}
	}
}

// noteDiskLoss excuses what no lane can send again.
func (c *checker) noteDiskLoss(today int) {
	c.hasLostDisks, c.isUnsynced = true, true
	if c.hasLostOutbox || c.hasDeletedLane {
		c.excuseDays(0, today)
	}
	for _, day := range c.importedDays.ListDays() {
		c.excuseDays(day, day)
	}
}

// checkVersion checks the properties that hold for every saved version.
func (c *checker) checkVersion(current *Version, isAnnouncement bool) {
	previous := c.latest
	c.latest = current
	if isAnnouncement {
		return
	}
	if !c.isPrivacyExempt && current.Summary.Digest != previous.Summary.GetDigest() {
		RequireNoError(CheckPrivacy(previous, current, c.journal, NewDaySet(0, MaxDay)))
	}
	upperBounds := *current
	upperBounds.FinalDays = 0
	RequireNoError(cmp.Or(CheckSums(current), CheckTotals(&upperBounds, ComputeOracle(c.journal))))
	c.checkExactDays(current)
	c.counters["versions"]++
}

// checkExactDays requires each transaction of an exact day, even one that never reached a gateway. Of the other days,
// whose refunds revise it, only what a writer has received can count. A refund of a day whose only flag is a rejection
// must count, or flag its sale's day.
func (c *checker) checkExactDays(current *Version) {
	exactDays := current.FinalDays &^ current.FlaggedDays
	knownDays := current.FinalDays
	for flag, days := range current.DaysByFlag {
		if flag != wire.Gap_REJECTED_TRANSACTIONS.String() || c.hasLostDisks {
			knownDays &^= days
		}
	}
	expected := ComputeOracle(slices.DeleteFunc(slices.Clone(c.journal), func(t *Transaction) bool {
		return !c.written[t] && !exactDays.Contains(GetDay(t.Time))
	}))
	for _, group := range current.Groups {
		if current.IsExact(group) {
			c.counters["exact_day_checks"] += bits.OnesCount64(uint64(group))
			RequireNoError(CheckExactGroup(group, current.SumDays(group), expected.SumDays(group), knownDays))
		}
	}
}

func (c *checker) requireExactDays(property string, days DaySet) {
	if len(c.latest.Cells) == 0 { // A store with too few shoppers in all releases nothing.
		return
	}
	if inexact := days & (c.latest.FlaggedDays | ^c.latest.FinalDays); inexact != 0 {
		RequireNoError(NewViolation(property, "days %v: %s", inexact, c.latest.FormatCoverage()))
	}
	c.counters["required_exact_days"] += bits.OnesCount64(uint64(days))
}

// compareOutcomes requires the same cells and flags after each step of two runs.
func compareOutcomes(takeovers, restarts []*Version) error {
	isEqual := func(a, b cell.Cell) bool { return a.Key == b.Key && a.Values == b.Values }
	for index, actual := range takeovers {
		expected := restarts[index]
		if !slices.EqualFunc(actual.Cells, expected.Cells, isEqual) || actual.FinalDays != expected.FinalDays ||
			!maps.Equal(actual.DaysByFlag, expected.DaysByFlag) || !slices.Equal(actual.Groups, expected.Groups) {
			return NewViolation("takeover_differs_from_restart", "after step %d, restarts give %s, and takeovers %s",
				index, expected.FormatCoverage(), actual.FormatChanges(expected))
		}
	}
	return nil
}
