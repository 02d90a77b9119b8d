package uplink

import (
	"fmt"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// PartialSource is a crdt.Source that can send its state as a series of versions, each with more of its days.
type PartialSource interface {
	// ReserveVersion durably adds a state with digest to the source's history, and returns its number. The source
	// continues at a higher version.
	ReserveVersion(digest uint64) (uint64, error)
}

// limitDelta cuts delta, which has the days that differ from p.manifest, to p.MaxPushBytes, and reports whether it did.
// The result is a version of its own, which has the latest days and lists the others as withheld.
func (p *Protocol) limitDelta(delta *wire.Delta) (isPartial bool, err error) {
	_, canReserve := p.source.(PartialSource)
	start := len(delta.Blocks)
	for byteCount := 0; start > 0; start-- {
		byteCount += len(delta.Blocks[start-1].Cells)
		if start < len(delta.Blocks) && byteCount > p.MaxPushBytes {
			break
		}
	}
	if !canReserve || start == 0 {
		return false, nil
	}
	return true, p.cutDelta(delta, start)
}

// cutDelta makes delta a version of its own, which lists the days of the blocks before start as withheld.
func (p *Protocol) cutDelta(delta *wire.Delta, start int) (err error) {
	if !p.base.hasManifest(p.manifest) {
		return errReplicaMayLag
	}
	summary := delta.Summary
	summary.BaseVersions = crdt.ListBaseVersions(p.base.summary)
	if start > 0 {
		withheld := &wire.DayRange{First: delta.Blocks[0].Day, Last: delta.Blocks[start-1].Day}
		for _, days := range summary.Withholding {
			withheld.First, withheld.Last = min(withheld.First, days.First), max(withheld.Last, days.Last)
		}
		summary.Withholding = []*wire.DayRange{withheld}
	}
	delta.Blocks = delta.Blocks[start:]
	summary.Digest = sumDigests(restoredDays(delta.Blocks).extendManifest(p.manifest))
	summary.Version, err = p.source.(PartialSource).ReserveVersion(summary.Digest)
	if err != nil {
		return fmt.Errorf("reserve a version for %d days: %w", len(delta.Blocks), err)
	}
	for _, block := range delta.Blocks {
		block.Version = summary.Version
	}
	return nil
}
