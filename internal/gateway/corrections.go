package gateway

// A saved transaction corrects the rejected ones with its id, unless it may be another transaction that reuses the id.

import (
	"errors"
	"time"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// resolveID marks the entries that saved, which is recorded under id, corrects.
func (e *engine) resolveID(id string, saved *pos.Transaction) error {
	candidates := e.rejected.sequencesByID[id]
	if len(candidates) == 0 {
		return nil
	}
	var unresolved []int64
	for _, sequence := range candidates {
		isCorrected, err := e.isCorrectedBy(e.rejected.getEntry(sequence), saved)
		switch {
		case err != nil:
			return err
		case isCorrected:
			e.rejected.resolveEntry(sequence)
		default:
			unresolved = append(unresolved, sequence)
		}
	}
	e.rejected.sequencesByID[id] = unresolved
	return nil
}

// isCorrectedBy reports whether saved replaces entry, which has its id. A void that lacks only its original needs no
// correction, so it keeps waiting, and becomes a conflict when that arrives. Another void with its id and time may be
// its correction or a second void, which only the operator knows.
// See checkVoid for the return that replaces a void with lines.
func (e *engine) isCorrectedBy(entry *RejectedEntry, saved *pos.Transaction) (bool, error) {
	// A replay brings an entry together with a later owner of its id, which an ordinary gateway gets after the eviction.
	// It also brings an earlier owner, which only the entry of a misdated line can stand for.
	var distance time.Duration
	if entry.isWaitingVoid() && e.hasLanes(entry.Day) {
		distance = saved.Time.Sub(entry.Transaction.Time).Abs()
	} else if !entry.ConfirmedAt.IsZero() {
		distance = saved.Time.Sub(entry.ConfirmedAt)
	}
	if distance > e.getWindow()+maxFutureTime {
		return false, nil
	}
	if !entry.OriginalBefore.IsZero() { // A later transaction reuses the id.
		return !saved.Time.After(entry.OriginalBefore), nil
	}
	if entry.Code == CodeNoLane { // Another till can use the same id.
		return new(e.shoppers.hashTransaction(*saved)).HashContent() == entry.Transaction.HashContent(), nil
	}
	if !entry.isWaitingVoid() {
		return entry.Code != CodeConflict, nil
	}
	void := entry.Transaction
	if saved.OriginalID == void.OriginalID || saved.Type == pos.Return && len(void.Items) > 0 {
		return true, nil
	}
	original, err := e.links.FindOriginal(void.OriginalID)
	if err != nil || original != nil {
		return original != nil, err
	}
	err = e.checkVoidedVoid(&link.Record{ID: entry.ID, OriginalID: void.OriginalID})
	if _, isVoidedVoid := errors.AsType[*Rejection](err); isVoidedVoid {
		return true, nil
	}
	return false, err
}
