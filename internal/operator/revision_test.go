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
			actual := selectRevision(committed, isEdited, []lossStatus{c.status}, time.UnixMilli(now))
			if actual != expected {
				t.Errorf("%s, isEdited %t: the revision is %d, expected %d", name, isEdited, actual, expected)
			}
		}
	}
}
