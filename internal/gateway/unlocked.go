package gateway

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/refusal"
)

// runUnlocked calls step without the ingest mutex, so that tills do not wait for it. options is that of the run that
// step makes, or nil. Outside Gateway.updateState, it just calls step.
//
// step has the buffer and the cell store to itself, and may read the catalog. It must use nothing else of the engine:
// meanwhile, ingestDuringStep changes the log, the id index, the state and the builder. No version is created until
// step has returned. If step fails or the process dies, recovery finds those transactions in the log like any others.
func (e *engine) runUnlocked(options *privacy.RunOptions, step func() error) (err error) {
	ingestMutex := e.ingestMutex // Only the mutex's holder may read the field, which commitWithRejected clears.
	if ingestMutex == nil {
		return step()
	}
	e.buffer.DeferArrivals(options)
	e.isInStep = true
	ingestMutex.Unlock()
	defer func() {
		ingestMutex.Lock()
		e.isInStep = false
		e.buffer.ApplyArrivals()
		err = cmp.Or(e.ingestError, err)
	}()
	return step()
}

// ingestDuringStep saves group while an update is in runUnlocked. It cannot replace the engine after a failure, so it
// refuses further batches and leaves the rollback to that update.
func (e *engine) ingestDuringStep(group []*batch) error {
	if e.ingestError != nil {
		return describeWriteError(e.ingestError)
	}
	withheldDays := slices.Clone(e.builder.withholding)
	err := e.ingestBatches(group)
	if err == nil {
		e.logWithheldDays(e.builder.withholding.subtract(withheldDays))
		err = e.commitLog()
	}
	if err == nil || refusal.GetCode(err) != "" {
		return err
	}
	e.ingestError = err
	return describeWriteError(err)
}
