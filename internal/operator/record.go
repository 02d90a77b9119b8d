package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/wire"
)

// quorumTimeout is how long a command waits for a quorum, as when the aggregators have just started.
const quorumTimeout = 10 * time.Second

// Each fetch of a record starts a round of the register, and concurrent rounds preempt each other. So only
// concurrentFetchCount fetches start in each fetchStagger.
const (
	concurrentFetchCount = 3
	fetchStagger         = 500 * time.Millisecond
)

// record is the cluster's catalog record, as one aggregator has reported it.
type record struct {
	// Content.Catalog has the record's revision and placement, which can be later than the signed ones.
	catalogfile.Content
	state  catalogapi.State
	source aggregatorStatus
}

// aggregatorStatus is the part of GET /v1/status that decides how to change the catalog.
type aggregatorStatus struct {
	aggregator           chain.Aggregator
	Node                 string `json:"node"`
	ChainRevision        uint64 `json:"chain_revision"`
	ProtocolVersion      int    `json:"protocol_version"`
	CatalogFormat        int    `json:"catalog_format"`
	NewerGatewayRevision uint64 `json:"newer_gateway_revision"`
}

// fetchStatus fails if another aggregator has the address, which a loopback connection has no certificate to show.
func (c *cluster) fetchStatus(ctx context.Context, aggregator chain.Aggregator) (aggregatorStatus, error) {
	status := aggregatorStatus{aggregator: aggregator}
	err := c.callEndpoint(ctx, aggregator, http.MethodGet, statusPath, nil, &status)
	if err == nil && status.Node != aggregator.ID {
		err = fmt.Errorf("aggregator %s answers at %s", status.Node, aggregator.HTTPAddress)
	}
	return status, err
}

var errNotUpgraded = errors.New("it runs an earlier release; upgrade every aggregator first, " +
	"or use that release's command")

// fetchRecord returns the verified record of one aggregator.
func (c *cluster) fetchRecord(ctx context.Context, aggregator chain.Aggregator) (r *record, err error) {
	r = &record{}
	r.source, err = c.fetchStatus(ctx, aggregator)
	if err != nil {
		return nil, err
	} else if r.source.ProtocolVersion < wire.ProtocolVersion {
		return nil, errNotUpgraded
	}
	cache, path := c.directory.Content, catalogapi.RecordPath
	if cache.Snapshot != nil && cache.Snapshot.IsComplete() {
		path += "?" + catalogapi.SinceParameter + "=" + cache.Snapshot.HeadHash().String()
	}
	if err := c.callEndpoint(ctx, aggregator, http.MethodGet, path, nil, &r.state); err != nil {
		return nil, err
	}
	// One record is built at a time, since the first committed one cancels the other requests.
	c.buildMutex.Lock()
	defer c.buildMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r.Content, err = r.state.BuildContent(cache.Snapshot, c.directory.GetRootKey())
	if err != nil {
		return nil, err
	}
	if r.Catalog.ChainID != cache.Catalog.ChainID {
		return nil, fmt.Errorf("its catalog belongs to chain %s, not to chain %s", r.Catalog.ChainID, cache.Catalog.ChainID)
	}
	return r, nil
}

// fetchRecords returns the record of each of aggregators that responds, a committed or else the newest one first. If
// stopsAtCommitted, it waits for no other once it has a committed one.
func (c *cluster) fetchRecords(
	ctx context.Context, aggregators []chain.Aggregator, stopsAtCommitted bool,
) (records []*record, failures []error, err error) {
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	_, failures, err = callAll(ctx, aggregators, func(aggregator chain.Aggregator) error {
		delay := fetchStagger * time.Duration(slices.Index(aggregators, aggregator)/concurrentFetchCount)
		select {
		case <-requestContext.Done():
			return requestContext.Err()
		case <-time.After(delay):
		}
		r, err := c.fetchRecord(requestContext, aggregator)
		if err != nil {
			return err
		}
		if stopsAtCommitted && r.state.IsCommitted && r.Catalog.HoldsShards(aggregator.ID) {
			cancel()
		}
		mutex.Lock()
		defer mutex.Unlock()
		records = append(records, r)
		return nil
	})
	slices.SortStableFunc(records, func(a, b *record) int {
		return cmp.Or(cmp.Compare(b.getRank(), a.getRank()), cmp.Compare(b.Catalog.Revision, a.Catalog.Revision))
	})
	return records, failures, err
}

// getRank is highest for a committed record from a node that can commit the next one.
func (r *record) getRank() int {
	switch {
	case !r.state.IsCommitted:
		return 0
	case !r.Catalog.HoldsShards(r.source.Node):
		return 1
	}
	return 2
}

// syncCache returns the cluster's record, which it caches if a quorum has confirmed it. If the cluster has lost
// something that the cache has, it hands that back first. It waits up to timeout for a quorum.
func (o *Operator) syncCache(ctx context.Context, timeout time.Duration) (*record, error) {
	aggregators, isOffered := o.directory.Catalog.Aggregators, false
	for deadline := time.Now().Add(timeout); ; time.Sleep(o.pollInterval) {
		records, failures, err := o.cluster.fetchRecords(ctx, aggregators, true)
		if err != nil {
			return nil, err
		}
		current := records[0]
		lacksCache := current.lacksObjectsOf(o.directory.Content)
		switch {
		case current.state.IsCommitted && !lacksCache:
			return current, o.directory.SaveCache(current.Content)
		case current.state.IsCommitted && !isOffered && o.directory.Snapshot != nil:
			err := o.cluster.callEndpoint(ctx, current.source.aggregator, http.MethodPost, catalogapi.OfferPath,
				o.directory.Snapshot.BuildUpdate(nil), nil)
			isOffered = err == nil || isConflict(err)
			if !isOffered && time.Now().After(deadline) {
				return nil, fmt.Errorf("hand revision %d back to the aggregators: %w", o.directory.Catalog.Revision, err)
			}
		case current.state.IsCommitted:
			return nil, fmt.Errorf("the output directory's revision %d has edits that the aggregators' revision %d lacks; "+
				"run storesum cluster recover", o.directory.Catalog.Revision, current.Catalog.Revision)
		case errors.Is(errors.Join(failures...), errNotUpgraded):
			return nil, errors.Join(failures...)
		case time.Now().After(deadline):
			return current, nil
		case !lacksCache:
			aggregators = current.Catalog.Aggregators
		}
	}
}

// lacksObjectsOf reports whether replacing cache with r would lose anything.
func (r *record) lacksObjectsOf(cache catalogfile.Content) bool {
	if cache.Snapshot == nil {
		return r.Snapshot == nil && cache.Catalog.Revision > r.Catalog.Revision
	}
	joined, err := signed.Join(r.Snapshot, cache.Snapshot)
	return r.Snapshot == nil || err != nil || joined.Digest() != r.Snapshot.Digest()
}

// RefreshCache brings the output directory up to the cluster's committed revision.
func (o *Operator) RefreshCache(ctx context.Context) error {
	_, err := o.syncCache(ctx, 0)
	return err
}

// refreshCache precedes a command that also works while no aggregator responds.
func (o *Operator) refreshCache(ctx context.Context) {
	if current, err := o.syncCache(ctx, 0); err != nil || !current.state.IsCommitted {
		fmt.Fprintf(o.Warnings, "warning: no quorum confirms the output directory's revision %d\n",
			o.directory.Catalog.Revision)
	}
}
