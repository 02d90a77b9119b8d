package aggregator

import (
	"context"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

func TestRestoredStatesStayWithinTheirBudget(t *testing.T) {
	const largeBytes = 2 * smallUploadBytes
	node := &Node{}
	node.downloads.maxBytes = 5 * largeBytes / 2
	startRestore := func(store chain.StoreCode, size int, isAdmitted bool) *gatewaySession {
		t.Helper()
		session := &gatewaySession{node: node, store: store, replies: make(chan *wire.AggregatorMessage, 1)}
		session.ctx, session.stop = context.WithCancelCause(t.Context())
		state := &wire.Delta{Blocks: []*wire.Block{{Cells: make([]byte, size)}}}
		session.queueReply(&wire.AggregatorMessage{RequestId: 7, Body: &wire.AggregatorMessage_State{State: state}})
		reply := <-session.replies
		if reply.RequestId != 7 || (reply.GetState() != nil) != isAdmitted ||
			(reply.GetRefusal().GetRetryAfterMs() == 0) != isAdmitted {
			t.Fatalf("store %d got a state: %t, and the refusal %v", store, reply.GetState() != nil, reply.GetRefusal())
		}
		return session
	}
	startRestore(0, 3*largeBytes, true)
	startRestore(1, largeBytes, false)
	first := startRestore(0, largeBytes, true)
	second := startRestore(1, largeBytes, true)
	startRestore(2, largeBytes, false)
	startRestore(3, 100, true)
	if node.downloads.checkRetry(2) == nil || node.downloads.checkRetry(4) != nil {
		t.Error("expected only the refused store to be refused before its read")
	}
	first.stop(nil)
	if err := node.downloads.checkRetry(2); err != nil {
		t.Errorf("after the end of a session, a retry gives %v", err)
	}
	startRestore(2, largeBytes, true)
	node.downloads.finishDownload(second.ctx, 1)
	startRestore(4, largeBytes, true)
}
