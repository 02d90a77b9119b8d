package cases

import (
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/wire"
)

// startProxy makes the proxy's addresses the chain file's sync addresses.
func startProxy(f *fixture) *clustertest.Proxy {
	return clustertest.StartProxy(f.t, f.Cluster, func(addresses map[string]string) {
		for index, aggregator := range f.Aggregators {
			f.Chain.Aggregators[index].SyncAddress = addresses[aggregator.ID]
			aggregator.ExtraArguments = []string{"--sync-listen", aggregator.SyncAddress}
		}
		f.requireNoError(f.RecreateChain(f.ctx))
	})
}

// carriesDelta reports whether message passes a store's cells from one aggregator to another.
func carriesDelta(message proto.Message) bool {
	peerMessage, _ := message.(*wire.PeerMessage)
	return len(peerMessage.GetForwards()) > 0 || peerMessage.GetRepair() != nil
}

// buildPartitionFilter returns a filter that drops every message from and to one node.
func buildPartitionFilter(nodeID string) clustertest.MessageFilter {
	return func(sourceID, targetID string, _ proto.Message) bool { return sourceID != nodeID && targetID != nodeID }
}
