package gateway

// The lanes make a day exact without knowing of an import or an operator's input, at a gateway that continues after a
// loss or beside this one. So such input is confirmed only once the standby or the aggregators have its flag. History
// is saved on a day with lanes only while that is announced: unverified, whatever its control totals. Every later
// version has the announcement, or else lists or contains the saved transactions.

import (
	"math"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// These errors last until a flag has its second copy.
var (
	ErrMarkNotCopied = refusal.New(refusal.Unavailable, "history or a resubmission of a day with lanes is saved only "+
		"once a standby or an aggregator knows of it, and neither has confirmed that yet; nothing was saved; "+
		"send the request again")
	ErrGapNotCopied = refusal.New(refusal.Unavailable, "the request is saved, and makes a day with lanes a gap "+
		"(control_total_mismatch or rejected_transactions), but no standby or aggregator has confirmed a copy of that "+
		"gap yet; send the request again")
)

// isVersionCopied reports whether version outlasts this disk by the time of the reply.
func (s *session) isVersionCopied(version uint64) bool {
	return s.ackedVersion >= version || s.standby != nil && s.standby.CheckCopy() == nil
}

// CheckGapsCopied returns ErrGapNotCopied until the mismatches and rejections of days, which version lists, would
// outlast this disk.
func (g *Gateway) CheckGapsCopied(days []cell.Day, version uint64) error {
	return g.readState(func(e *engine) error {
		for _, day := range days {
			isGap := e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].contains(day) ||
				e.builder.gaps[wire.Gap_REJECTED_TRANSACTIONS].contains(day)
			if isGap && e.hasLanes(day) && !e.isVersionCopied(version) {
				return ErrGapNotCopied
			}
		}
		return nil
	})
}

// prepareHistory announces the days that own, if it is history, changes. It returns ErrMarkNotCopied until that would
// outlast this disk. It is a commit of its own, since a batch that is saved during a release writes no checkpoint.
func (g *Gateway) prepareHistory(own *batch) error {
	if !own.isHistory || len(g.GetCatalog().Stores[0].Lanes) == 0 {
		return nil
	}
	isCopied := true
	_, err := g.updateState(func(e *engine) (err error) {
		own.announcedDays, isCopied, err = e.announceNewLines(own.lines)
		return err
	})
	if err == nil && !isCopied {
		return ErrMarkNotCopied
	}
	return err
}

// announceNewLines announces the days that the unrecorded ones of lines change. They may be saved only if isCopied.
func (e *engine) announceNewLines(lines []pos.Line) (days daySet, isCopied bool, _ error) {
	for index := range lines {
		line := &lines[index]
		day := e.getDay(line.Time.Unix())
		if line.Err != nil || days.contains(day) && line.OriginalID == "" || !e.hasLanes(day) {
			continue
		}
		existing, err := e.findRepeated(new(e.shoppers.hashTransaction(line.Transaction)), "")
		if err != nil && !isRejection(err) {
			return nil, false, err
		} else if existing != nil {
			continue
		}
		revisedDays, err := e.findOldRevisedDays(&line.Transaction)
		if err != nil {
			return nil, false, err
		}
		days.add(day, day)
		days.addAll(revisedDays)
	}
	days = e.announceHistory(days)
	if len(days) == 0 {
		return nil, true, nil
	}
	return days, e.isAnnouncementCopied(days), e.refreshCaveats()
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
	// A loss flags the days of the correction window anyway.
	days.remove(e.getFirstRevisableDay(e.clock.readTime().getLatest().Unix()), cell.MaxDay)
	return days, nil
}

// announceHistory announces and returns those of days that have lanes. The caller then calls refreshCaveats.
func (e *engine) announceHistory(days daySet) daySet {
	lanes, announced := &e.state.Lanes, e.filterLaneDays(days)
	if len(announced.subtract(lanes.AnnouncedDays)) > 0 {
		lanes.AnnouncedDays.addAll(announced)
		lanes.MarkVersion, e.minVersion, e.needsCheckpoint = e.getNextVersion(), e.getNextVersion(), true
	}
	return announced
}

// isAnnouncementCopied reports whether days are announced, and a successor would know that.
func (e *engine) isAnnouncementCopied(days daySet) bool {
	return len(days.subtract(e.state.Lanes.AnnouncedDays)) == 0 && e.isVersionCopied(e.state.Lanes.MarkVersion)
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
