package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
)

const (
	requestTimeout = 10 * time.Second
	queryPath      = "/v1/query"
	barrierPath    = "/v1/admin/barrier"
	statusPath     = "/v1/status"
	storesPath     = "/v1/stores"
	clearGapsPath  = "/v1/admin/gaps/clear"
)

// cluster calls the aggregators' HTTP endpoints.
type cluster struct {
	directory  *bundle.Directory
	buildMutex sync.Mutex
}

func (c *cluster) callEndpoint(
	ctx context.Context, aggregator chain.Aggregator, method, path string, request, response any,
) error {
	return c.callWithHeader(ctx, aggregator, method, path, nil, request, response)
}

func (c *cluster) callWithHeader(
	ctx context.Context, aggregator chain.Aggregator, method, path string, header http.Header, request, response any,
) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	endpoint := client.NewAggregator(aggregator.HTTPAddress, c.directory.OperatorToken,
		client.WithTLS(c.directory.BuildClientTLS()))
	defer endpoint.Close()
	return endpoint.CallWithHeader(ctx, method, path, header, request, response)
}

// callNode is callEndpoint for a request whose success counts as that of aggregator itself.
func (c *cluster) callNode(
	ctx context.Context, aggregator chain.Aggregator, method, path string, request, response any,
) error {
	if _, err := c.fetchStatus(ctx, aggregator); err != nil {
		return err
	}
	return c.callEndpoint(ctx, aggregator, method, path, request, response)
}

// passBarrier succeeds if the aggregator has caught up with a quorum under the placement of catalog.
func (c *cluster) passBarrier(ctx context.Context, aggregator chain.Aggregator, catalog *chain.Catalog) error {
	request := map[string]uint64{"placement_number": catalog.Placement.Number}
	return c.callNode(ctx, aggregator, http.MethodPost, barrierPath, request, nil)
}

func isConflict(err error) bool { return hasStatus(err, http.StatusConflict) }

func hasStatus(err error, status int) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isRefusal && refusal.Status == status
}

// callAll runs call concurrently for each aggregator that is not lost. err is set if none succeeds.
func callAll(
	ctx context.Context, aggregators []chain.Aggregator, call func(chain.Aggregator) error,
) (succeededIDs []string, failures []error, err error) {
	aggregators = slices.DeleteFunc(slices.Clone(aggregators), func(entry chain.Aggregator) bool { return entry.Lost })
	results := make([]error, len(aggregators))
	var group sync.WaitGroup
	for index, aggregator := range aggregators {
		group.Go(func() { results[index] = call(aggregator) })
	}
	group.Wait()
	for index, result := range results {
		if result == nil {
			succeededIDs = append(succeededIDs, aggregators[index].ID)
			continue
		}
		failures = append(failures, fmt.Errorf("%s: %w", aggregators[index].ID, result))
	}
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	if len(succeededIDs) == 0 {
		return nil, failures, fmt.Errorf("no aggregator responded: %w", errors.Join(failures...))
	}
	return succeededIDs, failures, nil
}
