package gateway

// A conflict is a transaction whose id another one has. A resubmission saves it under that id with a suffix, which its
// till does not know.

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// findRenamed returns the record that saved transaction under its id with a suffix, or nil.
func (e *engine) findRenamed(transaction *pos.Transaction) (*link.Record, error) {
	renamed, err := e.links.ListRenamed(transaction.ID)
	index := slices.IndexFunc(renamed, func(r *link.Record) bool { return e.shoppers.hasSameContent(r, *transaction) })
	if index < 0 {
		return nil, err
	}
	return renamed[index], nil
}

// checkSharedOriginalID rejects void if it probably means a conflict, saved or not. A resubmission with a suffix saves
// it under the id of that conflict, once that is saved.
func (e *engine) checkSharedOriginalID(void *link.Record) error {
	const comparedCount = 16 // A till with one constant id fills the list with its conflicts.
	originals, err := e.links.ListOriginals(void.OriginalID)
	if err != nil {
		return err
	}
	latest := link.SelectOriginal(originals, void.Time)
	sequences := e.rejected.sequencesByID[void.OriginalID]
	for _, sequence := range sequences[max(len(sequences)-comparedCount, 0):] {
		if entry := e.rejected.getEntry(sequence); entry.Code == CodeConflict && entry.Transaction.Type != pos.Void {
			if unixTime := entry.Transaction.Time.Unix(); unixTime <= void.Time && (latest == nil || unixTime > latest.Time) {
				latest = &link.Record{Time: unixTime}
			}
		}
	}
	switch {
	case latest == nil || latest.ID == void.OriginalID:
		return nil
	case void.SuffixBytes > 0 && latest.SuffixBytes > 0:
		void.OriginalID = latest.ID
		return nil
	}
	rejected := newRejection(CodeConflict, "original_id %q of the void belongs to several transactions; "+
		"resubmit it with id_suffix to void the latest one before it", void.OriginalID)
	rejected.originalDay = e.getDay(latest.Time)
	return rejected
}

// addVoidOfConflict marks rejected, the conflict of transaction, if a void that has arrived first was applied to
// another transaction with its id, and probably means this one. It returns rejected, or the error of the lookup.
func (e *engine) addVoidOfConflict(rejected *Rejection, transaction *pos.Transaction) error {
	if transaction.Type == pos.Void {
		return e.addOriginalDay(rejected, transaction)
	}
	conflictTime := transaction.Time.Unix()
	originals, err := e.links.ListOriginals(transaction.ID)
	previous := link.SelectOriginal(originals, conflictTime)
	voidTimeLimit := int64(link.NoVoid)
	if previous == nil && len(originals) > 0 {
		previous, voidTimeLimit = originals[0], originals[0].Time
	}
	if err != nil || previous == nil || conflictTime == previous.Time {
		return cmp.Or(err, error(rejected))
	}
	void, err := e.links.FindVoid(previous)
	if conflictTime <= void.Time && void.Time < voidTimeLimit {
		rejected.voidedID, rejected.originalDay = previous.ID, e.getDay(void.Time)
	}
	return cmp.Or(err, error(rejected))
}
