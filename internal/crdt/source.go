package crdt

import "github.com/storesum/storesum/internal/wire"

// Source is a gateway's durable released state, as the sync client sees it. Methods are safe for concurrent use,
// and expose only fsynced versions. Versions start at 1 and rise by 1, apart from Rebase.
type Source interface {
	// GetSummary returns the newest version's summary, whose Epoch is 0; the sync client sets it. At version 0 it is
	// empty.
	GetSummary() *wire.Summary
	// ReadDelta returns the delta to the newest version. Without a manifest, it holds exactly the cells changed after
	// fromVersion, or whole days (SelectDays) if fromVersion is below the acked version. With a manifest, it holds the
	// whole days that SelectDays picks, and its FromVersion is 0. The caller sets Store and Summary.Epoch.
	ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error)
	// GetManifest returns the manifest of the newest version.
	GetManifest() *wire.Manifest
	// GetAckedVersion returns the version last given to SetAckedVersion. After a crash it may be an earlier one.
	GetAckedVersion() uint64
	// SetAckedVersion records that a majority of replicas has fsynced version.
	SetAckedVersion(version uint64)
	// HasVersion reports whether this disk's history includes the state (version, digest). It is true for version 0
	// and for each version below the acked one, so only the digests of the acked and later versions are kept.
	HasVersion(version, digest uint64) bool
	// Rebase durably creates a version of at least minVersion. With a nil central it has the current cells. Otherwise
	// this disk is old or empty, and central turns the state described by manifest (an earlier result of GetManifest)
	// into the majority's newest state: the source adopts those cells, and compares its records with them.
	// It returns ErrDiverged, unchanged, if the result does not have central's digest because a release came in between.
	// After it, a ReadDelta from a version before the rebase may be incomplete; the receiver's digest check detects that.
	Rebase(minVersion uint64, central *wire.Delta) error
}
