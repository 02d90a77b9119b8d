package gateway

import (
	"cmp"
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// damagedCheckpointName is the last checkpoint that was unreadable. It is kept for diagnosis.
const damagedCheckpointName = "damaged-checkpoint"

// startRebuild discards the checkpoint after damage to it and its copy. That loses no transaction: the log has the
// unacked ones, and the aggregators have the others.
func (s *session) startRebuild(damage error) error {
	if err := s.discardDerivedFiles(); err != nil {
		return errors.Join(damage, err)
	}
	s.forgetVersions(damage)
	return nil
}

// forgetVersions discards what a running process knew about the versions from before damage.
func (s *session) forgetVersions(damage error) {
	s.logger.Error("rebuilding from the log and the aggregators; check the disk", "error", damage)
	s.ackedVersion, s.hasClaimed, s.lastDamage = 0, false, damage
	s.rebuildCount++
	s.clock.resetStartTime()
}

// dropDamagedDays keeps the intact days, which may be the last copy, and disowns every version so that the next claim
// fetches the others. Those are gaps until then. The caller records the log again.
func (e *engine) dropDamagedDays() (dropped daySet, err error) {
	if e.dayFileDamage == nil {
		return dropped, nil
	}
	days, err := e.cells.DropDamagedDays()
	for _, day := range days {
		dropped.add(day, day)
	}
	e.state.DroppedDays.addAll(dropped)
	e.state.FirstUnsent, e.state.AdoptedVersion, e.state.Writers, e.state.IsRefolded = 1, 0, nil, true
	e.forgetVersions(e.dayFileDamage)
	return dropped, err
}

// keepUnsentDays returns central without the deletion of the days that a partial version has yet to bring, since a
// rebuilt disk has their only copy. They must precede the correction window, so that they hold no later transaction.
// Their last change must precede that version: a later release can hold amounts of other days, which the log would
// record again. A version above this disk's is another disk's, so its number shows no order.
func (e *engine) keepUnsentDays(central *wire.Delta) *wire.Delta {
	if !e.state.IsRefolded || central.GetSummary().GetRecordedThrough() == 0 ||
		central.Summary.Version >= e.summary.Version {
		return central
	}
	unsentDays := newSummaryBuilder(central.Summary).withholding
	unsentDays.remove(e.getFirstRevisableDay(central.Summary.RecordedThrough), cell.MaxDay)
	kept := &wire.Delta{Summary: &wire.Summary{Digest: central.Summary.Digest}, Blocks: slices.Clone(central.Blocks)}
	for _, info := range e.cells.ListDays() {
		index := slices.IndexFunc(kept.Blocks, func(block *wire.Block) bool { return cell.Day(block.Day) == info.Day })
		isUnsent := unsentDays.contains(info.Day) && info.Version < central.Summary.Version
		if index >= 0 && len(kept.Blocks[index].Cells) == 0 && isUnsent {
			kept.Blocks = slices.Delete(kept.Blocks, index, index+1)
			kept.Summary.Digest += info.Digest
		}
	}
	return kept
}

// listUnderivedGaps returns the gaps of summary that a rebuild cannot derive from the log and the rejected list.
func listUnderivedGaps(summary *wire.Summary) []*wire.Gap {
	return slices.DeleteFunc(slices.Clone(summary.GetGaps()), func(gap *wire.Gap) bool {
		return gap.Reason == wire.Gap_NO_TRANSACTIONS || gap.Reason == wire.Gap_REJECTED_TRANSACTIONS ||
			gap.Reason == wire.Gap_MISSING_LANE
	})
}

// keepLoggedGaps lists the gaps from before a rebuild.
func (e *engine) keepLoggedGaps() {
	for _, gap := range e.loggedGaps {
		days := crdt.ToDayRange(gap)
		switch {
		case gap.Reason.IsCleared():
			e.state.ExplainedDays.add(days.First, days.Last)
		case gap.Reason == wire.Gap_CONTROL_TOTAL_MISMATCH: // Its totals may be lost, and one other field must not end it.
			e.builder.gaps[wire.Gap_DAMAGED_LOG].add(days.First, days.Last)
		}
		e.builder.addGaps([]*wire.Gap{gap})
	}
}

// CheckCellsMayLeave refuses while the cells are a second fold of hours that an observer may have seen. The two can
// differ by one basket.
func (g *Gateway) CheckCellsMayLeave() error {
	return g.readState(func(e *engine) error {
		if e.state.IsRefolded {
			return refusal.New(refusal.Unavailable, "the gateway was rebuilt; until it reaches the aggregators, "+
				"only a caller on the store's machine gets its cells and totals")
		}
		return nil
	})
}

// GetRebuildCount implements uplink.EpochStore.
func (g *Gateway) GetRebuildCount() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.rebuildCount
}

// discardDerivedFiles starts a rebuild. It keeps what a readable checkpoint knows about the log and deleted raw data.
// Its cells stay until a restore replaces them, since the aggregators may have lost theirs.
func (s *session) discardDerivedFiles() error {
	names, err := s.directory.List()
	if err != nil {
		return err
	}
	rebuilt := checkpointState{Version: stateVersion, ChainID: s.catalog.ChainID, StoreID: s.store.ID, IsRebuilding: true}
	rebuilt.IsRefolded, rebuilt.FirstUnsent = true, 1
	rebuilt.Log.Start, _ = findLogStart(names)
	saved, err := s.readCheckpoint()
	switch {
	case err == nil:
		rebuilt.Version, rebuilt.Log, rebuilt.ShopperKey = saved.state.Version, saved.state.Log, saved.state.ShopperKey
		rebuilt.coverageState, rebuilt.Epoch = saved.state.coverageState, saved.state.Epoch
	case !errors.Is(err, encoding.ErrDamaged):
		return err
	default:
		saved, err = readPartialCopy(s.directory)
		if err := cmp.Or(err, s.keepDamagedCheckpoint()); err != nil {
			return err
		}
		rebuilt.Log.Start = max(rebuilt.Log.Start, saved.state.Log.Start) // A crash can leave a summed segment.
		if !slices.Contains(names, shopperKeyName) {
			rebuilt.Version = 0
		}
	}
	rebuilt.Deleted, rebuilt.DeletedThrough = saved.state.Deleted, saved.state.DeletedThrough
	rebuilt.Recovery = saved.state.Recovery
	_, err = s.writeCheckpoint(&rebuilt, saved.progress, saved.cells, nil)
	return err
}
