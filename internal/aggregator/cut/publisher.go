package cut

import "time"

// stagingTimeout is how long a cut waits for the remaining readers, once half of them have its frame.
const stagingTimeout = 100 * time.Millisecond

// publisher decides when an offered cut becomes its sealer's floor. From then on, a reader without the frame cannot
// answer. So the cut waits for the readers, and a slow one delays the others' freshness but none of their reads.
type publisher struct {
	cut *Cut
	// hasSentFrame means that the readers have been sent the frame that follows the confirmed cut base.
	hasSentFrame bool
	base         ID
	receipts     map[string]bool
	halfStaged   timer
	raised       timer
}

// recordFrame discards the receipts for an earlier base.
func (p *publisher) recordFrame(base ID) {
	p.hasSentFrame, p.base, p.receipts, p.halfStaged = true, base, map[string]bool{}, timer{}
}

func (p *publisher) recordReceipt(readerID string, id ID) {
	if p.hasSentFrame && id == p.cut.ID {
		p.receipts[readerID] = true
	}
}

// isStaged reports whether the cut may be raised. It counts only responsive readers: a shard must take writes while
// any number of nodes outside its quorum is down.
func (p *publisher) isStaged(responsiveIDs []string, now time.Duration) bool {
	stagedCount := 0
	for _, id := range responsiveIDs {
		if p.receipts[id] {
			stagedCount++
		}
	}
	p.halfStaged.update(2*stagedCount >= len(responsiveIDs), now)
	return stagedCount == len(responsiveIDs) || p.halfStaged.hasLasted(stagingTimeout, now)
}

// yieldsTo reports whether the cut must be withdrawn for a concurrent offer. If both were raised, they could split the
// floors, and no read would end before a third cut.
//
// The sealer of the confirmed cut yields. It was late, so the replicas may have published the rival first, and could no
// longer serve its cut.
func (p *publisher) yieldsTo(rival *Cut, confirmed ID) bool {
	own, other := p.cut.ID.Incarnation, rival.ID.Incarnation
	return !p.raised.isRunning && !p.cut.Covers(rival.ID) && !rival.Covers(p.cut.ID) &&
		(own == confirmed.Incarnation || other != confirmed.Incarnation && other < own)
}
