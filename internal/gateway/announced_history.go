package gateway

// A successor takes a day before the correction window for exact if the adopted version does. So history is saved on
// such a day only while it is announced: unverified in a version that the aggregators or the outboxes have, whatever
// its control totals. Every later version has the announcement, or else lists or contains the saved transactions.

import (
	"math"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// selectOldLaneDays returns those of days that have lanes and precede the correction window.
func (e *engine) selectOldLaneDays(days daySet) (selected daySet) {
	firstRevisableDay := e.getFirstRevisableDay(e.clock.readTime().getLatest().Unix())
	for _, dayRange := range days.subtract(daySet{{First: firstRevisableDay, Last: cell.MaxDay}}) {
		selected.addAll(e.selectLaneDays(dayRange.First, dayRange.Last))
	}
	return selected
}

// findOldRevisedDays returns the days that need an announcement because transaction changes them through its original.
func (e *engine) findOldRevisedDays(transaction *pos.Transaction) (daySet, error) {
	if transaction.Type == pos.Sale || transaction.OriginalID == "" {
		return nil, nil
	}
	savedID, err := e.findMeantOriginal(transaction, transaction.Time)
	if err != nil && !isRejection(err) {
		return nil, err
	}
	days, isRetained, err := e.findChangedDays(unappliedRefund{
		sentID: transaction.OriginalID, savedID: savedID, isVoid: transaction.Type == pos.Void,
		earliestTime: math.MaxInt64, latestTime: math.MaxInt64, // No refund changes a deleted original.
	})
	if err != nil || !isRetained {
		return nil, err
	}
	return e.selectOldLaneDays(days), nil
}

// announceHistory announces and returns those of days that need it. The caller then calls refreshCaveats.
func (e *engine) announceHistory(days daySet) daySet {
	lanes, announced := &e.state.Lanes, e.selectOldLaneDays(days)
	if len(announced.subtract(lanes.AnnouncedDays)) > 0 {
		lanes.AnnouncedDays.addAll(announced)
		lanes.MarkVersion, e.minVersion, e.needsCheckpoint = e.getNextVersion(), e.getNextVersion(), true
	}
	return announced
}

// isAnnouncementCopied reports whether days are announced, and a successor would know that. Doubts count only if they
// follow the announcement, since a version between two announcements supersedes those of the first.
func (e *engine) isAnnouncementCopied(days daySet) bool {
	lanes := &e.state.Lanes
	isCopy := func(saved doubts) bool {
		return saved.Epoch == e.lastDoubts.Epoch && saved.Version > lanes.MarkVersion &&
			len(days.subtract(saved.Unacked)) == 0
	}
	return len(days) == 0 ||
		len(days.subtract(lanes.AnnouncedDays)) == 0 && (e.ackedVersion >= lanes.MarkVersion || e.areDoubtsCopied(isCopy))
}

// checkAnnouncement refuses member if a release has ended its announcement since prepareHistory. It needs g.mutex.
func (g *Gateway) checkAnnouncement(member *batch) error {
	if len(member.announcedDays) > 0 && (g.engine == nil || !g.engine.isAnnouncementCopied(member.announcedDays)) {
		return ErrMarkNotCopied
	}
	return nil
}

// endAnnouncements is part of each release. It keeps the days that are unverified anyway, so that the batches of a long
// import wait for one copy only.
func (e *engine) endAnnouncements() {
	lanes := &e.state.Lanes
	if ended := lanes.AnnouncedDays.subtract(e.state.UnverifiedDays.subtract(e.state.VerifiedDays)); len(ended) > 0 {
		lanes.AnnouncedDays, e.needsCheckpoint = lanes.AnnouncedDays.subtract(ended), true
	}
}
