package gateway

// A successor takes a day before the correction window for exact if the adopted version does. So history is saved on
// such a day only while it is announced: unverified in a version that the aggregators or the outboxes have, whatever
// its control totals. Every later version has the announcement, or else lists or contains the saved transactions.

import "github.com/storesum/storesum/internal/cell"

// announceHistory announces and returns those of days that need it. The caller then calls refreshCaveats.
func (e *engine) announceHistory(days daySet) (announced daySet) {
	lanes, firstRevisableDay := &e.state.Lanes, e.getFirstRevisableDay(e.clock.readTime().getLatest().Unix())
	for _, dayRange := range days.subtract(daySet{{First: firstRevisableDay, Last: cell.MaxDay}}) {
		announced.addAll(e.selectLaneDays(dayRange.First, dayRange.Last))
	}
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
