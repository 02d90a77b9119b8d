package cut

import "time"

const (
	// Every reader pays for each cut, so the interval between the cuts of a busy shard grows with the number of shards.
	// An idle shard seals up to maxBurstCount without a wait.
	cutIntervalPerShard            = 5 * time.Millisecond
	minCutInterval, maxCutInterval = 20 * time.Millisecond, 250 * time.Millisecond
	maxBurstCount                  = 4
	// takeoverTimeout, plus a round trip, is how long a replica leaves a cut to each one that ranks before it.
	takeoverTimeout = 60 * time.Millisecond
	// offerTimeout is the least time for which another replica's offer keeps this one from sealing.
	offerTimeout = 250 * time.Millisecond
	// candidacyBackoff follows a takeover from the preferred sealer, so a faulty one seldom delays an ack.
	candidacyBackoff = 10 * time.Second
	// starvationTimeout is when a replica stops deferring to the offers of a sealer that keeps omitting its states.
	starvationTimeout = time.Second
)

// getOfferTimeout allows for the size of the recent cuts. Every replica publishes a cut, and its frame takes a few
// times as long, so this node's latency tells a busy sealer from a faulty one. A takeover would repeat that work.
func (n *Node) getOfferTimeout() time.Duration {
	const frameFactor, maxWorkDelay = 4, 2 * offerTimeout // A read can be waiting for the takeover.
	timeout := offerTimeout + 2*n.GetRoundTrip()
	if n.GetWorkLatency != nil {
		timeout += min(frameFactor*n.GetWorkLatency(), maxWorkDelay)
	}
	return timeout
}

// timer measures how long a condition has held.
type timer struct {
	startedAt time.Duration
	isRunning bool
}

func (t *timer) update(isRunning bool, now time.Duration) {
	if isRunning != t.isRunning {
		*t = timer{now, isRunning}
	}
}

func (t timer) hasLasted(duration, now time.Duration) bool {
	return t.isRunning && now >= t.startedAt+duration
}

// takeover decides when a replica seals. Any number of sealers is safe, so it affects only latency.
//
// It watches the confirmed cuts, and not only whether their sealer responds: one with a full or slow disk responds, and
// would keep every ack of the shard waiting.
type takeover struct {
	// uncovered runs while the confirmed cut does not cover an awaited id, and omitted while it lacks omittedStates.
	uncovered, omitted timer
	omittedStates      []StoreState
	trackedCut         *Cut
	nextCutAt          time.Duration
}

// candidacy decides when the preferred sealer of a shard asks for it back. Without that, one node would end up with the
// frames of all shards, and spend its share for ingest on them.
type candidacy struct {
	allowedAt time.Duration
	// missedCount counts the cuts that others have sealed despite the request. One may have been under way.
	missedCount int
}

// recordRivalCut follows the confirmation of another replica's cut.
func (c *candidacy) recordRivalCut(wasSealer, isCandidate bool, now time.Duration) {
	if isCandidate {
		c.missedCount++
	}
	if wasSealer || c.missedCount > 1 {
		*c = candidacy{allowedAt: now + candidacyBackoff}
	}
}

// rivals describes the other responsive replicas.
type rivals struct {
	// precedingCount counts those that rank before this replica. The incumbent is first.
	precedingCount int
	hasIncumbent   bool
	// lacksBase means that this replica has not published the confirmed cut, and one of them has or may have.
	lacksBase bool
	// Each of these means an offer that is younger than offerTimeout.
	isIncumbentOffering, isOtherOffering bool
}

// trackStates keeps the time of the oldest committed states that confirmed lacks.
func (t *takeover) trackStates(confirmed *Cut, getCommitted func() []StoreState, now time.Duration) {
	isSameCut := confirmed == t.trackedCut
	t.trackedCut = confirmed
	if t.omitted.isRunning && (isSameCut || !confirmed.includesStates(t.omittedStates)) {
		return
	}
	t.omittedStates = getCommitted()
	t.omitted = timer{now, !confirmed.includesStates(t.omittedStates)}
}

// isDue reports whether this replica should seal.
func (t *takeover) isDue(r rivals, roundTrip, now time.Duration) bool {
	if r.isOtherOffering || r.isIncumbentOffering && !t.omitted.hasLasted(starvationTimeout+4*roundTrip, now) {
		return false
	}
	timeout := time.Duration(r.precedingCount) * (takeoverTimeout + roundTrip)
	if r.lacksBase {
		timeout += starvationTimeout // Its cut would make every reader load a full frame.
	}
	if t.uncovered.hasLasted(timeout, now) {
		return true // Reads may be waiting, so nextCutAt does not apply.
	}
	if r.hasIncumbent {
		timeout += maxCutInterval
	}
	return t.omitted.hasLasted(timeout, now) && now >= t.nextCutAt
}

func (t *takeover) recordCut(cutInterval, now time.Duration) {
	t.nextCutAt = min(max(t.nextCutAt, now-(maxBurstCount-1)*cutInterval), now) + cutInterval
}
