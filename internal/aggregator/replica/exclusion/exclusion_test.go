package exclusion

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/aggregator/replica/searchtest"
	"github.com/storesum/storesum/internal/wire"
)

const (
	modelSize            = 3
	modelAll  quorum.Set = 1<<modelSize - 1
)

// modelReport is what a replica tells its peers about the exclusion and about one write.
type modelReport struct {
	phase, inSync, saved uint8
	isReady, hasWrite    bool
}

func (r modelReport) getExclusion() State {
	return State{wire.Exclusion_Phase(r.phase), quorum.Set(r.inSync), quorum.Set(r.saved)}
}

func (r *modelReport) setExclusion(p State) {
	r.phase, r.inSync, r.saved = uint8(p.Phase), uint8(p.InSync), uint8(p.Saved)
}

// modelCopy is a peer's report as last received. It can be arbitrarily stale.
type modelCopy struct {
	modelReport
	isPresent, isFresh, isFromEarlierIncarnation bool
}

type modelState struct {
	replicas [modelSize]modelReport
	hasVoted [modelSize]bool
	// copies[i] is what replica i knows of replica 1-i, if model.hasStaleReports.
	copies    [2]modelCopy
	lostData  uint8 // The replicas that have lost data and are not ready again.
	isDecided bool
	// unerased holds the saved sets that are still on an intact disk, and no longer reported; see model.skipsErasure.
	unerased [modelSize]uint8
}

// model is a shard of three replicas and one write. Timeouts fire at any time, and any peer can be unreachable.
type model struct {
	name string
	// inSyncSets lists the sets that replicas may propose, and that an old disk may hold.
	inSyncSets []quorum.Set
	// hasStaleReports delays the reports between replicas 0 and 1. All others are current when they are used.
	hasStaleReports bool
	// Each of the following breaks a rule or an assumption.
	skipsProbe, skipsMerge, ignoresExclusion, losesTwoDisks bool
	// skipsErasure lets a replica whose disk fails report its saved set as erased.
	skipsErasure bool
}

type emitFunc func(action string, next modelState)

func (m model) expandFaults(state modelState, self int, emit emitFunc) {
	previous := state.replicas[self]
	state.hasVoted[self] = false
	if self < len(state.copies) {
		state.copies[self] = modelCopy{}
		state.copies[1-self].isFromEarlierIncarnation = state.copies[1-self].isPresent
	}
	onDisk := previous.saved | state.unerased[self]
	state.unerased[self] = 0
	for _, saved := range []uint8{onDisk, 0} {
		state.replicas[self] = modelReport{saved: saved, hasWrite: previous.hasWrite}
		emit("restarts", state)
	}
	if state.lostData&^(1<<self) != 0 && !m.losesTwoDisks {
		return
	}
	state.lostData |= 1 << self
	state.replicas[self] = modelReport{}
	emit("restarts on an empty disk", state)
	for _, saved := range m.inSyncSets {
		if saved.Has(self) {
			state.replicas[self].saved = uint8(saved)
			emit("restarts on an old disk with a saved set", state)
		}
	}
	state.replicas[self].setExclusion(previous.getExclusion().GetStateAfterDamage())
	emit("finds damage", state)
}

func (m model) expandMessages(state modelState, self int, emit emitFunc) {
	if !m.hasStaleReports || self >= len(state.copies) {
		return
	}
	received, report := &state.copies[self], state.replicas[1-self]
	if !report.getExclusion().IsActive() {
		report.phase, report.inSync = 0, 0 // No rule tells a peer's inactive phases apart.
	}
	if received.isPresent && !received.isFromEarlierIncarnation {
		received.modelReport = report
		emit("receives a status", state)
	}
	*received = modelCopy{modelReport: report, isPresent: true, isFresh: true}
	if state.copies[1-self].isFromEarlierIncarnation {
		state.copies[1-self] = modelCopy{}
	}
	emit("probes", state)
}

// modelKnowledge is what one replica knows at one step.
type modelKnowledge struct {
	Tracker
	reported, fresh, ready, holders quorum.Set
}

func (m model) getKnowledge(state modelState, self int, reachable quorum.Set) modelKnowledge {
	k := modelKnowledge{Tracker: Tracker{self, make([]State, modelSize)}}
	for index, report := range state.replicas {
		known := modelCopy{modelReport: report, isPresent: reachable.Has(index), isFresh: true}
		if m.hasStaleReports && self+index == 1 {
			known = state.copies[self]
		}
		if !known.isPresent {
			continue
		}
		k.Exclusions[index] = known.getExclusion()
		k.reported |= 1 << index
		if known.isFresh || m.skipsProbe {
			k.fresh |= 1 << index
		}
		if known.isReady {
			k.ready |= 1 << index
		}
		if known.hasWrite {
			k.holders |= 1 << index
		}
	}
	return k
}

func (k modelKnowledge) hasMerged(set quorum.Set) bool {
	return k.reported.Includes(set) && (k.holders.Has(k.SelfIndex) || k.holders&set == 0)
}

