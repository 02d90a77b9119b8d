package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

var errUnconfirmedCutoff = errors.New("upgrade each one first, or pass --confirm-cutoff")

// checkReaders refuses an unconfirmed catalog whose format some node may be unable to read. Such a node stops syncing
// until it is upgraded.
func (o *Operator) checkReaders(ctx context.Context, installed, next *chain.Catalog) error {
	if o.IsCutoffConfirmed {
		return nil
	}
	names := append(o.listOutdatedAggregators(ctx, installed, next), o.listOutdatedGateways(ctx, installed, next)...)
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was changed, because the new catalog format would cut off %s; %w",
		strings.Join(truncateList(names), ", "), errUnconfirmedCutoff)
}

// inferReadableFormat returns the newest catalog format that a node reads. The first release reports neither argument,
// and the second only its software.
func inferReadableFormat(software string, reportedFormat int) int {
	if software == "" {
		return 1
	}
	return cmp.Or(reportedFormat, chain.BaseCatalogFormat)
}

func (o *Operator) listOutdatedAggregators(ctx context.Context, installed, next *chain.Catalog) (names []string) {
	if next.Format <= installed.Format {
		return nil
	}
	_, failures, _ := callAll(ctx, installed.Aggregators, func(aggregator chain.Aggregator) error {
		var status struct {
			Software      string `json:"software"`
			CatalogFormat int    `json:"catalog_format"`
		}
		if o.cluster.callEndpoint(ctx, aggregator, http.MethodGet, statusPath, nil, &status) != nil {
			return errors.New("no response, so its release is unknown")
		}
		if inferReadableFormat(status.Software, status.CatalogFormat) < next.Format {
			return errors.New("an earlier release")
		}
		return nil
	})
	for _, failure := range failures {
		names = append(names, fmt.Sprint("aggregator ", failure))
	}
	return names
}

// listOutdatedGateways leaves out the stores that will not sync again.
func (o *Operator) listOutdatedGateways(ctx context.Context, installed, next *chain.Catalog) (names []string) {
	changedStores := map[string]*chain.Catalog{}
	for _, store := range installed.Stores {
		if scoped := next.ForStore(store.Code); scoped.Format > installed.ForStore(store.Code).Format {
			changedStores[store.ID] = scoped
		}
	}
	if len(changedStores) == 0 {
		return nil
	}
	list, err := o.listStores(ctx)
	if err != nil {
		return []string{fmt.Sprintf("any gateway of an earlier release (they cannot be listed: %v)", err)}
	}
	for _, health := range list.Stores {
		scoped := changedStores[health.Store]
		if scoped == nil || health.Version == 0 {
			continue
		}
		store := &scoped.Stores[0]
		today, _ := store.Calendar.GetSlot(time.Now())
		willSync := health.IsConnected || store.Closed == nil || today <= *store.Closed
		if willSync && inferReadableFormat(health.Software, health.CatalogFormat) < scoped.Format {
			names = append(names, "store "+store.ID)
		}
	}
	return names
}
