package gateway

import (
	"cmp"

	"github.com/storesum/storesum/internal/gateway/link"
)

// checkVoidedVoid rejects void if it names a saved void, or if a saved void that counts as a refund names it. A till
// may mean the second as a reversal or as a repeat, and it must not be one more refund.
func (e *engine) checkVoidedVoid(void *link.Record) error {
	voided, err := e.links.FindTransaction(void.OriginalID)
	if err != nil {
		return err
	}
	if voided == nil || voided.Kind == link.KindSale || voided.Kind == link.KindReturn {
		isReversal := func(r *link.Record) bool { return r.OriginalID == void.ID && r.HasOwnLines() }
		reversal, err := e.links.FindFirstRecord(link.GetVoidKey(link.HashID(void.ID)), isReversal)
		if reversal == nil {
			return err
		}
		voided = void
	}
	original, err := e.links.FindOriginal(voided.OriginalID)
	if err != nil {
		return err
	}
	rejected := newRejection(CodeInvalid, "void %q is the original_id of another void, and a void cannot be voided; "+
		"send the correction as a sale or return with the id of this void", voided.ID)
	rejected.originalDay = cmp.Or(original, voided).Day
	return rejected
}
