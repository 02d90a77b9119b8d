package control

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	requestTimeout = 5 * time.Second
	// installTimeout is how long a change waits for the nodes beyond the majority to install or be excluded.
	installTimeout = 2 * time.Second
)

var (
	// ErrConflict means that the register no longer holds the expected value. Its value may descend from the request's.
	ErrConflict = errors.New("the catalog has changed")
	// ErrNoQuorum leaves the outcome unknown: a value that some voter has accepted can still commit.
	ErrNoQuorum = errors.New("no majority of the aggregators has confirmed the catalog")
)

type request[V Value[V]] struct {
	expected Version
	value    V
	done     func(installedIDs []string, err error)
	deadline time.Duration
	// ballot is that of the last round that started after the request.
	ballot      Ballot
	isCommitted bool
}

func (r *request[V]) isChange() bool { return r.value.GetVersion() != r.expected }

// CompareAndSwap commits value if the register holds the Version expected, and calls done from a later Advance. With
// the expected value itself, it confirms that nothing later had been committed before the call. The caller has checked
// that any other value is a successor with a later Version.
func (n *Node[V]) CompareAndSwap(expected Version, value V, done func(installedIDs []string, err error)) {
	deadline := n.GetTime() + requestTimeout
	n.requests = append(n.requests, &request[V]{expected: expected, value: value, done: done, deadline: deadline})
}

func (n *Node[V]) finishRequests() { n.requests = slices.DeleteFunc(n.requests, n.finishRequest) }

// finishRequest calls r.done and returns true once the outcome is known, or the time is over.
//
// Invariant K4: an acknowledged value is installed on a majority of the members. So a node that hears from a majority
// learns of it, without a round. A majority of any earlier members has Status.IsChangingMembers or a later value.
// The wait for the other responsive nodes only makes the edit take effect everywhere.
// A read does not wait for them: one with a full disk responds, and never installs the value.
// A change also waits until the members that have fallen silent meanwhile are excluded: its caller may
// restart a node next, which would otherwise have no vote until they return.
func (n *Node[V]) finishRequest(r *request[V]) bool {
	now := n.GetTime()
	installedIDs, memberCount, isAwaited := n.listInstalled(r.value.GetVersion())
	switch {
	case r.isCommitted && n.isMajority(memberCount):
		r.deadline = min(r.deadline, now+installTimeout)
		_, needsExclusion := n.planExclusion()
		if r.isChange() && (isAwaited || needsExclusion) && now < r.deadline {
			return false
		}
		r.done(installedIDs, nil)
	case !r.isCommitted && r.expected != n.state.Record.Version:
		r.done(nil, ErrConflict)
	case !r.isCommitted && !slices.Contains(n.value.ListMembers(), n.ID):
		r.done(nil, fmt.Errorf("%w: aggregator %s holds no shard; ask another one", ErrNoQuorum, n.ID))
	case now >= r.deadline:
		r.done(nil, fmt.Errorf("%w within %s; silent: %v", ErrNoQuorum, requestTimeout, n.GetStatus().SilentIDs))
	default:
		return false
	}
	return true
}

// listInstalled returns the nodes that have version or a later one, how many of them are members, and whether a
// responsive node is not among them.
func (n *Node[V]) listInstalled(version Version) (ids []string, memberCount int, isAwaited bool) {
	for _, id := range n.value.ListNodes() {
		if p := n.getPeer(id); p != nil && p.report.Record.Version.Compare(version) < 0 {
			isAwaited = isAwaited || n.isResponsive(p)
			continue
		}
		ids = append(ids, id)
		if slices.Contains(n.value.ListMembers(), id) {
			memberCount++
		}
	}
	return ids, memberCount, isAwaited
}
