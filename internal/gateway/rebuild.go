package gateway

import (
	"cmp"
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/refusal"
)

// damagedCheckpointName is the last checkpoint that was unreadable. It is kept for diagnosis.
const damagedCheckpointName = "damaged-checkpoint"

// startRebuild discards the checkpoint after damage to it and its copy. That loses no transaction: the log has the
// unacked ones, and the aggregators have the others.
func (s *session) startRebuild(damage error) error {
	s.reportDamage()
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
		rebuilt.LostRanges, rebuilt.caveatState = saved.state.LostRanges, saved.state.caveatState
		rebuilt.Caveats = nil // The log and the cells give those again.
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
