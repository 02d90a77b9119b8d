package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/outbox"
)

func TestTillGetsOnlyItsOwnLinesOfOverlappingBatches(t *testing.T) {
	var router reportRouter
	pending := newPendingReport([]pos.Line{{Number: 1}, {Number: 3}, {Number: 4}, {Number: 7}})
	router.addPending(pending, 10)
	router.routeReport(8, 4, outbox.Report{
		Reply: lane.Reply{DuplicateLines: []int{2, 3}}, Rejected: []outbox.Rejection{{Line: 1, ID: "other"}},
	})
	// A second gateway reports the sequence number 11 again.
	router.routeReport(11, 4, outbox.Report{
		Reply: lane.Reply{DuplicateLines: []int{1, 4}}, Rejected: []outbox.Rejection{{Line: 3, ID: "own"}},
	})
	if reply, expected := fmt.Sprint(pending.waitForReply(time.Now())), "{{2 1 [{7 own  }] 0} true}"; reply != expected {
		t.Errorf("the reply is %s, expected %s", reply, expected)
	}
}
