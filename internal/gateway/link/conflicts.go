package link

import (
	"cmp"
	"slices"
)

// A conflict is a transaction whose id another one has. A resubmission saves it under that id with a suffix, which its
// till does not know.

// ListRenamed returns the conflicts that were sent with id and saved with a suffix.
func (l *Linker) ListRenamed(id string) ([]*Record, error) {
	return l.findRecords(func(r *Record) bool { return r.getSentID() == id }, getRenamedKey(HashID(id)))
}

// ListOriginals returns the sales and returns that were sent with id: its first owner, unless that is deleted, and then
// the saved conflicts.
func (l *Linker) ListOriginals(id string) ([]*Record, error) {
	renamed, err := l.ListRenamed(id)
	renamed = slices.DeleteFunc(renamed, func(r *Record) bool { return r.Kind == KindVoid || r.IsDerived() })
	owner, ownerErr := l.FindOriginal(id)
	if owner != nil {
		renamed = slices.Insert(renamed, 0, owner)
	}
	return renamed, cmp.Or(err, ownerErr)
}

// SelectOriginal returns the latest of originals up to voidTime, and the first of equals. A void at that time means it.
// Only if it is nil can the void mean a later transaction: the id's first owner, within MaxVoidLead.
func SelectOriginal(originals []*Record, voidTime int64) (latest *Record) {
	for _, r := range originals {
		if r.Time <= voidTime && (latest == nil || r.Time > latest.Time) {
			latest = r
		}
	}
	return latest
}

// conflictTimes has the time of a transaction, and those of the first originals of an id that are dated before and
// after it, or NoVoid. The id's owner is among them: after a loss, it can arrive after its conflicts.
type conflictTimes struct{ own, firstEarlier, firstLater int64 }

// isVoidOfConflict reports whether a void of the id at voidTime means another original, by the rule of SelectOriginal.
func (c conflictTimes) isVoidOfConflict(voidTime int64) bool {
	return voidTime >= c.firstLater || voidTime >= c.firstEarlier && voidTime < c.own
}

// findConflictTimes returns the conflictTimes of id for a transaction at unixTime.
func (l *Linker) findConflictTimes(id string, unixTime int64) (conflictTimes, error) {
	times := conflictTimes{own: unixTime, firstEarlier: NoVoid, firstLater: NoVoid}
	originals, err := l.ListOriginals(id)
	for _, r := range originals {
		switch {
		case r.Time > unixTime:
			times.firstLater = min(times.firstLater, r.Time)
		case r.Time < unixTime:
			times.firstEarlier = min(times.firstEarlier, r.Time)
		}
	}
	return times, err
}

// findInheritedVoids returns the state of the voids that mean original and name another id: the one that it was sent
// with or, if they were resubmitted, that of a conflict. So it does not matter which original has which suffix, which
// a replay can change. Their effects are those that still count as returns of their own lines.
func (l *Linker) findInheritedVoids(original *Record) (VoidState, error) {
	state := VoidState{Time: NoVoid}
	originals, err := l.ListOriginals(original.getSentID())
	var records []*Record
	if err == nil && original.SuffixBytes > 0 {
		records, err = l.FindVoidRecords(original.getSentID())
	}
	for _, conflict := range originals {
		if err != nil || conflict.SuffixBytes == 0 || conflict.Time == original.Time {
			continue
		}
		var named []*Record
		named, err = l.FindVoidRecords(conflict.ID)
		records = append(records, slices.DeleteFunc(named, func(r *Record) bool {
			return !r.IsUndo && (r.SuffixBytes == 0 || PrecedesOriginal(r, conflict))
		})...)
	}
	for _, r := range records {
		if r.IsUndo {
			state.removeUndone(r)
		} else if meant := SelectOriginal(originals, r.Time); !r.IsDerived() && meant != nil && meant.ID == original.ID {
			state.Time = min(state.Time, r.Time)
			if r.HasOwnLines() {
				state.effects = append(state.effects, r)
			}
		}
	}
	return state, err
}

// appendRenamedIDs appends the ids of the conflicts that were sent with one of ids.
func (l *Linker) appendRenamedIDs(ids []string) ([]string, error) {
	for _, id := range ids {
		renamed, err := l.ListRenamed(id)
		if err != nil {
			return nil, err
		}
		for _, r := range renamed {
			ids = append(ids, r.ID)
		}
	}
	return ids, nil
}

// ListOwners returns the transactions of any kind that were sent with id.
func (l *Linker) ListOwners(id string) ([]*Record, error) {
	return l.findRecords(func(r *Record) bool { return r.getSentID() == id }, HashID(id), getRenamedKey(HashID(id)))
}
