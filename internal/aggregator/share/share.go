// Package share divides a node's cores among pages and two classes of ingest. It has no clock and no I/O.
//
// Pages outrank Live, which outranks Backlog. A class starts work freely while nothing that outranks it is queued, so
// idle cores are used, and otherwise only within its minimum share.
// See journal/decisions/core-shares.md.
package share

import (
	"os"
	"time"
)

func init() {
	if os.Getenv("LOW") != "" {
		minShares = [ClassCount]float64{0.08, 0.05}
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

// minShares has the fraction of the cores that each class gets however long the pages' queue is.
// See journal/decisions/storm-tail.md.
var minShares = [ClassCount]float64{Live: 0.15, Backlog: 0.1}

const (
	// maxCreditDuration is for how long an unused share accumulates. It covers the waits for a disk and for peers.
	maxCreditDuration = 50 * time.Millisecond
	// maxDebtDuration is the longest that a class waits after its last charge, however many idle cores it has used.
	maxDebtDuration = 250 * time.Millisecond
	// holdFactor, times the delay of a queue of pages, is how long that queue outranks ingest. Most of a push's cost
	// follows its admission, so a moment without queued pages does not show that the cores are idle.
	holdFactor = 4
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
	// heldUntil is until when earlier queues of pages outrank ingest.
	heldUntil time.Duration
}

// RecordPageDelay records the Demand.PageDelay that a request has found at now.
func (l *Ledger) RecordPageDelay(now, pageDelay time.Duration) {
	if pageDelay > 0 {
		l.heldUntil = max(l.heldUntil, now+holdFactor*min(pageDelay, maxHeldPageDelay))
	}
}

// Charge records that work of class, which ended at now, has used cpuTime.
func (l *Ledger) Charge(class Class, now, cpuTime time.Duration) {
	duration := time.Duration(float64(cpuTime) / (minShares[class] * float64(l.CoreCount)))
	l.coveredAt[class] = min(max(l.coveredAt[class], now-maxCreditDuration)+duration, now+maxDebtDuration)
}

// Demand is the work that competes for the cores.
type Demand struct {
	// PageDelay is the estimated wait of an interactive request for a core.
	PageDelay time.Duration
	// HasPages means that an interactive request is in progress.
	HasPages bool
	// HasLiveBurst means that many live pushes are queued.
	HasLiveBurst bool
}

// IsOutranked reports whether work of a higher priority than class is queued at now, or has just been.
func (l *Ledger) IsOutranked(class Class, now time.Duration, demand Demand) bool {
	return demand.PageDelay > 0 || now < l.heldUntil || class == Backlog && demand.HasLiveBurst
}

// CanStart reports whether class may start more work at now.
func (l *Ledger) CanStart(class Class, now time.Duration, demand Demand) bool {
	return !l.IsOutranked(class, now, demand) || l.coveredAt[class] <= now
}

// GetBacklogWindowScale returns the fraction of its window that Backlog may fill at now. A window is admitted before
// its cost is charged or seen, so a full one from each replica would overload a node that has just recovered.
func (l *Ledger) GetBacklogWindowScale(now time.Duration) float64 {
	return max(minWindowScale, min(1, float64(now-l.heldUntil)/float64(windowRampDuration)))
}

// CountPermits returns on how many cores the work that has started may compute at once. The log, the publications and
// the network take no permit, so it is never all of them.
func (l *Ledger) CountPermits(demand Demand) int {
	if demand.HasPages {
		return max(1, l.CoreCount/4)
	}
	return max(1, l.CoreCount*3/4)
}
