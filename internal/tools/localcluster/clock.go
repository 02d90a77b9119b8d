package localcluster

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
)

// SetAggregatorClock sets the manual clock of each aggregator that answers within a second. A restart resumes from
// instant. It does nothing without Options.AggregatorClock.
func (c *Cluster) SetAggregatorClock(ctx context.Context, instant time.Time) error {
	if c.options.AggregatorClock.IsZero() {
		return nil
	}
	c.aggregatorClock.Store(&instant)
	token, err := bundle.ReadToken(filepath.Join(c.BundleDirectory, bundle.OperatorTokenFile))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var group errgroup.Group
	for _, aggregator := range c.Aggregators {
		group.Go(func() error {
			endpoint := client.NewEndpoint(aggregator.HTTPAddress, token)
			defer endpoint.Close()
			err := endpoint.Call(ctx, http.MethodPost, "/v1/clock", map[string]time.Time{"time": instant}, nil)
			if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal {
				return refusal
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Cluster) listAggregatorArguments() []string {
	instant := cmp.Or(c.aggregatorClock.Load(), &c.options.AggregatorClock)
	if instant.IsZero() {
		return []string{"aggregator"}
	}
	return []string{"aggregator", "--manual-clock", instant.Format(time.RFC3339)}
}
