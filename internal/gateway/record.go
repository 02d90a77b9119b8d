package gateway

import (
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
)

// logView is a log with the bounds of the records that count.
type logView struct {
	log *txlog.Log
	// adoptedStart is recovery.LogStart.
	adoptedStart txlog.Position
	removed      removedRanges
}

func (e *engine) getLogView() logView {
	return logView{e.log, e.state.Recovery.LogStart, e.state.Removed}
}

// isSkipped reports whether r is orphaned or removed, and so must have no effect.
func (v logView) isSkipped(r *link.Record) bool {
	return r.IsOrphaned(v.log, v.adoptedStart) || v.removed.contains(r)
}

// scanRecords visits the transactions in positions that are not skipped. The record is valid only during the call.
func (e *engine) scanRecords(positions txlog.Range, visit func(*link.Record) error) error {
	return e.getLogView().scanRecords(positions, visit)
}

func (v logView) scanRecords(positions txlog.Range, visit func(*link.Record) error) error {
	var current link.Record
	return v.log.Scan(positions, func(position txlog.Position, payload []byte) error {
		if !link.Kind(payload[0]).IsTransaction() {
			return nil
		}
		if err := current.Decode(position, payload); err != nil || v.isSkipped(&current) {
			return err
		}
		current.ReplacesLost = current.IsCopy && current.IsTargetLost(v.log, v.adoptedStart)
		return visit(&current)
	})
}
