package stormbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// openPageConcurrency is the number of first loads in flight for each aggregator.
const openPageConcurrency = 4

// lastAnswer is what a poll needs of a page's previous answer.
type lastAnswer struct {
	// batch has the entity tag, but no results.
	batch    *client.Batch
	versions *client.Result
}

// getLastAnswer returns the zero value unless page is polled and has had an answer.
func (s *sender) getLastAnswer(page *workload.Query) lastAnswer {
	value, _ := s.lastAnswers.Load(page)
	last, _ := value.(lastAnswer)
	return last
}

func (s *sender) setLastAnswer(page *workload.Query, batch client.Batch, answer *check.Answer) {
	batch.Results, batch.Errors = nil, nil
	s.lastAnswers.Store(page, lastAnswer{&batch, answer.Versions})
}

// buildConfirmedAnswer returns the answer that a 304 stands for. It repeats the previous versions, so the check of
// monotonic versions finds a 304 that is out of date.
func (l lastAnswer) buildConfirmedAnswer(page *workload.Query, sent, received time.Time) *check.Answer {
	return &check.Answer{Query: page, Sent: sent, Received: received, Versions: l.versions}
}

// loadOpenPages loads each page that schedule polls, so that its first poll has an entity tag.
func (d *Driver) loadOpenPages(ctx context.Context, schedule *workload.Schedule) error {
	pages := schedule.ListOpenPages()
	if len(pages) == 0 {
		return nil
	}
	d.options.reportProgress("opening %d pages", len(pages))
	d.sender.lastAnswers.Clear()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(openPageConcurrency * len(d.Model.Catalog.Aggregators))
	for _, page := range pages {
		group.Go(func() error {
			_, _, err := d.sender.runQuery(ctx, page)
			for isOverloaded(err) {
				time.Sleep(probeInterval)
				_, _, err = d.sender.runQuery(ctx, page)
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
