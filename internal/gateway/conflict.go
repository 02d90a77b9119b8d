package gateway

// A conflict is a transaction whose id another one has. A resubmission saves it under that id with a suffix, which its
// till does not know.

import (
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
