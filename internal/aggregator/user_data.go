package aggregator

import (
	"context"
	"fmt"

	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// GetUserData returns the table of sign-outs and store lists.
func (n *Node) GetUserData() *userdata.Table { return n.userData }

// ExchangeUserData implements userdata.Node.
func (n *Node) ExchangeUserData(ctx context.Context, nodeID string, request *wire.UserData) (*wire.UserData, error) {
	link := n.active.Load().links[nodeID]
	if link == nil {
		return nil, fmt.Errorf("aggregator %s is not in the catalog", nodeID)
	}
	return link.ExchangeUserData(ctx, request)
}

func (s *peerServer) ExchangeUserData(ctx context.Context, request *wire.UserData) (*wire.UserData, error) {
	if s.node.active.Load().findLink(transport.GetIdentity(ctx)) == nil {
		return nil, errRevoked
	}
	return s.node.userData.HandleExchange(request)
}
