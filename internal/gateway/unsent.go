package gateway

// A cell must meet the privacy settings that the gateway has when it first sends it, and nothing that may have left is
// folded again: two folds of one hour can differ by one basket. So from the first release after a send until the next
// send, the gateway keeps what it needs to undo its releases. See journal/decisions/refolding-unsent-releases.md.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/cellstore"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// The file unsentName has the fold snapshot from before the unsent releases. Its removal is the durable record of a
// send, and needs no free space.
const (
	unsentName                   = "unsent"
	unsentFormat encoding.Format = "SSGWUNS1"
)

// unsentReleases is the part of a checkpoint that describes the releases since the last send.
type unsentReleases struct {
	// Version is that of the first release. LogStart, Recorded and Caveats are the state that preceded it.
	Version  uint64         `json:"version"`
	LogStart txlog.Position `json:"log_start"`
	Recorded cell.Values    `json:"recorded"`
	Caveats  caveatList     `json:"caveats,omitempty"`
	// Privacy has the laxest value of each setting under which a release has changed a cell.
	Privacy chain.Privacy     `json:"privacy"`
	Cells   cellstore.UndoLog `json:"cells"`
	// Corrections are the fold's only input that the log lacks.
	Corrections []foldCorrection `json:"corrections,omitempty"`
	// HasSettled is set if no transaction had followed a forced settle at the last release.
	HasSettled bool `json:"has_settled,omitempty"`
}

// foldCorrection holds the parameters of privacy.Buffer.AddCorrection.
type foldCorrection struct {
	Day    cell.Day      `json:"day"`
	Values cell.Values   `json:"values"`
	Paid   basket.Amount `json:"paid"`
}

// encodeHeader returns the start of the file's payload, which ties it to u.
func (u *unsentReleases) encodeHeader() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, u.Version), uint64(u.LogStart))
}

func (e *engine) addCorrection(correction foldCorrection) {
	e.buffer.AddCorrection(correction.Day, correction.Values, correction.Paid)
	e.state.Recorded.Add(&correction.Values)
	if unsent := e.getUnsentReleases(); unsent != nil {
		unsent.Corrections = append(unsent.Corrections, correction)
	}
}

// getUnsentReleases returns nil if every cell may have left.
func (e *engine) getUnsentReleases() *unsentReleases {
	if unsent := e.state.Unsent; unsent != nil && unsent.Version > max(e.exposedVersion, e.ackedVersion) {
		return unsent
	}
	return nil
}

// planUnsentReleases returns the releases that a run with options extends, which are new if isFirst.
func (e *engine) planUnsentReleases(options privacy.RunOptions) (unsent *unsentReleases, isFirst bool) {
	unsent = e.getUnsentReleases()
	isFirst = unsent == nil
	if isFirst {
		unsent = &unsentReleases{
			Version: e.getNextVersion(), LogStart: e.log.GetEnd(), Recorded: e.state.Recorded,
			Caveats: slices.DeleteFunc(slices.Clone(e.state.Caveats), func(c caveatDays) bool { return !isFoldCaveat(c) }),
			Privacy: e.catalog.Privacy, Cells: cellstore.UndoLog{},
		}
	}
	unsent.HasSettled = options.IsSettle || unsent.HasSettled && e.buffer.IsSettled()
	return unsent, isFirst
}

// maxHeldSnapshotBytes bounds the snapshot that stays in memory during a run, to be written only if a cell changes.
const maxHeldSnapshotBytes = 1 << 20

// takeUnsentSnapshot precedes the first run of unsent. finish follows it, and leaves the file unsentName if isNeeded.
func (e *engine) takeUnsentSnapshot(unsent *unsentReleases) (finish func(isNeeded bool) error) {
	snapshot := e.buffer.AppendSnapshot(unsent.encodeHeader())
	if len(snapshot) <= maxHeldSnapshotBytes {
		return func(isNeeded bool) error {
			if !isNeeded {
				return nil
			}
			return vfs.WriteChecksummed(e.directory, unsentName, unsentFormat, snapshot)
		}
	}
	err := vfs.WriteChecksummed(e.directory, unsentName, unsentFormat, snapshot)
	return func(isNeeded bool) error {
		if isNeeded {
			return err
		}
		_ = e.directory.Remove(unsentName) // If it stays, its header matches no checkpoint.
		return nil
	}
}

// isFoldCaveat reports whether c follows from the released cells alone.
func isFoldCaveat(c caveatDays) bool { return slices.Contains(wire.NegativePartKinds, c.Kind) }

// readUnsentSnapshot returns nil if the file is missing, damaged or of other releases. Those may then have left.
func (e *engine) readUnsentSnapshot(unsent *unsentReleases) ([]byte, error) {
	payload, err := vfs.ReadChecksummed(e.directory, unsentName, unsentFormat)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, encoding.ErrDamaged) {
		return nil, err
	}
	if snapshot, isOwn := bytes.CutPrefix(payload, unsent.encodeHeader()); isOwn {
		return snapshot, nil
	}
	return nil, nil
}

