// Package share divides a node's cores among pages and two classes of ingest. It has no clock and no I/O.
//
// Pages outrank Live, which outranks Backlog. A class starts work freely while nothing that outranks it is queued, so
// idle cores are used, and otherwise only within its minimum share.
// See journal/decisions/core-shares.md.
package share

import "time"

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
}{
	Live:    {minShare: 0.25, maxPageDelay: 15 * time.Millisecond},
	Backlog: {minShare: 0.1, maxPageDelay: 5 * time.Millisecond},
}

const (
	// maxCreditDuration is for how long an unused share accumulates. It covers the waits for a disk and for peers.
	maxCreditDuration = 50 * time.Millisecond
	// maxDebtDuration is the longest that a class waits after its last charge, however many idle cores it has used.
	maxDebtDuration = 250 * time.Millisecond
)

// Ledger holds the CPU time that each class has used. Its times are read from one monotonic clock.
type Ledger struct {
	CoreCount int
	// coveredAt is, for each class, when its minimum share has covered all of its charges.
	coveredAt [ClassCount]time.Duration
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

// CanStart reports whether class may start more work at now.
func (l *Ledger) CanStart(class Class, now time.Duration, demand Demand) bool {
	isOutranked := demand.PageDelay > rules[class].maxPageDelay || class == Backlog && demand.HasLiveBurst
	return !isOutranked || l.coveredAt[class] <= now
}

// CountPermits returns on how many cores the work that has started may compute at once. The log, the publications and
// the network take no permit, so it is never all of them.
func (l *Ledger) CountPermits(demand Demand) int {
	if demand.PageDelay > rules[Backlog].maxPageDelay {
		return max(1, l.CoreCount/2)
	}
	return max(1, l.CoreCount*3/4)
}
