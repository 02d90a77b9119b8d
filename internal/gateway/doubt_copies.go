package gateway

// The lanes prove a day to a successor, unless it knows of a doubt. So a request that raises one is confirmed only once
// the aggregators or the outboxes have it.

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// ErrGapNotCopied is the result of CheckGapsCopied while only this disk knows of a gap.
var ErrGapNotCopied = refusal.New(refusal.Unavailable, "the request is saved, and makes a day with lanes a gap "+
	"(control_total_mismatch or rejected_transactions), but no aggregator or outbox has confirmed a copy of that gap "+
	"yet; send the request again")

// CheckGapsCopied returns ErrGapNotCopied until the mismatches and rejections of days, which version lists, would
// outlast this disk.
func (g *Gateway) CheckGapsCopied(days []cell.Day, version uint64) error {
	isCopied := true
	err := g.readState(func(e *engine) error {
		var doubted daySet
		for _, day := range days {
			if e.hasLanes(day) && (e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].contains(day) ||
				e.builder.gaps[wire.Gap_REJECTED_TRANSACTIONS].contains(day)) {
				doubted.add(day, day)
			}
		}
		isCopied = len(doubted) == 0 || e.ackedVersion >= version || e.areDoubtsCopied(func(saved doubts) bool {
			return len(doubted.subtract(saved.Mismatched).subtract(saved.Rejected)) == 0
		})
		return nil
	})
	if err == nil && !isCopied {
		return ErrGapNotCopied
	}
	return err
}

// areDoubtsCopied reports whether two outboxes have saved doubts that satisfy isCopy. One is enough if no other lane is
// reporting.
func (e *engine) areDoubtsCopied(isCopy func(saved doubts) bool) bool {
	copyCount, awaitedCount := 0, 0
	for _, listed := range e.store.Lanes {
		saved, _ := decodeDoubts(e.state.Lanes.Exchanges[listed.ID].Received) // IngestLane has checked it.
		if isCopy(saved) {
			copyCount++
		} else if e.clock.now.UnixMilli()-e.state.Lanes.Cursors[listed.ID].ClaimTime <= maxLaneSilence.Milliseconds() {
			awaitedCount++
		}
	}
	return copyCount >= 2 || copyCount == 1 && awaitedCount == 0
}
