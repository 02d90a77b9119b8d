package quorum

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/replica/searchtest"
)

var maxRestartCount = flag.Uint("restart-count", 2, "restarts in the search of five replicas")

const (
	quorumModelSize     = 5
	quorumModelAll  Set = 1<<quorumModelSize - 1
)

// reportSet is the reports that one node has collected, each at another time. The fields are sets of replicas.
type reportSet struct {
	collected uint8
	// restarted holds the collected replicas that have restarted since their report.
	restarted uint8
	// unconfirmed holds the replicas whose report disagrees with an earlier one on an incarnation, or would.
	unconfirmed uint8
}

// recordRestart notes that the reports so far name an earlier incarnation of replica, or none.
func (r *reportSet) recordRestart(replica uint8) {
	if r.collected&replica != 0 {
		r.restarted |= replica
	} else if r.collected != 0 {
		r.unconfirmed |= replica
	}
}

// recordAnswer is R1: once source has answered requester, it no longer names an earlier incarnation of it.
func (r *reportSet) recordAnswer(source, requester uint8) {
	if r.restarted&requester != 0 {
		r.unconfirmed |= source &^ r.collected
	}
}

func (r *reportSet) buildTable(ignoresIncarnations bool) *Table {
	table := &Table{quorumModelAll, quorumModelAll, make([]Set, quorumModelSize)}
	for index := range table.Unconfirmed {
		if Set(r.unconfirmed).Has(index) && !ignoresIncarnations {
			table.Unconfirmed[index] = Set(r.collected) &^ (1 << index)
		}
	}
	return table
}

type quorumReplica struct {
	// votes has a bit for each of the two decisions that the replica holds.
	votes                     uint8
	isRecovering, hasLostData bool
	readySources              uint8
	unreadySources            reportSet
}

type quorumState struct {
	replicas     [quorumModelSize]quorumReplica
	decisions    [2]reportSet
	restartCount uint8
}

// quorumModel is a shard of five replicas and two decisions, for both of which no replica votes knowingly. The first is
// an ack, by replicas 0 to 2. The second is a claim whose voters lack that write (C2), or a later read that does (B1).
// Two claims of one epoch (C1) have the same steps as the ack and the claim.
//
// A replica gets a vote only as it casts it or recovers. Further copies could only prevent a violation.
type quorumModel struct {
	secondQuorum Set
	isRead       bool
	restartCount uint8
	// Each of the following breaks a rule or an assumption.
	ignoresIncarnations, skipsConcurrencyCheck, countsUnreadySources, losesThreeDisks bool
}

func (m quorumModel) isDecided(state *quorumState, decision int) bool {
	reports := &state.decisions[decision]
	return reports.buildTable(m.ignoresIncarnations).IsQuorum(Set(reports.collected))
}

func (m quorumModel) expandVotes(state quorumState, self int, emit func(string, quorumState)) {
	for decision, quorum := range []Set{0b00111, m.secondQuorum} {
		isRead := m.isRead && decision == 1
		if !quorum.Has(self) || state.replicas[self].votes&^(1<<decision) != 0 || isRead && !m.isDecided(&state, 0) {
			continue
		}
		if next := state; !Set(state.decisions[decision].collected).Has(self) {
			next.decisions[decision].collected |= 1 << self
			if !isRead {
				next.replicas[self].votes |= 1 << decision
			}
			emit([]string{"votes for the first", "votes for the second"}[decision], next)
		}
	}
}

func (m quorumModel) expandRestarts(state quorumState, self int, emit func(string, quorumState)) {
	state.restartCount++
	state.decisions[0].recordRestart(1 << self)
	state.decisions[1].recordRestart(1 << self)
	otherLostCount := 0
	for index := range state.replicas {
		state.replicas[index].unreadySources.recordRestart(1 << self)
		if index != self && state.replicas[index].hasLostData {
			otherLostCount++
		}
	}
	local := &state.replicas[self]
	*local = quorumReplica{votes: local.votes, isRecovering: true, hasLostData: local.hasLostData}
	emit("restarts", state)
	if heldVotes := local.votes; otherLostCount < 2 || m.losesThreeDisks {
		for votes := range heldVotes {
			local.votes, local.hasLostData = votes&heldVotes, true
			emit("restarts on an old or empty disk", state)
		}
	}
}

func (m quorumModel) expandRecovery(state quorumState, self int, emit func(string, quorumState)) {
	local := state.replicas[self]
	ready, unready := Set(local.readySources), Set(local.unreadySources.collected)
	merged, table := ready|unready|1<<self, local.unreadySources.buildTable(m.skipsConcurrencyCheck)
	if m.countsUnreadySources {
		ready |= unready
	}
	if table.IsQuorum(ready) || merged == quorumModelAll && table.AreConcurrent(unready) {
		state.replicas[self] = quorumReplica{votes: local.votes}
		emit("becomes ready", state)
		return
	}
	for index, source := range state.replicas {
		// A later report replaces an unready one. That matters once the source is ready.
		if index == self || Set(local.readySources).Has(index) || merged.Has(index) && source.isRecovering {
			continue
		}
		emit("merges "+"01234"[index:index+1], state.mergeSource(self, index))
	}
}

