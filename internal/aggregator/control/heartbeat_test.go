package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

type nodeList struct {
	ids                 []string
	needsInSyncMajority bool
}

func (*nodeList) GetVersion() Version            { return Version{Revision: 1} }
func (l *nodeList) ListNodes() []string          { return l.ids }
func (l *nodeList) ListExcluded() []string       { return nil }
func (l *nodeList) ListMembers() []string        { return l.ids }
func (l *nodeList) NeedsInSyncMajority() bool    { return l.needsInSyncMajority }
func (*nodeList) CheckSuccessor(*nodeList) error { return nil }

// idleCluster delivers each report at once, unless its receiver is stopped.
type idleCluster struct {
	nodeList
	nodes       map[string]*Node[*nodeList]
	stoppedIDs  []string
	now         time.Duration
	reportCount int
}

type idleHost struct {
	*idleCluster
	id string
}

func (idleHost) SaveValue(*nodeList) error        { return nil }
func (idleHost) SaveState(State, *nodeList) error { return nil }
func (idleHost) SendProposal(string, *nodeList)   {}

func (h idleHost) SendReport(nodeID string, report Report) {
	h.reportCount++
	if !slices.Contains(h.stoppedIDs, nodeID) {
		h.nodes[nodeID].HandleReport(h.id, report)
	}
}

func newIdleCluster(nodeCount int) *idleCluster {
	c, random := &idleCluster{nodes: map[string]*Node[*nodeList]{}}, rand.New(rand.NewPCG(1, 1))
	for index := range nodeCount {
		c.ids = append(c.ids, fmt.Sprintf("%02d", index))
	}
	for _, id := range c.ids {
		c.nodes[id] = NewNode(Config[*nodeList]{
			ID: id, Host: idleHost{c, id}, GetTime: func() time.Duration { return c.now }, GetRandom: random.Uint64,
		}, &c.nodeList, State{}, nil)
	}
	c.runFor(time.Second)
	return c
}

// runFor returns the number of reports sent.
func (c *idleCluster) runFor(duration time.Duration) int {
	c.reportCount = 0
	for end := c.now + duration; c.now < end; c.now += TickInterval {
		for _, id := range c.ids {
			if !slices.Contains(c.stoppedIDs, id) {
				c.nodes[id].Advance()
			}
		}
	}
	return c.reportCount
}

func TestIdleReportsOfANodeDoNotGrowWithTheCluster(t *testing.T) {
	small, large := newIdleCluster(6).runFor(4*time.Second)/6, newIdleCluster(48).runFor(4*time.Second)/48
	if large > small {
		t.Errorf("a node sends %d reports among 48 nodes, and %d among 6", large, small)
	}
}

// Node 05 has no running neighbour.
func TestEveryNodeExcludesAndReadmitsTheStoppedMembers(t *testing.T) {
	c := newIdleCluster(24)
	for _, stoppedIDs := range [][]string{{"17"}, {"03", "04", "05", "06", "07", "17"}, nil} {
		c.stoppedIDs = stoppedIDs
		c.runFor(3 * exclusionTimeout)
		record := c.nodes["00"].state.Record
		c.runFor(3 * exclusionTimeout)
		for id, n := range c.nodes {
			isCurrent := n.state.Record.Compare(record) == 0 && slices.Equal(record.Excluded, stoppedIDs)
			if !slices.Contains(stoppedIDs, id) && (!isCurrent || !n.GetStatus().HasQuorum) {
				t.Fatalf("with %v stopped, node %s has %+v after %+v", stoppedIDs, id, n.state.Record, record)
			}
		}
	}
}
