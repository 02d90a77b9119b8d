package gateway

// A conflict is a transaction whose id another one has. A resubmission saves it under that id with a suffix, which its
// till does not know.

import (
	"cmp"
	"slices"
	"strconv"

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

// checkSharedOriginalID rejects void if it probably means a conflict: one with its original_id that is dated after the
// id's first owner, and up to the void. A resubmission with a suffix makes it the void of the latest such conflict,
// once that is saved.
func (e *engine) checkSharedOriginalID(void *record) error {
	const comparedCount = 16 // A till with one constant id fills the list with its conflicts.
	renamed, err := e.listRenamed(void.originalID)
	sequences := e.rejected.sequencesByID[void.originalID]
	if err != nil || len(renamed)+len(sequences) == 0 {
		return err
	}
	owner, err := e.findOriginal(void.originalID)
	if err != nil {
		return err
	}
	latest := owner
	considerOriginal := func(candidate *record) {
		if candidate.time <= void.time && (latest == nil || candidate.time > latest.time) {
			latest = candidate
		}
	}
	for _, r := range renamed {
		if r.kind != kindVoid {
			considerOriginal(r)
		}
	}
	for _, sequence := range sequences[max(len(sequences)-comparedCount, 0):] {
		if entry := e.rejected.getEntry(sequence); entry.Code == CodeConflict && entry.Transaction.Type != pos.Void {
			considerOriginal(&record{time: entry.Transaction.Time.Unix()})
		}
	}
	switch {
	case latest == owner:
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

// addVoidOfConflict marks rejected, the conflict of transaction with owner, if a void of owner has arrived first and
// probably means transaction. It returns rejected, or the error of the lookup.
func (e *engine) addVoidOfConflict(rejected *Rejection, transaction *pos.Transaction, owner *record) error {
	conflictTime := transaction.Time.Unix()
	if transaction.Type == pos.Void || conflictTime <= owner.time {
		return e.addOriginalDay(rejected, transaction)
	}
	void, err := e.findVoid(owner)
	if void.time != noVoid && conflictTime <= void.time {
		rejected.isVoidedConflict, rejected.originalDay = true, e.getDay(void.time)
	}
	return cmp.Or(err, error(rejected))
}

// findNextConflictTime returns the time of the first saved conflict with id that is dated after unixTime, or noVoid. A
// void of id from then on means that conflict, or a later one.
func (e *engine) findNextConflictTime(id string, unixTime int64) (int64, error) {
	nextTime := int64(noVoid)
	renamed, err := e.listRenamed(id)
	for _, r := range renamed {
		if r.kind != kindVoid && r.time > unixTime {
			nextTime = min(nextTime, r.time)
		}
	}
	return nextTime, err
}

// findInheritedVoidTime returns the time of the earliest void that was saved before conflict, a renamed transaction,
// and means it, or noVoid. nextTime is that of the next conflict with its id.
func (e *engine) findInheritedVoidTime(conflict *record, nextTime int64) (int64, error) {
	voidTime := int64(noVoid)
	owner, err := e.findOriginal(conflict.getSentID())
	if err != nil || owner != nil && owner.time >= conflict.time {
		return voidTime, err
	}
	voids, err := e.findVoidRecords(conflict.getSentID())
	for _, void := range voids {
		if !void.isDerived() && conflict.time <= void.time && void.time < nextTime {
			voidTime = min(voidTime, void.time)
		}
	}
	return voidTime, err
}

// findPart returns the part with number of the receipt that begins with first, renamed or not, or nil.
func (e *engine) findPart(first *record, number int) (*record, error) {
	id := first.getSentID() + "/" + strconv.Itoa(number)
	part, err := e.findOriginal(id)
	if err != nil || part == nil || part.time == first.time {
		return part, err
	}
	return e.findFirstRecord(getRenamedKey(hashID(id)), func(r *record) bool {
		return r.getSentID() == id && r.time == first.time && r.kind != kindVoid
	})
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
