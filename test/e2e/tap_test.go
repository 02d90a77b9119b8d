package e2e

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/wire"
)

// syncTap records what one gateway sends.
type syncTap struct {
	mutex    sync.Mutex
	messages []*wire.GatewayMessage
	// While faultyNode is set, the gateway reaches no other aggregator. At faultyNode's next ack, the tap
	// discards the ack, kills faultyNode and clears the field.
	faultyNode atomic.Pointer[localcluster.Aggregator]
}

// startSyncTap routes the gateway's sync traffic through a tap from its next start.
func startSyncTap(t *testing.T, cluster *localcluster.Cluster, gateway *localcluster.Gateway) *syncTap {
	tap := &syncTap{}
	proxy := clustertest.StartProxy(t, cluster, nil)
	proxy.SetFilter(tap.filterMessage)
	maps.Copy(gateway.AggregatorAddresses, proxy.Addresses)
	return tap
}

func (t *syncTap) filterMessage(sourceID, targetID string, message proto.Message) bool {
	faultyNode := t.faultyNode.Load()
	if request, isRequest := message.(*wire.GatewayMessage); isRequest {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.messages = append(t.messages, request)
		return faultyNode == nil || faultyNode.ID == targetID
	}
	if faultyNode == nil || faultyNode.ID != sourceID || message.(*wire.AggregatorMessage).GetAck() == 0 {
		return true
	}
	faultyNode.Kill()
	t.faultyNode.Store(nil)
	return false
}

func (t *syncTap) listMessages() []*wire.GatewayMessage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.messages)
}
