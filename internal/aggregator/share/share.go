// Package share divides a node's cores among pages and two classes of ingest. It has no clock and no I/O.
//
// Pages outrank Live, which outranks Backlog. A class starts work freely while nothing that outranks it is queued, so
// idle cores are used, and otherwise only within its minimum share.
// See journal/decisions/core-shares.md.
package share

import (
	"time"

	"github.com/storesum/storesum/internal/cores"
)

func init() {
	if cores.HasVariant("strict") {
		rules[Live].maxPageDelay, rules[Live].holdFactor = 0, 4
		rules[Backlog].maxPageDelay = 0
	}
	if cores.HasVariant("low") {
		rules[Live].minShare, rules[Backlog].minShare = 0.15, 0.05
	}
}

// Class is a kind of ingest.
type Class int

const (
	// Live is the latest hour of a connected store.
	Live Class = iota
	// Backlog is a day's close, a large correction, the hours of a store that was offline, or a handshake.
	Backlog
	// ClassCount is the number of classes.
	ClassCount
)

var rules = [ClassCount]struct {
	// minShare is the fraction of the cores that the class gets however long the pages' queue is.
	minShare float64
	// maxPageDelay is the longest queue of pages beside which the class may exceed minShare.
	maxPageDelay time.Duration
	// holdFactor, times the excess of a queue over maxPageDelay, is how long that queue outranks the class. Most of a
	// backlog's cost follows its admission, so a moment without queued pages does not show that the cores are idle.
	holdFactor time.Duration
}{
	Live:    {minShare: 0.25, maxPageDelay: 15 * time.Millisecond},
	Backlog: {minShare: 0.1, maxPageDelay: 5 * time.Millisecond, holdFactor: 4},
}

const (
	// maxCreditDuration is for how long an unused share accumulates. It covers the waits for a disk and for peers.
	maxCreditDuration = 50 * time.Millisecond
	// maxDebtDuration is the longest that a class waits after its last charge, however many idle cores it has used.
	maxDebtDuration = 250 * time.Millisecond
	// maxHeldPageDelay bounds the hold after a pause of the process.
	maxHeldPageDelay = 500 * time.Millisecond
	// After a hold, Backlog's window grows from minWindowScale to its full size within windowRampDuration.
	minWindowScale, windowRampDuration = 0.2, time.Second
)

// Ledger holds the CPU time that each class has used. Its times are read from one monotonic clock.
type Ledger struct {
	CoreCount int
	// coveredAt is, for each class, when its minimum share has covered all of its charges.
	coveredAt [ClassCount]time.Duration
	// heldUntil is, for each class, until when earlier queues of pages outrank it.
	heldUntil [ClassCount]time.Duration
}

// RecordPageDelay records the Demand.PageDelay that a request has found at now.
func (l *Ledger) RecordPageDelay(now, pageDelay time.Duration) {
	for class, rule := range rules {
		if excess := min(pageDelay, maxHeldPageDelay) - rule.maxPageDelay; excess > 0 {
			l.heldUntil[class] = max(l.heldUntil[class], now+rule.holdFactor*excess)
		}
	}
}

// Charge records that work of class, which ended at now, has used cpuTime.
func (l *Ledger) Charge(class Class, now, cpuTime time.Duration) {
	duration := time.Duration(float64(cpuTime) / (rules[class].minShare * float64(l.CoreCount)))
	l.coveredAt[class] = min(max(l.coveredAt[class], now-maxCreditDuration)+duration, now+maxDebtDuration)
}

// Demand is the work that competes for the cores.
type Demand struct {
	// PageDelay is the estimated wait of an interactive request for a core.
	PageDelay time.Duration
	// HasLiveBurst means that many live pushes are queued.
	HasLiveBurst bool
}

// isOutranked reports whether work of a higher priority than class is queued at now, or has just been.
func (l *Ledger) isOutranked(class Class, now time.Duration, demand Demand) bool {
	return demand.PageDelay > rules[class].maxPageDelay || now < l.heldUntil[class] ||
		class == Backlog && demand.HasLiveBurst
}

// CanStart reports whether class may start more work at now.
func (l *Ledger) CanStart(class Class, now time.Duration, demand Demand) bool {
	return !l.isOutranked(class, now, demand) || l.coveredAt[class] <= now
}

// GetBacklogWindowScale returns the fraction of its window that Backlog may fill at now. A window is admitted before
// its cost is charged or seen, so a full one from each replica would overload a node that has just recovered.
func (l *Ledger) GetBacklogWindowScale(now time.Duration) float64 {
	return max(minWindowScale, min(1, float64(now-l.heldUntil[Backlog])/float64(windowRampDuration)))
}

// CountPermits returns on how many cores the work that has started may compute at once. The log, the publications and
// the network take no permit, so it is never all of them.
func (l *Ledger) CountPermits(demand Demand) int {
	if demand.PageDelay > rules[Backlog].maxPageDelay {
		return max(1, l.CoreCount/2)
	}
	return max(1, l.CoreCount*3/4)
}
