package gateway

import (
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
)

// scanRecords visits the transactions in positions that are not orphaned. The record is valid only during the call.
func (e *engine) scanRecords(positions txlog.Range, visit func(*link.Record) error) error {
	return scanLog(e.log, e.state.Recovery.LogStart, positions, visit)
}

func scanLog(log *txlog.Log, adoptedStart txlog.Position, positions txlog.Range, visit func(*link.Record) error) error {
	var current link.Record
	return log.Scan(positions, func(position txlog.Position, payload []byte) error {
		if !link.Kind(payload[0]).IsTransaction() {
			return nil
		}
		if err := current.Decode(position, payload); err != nil || current.IsOrphaned(log, adoptedStart) {
			return err
		}
		current.ReplacesLost = current.IsCopy && current.IsTargetLost(log, adoptedStart)
		return visit(&current)
	})
}
