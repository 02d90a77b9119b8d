package control

import (
	"testing"
	"time"
)

func (c *idleCluster) restartEmpty(id string) {
	c.nodes[id] = NewNode(c.nodes[id].Config, &c.nodeList, State{}, nil)
}

func TestThreeOfFiveMembersHaveAQuorumAfterAnyTwoFailures(t *testing.T) {
	c := newIdleCluster(5)
	c.stoppedIDs = []string{"03"}
	c.restartEmpty("00") // Before the exclusion of 03.
	for _, stoppedIDs := range [][]string{{"03"}, {"03", "04"}, {"01", "02"}} {
		c.stoppedIDs = stoppedIDs
		c.runFor(2 * exclusionTimeout)
		if status := c.nodes["00"].GetStatus(); !status.HasQuorum {
			t.Fatalf("with %v stopped, the status is %+v", stoppedIDs, status)
		}
	}
}

func TestLostPromiseDoesNotCountWithALaterOne(t *testing.T) {
	c := newIdleCluster(5)
	proposer := c.nodes["00"]
	proposer.CompareAndSwap(c.GetVersion(), &c.nodeList, func([]string, error) {})
	c.stoppedIDs = []string{"02", "03", "04"}
	c.runFor(100 * time.Millisecond)
	c.stoppedIDs = []string{"00"}
	c.restartEmpty("01")
	c.runFor(200 * time.Millisecond)
	c.stoppedIDs = []string{"01", "03", "04"}
	c.runFor(time.Second)
	if restarted := c.nodes["01"]; !restarted.isReady() || c.nodes["02"].state.Promised != proposer.state.Promised {
		t.Fatal("expected node 01 to recover, and node 02 to promise")
	}
	if proposer.state.hasProposal() {
		t.Error("the proposer has counted the promise that node 01 has lost")
	}
}

func TestDelayedReportsOfAMajorityEndNoRecovery(t *testing.T) {
	c := newIdleCluster(5)
	c.restartEmpty("00")
	restarted := c.nodes["00"]
	for _, id := range c.ids[1:4] {
		report := c.nodes[id].sentReport
		report.EchoedNonce = c.nodes[id].getPeer("00").report.Nonce
		restarted.HandleReport(id, report)
	}
	restarted.Advance()
	if restarted.isReady() {
		t.Error("node 00 has recovered from reports that precede its start")
	}
}
