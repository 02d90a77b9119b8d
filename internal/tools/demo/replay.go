// Package demo replays simulated tills into a local cluster and checks the result against the oracle.
// It implements storesum demo, storesum bench fleet and storesum bench day-close.
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	batchSize = 5000
	// ReleaseDelay is how long after an hour's end a replay sets the clock, so that the hour has closed.
	ReleaseDelay = 6 * time.Minute
	// closeDelay is the default late window plus the grace period.
	closeDelay = 6*time.Hour + 5*time.Minute
)

// Store connects one simulated store's tills to its gateway and its oracle. It is not safe for concurrent use.
type Store struct {
	simulate.Store
	// Gateway is the active one of pair, which is nil for a store with one machine.
	Gateway *localcluster.Gateway
	pair    *localcluster.Pair
	Oracle  *oracle.Store
	// UploadCount is the number of transactions sent, duplicates included.
	UploadCount int

	feed *simulate.Feed
	// feedEnd, if set, is the time from which feed is not read.
	feedEnd time.Time
	// unsent holds the uploads that the gateway has not confirmed.
	unsent []simulate.Transaction
	// firstDay is the first day with sales, and firstDayTotals the last control totals sent for it.
	firstDay       cell.Day
	firstDayTotals client.ControlTotals
	// audit and categorySales, if set, receive each new transaction.
	audit         *releaseAudit
	categorySales oracle.CategorySales
}

// Upload sends the transactions that the tills upload before end. A rejection is an error. After an error, the
// next call sends them again.
func (s *Store) Upload(ctx context.Context, end time.Time) error {
	if !s.feedEnd.IsZero() && end.After(s.feedEnd) {
		end = s.feedEnd
	}
	transactions := s.feed.ReadUntil(end)
	added := s.Oracle.Record(transactions)
	if s.audit != nil {
		s.audit.addTransactions(added)
	}
	if s.categorySales != nil {
		s.categorySales.Record(added)
	}
	s.unsent = append(s.unsent, transactions...)
	s.UploadCount += len(transactions)
	target := s.Gateway.Client
	if s.pair != nil {
		target = client.NewGateway(s.pair.Machines[s.UploadCount%2].TillAddress, s.Gateway.POSToken)
		defer target.Close()
	}
	if err := SendTransactions(ctx, target, s.unsent); err != nil {
		return fmt.Errorf("store %s: %w", s.ID, err)
	}
	s.unsent = nil
	return nil
}

// Advance is Upload followed by setting the gateway's clock to end.
func (s *Store) Advance(ctx context.Context, end time.Time) error {
	if err := s.Upload(ctx, end); err != nil {
		return err
	}
	if err := s.setClock(ctx, end); err != nil {
		return fmt.Errorf("store %s: %w", s.ID, err)
	}
	return s.verifyFirstDay(ctx, end)
}

// verifyFirstDay sends the control totals without which a store's first day is not exact. It waits until that day has
// closed by itself, and repeats them after a very late upload.
func (s *Store) verifyFirstDay(ctx context.Context, now time.Time) error {
	date := s.firstDay.String()
	sums := s.Oracle.GetTillTotals(date)
	totals := client.ControlTotals{SalesCents: sums.SalesCents, RefundCents: sums.RefundCents, Footfall: sums.Footfall}
	if s.getFirstOpenDay(now) <= s.firstDay || totals == s.firstDayTotals {
		return nil
	}
	closed, err := s.Gateway.Client.CloseDay(ctx, date, &totals)
	if err != nil {
		return fmt.Errorf("store %s: %w", s.ID, err)
	}
	if closed.HasMismatch {
		return fmt.Errorf("store %s: the control totals of %s differ by %+v", s.ID, date, closed.Differences)
	}
	s.firstDayTotals = totals
	return nil
}

// SendTransactions sends transactions to a gateway in batches. A rejection is an error.
func SendTransactions(ctx context.Context, gateway *client.Gateway, transactions []simulate.Transaction) error {
	for batch := range slices.Chunk(transactions, batchSize) {
		var body bytes.Buffer
		if err := simulate.WriteJSONLines(&body, batch); err != nil {
			return err
		}
		report, err := gateway.SendJSONLines(ctx, body.Bytes())
		if err != nil {
			return err
		}
		if len(report.Rejected) > 0 {
			first := report.Rejected[0]
			return fmt.Errorf("the gateway rejected %d transactions, first %s as %s: %s",
				len(report.Rejected), first.ID, first.Code, first.Message)
		}
	}
	return nil
}

// Replay drives every store of a cluster whose gateways have manual clocks.
type Replay struct {
	Cluster *localcluster.Cluster
	Stores  []*Store
	// Start is the time of the first sale, and Now the time to which Advance has moved all stores.
	Start, Now time.Time

	chain *simulate.Chain
}

// NewReplay returns a Replay from start. The cluster must run the file of chain.
func NewReplay(cluster *localcluster.Cluster, chain *simulate.Chain, start time.Time) *Replay {
	replay := &Replay{Cluster: cluster, Start: start, Now: start, chain: chain}
	for index, store := range chain.Stores {
		replay.Stores = append(replay.Stores, &Store{
			Store:    store,
			Gateway:  cluster.Gateways[index],
			Oracle:   oracle.NewStore(store.Location),
			feed:     chain.NewFeed(index, start),
			firstDay: cell.GetDay(start.In(store.Location)),
		})
	}
	return replay
}

// skipPartialDay makes each store's first sale follow its next midnight. Call it before Advance.
func (r *Replay) skipPartialDay() {
	for index, store := range r.Stores {
		store.firstDay = r.getFirstWholeDay(store)
		store.feed = r.chain.NewFeed(index, store.GetDayStart(store.firstDay))
	}
}

func (r *Replay) getFirstWholeDay(store *Store) cell.Day {
	return cell.GetDay(r.Start.In(store.Location)) + 1
}

// getFirstOpenDay returns the first day that has not closed at now.
func (s *Store) getFirstOpenDay(now time.Time) cell.Day {
	return cell.GetDay(now.Add(-closeDelay).In(s.Location))
}

// Advance moves every store to end, which must be at most 24 hours after Now unless no store has an upload.
func (r *Replay) Advance(ctx context.Context, end time.Time) error {
	r.Now = end
	err := forEachStore(ctx, r.Stores, func(ctx context.Context, store *Store) error { return store.Advance(ctx, end) })
	return errors.Join(err, r.Cluster.SetAggregatorClock(ctx, end))
}

// Settle releases everything at every store. It does not wait for acknowledgements.
func (r *Replay) Settle(ctx context.Context) error {
	return forEachStore(ctx, r.Stores, func(ctx context.Context, store *Store) error {
		if _, err := store.Gateway.Client.Settle(ctx); err != nil {
			return fmt.Errorf("settle %s: %w", store.ID, err)
		}
		return nil
	})
}

// CountUploads returns the number of transactions sent, duplicates included.
func (r *Replay) CountUploads() (count int) {
	for _, store := range r.Stores {
		count += store.UploadCount
	}
	return count
}

// forEachStore calls action concurrently, with enough calls in flight to overlap the gateways' fsyncs.
func forEachStore(ctx context.Context, stores []*Store, action func(context.Context, *Store) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(16, 2*runtime.GOMAXPROCS(0)))
	for _, store := range stores {
		group.Go(func() error { return action(ctx, store) })
	}
	return group.Wait()
}
