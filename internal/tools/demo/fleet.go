package demo

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/tools/measure"
)

// fleetStart is a Thursday at 08:06 in Chicago, so that the outage covers the trading day.
var fleetStart = time.Date(2027, 1, 7, 14, 0, 0, 0, time.UTC).Add(ReleaseDelay)

const (
	offlinePercent = 60
	// maxLiveRoundCount bounds the hours that live stores release while the backlog drains.
	maxLiveRoundCount = 3
)

// FleetReport holds the results of RunFleet.
type FleetReport struct {
	StoreCount        int `json:"store_count"`
	OfflineStoreCount int `json:"offline_store_count"`
	BasketsPerDay     int `json:"baskets_per_day"`
	TransactionCount  int `json:"transaction_count"`
	// DrainMS runs from the restoration of the links until a query shows every offline store's backlog.
	// It includes the gateways' reconnection backoff.
	DrainMS float64 `json:"drain_ms"`
	// Live covers the live stores' releases during the drain, and Baseline those in the outage's last hour.
	Live     Visibility `json:"live"`
	Baseline Visibility `json:"baseline"`
	// RestartMS runs from the start of the killed aggregator until it is ready.
	RestartMS float64 `json:"aggregator_restart_ms"`
	// RefusedQueryCount counts the failures among the QueryCount queries that polled for versions.
	QueryCount        int          `json:"query_count"`
	RefusedQueryCount int          `json:"refused_query_count"`
	Memory            *FleetMemory `json:"gateway_memory_mb,omitempty"`
	// SalesCents is the total on which the oracle and all replicas agree.
	SalesCents int64 `json:"sales_cents"`
}

// Visibility holds the times until a query shows a store's new hour.
type Visibility struct {
	// FromRelease starts at the gateway's reply that the release is durable.
	FromRelease measure.Percentiles `json:"release_to_visible_ms"`
	// FromHourClose starts when the hour closes at all stores, so it includes folding on shared cores.
	FromHourClose measure.Percentiles `json:"hour_close_to_visible_ms"`
}

// releaseSample is one store's measurement for Visibility.
type releaseSample struct{ fromRelease, fromHourClose time.Duration }

func summarizeReleases(samples []releaseSample) Visibility {
	var fromRelease, fromHourClose []time.Duration
	for _, sample := range samples {
		fromRelease, fromHourClose = append(fromRelease, sample.fromRelease), append(fromHourClose, sample.fromHourClose)
	}
	return Visibility{
		measure.Summarize(fromRelease, measure.ToMilliseconds), measure.Summarize(fromHourClose, measure.ToMilliseconds),
	}
}

// FleetMemory holds the memory of the gateway processes, in units of 10^6 bytes.
type FleetMemory struct {
	Resident     measure.Percentiles `json:"resident"`
	PeakResident measure.Percentiles `json:"peak_resident"`
	// Anonymous is Resident without the pages of the executable, which the processes share.
	Anonymous measure.Percentiles `json:"anonymous"`
}

// measureMemory returns nil on a system without Linux's /proc.
func measureMemory(stores []*Store) *FleetMemory {
	var resident, peak, anonymous []uint64
	for _, store := range stores {
		status, err := measure.ReadProcess(store.Gateway.GetPID())
		if err != nil {
			return nil
		}
		resident, peak = append(resident, status.VmRSS), append(peak, status.VmHWM)
		anonymous = append(anonymous, status.RssAnon)
	}
	summarize := func(byteCounts []uint64) measure.Percentiles {
		return measure.Summarize(byteCounts, measure.ToMegabytes)
	}
	return &FleetMemory{summarize(resident), summarize(peak), summarize(anonymous)}
}

// RunFleet takes 60% of the stores offline for 9 simulated hours, reconnects them together while the others
// release new hours, kills an aggregator during the drain, and checks every replica against the oracle.
func RunFleet(ctx context.Context, options ClusterOptions) (FleetReport, error) {
	report := FleetReport{StoreCount: options.Chain.StoreCount, BasketsPerDay: options.Chain.BasketsPerDay}
	if report.StoreCount < 2 {
		return report, fmt.Errorf("--stores is %d; expected 2 to %d", report.StoreCount, MaxStoreCount)
	}
	report.OfflineStoreCount = report.StoreCount * offlinePercent / 100
	err := runSession(ctx, options, fleetStart, func(s *session) error { return s.measureFleet(ctx, &report) })
	return report, err
}

