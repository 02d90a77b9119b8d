package operator

import (
	"testing"
	"time"
)

func TestRevisionSkipsThoseThatGatewaysMayHave(t *testing.T) {
	const committed, now = 5, 1_800_000_000_000
	for name, c := range map[string]struct {
		status           lossStatus
		unedited, edited uint64
	}{
		"no loss":                        {lossStatus{ChainRevision: 5}, 5, 6},
		"current directory, old bundles": {lossStatus{ChainRevision: 1, NewerGatewayRevision: 5}, 5, 6},
		"gateway is ahead":               {lossStatus{ChainRevision: 5, NewerGatewayRevision: 1 << 63}, now, now},
		"lost store":                     {lossStatus{ChainRevision: 5, LostStores: []string{"S1"}, IsReady: true}, 5, now},
		"recovering node":                {lossStatus{ChainRevision: 5, LostStores: []string{"S1"}}, 5, 6},
		"restored store":                 {lossStatus{ChainRevision: 5, RestoredStoreCount: 1}, 5, now},
		"restored store, rerun of init":  {lossStatus{ChainRevision: 4, RestoredStoreCount: 1}, now, now},
	} {
		for isEdited, expected := range map[bool]uint64{false: c.unedited, true: c.edited} {
			statuses := []lossStatus{c.status, {ChainRevision: c.status.ChainRevision}}
			actual := selectRevision(committed, isEdited, statuses, time.UnixMilli(now))
			if actual != expected {
				t.Errorf("%s, isEdited %t: the revision is %d, expected %d", name, isEdited, actual, expected)
			}
		}
	}
}

// Empty nodes are not ready until all replicas run.
func TestRevisionJumpsIfEveryRespondingNodeHasLostStores(t *testing.T) {
	const committed, now = 5, 1_800_000_000_000
	empty := lossStatus{ChainRevision: committed, LostStores: []string{"S1"}}
	if actual := selectRevision(committed, true, []lossStatus{empty, empty}, time.UnixMilli(now)); actual != now {
		t.Errorf("the revision is %d, expected %d", actual, uint64(now))
	}
}
