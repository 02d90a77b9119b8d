package stormbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// openPageConcurrency is the number of first loads in flight for each aggregator.
const openPageConcurrency = 4

// loadOpenPages loads each page that will be polled, so that its first poll has an entity tag.
func (d *Driver) loadOpenPages(ctx context.Context, pages []*workload.Query) error {
	if len(pages) == 0 {
		return nil
	}
	d.options.reportProgress("opening %d pages", len(pages))
	d.sender.lastPages.Clear()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(openPageConcurrency * len(d.Model.Catalog.Aggregators))
	for _, page := range pages {
		group.Go(func() error {
			isChecked := d.sender.selectForCheck()
			received, err := d.sender.fetchPage(ctx, page, isChecked)
			for isOverloaded(err) {
				time.Sleep(probeInterval)
				received, err = d.sender.fetchPage(ctx, page, isChecked)
			}
			if err == nil {
				d.sender.decodePage(received)
				err = received.refusal
			}
			if err != nil {
				return fmt.Errorf("open the %s: %w", page.Describe(), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func isOverloaded(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isRefusal && refusal.Code == client.CodeOverloaded
}
