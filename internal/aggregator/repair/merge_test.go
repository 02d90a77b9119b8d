package repair

import "testing"

func TestMergeIsFinishedAndNeverCancelled(t *testing.T) {
	for silent, expectedCount := range map[string]int{"": 1, "d": 0, "def": 0} {
		p := newPlanner("123123", "abc>def", silent)
		p.catalog.Placement.Shards[0].IsMerge = true
		step := p.describeStep()
		if len(p.changedShards) != expectedCount || p.catalog.Placement.CheckMergesKept(p.next) != nil {
			t.Errorf("with %q silent, the step is %q; expected %d finished shards", silent, step, expectedCount)
		}
	}
}
