package demo

import (
	"context"
	"fmt"
	"io"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	// DefaultStoreCount is the size of the default chain.
	DefaultStoreCount = 12
	// A chain of up to smallStoreCount stores replays enough days to compare last week with the week before.
	smallStoreCount    = 24
	smallChainDayCount = 21
	largeChainDayCount = 3
	// maxYearBasketsPerDay limits the largest stores of a chain with a last year, whose days then cost no extra time.
	maxYearBasketsPerDay = 8000
	// The default basket rate spreads basketBudget over all store-days, within these limits.
	basketBudget     = 540_000
	minBasketsPerDay = 400
	maxBasketsPerDay = 3000

	outageHours = 9
	// historyStep is the simulated time per request before the outage. Later steps are one hour.
	historyStep  = 12 * time.Hour
	liveInterval = 5 * time.Second
	liveTimeout  = 10 * time.Second
)

// Options configures Run. A zero DayCount or Chain.BasketsPerDay is chosen to suit the store count.
type Options struct {
	ClusterOptions
	DayCount int
	// KillAggregator kills one aggregator as the outage ends and restarts it a simulated hour later.
	KillAggregator bool
	// Exit returns after the check instead of serving until ctx ends.
	Exit bool
	// Output receives the totals and the dashboard URL.
	Output io.Writer
}

// Run replays days of sales up to the present, with a regional outage, and checks every replica against the oracle.
func Run(ctx context.Context, options Options) error {
	hasLastYear := options.DayCount == 0 && options.Chain.StoreCount <= smallStoreCount
	if options.DayCount == 0 {
		options.DayCount = largeChainDayCount
		if options.Chain.StoreCount <= smallStoreCount {
			// The stores' date is up to a day before that in UTC.
			weekday := time.Now().UTC().Add(-12 * time.Hour).Weekday()
			options.DayCount = smallChainDayCount - int(time.Saturday-weekday)
		}
	}
	hasProfileSizes := options.Chain.Profile == simulate.Grocery &&
		options.Chain.StoreCount*options.DayCount <= DefaultStoreCount*smallChainDayCount
	if options.Chain.BasketsPerDay == 0 && !hasProfileSizes {
		storeDayCount := max(options.Chain.StoreCount*options.DayCount, 1)
		options.Chain.BasketsPerDay = min(max(basketBudget/storeDayCount, minBasketsPerDay), maxBasketsPerDay)
	}
	end := time.Now().Truncate(time.Second)
	// 03:00 UTC precedes midnight in every simulated zone, so all stores start on the same business day.
	start := end.UTC().AddDate(0, 0, -options.DayCount).Truncate(24 * time.Hour).Add(3 * time.Hour)
	options.hasPair = options.Chain.StoreCount > 1
	if hasLastYear {
		start, options.closure = planLastYear(start, end)
		if hasProfileSizes && options.Chain.BasketsPerDay == 0 {
			options.maxBasketsPerDay = maxYearBasketsPerDay
		}
	}
	return runSession(ctx, options.ClusterOptions, start, func(s *session) error {
		var meanBasketCount float64
		for _, store := range s.Stores {
			meanBasketCount += store.BasketsPerDay / float64(len(s.Stores))
		}
		s.printProgress("Replaying %d days at a mean of %.0f baskets per store-day", options.DayCount, meanBasketCount)
		s.skipPartialDay()
		if err := s.replayLastYear(ctx); err != nil {
			return err
		}
		if err := s.replayUntil(ctx, end, options.KillAggregator); err != nil {
			return err
		}
		closedDays, err := s.checkClosedDays(ctx)
		if err != nil {
			return fmt.Errorf("check failed: %w", err)
		}
		fmt.Fprintf(options.Output, "Before any settle, %d of %d closed store-days are complete and equal the oracle.\n",
			closedDays.ExactCount, closedDays.Count)
		s.printProgress("Settling, and comparing every gateway and replica with the oracle")
		if err := s.Settle(ctx); err != nil {
			return err
		}
		report, err := s.Check(ctx)
		if err != nil {
			return fmt.Errorf("check failed: %w", err)
		}
		s.printReport(options.Output, report)
		if !options.Exit {
			s.serveLiveTraffic(ctx)
		}
		return nil
	})
}

func (s *session) replayHistory(ctx context.Context, end time.Time) error {
	for s.Now.Before(end) {
		previousDay := s.Now.Day()
		if err := s.Advance(ctx, s.Now.Add(min(historyStep, end.Sub(s.Now)))); err != nil {
			return err
		}
		if s.Now.Day() != previousDay {
			s.printProgress("  %s  %9d transactions", s.Now.Format(time.DateOnly), s.CountUploads())
		}
	}
	return nil
}

