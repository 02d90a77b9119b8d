// Package pairing decides which of a store's two machines may confirm sales, when one mirrors the other's directory.
// It does no I/O and reads no clock: a timeout only decides when the caller asks. Each decision needs two of the two
// machines and a majority of the aggregators:
//
//  1. While paired, no reply or push leaves until both machines have its writes.
//  2. A machine continues alone only after the aggregators have acked its exclusion: a version without new cells that
//     the peer's directory lacks. The active machine and the standby follow the same rule.
//  3. A machine may write an exclusion only if the aggregators' newest version is in its own history. So an excluded
//     one never does.
//  4. Two machines that meet pair again by a full copy from the one with the later Position. That needs no aggregator.
//
// See journal/decisions/gateway-mirror.md.
package pairing

import (
	"cmp"

	"github.com/storesum/storesum/internal/crdt"
)

// Position orders the directories of a pair. Of two, the later one has every write that either has confirmed. The zero
// value is that of an empty or damaged directory.
type Position struct {
	// Term is the epoch of the last exclusion that the directory has begun.
	Term uint64
	// Generation counts the copies since then, and Commit the commits since the last copy.
	Generation, Commit uint64
}

// Compare returns the sign of p minus other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Generation, other.Generation),
		cmp.Compare(p.Commit, other.Commit))
}

// Record is a Member's durable part. It is a file of the mirrored directory, so a copy replaces it.
type Record struct {
	Position
	// IsAlone means that the aggregators have acked the exclusion of Term.
	IsAlone bool
}

// Rank is what an offer of a copy says about its sender.
type Rank struct {
	Position
	// IsServing breaks a tie without a needless takeover, and ProcessID any other.
	IsServing bool
	ProcessID string
}

// IsAbove reports whether the directory of r is the one to copy.
func (r Rank) IsAbove(other Rank) bool {
	if order := r.Compare(other.Position); order != 0 {
		return order > 0
	}
	if r.IsServing != other.IsServing {
		return r.IsServing
	}
	return r.ProcessID > other.ProcessID
}

// Phase is a Member's step in the protocol. A process starts in Unpaired.
type Phase uint8

// The phases.
const (
	Unpaired Phase = iota
	// Following applies the peer's stream.
	Following
	// Copying, Installing and Paired send a stream.
	Copying
	Installing
	Paired
	// Claiming awaits an epoch, and Excluding the ack of its exclusion.
	Claiming
	Excluding
)

// Confirmation says when a reply or a push may leave the machine.
type Confirmation uint8

// The confirmations.
const (
	// Never lasts until another phase. Lanes keep their sales meanwhile.
	Never Confirmation = iota
	// AfterFlush needs CountCommit, and then a flush of the stream.
	AfterFlush
	// AfterSync needs only the machine's own disk.
	AfterSync
)

// SyncTask is what a machine may send to the aggregators.
type SyncTask uint8

// The tasks.
const (
	Wait SyncTask = iota
	// Claim needs a new epoch, since the peer's directory may have the current one.
	Claim
	// Exclude pushes a version without new cells, which needs no confirmation.
	Exclude
	Sync
)

// Grant is what the reply to a claim shows.
type Grant struct {
	Epoch  uint64
	Newest crdt.Head
	// NeedsRestore means that Newest is not in the directory's history, and HasLostVersions that a restore or a loss of
	// the aggregators may have taken a later version.
	NeedsRestore, HasLostVersions bool
}

// Member is one machine's side of the protocol. After each call that changes Record, the caller syncs it before it acts
// on the result. Only that of CountCommit needs no sync.
type Member struct {
	Record Record
	Phase  Phase
}

// GetConfirmation returns the rule for the writes so far.
func (m *Member) GetConfirmation() Confirmation {
	switch {
	case m.Phase == Paired:
		return AfterFlush
	case m.Record.IsAlone:
		return AfterSync
	}
	return Never
}

// GetSyncTask returns the task of the current phase.
func (m *Member) GetSyncTask() SyncTask {
	switch {
	case m.GetConfirmation() != Never:
		return Sync
	case m.Phase == Claiming:
		return Claim
	case m.Phase == Excluding:
		return Exclude
	}
	return Wait
}

// CountCommit follows each sync of a paired machine. A directory that returns on an old disk then ranks below its peer.
// If a power loss takes the count, both directories still have every confirmed write, and either may be copied.
func (m *Member) CountCommit() { m.Record.Commit++ }

// AcceptOffer reports whether the machine takes a copy from a peer. If so, the caller first stops its gateway and any
// stream. own must have the Position of the directory's current Record.
func (m *Member) AcceptOffer(own, offer Rank) bool {
	if !offer.IsAbove(own) {
		return false
	}
	m.Phase, m.Record.IsAlone = Following, false
	return true
}

// StartCopy follows the peer's acceptance, and reports whether to start the stream. The offer is void if the machine
// has taken one itself since. A machine that is alone keeps confirming until FinishCopy.
func (m *Member) StartCopy() bool {
	if m.Phase == Following {
		return false
	}
	m.Phase = Copying
	return true
}

// FinishCopy precedes the stream's installation. From then on the peer may hold a copy and exclude this machine, even
// if its reply is lost, so this machine is no longer alone.
func (m *Member) FinishCopy() {
	m.requirePhase(Copying)
	m.Phase, m.Record = Installing, Record{Position: Position{Term: m.Record.Term, Generation: m.Record.Generation + 1}}
}

// ConfirmInstallation follows the peer's ack of the installation.
func (m *Member) ConfirmInstallation() {
	m.requirePhase(Installing)
	m.Phase = Paired
}

// Reset follows the end of a stream or of an attempt to exclude. saved is the directory's Record, which a stream has
// changed if the machine was Following.
func (m *Member) Reset(saved Record) { m.Phase, m.Record = Unpaired, saved }

// StartClaim reports whether the machine should claim an epoch, since its peer is silent. The caller has closed any
// stream: a receiver that still acked would let the peer confirm writes, and a sender would share the exclusion.
func (m *Member) StartClaim() bool {
	if m.Phase != Unpaired || m.Record.IsAlone {
		return false
	}
	m.Phase = Claiming
	return true
}

// HandleClaim takes the reply to the claim of the last StartClaim, and reports whether to write and push an exclusion
// in epoch. hasNewestVersion is false after a restore of the aggregators, which may have lost an exclusion.
//
// The position rises before the ack. Otherwise the peer could copy its directory over an exclusion that the aggregators
// have saved, and neither machine would have their newest version.
func (m *Member) HandleClaim(epoch uint64, hasNewestVersion bool) bool {
	if m.Phase != Claiming {
		return false
	}
	if !hasNewestVersion || epoch <= m.Record.Term {
		m.Phase = Unpaired
		return false
	}
	m.Phase, m.Record.Position = Excluding, Position{Term: epoch}
	return true
}

// HandleExclusionAck takes the ack of the exclusion in epoch. It ignores one that follows the start of a copy, which
// may have given the peer that version.
func (m *Member) HandleExclusionAck(epoch uint64) {
	if m.Phase == Excluding && epoch == m.Record.Term {
		m.Phase, m.Record.IsAlone = Unpaired, true
	}
}

func (m *Member) requirePhase(expected Phase) {
	if m.Phase != expected {
		panic("pairing: a stream's step follows its end")
	}
}
