package changes

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// peerFormat starts each request to a peer. It is far from the format versions of sub-queries, which share the call.
	peerFormat = 0xc1
	// peerTimeout covers a peer's queue of bulk work, and maxPageDuration.
	peerTimeout = 10 * time.Second
)

// PeerHandler answers a call from another aggregator.
type PeerHandler = func(ctx context.Context, request []byte) ([]byte, error)

// WrapPeerHandler returns a handler that answers peers' requests for changes, and passes other calls to next.
func (s *Service) WrapPeerHandler(next PeerHandler) PeerHandler {
	return func(ctx context.Context, encoded []byte) ([]byte, error) {
		if len(encoded) == 0 || encoded[0] != peerFormat {
			return next(ctx, encoded)
		}
		reservation, err := s.Budget.AdmitSubquery(false)
		if err != nil {
			return nil, err
		}
		defer reservation.Release()
		var request shardRequest
		err = errors.Join(reservePage(reservation), gob.NewDecoder(bytes.NewReader(encoded[1:])).Decode(&request))
		if err != nil {
			return nil, err
		}
		current := s.getRevision()
		if request.Revision != current.layout.Catalog.Revision || int(request.Shard) >= len(current.trackers) {
			return nil, errRevisionChanged
		}
		response, err := s.readLocalShard(ctx, reservation, current, &request)
		if err != nil {
			return nil, err
		}
		var output bytes.Buffer
		err = gob.NewEncoder(&output).Encode(response)
		return output.Bytes(), err
	}
}

// readShard confirms the shard's cut, and has it read by the first replica that can, this node first.
func (s *Service) readShard(
	ctx context.Context, reservation *budget.Reservation, current *revision, request *shardRequest,
) (response *shardResponse, failure error) {
	cuts, err := s.confirmCuts(ctx, []chain.ShardCode{request.Shard})
	if err != nil || cuts.Catalog != current.layout.Catalog {
		return nil, cmp.Or(err, errRevisionChanged)
	}
	request.Cut, request.Unavailable = cuts.IDs[request.Shard], cuts.Unavailable
	replicas := slices.Clone(current.layout.Catalog.Placement.Shards[request.Shard].Replicas)
	if index := slices.Index(replicas, s.Node.GetID()); index >= 0 {
		replicas[0], replicas[index] = replicas[index], replicas[0]
	}
	for _, nodeID := range replicas {
		switch {
		case request.Cut == (cut.ID{}):
			continue
		case nodeID == s.Node.GetID():
			response, err = s.readLocalShard(ctx, reservation, current, request)
		case s.Node.IsPeerResponsive(nodeID):
			response, err = s.readRemoteShard(ctx, nodeID, request)
		default:
			continue
		}
		if err == nil {
			return response, nil
		}
		failure = errors.Join(failure, fmt.Errorf("aggregator %s: %w", nodeID, err))
	}
	if failure != nil {
		return nil, refusal.New(refusal.Unavailable, "no replica could read the changes of some stores; retry: %v", failure)
	}
	// The shard has no quorum or no reachable replica, which must not hold up the others.
	request.Unavailable = current.layout.Shards[request.Shard].StoreSet
	r := &shardReader{shardRequest: request, revision: current}
	return &r.response, s.runBulk(ctx, reservation, r.readStores)
}

func (s *Service) readRemoteShard(ctx context.Context, nodeID string, request *shardRequest) (*shardResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	encoded := bytes.NewBuffer([]byte{peerFormat})
	if err := gob.NewEncoder(encoded).Encode(request); err != nil {
		return nil, err
	}
	reply, err := s.Node.CallPeer(ctx, nodeID, encoded.Bytes())
	if err != nil {
		return nil, err
	}
	response := &shardResponse{}
	return response, gob.NewDecoder(bytes.NewReader(reply)).Decode(response)
}
