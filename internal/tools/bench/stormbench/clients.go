package stormbench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

const (
	// directoryRefreshInterval bounds the time for which replies repeat the store ids after an edit of the catalog.
	directoryRefreshInterval = time.Second
	// The clients have connections for the pages of pooledDuration, and open at most connectionStep more at once.
	pooledDuration = 250 * time.Millisecond
	connectionStep = 32
)

// refreshDirectories makes both clients learn the store ids, which they cannot from a reply that they do not decode.
func (s *sender) refreshDirectories(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, analyst := range []*client.Analyst{s.analyst, s.newAnalyst} {
		if _, err := analyst.QueryBatch(ctx, s.directoryQuery, nil); err != nil {
			return fmt.Errorf("read the store ids: %w", err)
		}
	}
	return nil
}

// learnVersionLists gives analyst, and not newAnalyst, each aggregator's current version list, which its later requests
// name. The client takes idle nodes in turn, so a few rounds reach all of them.
func (d *Driver) learnVersionLists(ctx context.Context) error {
	const roundCount = 4
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	chainQuery := []client.Query{d.Model.BuildReferenceQuery(workload.Probe, 0).Query}
	for range roundCount * len(d.Model.Catalog.Aggregators) {
		_, err := d.sender.analyst.QueryBatch(ctx, chainQuery, nil)
		if refusal, isRefusal := errors.AsType[*client.Error](err); err != nil && (!isRefusal || !refusal.IsTemporary()) {
			return fmt.Errorf("read the version lists: %w", err)
		}
	}
	return nil
}

// openConnections fills both clients' pools for pageRate pages a second. Each real viewer has a connection already.
// Here, a short stall would make every waiting request start a TLS handshake, and those would prolong the stall.
func (s *sender) openConnections(ctx context.Context, pageRate float64) {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	total := min(int(pageRate*pooledDuration.Seconds()), maxQueriesInFlight)
	for analyst, count := range map[*client.Analyst]int{s.analyst: total, s.newAnalyst: total / workload.NewClientStride} {
		for opened := 0; opened < count; {
			opened = min(opened+connectionStep, count)
			var requests sync.WaitGroup
			for range opened {
				requests.Go(func() { _, _ = analyst.FetchBatch(ctx, s.directoryQuery, "") }) // A refusal opens one too.
			}
			requests.Wait()
		}
	}
}
