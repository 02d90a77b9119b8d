package gateway

import "cmp"

// checkVoidedVoid rejects void if it names a saved void, or if a saved void that counts as a refund names it. A till
// may mean the second as a reversal or as a repeat, and it must not be one more refund.
func (e *engine) checkVoidedVoid(void *record) error {
	voided, err := e.findTransaction(void.originalID)
	if err != nil {
		return err
	}
	if voided == nil || voided.kind == kindSale || voided.kind == kindReturn {
		isReversal := func(r *record) bool { return r.originalID == void.id && r.hasOwnLines() }
		reversal, err := e.findFirstRecord(getVoidKey(hashID(void.id)), isReversal)
		if reversal == nil {
			return err
		}
		voided = void
	}
	original, err := e.findOriginal(voided.originalID)
	if err != nil {
		return err
	}
	rejected := newRejection(CodeInvalid, "void %q is the original_id of another void, and a void cannot be voided; "+
		"send the correction as a sale or return with the id of this void", voided.id)
	rejected.originalDay = cmp.Or(original, voided).Day
	return rejected
}
