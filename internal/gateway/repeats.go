package gateway

// These lookups decide whether a transaction is new, a repeat or a conflict.

import (
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// findRepeated returns the record that transaction repeats, or nil if its id, with idSuffix, is free. A conflict that
// has been resubmitted is a repeat under any suffix or none.
func (e *engine) findRepeated(transaction *pos.Transaction, idSuffix string) (*link.Record, error) {
	if idSuffix != "" { // After a loss, a replay can have made the conflict the first owner of its id.
		owner, err := e.links.FindTransaction(transaction.ID)
		if err != nil || owner != nil && e.shoppers.hasSameContent(owner, *transaction) {
			return owner, err
		}
	}
	id := transaction.ID + idSuffix
	existing, err := e.links.FindTransaction(id)
	if err != nil || existing != nil && e.shoppers.hasSameContent(existing, *transaction) {
		return existing, err
	}
	// The id's first owner may be deleted by now, so a free id proves nothing.
	renamed, err := e.links.ListRenamed(transaction.ID)
	for _, r := range renamed {
		if e.shoppers.hasSameContent(r, *transaction) {
			return r, nil
		}
		if idSuffix == "" && e.hasReuseSuffix(r) && e.mayBeSameTransaction(r, transaction.Time) {
			existing = r
		}
	}
	if err != nil || existing == nil {
		return nil, err
	}
	rejected := newRejection(CodeConflict, "id %q is already recorded with other content; "+
		"ids must be unique within the store, such as lane-date-sequence", id)
	return nil, e.addVoidOfConflict(rejected, transaction)
}

// addOriginalDay sets rejected.originalDay if transaction is the void of a recorded one. It returns rejected, or the
// error of the lookup.
func (e *engine) addOriginalDay(rejected *Rejection, transaction *pos.Transaction) error {
	if transaction.Type != pos.Void || transaction.OriginalID == "" {
		return rejected
	}
	original, err := e.links.FindOriginal(transaction.OriginalID)
	if err != nil {
		return err
	}
	if original != nil {
		rejected.originalDay = original.Day
	}
	return rejected
}

// judgeTakenID returns the suffix under which a lane's transaction is saved despite conflict, or else its rejection.
func (e *engine) judgeTakenID(transaction *pos.Transaction, conflict error, arrived *arrival) (string, error) {
	// The correction of a misdated line can take its id before a copy of that line arrives.
	if misdated := arrived.checkWindow(transaction.Time); misdated != nil && arrived.hasConfirmation() {
		return "", misdated
	}
	// Without its confirmation, a replayed line of any age may be one that was rejected and corrected.
	if arrived.mayBeOfAnyAge() && !arrived.mayReuseID {
		return "", conflict
	}
	suffix, err := e.findReuseSuffix(transaction)
	if suffix == "" && err == nil {
		return "", conflict
	}
	return suffix, err
}