func (s *session) measureFleet(ctx context.Context, report *FleetReport) error {
	offline, live := s.Stores[:report.OfflineStoreCount], s.Stores[report.OfflineStoreCount:]
	if err := s.advanceHours(ctx, 1); err != nil {
		return err
	}
	if err := waitUntilAcked(ctx, s.Stores); err != nil {
		return err
	}
	s.printProgress("%d stores go offline for %d hours", len(offline), outageHours)
	cutLinks(offline)
	if err := s.advanceHours(ctx, outageHours-1); err != nil {
		return err
	}
	s.Now = s.Now.Add(time.Hour)
	err := forEachStore(ctx, offline, func(ctx context.Context, store *Store) error { return store.Advance(ctx, s.Now) })
	if err != nil {
		return err
	}
	if err := s.measureReconnection(ctx, offline, live, report); err != nil {
		return err
	}
	report.Memory = measureMemory(s.Stores)

	s.printProgress("Settling, and comparing every gateway and replica with the oracle")
	if err := s.advanceHours(ctx, 1); err != nil {
		return err
	}
	if err := s.Settle(ctx); err != nil {
		return err
	}
	check, err := s.Check(ctx)
	report.TransactionCount, report.SalesCents = s.CountUploads(), check.Oracle.SalesCents
	return err
}

func (s *session) measureReconnection(ctx context.Context, offline, live []*Store, report *FleetReport) error {
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	backlogVersions := map[string]uint64{}
	for _, store := range offline {
		status, err := store.Gateway.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		backlogVersions[store.ID] = status.Version
	}
	watcher := startVersionWatcher(ctx, s.analyst, s.BuildQuery())
	defer func() { report.QueryCount, report.RefusedQueryCount = watcher.stop() }()
	if err := uploadUntil(ctx, live, s.Now); err != nil {
		return err
	}
	samples, err := measureReleases(ctx, watcher, live, s.Now)
	if err != nil {
		return err
	}
	report.Baseline = summarizeReleases(samples)

	// The live stores' sales are uploaded first, so that the drain competes only with releases.
	if err := uploadUntil(ctx, live, s.Now.Add(maxLiveRoundCount*time.Hour)); err != nil {
		return err
	}
	faultyNode := s.Cluster.Aggregators[1]
	s.printProgress("Reconnecting; %s is killed once a third of the backlog is visible", faultyNode.ID)
	restoredAt := time.Now()
	restoreLinks(offline)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		if _, err := watcher.waitForStores(groupContext, backlogVersions, len(offline)/3); err != nil {
			return err
		}
		faultyNode.Kill()
		drainedAt, err := watcher.waitForStores(groupContext, backlogVersions, len(offline))
		report.DrainMS = measure.ToMilliseconds(drainedAt.Sub(restoredAt))
		return err
	})
	samples = nil
	group.Go(func() error {
		// The rounds start with the drain, just before the kill, and after it.
		for round := range maxLiveRoundCount {
			if _, err := watcher.waitForStores(groupContext, backlogVersions, 1+(len(offline)-1)*round/4); err != nil {
				return err
			}
			s.Now = s.Now.Add(time.Hour)
			roundSamples, err := measureReleases(groupContext, watcher, live, s.Now)
			if err != nil {
				return err
			}
			samples = append(samples, roundSamples...)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	report.Live = summarizeReleases(samples)
	restartedAt := time.Now()
	err = faultyNode.Restart(ctx)
	report.RestartMS = measure.ToMilliseconds(time.Since(restartedAt))
	return err
}

func uploadUntil(ctx context.Context, stores []*Store, end time.Time) error {
	return forEachStore(ctx, stores, func(ctx context.Context, store *Store) error { return store.Upload(ctx, end) })
}

// measureReleases sets the clocks of all stores to instant at once, and waits for each release to appear in a query.
func measureReleases(
	ctx context.Context, watcher *versionWatcher, stores []*Store, instant time.Time,
) ([]releaseSample, error) {
	samples := make([]releaseSample, len(stores))
	group, ctx := errgroup.WithContext(ctx)
	startedAt := time.Now()
	for index, store := range stores {
		group.Go(func() error {
			version, err := store.Gateway.SetClock(ctx, instant)
			if err != nil {
				return err
			}
			releasedAt := time.Now()
			visibleAt, err := watcher.waitForStores(ctx, map[string]uint64{store.ID: version}, 1)
			samples[index] = releaseSample{max(visibleAt.Sub(releasedAt), 0), visibleAt.Sub(startedAt)}
			return err
		})
	}
	return samples, group.Wait()
}
