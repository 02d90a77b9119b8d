package replica

import (
	"fmt"
	"maps"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// Conflicts holds, by store, the dates for which a fenced gateway has sales that the store's committed state does not
// yet list as a gap. It is immutable.
//
// Invariant F1: once a fenced gateway's report is confirmed, each later answer lists its dates, from here or from the
// store's summary, until the writing gateway clears that gap. A quorum has saved the conflict, each status carries
// it, and the read barrier takes a status from a quorum.
type Conflicts map[chain.StoreCode]cell.DayRange

// GetConflicts returns a pointer that changes only with the content. An entry leaves after the state that adopts it
// is committed.
func (n *Node) GetConflicts() *Conflicts { return n.conflicts }

func isDayRange(first, last int32) bool {
	return 0 <= first && first <= last && cell.Day(last) <= cell.MaxDay
}

func includesDays(conflict *wire.Conflict, first, last int32) bool {
	return conflict != nil && conflict.First <= first && last <= conflict.Last
}

// generationStep splits a conflict's number: the quotient counts adoptions, and the remainder reports.
//
// Invariant F2: a conflict replaces only those of an earlier generation, whose confirmed dates it or a committed
// summary includes. A replica starts a generation only after it has committed an adoption, so each quorum that confirms
// a report has a member that announces that adoption. If it had the dates by then, the new generation includes them.
// Otherwise it confirms only a report of the new generation.
const generationStep = 1 << 32

func getGeneration(conflict *wire.Conflict) uint64 { return conflict.GetNumber() / generationStep }

// getMinConflictNumber returns the lowest number for a new report about s. After a restore, the writing gateway may
// have adopted generations that no replica remembers, and would take a report of one of them for adopted.
func (s *store) getMinConflictNumber() uint64 {
	var generation uint64
	if adopted := s.committed.GetAdoptedConflict(); adopted != nil {
		generation = getGeneration(adopted) + 1
	}
	if crdt.IsRestored(s.local.head.Epoch, s.local.promise.Epoch) {
		generation = max(generation, getGeneration(s.summary.GetAdoptedConflict())+crdt.RestoredEpochs)
	}
	return max(1, generation*generationStep)
}

// includesConflict reports whether merging other into conflict would change nothing. Either may be nil.
func includesConflict(conflict, other *wire.Conflict) bool {
	if other == nil || getGeneration(conflict) > getGeneration(other) {
		return true
	}
	return conflict.GetNumber() >= other.Number && includesDays(conflict, other.First, other.Last)
}

// extendConflict returns the higher of the two numbers, with the range that encloses both ranges.
func extendConflict(conflict, other *wire.Conflict) *wire.Conflict {
	return &wire.Conflict{
		Number: max(conflict.Number, other.Number),
		First:  min(conflict.First, other.First), Last: max(conflict.Last, other.Last),
	}
}

// mergeConflict joins conflict into the local one. The join is idempotent, commutative and associative, so replicas
// converge whatever the order of their statuses: a later generation wins (F2), and within one the range only grows.
func (n *Node) mergeConflict(s *store, conflict *wire.Conflict) {
	local := n.state.conflicts[s.code]
	if conflict.GetNumber() == 0 || !isDayRange(conflict.First, conflict.Last) || includesConflict(local, conflict) {
		return
	}
	if local != nil && getGeneration(local) == getGeneration(conflict) {
		conflict = extendConflict(conflict, local)
	}
	n.state.conflicts[s.code], n.state.isDirty = conflict, true
	n.recordStateChange()
	n.listConflicts()
}

// getUnadoptedConflict returns the conflict of s, or nil if summary has adopted it.
func (n *Node) getUnadoptedConflict(s *store, summary *wire.Summary) *wire.Conflict {
	conflict := n.state.conflicts[s.code]
	if includesConflict(summary.GetAdoptedConflict(), conflict) {
		return nil
	}
	return conflict
}

// listConflicts brings the result of GetConflicts up to date. It follows each commit, so that a cut finds the dates
// in one of the two places (F1).
func (n *Node) listConflicts() {
	if len(n.state.conflicts)+len(*n.conflicts) == 0 {
		return
	}
	conflicts := Conflicts{}
	for code := range n.state.conflicts {
		s := n.stores[code]
		if conflict := n.getUnadoptedConflict(s, s.committed); conflict != nil {
			conflicts[code] = crdt.ToDayRange(conflict)
		}
	}
	if !maps.Equal(conflicts, *n.conflicts) {
		n.conflicts = &conflicts
		for _, sh := range n.heldShards {
			sh.changeCount++
		}
	}
}

// isAdoptionPending reports whether s has fsynced an adoption that is not committed, and has an announced state that is
// not committed either, as after a restart. A report recorded then would be merged with the adopted dates, and would
// reopen their gap.
//
// To wait is equivalent to a late arrival of the unconfirmed report, so F1 and F2 hold. The wait ends no later than the
// commit of the adoption, so steady writes do not prolong it.
func (s *store) isAdoptionPending() bool {
	return crdt.GetHead(s.committed).Less(s.local.announced) &&
		!includesConflict(s.committed.GetAdoptedConflict(), s.summary.GetAdoptedConflict())
}

// passReportBarrier reports whether a read barrier has ended since the arrival of r, and starts one if none has. A
// replica that has missed an adoption would otherwise merge the report with the adopted dates, and reopen their gap.
// After a timeout the report is recorded anyway: a gap that is too wide is safe, and a lost report is not.
func (n *Node) passReportBarrier(s *store, r *request) bool {
	if !r.hasStartedBarrier {
		r.hasStartedBarrier = true
		shards := []chain.ShardCode{n.catalog.Stores[s.code].Shard}
		n.StartBarrier(n.catalog.Placement.Number, shards, func(_ []chain.StoreCode, err error) {
			r.hasStartedBarrier, r.hasFinishedBarrier = err == nil, err == nil
			if err == nil && r.session.request == r {
				n.advanceRequest(r.session)
			}
		})
	}
	return r.hasFinishedBarrier
}

// advanceFencedDays records a fenced gateway's report, and confirms it once a quorum has saved it.
func (n *Node) advanceFencedDays(s *store, r *request) {
	days := r.message.GetFencedDays()
	if !isDayRange(days.First, days.Last) {
		message := fmt.Sprintf("fenced days %d to %d are not a range of business dates", days.First, days.Last)
		n.refuseRequest(r.session, wire.Refusal_INVALID, message)
		return
	}
	if !s.local.isReady || !n.passReportBarrier(s, r) || s.isAdoptionPending() {
		return
	}
	isRecorded := func(conflict *wire.Conflict) bool {
		return conflict.GetNumber() >= r.conflictNumber && includesDays(conflict, days.First, days.Last)
	}
	// A later generation can replace the report, which is then recorded again.
	if r.conflictNumber < s.getMinConflictNumber() || !isRecorded(n.state.conflicts[s.code]) {
		n.recordFencedDays(s, days)
		r.conflictNumber = n.state.conflicts[s.code].Number
	}
	// A replica that is not ready may have lost a later generation, and one that is ahead may have announced an adoption.
	committed := crdt.GetHead(s.committed)
	voters := s.selectEntries(func(e *entry) bool { return e.isReady && !committed.Less(e.announced) })
	savers := voters & s.shard.selectSelfAndPeers(func(p *peer) bool {
		return p.state.GetIsSaved() && isRecorded(p.state.Conflicts[s.code])
	})
	if n.state.isSaved() && s.shard.isWriteQuorum(savers) {
		n.replyToRequest(r.session, &wire.AggregatorMessage{Body: &wire.AggregatorMessage_ConflictSaved{ConflictSaved: true}})
	}
}

// recordFencedDays adds days to the conflict of s. It keeps the dates that the committed summary has not adopted,
// because the new number may start a generation, which replaces the old conflict (F2).
func (n *Node) recordFencedDays(s *store, days *wire.DayRange) {
	number := max(n.state.conflicts[s.code].GetNumber()+1, s.getMinConflictNumber())
	conflict := &wire.Conflict{Number: number, First: days.First, Last: days.Last}
	if unadopted := n.getUnadoptedConflict(s, s.committed); unadopted != nil {
		conflict = extendConflict(conflict, unadopted)
	}
	n.Logger.Warn("a fenced gateway is recording; stop one of the store's two gateways",
		"store", n.catalog.Stores[s.code].ID, "from", cell.Day(days.First), "to", cell.Day(days.Last))
	n.mergeConflict(s, conflict)
}
