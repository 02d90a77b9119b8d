package gateway

// A conflict is a transaction whose id another one has. A resubmission saves it under that id with a suffix, which its
// till does not know.

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/gateway/pos"
)

// listRenamed returns the conflicts that were sent with id and saved with a suffix.
func (e *engine) listRenamed(id string) ([]*record, error) {
	return e.findRecords(func(r *record) bool { return r.getSentID() == id }, getRenamedKey(hashID(id)))
}

// findRenamed returns the record that saved transaction under its id with a suffix, or nil.
func (e *engine) findRenamed(transaction *pos.Transaction) (*record, error) {
	renamed, err := e.listRenamed(transaction.ID)
	index := slices.IndexFunc(renamed, func(r *record) bool { return e.shoppers.hasSameContent(r, *transaction) })
	if index < 0 {
		return nil, err
	}
	return renamed[index], nil
}

// listOriginals returns the sales and returns that were sent with id: its first owner, unless that is deleted, and then
// the saved conflicts.
func (e *engine) listOriginals(id string) ([]*record, error) {
	renamed, err := e.listRenamed(id)
	renamed = slices.DeleteFunc(renamed, func(r *record) bool { return r.kind == kindVoid || r.isDerived() })
	owner, ownerErr := e.findOriginal(id)
	if owner != nil {
		renamed = slices.Insert(renamed, 0, owner)
	}
	return renamed, cmp.Or(err, ownerErr)
}

// selectOriginal returns the latest of originals up to voidTime, and the first of equals. A void at that time means it.
// Only if it is nil can the void mean a later transaction: the id's first owner, within clockTolerance.
func selectOriginal(originals []*record, voidTime int64) (latest *record) {
	for _, r := range originals {
		if r.time <= voidTime && (latest == nil || r.time > latest.time) {
			latest = r
		}
	}
	return latest
}

// checkSharedOriginalID rejects void if it probably means a conflict, saved or not. A resubmission with a suffix saves
// it under the id of that conflict, once that is saved.
func (e *engine) checkSharedOriginalID(void *record) error {
	const comparedCount = 16 // A till with one constant id fills the list with its conflicts.
	originals, err := e.listOriginals(void.originalID)
	if err != nil {
		return err
	}
	latest := selectOriginal(originals, void.time)
	sequences := e.rejected.sequencesByID[void.originalID]
	for _, sequence := range sequences[max(len(sequences)-comparedCount, 0):] {
		if entry := e.rejected.getEntry(sequence); entry.Code == CodeConflict && entry.Transaction.Type != pos.Void {
			if unixTime := entry.Transaction.Time.Unix(); unixTime <= void.time && (latest == nil || unixTime > latest.time) {
				latest = &record{time: unixTime}
			}
		}
	}
	switch {
	case latest == nil || latest.id == void.originalID:
		return nil
	case void.suffixBytes > 0 && latest.suffixBytes > 0:
		void.originalID = latest.id
		return nil
	}
	rejected := newRejection(CodeConflict, "original_id %q of the void belongs to several transactions; "+
		"resubmit it with id_suffix to void the latest one before it", void.originalID)
	rejected.originalDay = e.getDay(latest.time)
	return rejected
}

// addVoidOfConflict marks rejected, the conflict of transaction, if a void that has arrived first was applied to
// another transaction with its id, and probably means this one. It returns rejected, or the error of the lookup.
func (e *engine) addVoidOfConflict(rejected *Rejection, transaction *pos.Transaction) error {
	if transaction.Type == pos.Void {
		return e.addOriginalDay(rejected, transaction)
	}
	conflictTime := transaction.Time.Unix()
	originals, err := e.listOriginals(transaction.ID)
	previous := selectOriginal(originals, conflictTime)
	voidTimeLimit := int64(noVoid)
	if previous == nil && len(originals) > 0 {
		previous, voidTimeLimit = originals[0], originals[0].time
	}
	if err != nil || previous == nil || conflictTime == previous.time {
		return cmp.Or(err, error(rejected))
	}
	void, err := e.findVoid(previous)
	if conflictTime <= void.time && void.time < voidTimeLimit {
		rejected.voidedID, rejected.originalDay = previous.id, e.getDay(void.time)
	}
	return cmp.Or(err, error(rejected))
}

// conflictTimes has the time of a transaction, and those of the first saved conflicts of an id that are dated before
// and after it, or noVoid.
type conflictTimes struct{ own, firstEarlier, firstLater int64 }

// isVoidOfConflict reports whether a void of the id at voidTime means a conflict, by the rule of selectOriginal.
func (c conflictTimes) isVoidOfConflict(voidTime int64) bool {
	return voidTime >= c.firstLater || voidTime >= c.firstEarlier && voidTime < c.own
}

// findConflictTimes returns the conflictTimes of id for a transaction at unixTime.
func (e *engine) findConflictTimes(id string, unixTime int64) (conflictTimes, error) {
	times := conflictTimes{own: unixTime, firstEarlier: noVoid, firstLater: noVoid}
	renamed, err := e.listRenamed(id)
	for _, r := range renamed {
		switch {
		case r.kind == kindVoid:
		case r.time > unixTime:
			times.firstLater = min(times.firstLater, r.time)
		case r.time < unixTime:
			times.firstEarlier = min(times.firstEarlier, r.time)
		}
	}
	return times, err
}

// findInheritedVoids returns the state of the voids that were saved before conflict, a renamed transaction, and mean
// it. They name the id that it was sent with or, if they were resubmitted, an earlier conflict. Their effects are those
// that still count as returns of their own lines.
func (e *engine) findInheritedVoids(conflict *record) (voidState, error) {
	state := voidState{time: noVoid}
	originals, err := e.listOriginals(conflict.getSentID())
	if err != nil {
		return state, err
	}
	namedIDs := []string{conflict.getSentID()}
	for _, r := range originals {
		if r.suffixBytes > 0 && r.Sequence < conflict.Sequence && r.time < conflict.time {
			namedIDs = append(namedIDs, r.id)
		}
	}
	for index, id := range namedIDs {
		records, err := e.findVoidRecords(id)
		if err != nil {
			return state, err
		}
		for _, r := range records {
			if r.isUndo {
				state.removeUndone(r)
			} else if r.isDerived() || index > 0 && r.suffixBytes == 0 {
				continue
			} else if meant := selectOriginal(originals, r.time); meant != nil && meant.id == conflict.id {
				state.time = min(state.time, r.time)
				if r.hasOwnLines() {
					state.effects = append(state.effects, r)
				}
			}
		}
	}
	return state, nil
}

// appendRenamedIDs appends the ids of the conflicts that were sent with one of ids.
func (e *engine) appendRenamedIDs(ids []string) ([]string, error) {
	for _, id := range ids {
		renamed, err := e.listRenamed(id)
		if err != nil {
			return nil, err
		}
		for _, r := range renamed {
			ids = append(ids, r.id)
		}
	}
	return ids, nil
}
