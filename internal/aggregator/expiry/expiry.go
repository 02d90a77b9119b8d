// Package expiry makes the replicas of a shard agree on which store-days have lost their hours. Expiry changes no
// version, so replication does not carry it. See journal/decisions/replicas-share-expiry.md.
package expiry

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// peerFormat starts each request. Sub-queries and the change feed, which share the call, have other first bytes.
	peerFormat  = 0xc2
	peerTimeout = 10 * time.Second
	// The pause after a round is idleFactor times its duration, between minInterval and maxInterval.
	idleFactor               = 20
	minInterval, maxInterval = 2 * time.Second, time.Minute
)

// Node is the aggregator that a Service runs on.
type Node interface {
	GetID() string
	GetCatalog() *chain.Catalog
	IsPeerResponsive(nodeID string) bool
	CallPeer(ctx context.Context, nodeID string, request []byte) ([]byte, error)
}

// Service expires in DB what other replicas have expired, and answers their requests.
type Service struct {
	Node   Node
	DB     *storage.DB
	Logger *slog.Logger
}

// request asks which stores of a shard have lost the hours of Days. The response is a storage.StoreDays.
type request struct {
	Revision uint64
	Shard    chain.ShardCode
	Days     []cell.Day
}

// PeerHandler answers a call from another aggregator.
type PeerHandler = func(ctx context.Context, request []byte) ([]byte, error)

// WrapPeerHandler returns a handler that answers requests for expired store-days, and passes other calls to next.
func (s *Service) WrapPeerHandler(next PeerHandler) PeerHandler {
	return func(ctx context.Context, encoded []byte) ([]byte, error) {
		if len(encoded) == 0 || encoded[0] != peerFormat {
			return next(ctx, encoded)
		}
		var r request
		if err := gob.NewDecoder(bytes.NewReader(encoded[1:])).Decode(&r); err != nil {
			return nil, err
		}
		// Two forks can give one code to two stores, and the call has refused a fork only if the revisions are equal.
		snapshot := s.DB.GetSnapshot(r.Shard)
		if r.Revision != s.Node.GetCatalog().Revision || snapshot == nil {
			return nil, fmt.Errorf("revision %d with shard %d is not this aggregator's", r.Revision, r.Shard)
		}
		expired, err := snapshot.ListExpiredStores(r.Days)
		if err != nil {
			return nil, err
		}
		var output bytes.Buffer
		err = gob.NewEncoder(&output).Encode(expired)
		return output.Bytes(), err
	}
}

// Run calls FollowPeers until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for interval := minInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		start := time.Now()
		err := s.FollowPeers(ctx)
		interval = min(max(idleFactor*time.Since(start), minInterval), maxInterval)
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot expire the hours that another replica has expired; retrying", "error", err)
			interval = maxInterval
		}
	}
}

// FollowPeers expires the store-days that a reachable replica has expired. A replica that fails to answer is asked
// again by the next call.
func (s *Service) FollowPeers(ctx context.Context) error {
	catalog, expired := s.Node.GetCatalog(), map[chain.ShardCode]storage.StoreDays{}
	for index, shard := range catalog.Placement.Shards {
		r := request{Revision: catalog.Revision, Shard: chain.ShardCode(index)}
		if snapshot := s.DB.GetSnapshot(r.Shard); snapshot != nil && slices.Contains(shard.Replicas, s.Node.GetID()) {
			r.Days = snapshot.ListExpirableDays()
		}
		if len(r.Days) == 0 {
			continue
		}
		union := storage.StoreDays{}
		for _, nodeID := range shard.Replicas {
			if nodeID == s.Node.GetID() || !s.Node.IsPeerResponsive(nodeID) {
				continue
			}
			response, err := s.callPeer(ctx, nodeID, &r)
			if err != nil {
				s.Logger.Debug("a replica did not list its expired days", "aggregator", nodeID, "error", err)
				continue
			}
			for day, stores := range response {
				stores.AddAll(union[day])
				union[day] = stores
			}
		}
		expired[r.Shard] = union
	}
	return s.DB.ExpireStoreDays(expired)
}

func (s *Service) callPeer(ctx context.Context, nodeID string, r *request) (response storage.StoreDays, err error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	encoded := bytes.NewBuffer([]byte{peerFormat})
	if err := gob.NewEncoder(encoded).Encode(r); err != nil {
		return nil, err
	}
	reply, err := s.Node.CallPeer(ctx, nodeID, encoded.Bytes())
	if err != nil {
		return nil, err
	}
	err = gob.NewDecoder(bytes.NewReader(reply)).Decode(&response)
	return response, err
}
