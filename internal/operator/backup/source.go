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
}

// discoverNodes sets catalog and nodes. It fails if no aggregator responds.
func (s *source) discoverNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	count := len(s.endpoints)
	ids, catalogs, failures := make([]string, count), make([]*chain.Catalog, count), make([]error, count)
	var group sync.WaitGroup
	for index, endpoint := range s.endpoints {
		group.Go(func() { ids[index], catalogs[index], failures[index] = describeNode(ctx, endpoint) })
	}
	group.Wait()
	if !slices.Contains(failures, nil) {
		return fmt.Errorf("no aggregator sent its catalog: %w", errors.Join(failures...))
	}
	for _, catalog := range catalogs {
		if catalog != nil && (s.catalog == nil || catalog.Revision > s.catalog.Revision) {
			s.catalog = catalog
		}
	}
	s.nodes = map[string]*client.Endpoint{}
	for index, catalog := range catalogs {
		if catalog != nil && catalog.Equal(s.catalog) {
			s.nodes[ids[index]] = s.endpoints[index]
		}
	}
	return nil
}

func describeNode(ctx context.Context, endpoint *client.Endpoint) (id string, catalog *chain.Catalog, err error) {
	var status struct{ Node string }
	if err := endpoint.Call(ctx, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return "", nil, err
	}
	var encoded []byte
	if err := endpoint.Call(ctx, http.MethodGet, "/v1/admin/catalog", nil, &encoded); err != nil {
		return "", nil, err
	}
	catalog, err = chain.DecodeCatalog(encoded)
	return status.Node, catalog, err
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
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Status == http.StatusNotFound {
		return nil, errors.New("its release serves no backups; upgrade it")
	}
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
