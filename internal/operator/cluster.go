package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
)

const (
	requestTimeout = 10 * time.Second
	catalogPath    = "/v1/admin/catalog"
	queryPath      = "/v1/query"
	barrierPath    = "/v1/admin/barrier"
	statusPath     = "/v1/status"
	storesPath     = "/v1/stores"
	clearGapsPath  = "/v1/admin/gaps/clear"
)

// errCatalogConflict is permanent, unlike the other failures of a request.
var errCatalogConflict = errors.New("the aggregator does not accept the output directory's catalog " +
	"(is the directory a stale copy? see docs/operations.md)")

// cluster calls the aggregators' HTTP endpoints.
type cluster struct{ directory *pki.Directory }

func (c *cluster) callEndpoint(
	ctx context.Context, aggregator chain.Aggregator, method, path string, request, response any,
) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	endpoint := client.NewAggregator(aggregator.HTTPAddress, c.directory.OperatorToken,
		client.WithTLS(c.directory.BuildClientTLS()))
	defer endpoint.Close()
	return endpoint.Call(ctx, method, path, request, response)
}

// callNode is callEndpoint for a request whose success counts as that of aggregator itself. Another aggregator can have
// its address, and a loopback connection has no certificate to tell them apart.
func (c *cluster) callNode(
	ctx context.Context, aggregator chain.Aggregator, method, path string, request, response any,
) error {
	var status struct{ Node string }
	if err := c.callEndpoint(ctx, aggregator, http.MethodGet, statusPath, nil, &status); err != nil {
		return err
	}
	if status.Node != aggregator.ID {
		return fmt.Errorf("aggregator %s answers at %s", status.Node, aggregator.HTTPAddress)
	}
	return c.callEndpoint(ctx, aggregator, method, path, request, response)
}

func (c *cluster) getCatalog(ctx context.Context, aggregator chain.Aggregator) (*chain.Catalog, error) {
	var encoded json.RawMessage
	if err := c.callNode(ctx, aggregator, http.MethodGet, catalogPath, nil, &encoded); err != nil {
		return nil, err
	}
	return chain.DecodeCatalog(encoded)
}

func (c *cluster) putCatalog(ctx context.Context, aggregator chain.Aggregator, catalog *chain.Catalog) error {
	encoded, err := chain.EncodeCatalog(catalog)
	if err != nil {
		return err
	}
	err = c.callNode(ctx, aggregator, http.MethodPut, catalogPath, encoded, nil)
	if isConflict(err) {
		return fmt.Errorf("%w: %w", errCatalogConflict, err)
	}
	return err
}

// passBarrier succeeds if the aggregator has caught up with a quorum under the placement of catalog. It sends catalog
// to an aggregator that has another placement.
func (c *cluster) passBarrier(ctx context.Context, aggregator chain.Aggregator, catalog *chain.Catalog) error {
	request := map[string]uint64{"placement_number": catalog.Placement.Number}
	err := c.callNode(ctx, aggregator, http.MethodPost, barrierPath, request, nil)
	if isConflict(err) {
		return errors.Join(err, c.putCatalog(ctx, aggregator, catalog))
	}
	return err
}

func isConflict(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isRefusal && refusal.Status == http.StatusConflict
}

// callAll runs call concurrently for each aggregator that is not lost. err is set if any call reports
// errCatalogConflict, or if none succeeds.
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
		failure := fmt.Errorf("%s: %w", aggregators[index].ID, result)
		if errors.Is(failure, errCatalogConflict) {
			return nil, nil, failure
		}
		failures = append(failures, failure)
	}
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	if len(succeededIDs) == 0 {
		return nil, failures, fmt.Errorf("no aggregator responded: %w", errors.Join(failures...))
	}
	return succeededIDs, failures, nil
}