func (s quorumState) mergeSource(self, source int) quorumState {
	s.decisions[0].recordAnswer(1<<source, 1<<self)
	s.decisions[1].recordAnswer(1<<source, 1<<self)
	local := &s.replicas[self]
	local.votes |= s.replicas[source].votes
	if s.replicas[source].isRecovering {
		local.unreadySources.collected |= 1 << source
	} else {
		local.readySources |= 1 << source
	}
	return s
}

// mergeNeutralSources takes every report of a ready source that passes on no vote and unconfirms none. Such a step only
// enables others, so to take it at once hides no violation. Traces omit it.
func (s quorumState) mergeNeutralSources() quorumState {
	for self, local := range s.replicas {
		for index := 0; local.isRecovering && index < quorumModelSize; index++ {
			next := s.mergeSource(self, index)
			if !s.replicas[index].isRecovering && next.decisions == s.decisions && next.replicas[self].votes == local.votes {
				s = next
			}
		}
	}
	return s
}

// searchStates returns the shortest trace after which both decisions have a quorum, or nil.
func (m quorumModel) searchStates() (stateCount int, trace []string) {
	isViolation := func(state quorumState) bool { return m.isDecided(&state, 1) && m.isDecided(&state, 0) }
	return searchtest.SearchStates(
		quorumModelSize,
		isViolation,
		func(state quorumState, self int, visit func(string, quorumState)) {
			emit := func(action string, next quorumState) {
				if m.canDecideBoth(next) {
					visit(action, next.mergeNeutralSources())
				}
			}
			if state.restartCount < m.restartCount {
				m.expandRestarts(state, self, emit)
			}
			if state.replicas[self].isRecovering {
				m.expandRecovery(state, self, emit)
			} else {
				m.expandVotes(state, self, emit)
			}
		},
	)
}

// canDecideBoth prunes the states in which the missing votes would no longer count. No step confirms a report again.
func (m quorumModel) canDecideBoth(state quorumState) bool {
	state.decisions[0].collected, state.decisions[1].collected = 0b00111, uint8(m.secondQuorum)
	return m.isDecided(&state, 0) && m.isDecided(&state, 1)
}

func TestQuorumRecoveryIsSafeInEveryInterleaving(t *testing.T) {
	if testing.Short() {
		t.Skip("skipped with -short")
	}
	// Up to symmetry, the second quorum shares one, two or three replicas with the first.
	for _, quorum := range []Set{0b11100, 0b01110, 0b00111} {
		for name, isRead := range map[string]bool{"claim": false, "read": true} {
			t.Run(fmt.Sprintf("%s by %05b", name, quorum), func(t *testing.T) {
				t.Parallel()
				m := quorumModel{secondQuorum: quorum, isRead: isRead, restartCount: uint8(*maxRestartCount)}
				stateCount, trace := m.searchStates()
				t.Logf("%d states", stateCount)
				if trace != nil {
					t.Errorf("both decisions have a quorum after:\n%s", strings.Join(trace, "\n"))
				}
			})
		}
	}
}

func TestSearchFindsBrokenQuorumRules(t *testing.T) {
	if testing.Short() {
		t.Skip("skipped with -short")
	}
	for name, m := range map[string]quorumModel{
		"votes of any incarnations count together": {ignoresIncarnations: true, restartCount: 1},
		"unready sources need not be concurrent":   {skipsConcurrencyCheck: true, restartCount: 3, isRead: true},
		"a quorum of sources need not be ready":    {countsUnreadySources: true, restartCount: 2},
		"three old disks":                          {losesThreeDisks: true, restartCount: 3, isRead: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.secondQuorum = 0b11100
			stateCount, trace := m.searchStates()
			t.Logf("%d states: %s", stateCount, strings.Join(trace, "; "))
			if trace == nil {
				t.Errorf("no violation in %d states", stateCount)
			}
		})
	}
}

func TestQuorumOmitsReportsThatDisagreeOnAnIncarnation(t *testing.T) {
	// Replicas 1 and 2 know a later incarnation of replica 0.
	table := Table{quorumModelAll, quorumModelAll, []Set{0, 1, 1, 0, 0}}
	for set, expected := range map[Set]bool{0b00111: false, 0b01011: false, 0b11001: true, 0b01111: true} {
		if actual := table.IsQuorum(set); actual != expected {
			t.Errorf("isQuorum(%05b) is %t, expected %t", set, actual, expected)
		}
	}
}