func (m model) expandVotes(state modelState, k modelKnowledge, emit emitFunc) {
	self, local := k.SelfIndex, k.GetLocal()
	hasWrite := k.holders.Has(self)
	if m.ignoresExclusion {
		local = State{}
	}
	isOnQuorum := local.SelectCounted(k.holders).HasMajorityOf(modelAll)
	if k.ready.Has(self) {
		state.hasVoted[self] = state.hasVoted[self] || hasWrite && isOnQuorum
		emit("votes", state)
		return
	}
	sources, isAllowed := k.SelectRecoverySources(modelAll)
	if isAllowed && k.hasMerged(sources) && (!local.IsBound() || !hasWrite || isOnQuorum) {
		state.replicas[self].isReady, state.hasVoted[self] = true, hasWrite
		state.lostData &^= 1 << self
		emit("becomes ready", state)
	}
}

func (m model) expandExclusion(state modelState, k modelKnowledge, candidate quorum.Set, emit emitFunc) {
	self, local := k.SelfIndex, k.GetLocal()
	inputs := Inputs{Candidate: candidate, Needed: candidate, Fresh: k.fresh}
	if candidate == 0 {
		inputs.Needed = modelAll
	}
	inputs.IsMerged = k.ready.Includes(local.InSync) && (k.hasMerged(local.InSync) || m.skipsMerge)
	// An erasure can finish long after it was decided, so it is allowed in any phase that does not rewrite the set.
	if local.Phase != wire.Exclusion_COMMITTED {
		erased := state
		erased.replicas[self].saved = 0
		emit("erases its saved set", erased)
		if m.skipsErasure && local.Saved != 0 && local.Phase == wire.Exclusion_CANCELLING {
			erased.unerased[self] = uint8(local.Saved)
			emit("reports its saved set as erased", erased)
		}
	}
	next := k.ComputeNext(inputs)
	if next.Phase == wire.Exclusion_PROPOSED {
		next.Phase = wire.Exclusion_PREPARED // A proposal only delays PREPARED, so this keeps every behaviour.
	}
	if next == local {
		return
	}
	state.replicas[self].setExclusion(next)
	if self < len(state.copies) {
		state.copies[self].isFresh = false
	}
	emit(wire.Exclusion_Phase_name[int32(next.Phase)], state)
}

func (m model) expandReplica(state modelState, self int, emit emitFunc) {
	written := state
	written.replicas[self].hasWrite = true
	emit("writes", written)
	m.expandFaults(state, self, emit)
	m.expandMessages(state, self, emit)
	for reachable := range modelAll + 1 {
		if !reachable.Has(self) || m.hasStaleReports && self < 2 && !reachable.Has(1-self) {
			continue
		}
		k := m.getKnowledge(state, self, reachable)
		m.expandVotes(state, k, emit)
		m.expandExclusion(state, k, 0, emit)
		for _, candidate := range m.inSyncSets {
			if candidate.Has(self) {
				m.expandExclusion(state, k, candidate, emit)
			}
		}
	}
}

// selectVoters returns the ready replicas that have voted, and those that have not.
func (s modelState) selectVoters() (voters, others quorum.Set) {
	for index, report := range s.replicas {
		if s.hasVoted[index] {
			voters |= 1 << index
		} else if report.isReady {
			others |= 1 << index
		}
	}
	return voters, others
}

// searchStates visits every reachable state breadth first. It returns the shortest trace after which a read quorum
// misses a write that a quorum had voted for, or nil.
func (m model) searchStates() (stateCount int, trace []string) {
	isViolation := func(state modelState) bool {
		_, others := state.selectVoters()
		return state.isDecided && others.HasMajorityOf(modelAll)
	}
	return searchtest.SearchStates(
		modelSize,
		isViolation,
		func(state modelState, self int, emit func(string, modelState)) {
			m.expandReplica(state, self, func(action string, next modelState) {
				voters, _ := next.selectVoters()
				next.isDecided = next.isDecided || voters.HasMajorityOf(modelAll)
				emit(action, next)
			})
		},
	)
}

var oneSet, allSets = []quorum.Set{0b011}, []quorum.Set{0b011, 0b101, 0b110}

func TestExclusionIsSafeInEveryInterleaving(t *testing.T) {
	models := []model{
		{name: "competing sets", inSyncSets: allSets},
		{name: "stale reports", inSyncSets: oneSet, hasStaleReports: true},
	}
	for _, m := range models {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			stateCount, trace := m.searchStates()
			t.Logf("%d states", stateCount)
			if trace != nil {
				t.Errorf("a decided write is lost after:\n%s", strings.Join(trace, "\n"))
			}
		})
	}
}

func TestSearchFindsBrokenExclusionRules(t *testing.T) {
	for _, m := range []model{
		{name: "no probe after a change of phase", inSyncSets: oneSet, hasStaleReports: true, skipsProbe: true},
		{name: "no merge before the commit", inSyncSets: oneSet, skipsMerge: true},
		{name: "votes count an excluded replica", inSyncSets: oneSet, ignoresExclusion: true},
		{name: "a failed disk keeps its set", inSyncSets: oneSet, skipsErasure: true},
		{name: "two old disks", inSyncSets: oneSet, losesTwoDisks: true},
	} {
		stateCount, trace := m.searchStates()
		t.Logf("%s: %s", m.name, strings.Join(trace, "; "))
		if trace == nil {
			t.Errorf("%s: no violation in %d states", m.name, stateCount)
		}
	}
}
