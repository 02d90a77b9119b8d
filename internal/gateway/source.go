package gateway

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

var _ crdt.Source = (*Gateway)(nil)

// GetSummary implements crdt.Source.
func (g *Gateway) GetSummary() *wire.Summary {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return proto.CloneOf(g.published)
}

// ReadDelta implements crdt.Source. Each cell keeps its version, so a patch is exact from any version. Every cell
// counts as sent from then on.
func (g *Gateway) ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	delta := &wire.Delta{}
	if manifest == nil {
		delta.FromVersion = fromVersion
	}
	var readError error // Only damage needs a recovery.
	_, err := g.updateState(func(e *engine) error {
		if e.needsRefold() {
			return e.refoldUnsentReleases(func() {})
		}
		e.markReleasesSent()
		delta.Summary = proto.CloneOf(e.summary)
		return e.runUnlocked(nil, func() error {
			delta.Blocks, readError = e.cells.ReadBlocks(delta.Summary.Version, fromVersion, manifest)
			if errors.Is(readError, encoding.ErrDamaged) {
				return readError
			}
			return nil
		})
	})
	if delta.Summary == nil && err == nil { // The refold is now a durable version.
		return g.ReadDelta(fromVersion, manifest)
	} else if delta.Summary == nil {
		return nil, err
	}
	return delta, readError // The version is durable even if a later write has failed.
}

// GetManifest implements crdt.Source. While recovery fails it is empty, and Rebase fails too.
func (g *Gateway) GetManifest() *wire.Manifest {
	manifest := &wire.Manifest{}
	_ = g.readState(func(e *engine) error {
		manifest = crdt.BuildManifest(e.cells.ListDays())
		return nil
	})
	return manifest
}

// GetAckedVersion implements crdt.Source.
func (g *Gateway) GetAckedVersion() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.ackedVersion
}

// SetAckedVersion implements crdt.Source. The version is saved with the next one.
func (g *Gateway) SetAckedVersion(version uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.ackedVersion = max(g.ackedVersion, version)
}

// HasVersion implements crdt.Source. A version that this disk created and never sent is not the central tier's,
// even with the same digest: an old disk repeats the numbers of quiet versions.
func (g *Gateway) HasVersion(version, digest uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if version == 0 || version < g.ackedVersion {
		return true
	}
	if g.ensureEngine() != nil {
		return false
	}
	state := &g.engine.state
	if version <= state.AdoptedVersion {
		return true
	}
	if version > g.published.Version || state.FirstUnsent != 0 && version >= state.FirstUnsent {
		return false
	}
	history := state.Digests
	index := slices.IndexFunc(history, func(entry versionDigest) bool {
		return version <= entry.Last || entry.Last == 0
	})
	isOwn := index >= 0 && history[index].First <= version && history[index].Digest == digest
	if isOwn { // The original of a copied disk may have sent it.
		g.exposedVersion = max(g.exposedVersion, version)
	}
	return isOwn
}

// ReserveVersion implements uplink.PartialSource.
func (g *Gateway) ReserveVersion(digest uint64) (reserved uint64, err error) {
	_, err = g.updateState(func(e *engine) error {
		reserved = e.getNextVersion()
		e.recordDigest(&wire.Summary{Version: reserved, Digest: digest})
		e.state.Digests[len(e.state.Digests)-1].Last, e.minVersion = reserved, reserved+1
		return nil
	})
	return reserved, err
}

// Rebase implements crdt.Source.
func (g *Gateway) Rebase(minVersion uint64, central *wire.Delta) error {
	_, err := g.updateState(func(e *engine) error {
		if central == nil {
			e.minVersion = max(minVersion, 1)
			return nil
		}
		version := max(minVersion, e.summary.Version+1, central.GetSummary().GetVersion()+1)
		kept, absent, err := e.keepAbsentDays(central)
		if err == nil {
			err = e.cells.Adopt(kept, version)
		}
		if errors.Is(err, crdt.ErrDiverged) || errors.Is(err, crdt.ErrInvalid) {
			return errors.Join(refusal.New(refusal.Conflict, "the central state was not adopted"), err)
		} else if err != nil {
			return err
		}
		for day := range absent.keptDays.iterateDays {
			if err := e.cells.MarkChanged(day, version); err != nil {
				return err
			}
		}
		e.minVersion = version
		return e.continueFromCentral(central.Summary, absent)
	})
	return err
}

// ListOpenHourDays implements uplink.OpenHourSource.
func (g *Gateway) ListOpenHourDays(summary *wire.Summary) []int32 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.listOpenHourDays(summary)
}

// IsEmptyCurrentDay implements uplink.OpenHourSource.
func (g *Gateway) IsEmptyCurrentDay(summary *wire.Summary, day int32) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.engine != nil && cell.Day(day) == g.getDay(summary.ReleasedThrough) &&
		g.getDay(g.engine.state.LatestTime) < cell.Day(day)
}

// listOpenHourDays needs g.mutex.
func (g *Gateway) listOpenHourDays(summary *wire.Summary) (days []int32) {
	if g.engine == nil {
		return nil
	}
	if late := g.engine.lateDays; len(late) > 0 {
		days = append(days, int32(late[0].First), int32(late[len(late)-1].Last))
	}
	if latestTime := g.engine.state.LatestTime; latestTime >= max(summary.ReleasedThrough, 1) {
		days = append(days, int32(g.getDay(cmp.Or(summary.ReleasedThrough, latestTime))), int32(g.getDay(latestTime)))
	}
	return days
}
