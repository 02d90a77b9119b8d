package gateway

// After a restore, the original of a void may be in adopted cells of a day that this disk lacks. Until those days are
// replayed or cleared, the void's effect is unknown, and they are gaps.

import "github.com/storesum/storesum/internal/wire"

// listCandidateDays returns the days that voids of voidDays would change if their originals were in adopted cells.
// Control totals need not count such a void, so they prove nothing about it. A cleared day is inexact already.
func (e *engine) listCandidateDays(voidDays daySet) (days daySet) {
	for day := range voidDays.iterateDays {
		if originalDays := e.listUnreplayedDays(day); len(originalDays) > 0 {
			days.addAll(originalDays)
			days.add(day, day)
		}
	}
	days.removeAll(e.draft.gaps[wire.Gap_CLEARED])
	return days
}

// listUnadoptedVoidDays returns the days of the quarantined voids that lack their original, and whose effect the
// adopted cells cannot hold. q may be nil.
func (q *quarantine) listUnadoptedVoidDays() (days daySet) {
	if q == nil {
		return nil
	}
	for day, margin := range q.Margins {
		if margin.UnadoptedCents > 0 {
			days.add(day, day)
		}
	}
	return days
}

// resubmitUnknownVoids records each rejected void with a refund whose original can no longer be in adopted cells. A
// rebuilt gateway does not know those cells before its next claim.
func (e *engine) resubmitUnknownVoids(reading clockReading) error {
	if e.state.Quarantine == nil || e.state.IsRefolded {
		return nil
	}
	var sequences []int64
	for index := range e.rejected.Entries {
		entry := &e.rejected.Entries[index]
		if entry.isWaitingVoid() && !entry.HidesNoAmount && len(entry.Transaction.Items) > 0 &&
			len(e.listUnreplayedDays(e.getDay(entry.Transaction.Time.Unix()))) == 0 {
			sequences = append(sequences, entry.Sequence)
		}
	}
	if len(sequences) == 0 {
		return nil
	}
	// Each void was within the correction window when it arrived.
	voids, err := e.selectRejected(ResubmitOptions{Sequences: sequences, IsHistory: true})
	if err != nil {
		return err
	}
	return e.recordBatches([]*batch{voids}, reading)
}
