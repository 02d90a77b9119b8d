package gateway

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/txlog"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// damagedCheckpointName is the last checkpoint that was unreadable. It is kept for diagnosis.
const damagedCheckpointName = "damaged-checkpoint"

// startRebuild discards the checkpoint after damage to it. That loses no transaction: the log has the unacked ones, and
// both the aggregators and the day files have the others.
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

// droppedCells describes the days that one recovery has dropped. Its zero value stands for none.
type droppedCells struct {
	days daySet
	// unbookedRefunds is the refunds by sale date minus those by return date, before the days were dropped.
	unbookedRefunds basket.Amount
	// pendingRefunds has the checkpoint's unreleased lines of linked returns and voids, by record.Sequence.
	pendingRefunds map[uint64][]basket.Line
	// logEnd and quarantine are the checkpoint's. quarantine may be nil.
	logEnd     txlog.Position
	quarantine *quarantine
}

// listUnreleasedLines returns the lines of r, a linked return or void, that are known to be in no cell.
func (d *droppedCells) listUnreleasedLines(r *record) []basket.Line {
	isAfterCheckpoint := len(d.days) > 0 && txlog.Position(r.Sequence) > d.logEnd
	if isAfterCheckpoint && (d.quarantine == nil || d.quarantine.isOfIntactDay(r) || !d.quarantine.canContain(r)) {
		return r.Lines
	}
	return d.pendingRefunds[r.Sequence]
}

// reapplyRecord is applyRecord for a restore. The quarantine's excess has no sale day, so the lines of a quarantined
// refund that are known to be unreleased are folded, and counted so that they are no excess.
func (e *engine) reapplyRecord(r *record, dropped *droppedCells) error {
	held := e.state.Quarantine
	previousCount := held.HeldCount
	if err := e.applyRecord(r); err != nil {
		return err
	}
	if held.HeldCount == previousCount || r.kind != kindReturn && r.kind != kindVoid {
		return nil
	}
	unreleased := *r
	unreleased.Lines = dropped.listUnreleasedLines(r)
	if len(unreleased.Lines) == 0 {
		return nil
	}
	sale, err := e.readSale(r)
	if err == nil && sale != nil {
		e.addToFold(&unreleased, sale)
		held.Counted.add(r.Day, dayTotals{Paid: unreleased.sumLines()})
		held.countRefunds(sale.Day, unreleased.sumLines())
	}
	return err
}

// dropDamagedDays keeps the intact days, which may be the last copy, and disowns every version so that the next claim
// fetches the others. Those are gaps until then. The caller records the log again.
func (e *engine) dropDamagedDays() (dropped droppedCells, err error) {
	if e.dayFileDamage == nil {
		return dropped, nil
	}
	days, err := e.cells.DropDamagedDays()
	for _, day := range days {
		dropped.days.add(day, day)
	}
	dropped.unbookedRefunds, dropped.pendingRefunds = e.buffer.SumUnbookedRefunds(), e.buffer.ListLinkedRefunds()
	dropped.logEnd, dropped.quarantine = e.state.Log.End, e.state.Quarantine
	e.state.DroppedDays.addAll(dropped.days)
	e.state.FirstUnsent, e.state.AdoptedVersion, e.state.Writers, e.state.IsRefolded = 1, 0, nil, true
	e.forgetVersions(e.dayFileDamage)
	return dropped, err
}

// countDroppedRefunds counts refunds on the dropped days. refunds is what those days held by return date minus what
// they held by sale date, so their excess is the refunds that no remaining cell holds. The share of each is unknown.
func (e *engine) countDroppedRefunds(held *quarantine, dropped daySet, refunds basket.Amount) {
	days := cell.DayRange{First: dropped[0].First, Last: dropped[len(dropped)-1].Last}
	if days.First < days.Last {
		held.JoinedDays.add(days.First+1, days.Last)
	}
	held.LastRefundDay = max(held.LastRefundDay, held.getJoinedDays(days.Last).Last)
	if !refunds.IsZero() {
		held.Counted.add(days.Last, dayTotals{Paid: refunds})
		e.buffer.AddAdoptedRefund(days, refunds)
	}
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
	unsentDays := newDraft(central.Summary).withholding
	unsentDays.remove(e.getFirstSaleDay(e.getDay(central.Summary.RecordedThrough)), cell.MaxDay)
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
		return gap.Reason == wire.Gap_NO_TRANSACTIONS || gap.Reason == wire.Gap_REJECTED_TRANSACTIONS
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
			e.draft.gaps[wire.Gap_DAMAGED_LOG].add(days.First, days.Last)
		}
		e.draft.addGaps([]*wire.Gap{gap})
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
// The cells of releasedCopyName stay until a restore replaces them, since the aggregators may have lost theirs.
func (s *session) discardDerivedFiles() error {
	names, err := s.directory.List()
	if err != nil {
		return err
	}
	rebuilt := checkpointState{Version: stateVersion, ChainID: s.catalog.ChainID, StoreID: s.store.ID, IsRebuilding: true}
	rebuilt.IsRefolded, rebuilt.FirstUnsent = true, 1
	rebuilt.Log.Start, _ = findLogStart(names)
	released, err := readReleasedCopy(s.directory)
	if err != nil {
		return err
	}
	saved, err := s.readCheckpoint()
	switch {
	case err == nil:
		rebuilt.Version, rebuilt.Log, rebuilt.ShopperKey = saved.state.Version, saved.state.Log, saved.state.ShopperKey
		rebuilt.Deleted, rebuilt.DeletedThrough = saved.state.Deleted, saved.state.DeletedThrough
		rebuilt.coverageState, rebuilt.Epoch = saved.state.coverageState, saved.state.Epoch
		if held := saved.state.Quarantine; held != nil && len(held.VoidDays)+len(held.AwaitedRefunds.Days) > 0 {
			// The log does not show which voids followed a restore, or which refunds it lost. The salvage replaces the rest
			// of the quarantine.
			rebuilt.Quarantine = &quarantine{dependencyState: dependencyState{VoidDays: held.VoidDays}}
			rebuilt.Quarantine.AwaitedRefunds = held.AwaitedRefunds
		}
	case !errors.Is(err, encoding.ErrDamaged):
		return err
	default:
		rebuilt.Log.Start = max(rebuilt.Log.Start, released.deleted.LogStart) // A crash can leave a summed segment.
		rebuilt.Deleted, rebuilt.DeletedThrough = released.deleted.Totals, released.deleted.Through
		if !slices.Contains(names, shopperKeyName) {
			rebuilt.Version = 0
		}
		if err := s.directory.Rename(checkpointName, damagedCheckpointName); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return writeCheckpoint(s.directory, &rebuilt, released.progress, released.cells, nil)
}
