// Package crdt defines the order of store states, the join rule for deltas, and a reference in-memory state. It does
// no I/O.
package crdt

import (
	"cmp"
	"errors"

	"github.com/storesum/storesum/internal/wire"
)

// Head names one state of a store. The zero Head is the empty state.
type Head struct {
	Epoch   uint64
	Version uint64
}

// StoreHead names one state of one store.
type StoreHead struct {
	Store uint32 // A chain.StoreCode.
	Head  Head
}

// VersionsPerEpoch bounds versions: a state of epoch e has a version below (e+1)*VersionsPerEpoch. A gateway that
// cannot rule out a fork continues at e*VersionsPerEpoch, above every version of every earlier epoch.
const VersionsPerEpoch = 1_000_000_000

// MaxEpoch keeps versions below 2^53.
const MaxEpoch = 1<<53/VersionsPerEpoch - 1

// GetHead returns the Head of summary. A nil summary is the empty state.
func GetHead(summary *wire.Summary) Head {
	return Head{Epoch: summary.GetEpoch(), Version: summary.GetVersion()}
}

// Compare orders heads by epoch, then version.
func (h Head) Compare(other Head) int {
	return cmp.Or(cmp.Compare(h.Epoch, other.Epoch), cmp.Compare(h.Version, other.Version))
}

// Less reports whether h is older than other.
func (h Head) Less(other Head) bool { return h.Compare(other) < 0 }

// Promise is a replica's durable statement that it takes no more deltas from gateways with a lower epoch.
type Promise struct {
	Epoch uint64
	// Claimant is the random id of the gateway process that the epoch was granted to, or 0 if that is not known.
	Claimant uint64
}

const (
	// maxClaimCount exceeds the epochs, about one for each gateway start, that a store claims between two backups, or
	// without a write.
	maxClaimCount = 1000
	// RestoredEpochs is the distance between a state and a promise that shows a restore. It is more than the
	// maxClaimCount that earlier releases promised at a restore, also for stores that will never write again.
	RestoredEpochs = 2 * maxClaimCount
	// LossMargin is the number of epochs that replicas promise to no claimant once a majority has lost a store. So its
	// gateway claims again, which checks the remaining state against its disk, and continues above every version that
	// the lost replicas can have reported. IsRestored holds for each of their states too, should an old disk bring one
	// back.
	LossMargin = maxClaimCount + RestoredEpochs
	// MaxLossCount is the number of majority losses since a backup that its restore outranks.
	MaxLossCount = 9
	// RestoreMargin is the same for a restore from a backup. Each margin is RestoredEpochs above all that can have
	// followed the known state unseen: claims for a loss, and both claims and losses for a restore. See
	// journal/decisions/nested-epoch-margins.md.
	RestoreMargin = MaxLossCount*LossMargin + maxClaimCount + RestoredEpochs
)

// IsRestored reports whether promisedEpoch is from a restore that followed the states of stateEpoch.
func IsRestored(stateEpoch, promisedEpoch uint64) bool {
	return promisedEpoch >= stateEpoch+RestoredEpochs
}

// The reasons for which a join leaves the state unchanged.
var (
	// ErrStale means that the state already has the delta's head or a later one.
	ErrStale = errors.New("delta is not newer than the state")
	// ErrGap means that the delta starts after the state's version. The sender rewinds.
	ErrGap = errors.New("delta starts after the state's version")
	// ErrDiverged means that the joined cells would not have the delta's digest, or that the delta patches an
	// expired day. The sender replaces the days that differ from the receiver's manifest.
	ErrDiverged = errors.New("joined state does not match the delta's digest")
	// ErrInvalid means that the delta is malformed or violates cell.Rules.
	ErrInvalid = errors.New("invalid delta")
)

// IsFinalMark reports whether delta has only a Summary.final_retirement for the state of summary, which lacks it. That
// is the one change that needs no new head, since it alters no cell and no coverage.
func IsFinalMark(summary *wire.Summary, delta *wire.Delta) bool {
	marked := delta.GetSummary()
	return summary != nil && GetHead(marked) == GetHead(summary) && len(delta.Blocks) == 0 &&
		marked.GetFinalRetirement() != 0 && marked.FinalRetirement != summary.FinalRetirement
}

// CheckOrder applies the causal delta-merging condition: it returns nil if delta may be joined into a state at head.
func CheckOrder(head Head, delta *wire.Delta) error {
	switch {
	case !head.Less(GetHead(delta.GetSummary())):
		return ErrStale
	case head.Version < delta.GetFromVersion():
		return ErrGap
	}
	return nil
}
