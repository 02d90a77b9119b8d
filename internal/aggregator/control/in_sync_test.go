package control

import "testing"

func TestRecoveryReliesOnAnExclusionOnlyAmongUpgradedMembers(t *testing.T) {
	for _, isUpgraded := range []bool{true, false} {
		c := newIdleCluster(5)
		c.needsInSyncMajority, c.stoppedIDs = true, []string{"03", "04"}
		for _, id := range c.ids[:3] {
			report := c.nodes[id].getPeer("04").report
			report.Index, report.KeepsInSyncMajority = report.Index+1, isUpgraded
			c.nodes[id].HandleReport("04", report)
		}
		c.runFor(2 * exclusionTimeout)
		c.restartEmpty("00")
		c.runFor(exclusionTimeout)
		if status := c.nodes["00"].GetStatus(); status.IsRecovered != isUpgraded {
			t.Errorf("isUpgraded is %v, and the status is %+v", isUpgraded, status)
		}
	}
}
