package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/wire"
)

// controlTimeout bounds a request that carries no cells.
const controlTimeout = 10 * time.Second

// source reads from the aggregators of a running chain.
type source struct {
	endpoints []*client.Endpoint
	// catalog is the newest of any aggregator, and nodes holds the aggregators that have it, by id.
	catalog      *chain.Catalog
	nodes        map[string]*client.Endpoint
	fetchedBytes atomic.Int64
	// snapshot is nil if catalog is unsigned. origin is as in catalogapi.State.
	snapshot *signed.Snapshot
	origin   string
}

// discoverNodes sets catalog and nodes. It fails if no aggregator responds.
func (s *source) discoverNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	nodes, failures := make([]nodeDescription, len(s.endpoints)), make([]error, len(s.endpoints))
	var group sync.WaitGroup
	for index, endpoint := range s.endpoints {
		group.Go(func() { nodes[index], failures[index] = describeNode(ctx, endpoint) })
	}
	group.Wait()
	if !slices.Contains(failures, nil) {
		return fmt.Errorf("no aggregator sent its catalog: %w", errors.Join(failures...))
	}
	for index, node := range nodes {
		if failures[index] == nil && (s.catalog == nil || node.Catalog.Revision > s.catalog.Revision ||
			node.Catalog.Revision == s.catalog.Revision && node.state.IsCommitted) {
			s.catalog, s.snapshot, s.origin = node.Catalog, node.Snapshot, node.state.Origin
		}
	}
	s.nodes = map[string]*client.Endpoint{}
	for index, node := range nodes {
		if failures[index] == nil && node.Catalog.Equal(s.catalog) {
			s.nodes[node.id] = s.endpoints[index]
		}
	}
	return nil
}

type nodeDescription struct {
	id    string
	state catalogapi.State
	catalogfile.Content
}

func describeNode(ctx context.Context, endpoint *client.Endpoint) (node nodeDescription, err error) {
	var status struct {
		Node            string `json:"node"`
		ProtocolVersion int    `json:"protocol_version"`
	}
	if err := endpoint.Call(ctx, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return node, err
	}
	node.id = status.Node
	if status.ProtocolVersion < wire.ProtocolVersion {
		return node, fmt.Errorf("aggregator %s runs 0.4.0 or earlier; back it up with that release's command", node.id)
	}
	err = endpoint.Call(ctx, http.MethodGet, catalogapi.RecordPath, nil, &node.state)
	if err == nil {
		node.Content, err = node.state.BuildContent(nil, nil) // cluster recover verifies the signatures.
	}
	return node, err
}

// selectReplica returns a responding replica of shard. Consecutive attempts get different ones.
func (s *source) selectReplica(shard chain.ShardCode, attempt int) (string, error) {
	replicas := s.catalog.Placement.Shards[shard].Replicas
	responding := slices.DeleteFunc(slices.Clone(replicas), func(id string) bool { return s.nodes[id] == nil })
	if len(responding) == 0 {
		return "", fmt.Errorf("none of its replicas %v responds with chain revision %d", replicas, s.catalog.Revision)
	}
	return responding[(int(shard)+attempt)%len(responding)], nil
}

// callNode sends an encoded wire.BackupRequest to the aggregator nodeID.
func (s *source) callNode(ctx context.Context, nodeID string, request []byte) (response []byte, err error) {
	err = s.nodes[nodeID].Call(ctx, http.MethodPost, "/v1/admin/backup", request, &response)
	s.fetchedBytes.Add(int64(len(response)))
	return response, err
}

// reportSuccess updates the aggregators' metric of the last backup. The backup is valid whatever they reply.
func (s *source) reportSuccess(ctx context.Context, logger *slog.Logger) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	var group sync.WaitGroup
	for id, endpoint := range s.nodes {
		group.Go(func() {
			if err := endpoint.Call(ctx, http.MethodPost, "/v1/admin/backup/completed", nil, nil); err != nil {
				logger.Warn("cannot record the backup's time for the metrics", "aggregator", id, "error", err)
			}
		})
	}
	group.Wait()
}
