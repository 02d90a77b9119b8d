package repair

import (
	"testing"

	"github.com/storesum/storesum/internal/wire"
)

func newRepairingPlanner(zones, shards, silent, replacedID string) *planner {
	p := newPlanner(zones, shards, silent)
	p.catalog.Placement.Replaced = []string{replacedID}
	return p
}

func TestRepairThatKeepsAShardFromItsQuorumIsCancelled(t *testing.T) {
	p := newRepairingPlanner("111111", "abcde>bcdef", "b", "a")
	for _, report := range p.reports {
		report.CaughtUpShards = nil
	}
	for range maxStalledChecks - 1 {
		if step := p.describeStep(); step != "abcde>bcdef" {
			t.Fatalf("an early step is %q, expected no change", step)
		}
	}
	if step := p.describeStep(); step != "abcde" {
		t.Errorf("the last step is %q, expected the cancellation", step)
	}
}

func TestRepairToAFailingDiskIsCancelled(t *testing.T) {
	p := newRepairingPlanner("11111", "abc>abd", "c", "c")
	p.reports["d"].CaughtUpShards, p.reports["d"].AvailableBytes = nil, 0
	if step := p.describeStep(); step != "abc" {
		t.Fatalf("the step is %q, expected the cancellation", step)
	}
	p.catalog.Placement = p.next
	if step := p.describeStep(); step != "abc>abe" {
		t.Errorf("the next step is %q, expected a move to e", step)
	}
}

func TestNoRepairStartsAgainstAnExclusion(t *testing.T) {
	for expected, inSync := range map[string][]string{"abc blocked[0]": {"a", "c"}, "abc>abd": {"a", "b"}} {
		p := newPlanner("1111", "abc", "c")
		p.reports["a"].Exclusions = []*wire.Exclusion{{InSync: inSync}}
		if step := p.describeStep(); step != expected {
			t.Errorf("with the in-sync set %v, the step is %q, expected %q", inSync, step, expected)
		}
	}
}