// loadUnsentReleases follows the loading of a checkpoint, which a send does not rewrite.
func (e *engine) loadUnsentReleases() error {
	if e.state.Unsent == nil {
		return nil
	}
	snapshot, err := e.readUnsentSnapshot(e.state.Unsent)
	if snapshot == nil {
		e.state.Unsent = nil
	}
	return err
}

// markReleasesSent precedes each send. A failed disk must not keep the only copy of the cells, so it returns no error.
func (e *engine) markReleasesSent() {
	e.exposedVersion = e.summary.Version
	if e.state.Unsent == nil {
		return
	}
	e.state.Unsent = nil
	err := e.runUnlocked(nil, func() error { return cmp.Or(e.directory.Remove(unsentName), e.directory.Sync()) })
	if err != nil {
		e.logger.Warn("removing the snapshot of the unsent releases failed", "error", err)
	}
}

// HasUnsentReleases implements uplink.RefoldingSource.
func (g *Gateway) HasUnsentReleases() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.engine != nil && g.engine.getUnsentReleases() != nil
}

// needsRefold reports whether a setting is stricter than it was at an unsent release.
func (e *engine) needsRefold() bool {
	unsent := e.getUnsentReleases()
	return unsent != nil && e.catalog.Privacy.IsStricterThan(unsent.Privacy)
}

// refoldUnsentReleases undoes the unsent releases, and folds their input under the current settings.
// It calls reduceDetail on the restored buffer, and again before each run.
func (e *engine) refoldUnsentReleases(reduceDetail func()) error {
	unsent := e.getUnsentReleases()
	snapshot, err := e.readUnsentSnapshot(unsent)
	if snapshot == nil && err == nil {
		e.state.Unsent = nil
	}
	if snapshot == nil {
		reduceDetail()
		return err
	}
	previous, recorded, corrections := e.buffer, e.state.Recorded, unsent.Corrections
	options := privacy.RunOptions{IsSettle: unsent.HasSettled && previous.IsSettled()}
	e.buffer, err = privacy.DecodeSnapshot(snapshot, e.catalog, e.store.Code)
	if err != nil {
		return err
	}
	e.ingestMutex = nil // The buffer takes transactions only in the order of the log.
	e.buffer.DiscardLaxerWeeklyRows(unsent.Privacy)
	e.buffer.SetDowntimes(e.clock.downtimes)
	unsent.Privacy, unsent.Corrections = e.catalog.Privacy, nil
	e.state.Recorded, e.minVersion, e.needsCheckpoint = unsent.Recorded, e.getNextVersion(), true
	e.state.Caveats = unsent.Caveats.join(slices.DeleteFunc(slices.Clone(e.state.Caveats), isFoldCaveat)...)
	if err := e.cells.Revert(unsent.Cells, e.minVersion); err != nil {
		return err
	}
	for _, correction := range corrections {
		e.addCorrection(correction)
	}
	reduceDetail()
	if err := e.refoldLog(txlog.Range{Start: unsent.LogStart, End: math.MaxInt64}, reduceDetail); err != nil {
		return err
	}
	if e.state.Recorded != recorded { // The error restores the first fold, which has every sale.
		e.exposedVersion = e.summary.Version
		return fmt.Errorf("the log from position %d does not reproduce the recorded totals", unsent.LogStart)
	}
	reduceDetail()
	e.buffer.CopyScheduleFrom(previous)
	return e.runRelease(options)
}

// refoldLog adds the transactions at positions to the fold. Like an import, it bounds its memory with runs, but makes
// none between a sale and its cancellation.
func (e *engine) refoldLog(positions txlog.Range, reduceDetail func()) error {
	scanFoldInput := func(visit func(r, sale *link.Record) error) error {
		return e.scanRecords(positions, func(r *link.Record) error {
			sale, err := e.readSale(r)
			if err != nil || len(r.Lines) == 0 || e.belongsInBalance(r, sale) {
				return err
			}
			return visit(r, sale)
		})
	}
	cancellations := map[uint64]uint64{} // From the sequence of a sale to that of its cancellation.
	var lastAwaited uint64
	err := scanFoldInput(func(r, sale *link.Record) error {
		if r.Kind == link.KindCancellation && sale != nil {
			cancellations[sale.Sequence] = r.Sequence
			if txlog.Position(sale.Sequence) <= positions.Start {
				lastAwaited = r.Sequence
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return scanFoldInput(func(r, sale *link.Record) error {
		e.addToFold(r, sale)
		lastAwaited = max(lastAwaited, cancellations[r.Sequence])
		if e.backlogCount <= maxBacklogCount || r.Kind != link.KindSale || r.Sequence < lastAwaited {
			return nil
		}
		reduceDetail()
		_, err := e.foldPending(privacy.RunOptions{Now: r.ReceivedAt, ArrivingDay: new(r.Day)})
		return err
	})
}