func (s *session) replayUntil(ctx context.Context, end time.Time, killAggregator bool) error {
	outageStart := end.Truncate(time.Hour).Add(ReleaseDelay - (outageHours+3)*time.Hour)
	// The days that a takeover's refunds revise stay unverified until its day closes, which must precede the check.
	if err := s.replayHistory(ctx, outageStart.Add(-30*time.Hour)); err != nil {
		return err
	}
	if err := s.replayFailover(ctx); err != nil {
		return err
	}
	if err := s.replayHistory(ctx, outageStart); err != nil {
		return err
	}
	if err := s.replayOutage(ctx); err != nil {
		return err
	}
	faultyNode := s.Cluster.Aggregators[1]
	if killAggregator {
		s.printProgress("Killing %s", faultyNode.ID)
		faultyNode.Kill()
	}
	if err := s.advanceHours(ctx, 1); err != nil {
		return err
	}
	if killAggregator {
		if err := waitUntilAcked(ctx, s.Stores); err != nil {
			return err
		}
		s.printProgress("The other two replicas acknowledged every store; restarting %s", faultyNode.ID)
		if err := faultyNode.Start(); err != nil {
			return err
		}
	}
	return s.Advance(ctx, end)
}

func (s *session) advanceHours(ctx context.Context, hourCount int) error {
	for range hourCount {
		if err := s.Advance(ctx, s.Now.Add(time.Hour)); err != nil {
			return err
		}
	}
	return nil
}

// replayOutage cuts the first region's links for outageHours, and shows how a query reports that.
func (s *session) replayOutage(ctx context.Context) error {
	region := s.Stores[0].Region
	var offline, online []*Store
	for _, store := range s.Stores {
		if store.Region == region {
			offline = append(offline, store)
		} else {
			online = append(online, store)
		}
	}
	if err := waitUntilAcked(ctx, s.Stores); err != nil {
		return err
	}
	s.printProgress("Outage: the %d stores of region %s go offline for %d hours", len(offline), region, outageHours)
	cutLinks(offline)
	if err := s.advanceHours(ctx, outageHours); err != nil {
		return err
	}
	if err := waitUntilAcked(ctx, online); err != nil {
		return err
	}
	result, err := s.analyst.Query(ctx, s.BuildQuery(client.DimensionRegion))
	if err != nil {
		return fmt.Errorf("query during the outage: %w", err)
	}
	s.printProgress("  A query now has status %s and lists %d stores as behind",
		result.Status, result.Coverage.Behind.Count())
	if err := s.showOutageAlert(ctx); err != nil {
		return err
	}
	s.printProgress("Region %s reconnects", region)
	restoreLinks(offline)
	return nil
}

func (s *session) printReport(output io.Writer, report CheckReport) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nsource\tsales_cents\tunits\trefund_cents\trefund_units\tfootfall\t")
	printRow := func(source string, totals oracle.Totals) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t\n",
			source, totals.SalesCents, totals.Units, totals.RefundCents, totals.RefundUnits, totals.Footfall)
	}
	printRow("oracle", report.Oracle)
	for index, totals := range report.Replicas {
		printRow(s.Cluster.Aggregators[index].ID, totals)
	}
	table.Flush()
	fmt.Fprintf(output, "\nAll %d replicas match the oracle for each of %d stores (%d transactions sent).\n",
		len(report.Replicas), len(s.Stores), s.CountUploads())
	fmt.Fprintf(output, "Dashboard: http://%s/#token=%s\n", s.Cluster.Aggregators[0].HTTPAddress, s.Cluster.AnalystToken)
}

// serveLiveTraffic keeps the tills and clocks at the present until ctx ends. Each store advances by itself, so one that
// is paused or stopped falls behind alone, and catches up when it returns.
func (s *session) serveLiveTraffic(ctx context.Context) {
	s.printProgress("Command line: storesum query --chain-dir %s --from %s --group-by region",
		s.Cluster.BundleDirectory, s.Now.AddDate(0, 0, -2).Format(time.DateOnly))
	s.printProgress("Sales continue in real time and appear as each hour closes. Press Ctrl-C to stop.")
	var followers sync.WaitGroup
	for _, store := range s.Stores {
		followers.Go(func() { s.followRealTime(ctx, "Gateway "+store.ID, store.Advance) })
	}
	s.followRealTime(ctx, "An aggregator", s.Cluster.SetAggregatorClock)
	followers.Wait()
}

// followRealTime calls advance with the present until ctx ends, and reports when the node stops or resumes responding.
func (s *session) followRealTime(ctx context.Context, node string, advance func(context.Context, time.Time) error) {
	now, wasFailing := s.Now, false
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(liveInterval):
		}
		// After a pause, or the machine's sleep, the replay catches up in steps.
		end := now.Add(min(max(time.Since(now), 0), historyStep)).Truncate(time.Second)
		stepContext, cancel := context.WithTimeout(ctx, liveTimeout)
		err := advance(stepContext, end)
		cancel()
		if err == nil {
			now = end
		}
		switch {
		case ctx.Err() != nil:
		case err != nil && !wasFailing:
			s.printProgress("%s is not responding: %v", node, err)
		case err == nil && wasFailing:
			s.printProgress("%s is responding again", node)
		}
		wasFailing = err != nil
	}
}
