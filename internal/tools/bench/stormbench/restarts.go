package stormbench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/measure"
)

const (
	restartPollInterval = 200 * time.Millisecond
	// A node is at full speed once it answers speedPageCount pages in turn, with a median latency of at most
	// speedFactor times that before the restarts plus speedAllowance, and has no sums to build.
	speedPageCount = 15
	speedFactor    = 1.5
	speedAllowance = 2 * time.Millisecond
	// fullSpeedTimeout is the time that counts for a node that stays slower.
	fullSpeedTimeout = 3 * time.Minute
)

// NodeRestart is the restart of one aggregator. Its times count from the last answer of the previous process.
type NodeRestart struct {
	ID string `json:"id"`
	// StormOffsetMs is the time from the start of the storm to that answer.
	StormOffsetMs float64 `json:"storm_offset_ms"`
	// BaselineMs is the median latency of the pages that define full speed, before the first restart.
	BaselineMs  float64 `json:"baseline_ms"`
	FullSpeedMs float64 `json:"full_speed_ms"`
}

// restartInTurn follows a Helm upgrade: each node gets SIGTERM once the previous one is ready.
func (l *Local) restartInTurn(ctx context.Context) error {
	for _, node := range l.cluster.Aggregators {
		if err := node.Stop(); err != nil {
			return fmt.Errorf("stop %s: %w", node.ID, err)
		}
		readyMs, err := measureStep(ctx, rebuildTimeout, node.Restart)
		if err != nil {
			return err
		}
		l.report.ReadyMs = append(l.report.ReadyMs, readyMs)
	}
	return nil
}

// measureRestarts returns once each node has restarted after the drain and is at full speed. It only observes the
// nodes, so an operator can restart those on other machines.
func (w *window) measureRestarts(ctx context.Context) error {
	if w.options.MachineNumber > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Until(w.stormStart)+rebuildTimeout)
	defer cancel()
	if err := waitUntil(ctx, probeInterval, w.isDrained.Load); err != nil {
		return err
	}
	var pages []*workload.Query
	for schedule := w.Model.NewSchedule(workload.PageMix, w.round.Today, 1); len(pages) < speedPageCount; {
		pages = append(pages, schedule.BuildDashboardQuery())
	}
	var watchers []*restartWatcher
	var baselines errgroup.Group
	for index, aggregator := range w.Model.Catalog.Aggregators {
		watcher := &restartWatcher{window: w, index: index, pages: pages, analyst: w.newClient(aggregator.HTTPAddress)}
		defer watcher.analyst.Close()
		watchers = append(watchers, watcher)
		baselines.Go(func() error { return watcher.measureBaseline(ctx) })
	}
	if err := baselines.Wait(); err != nil {
		return err
	}
	w.options.reportProgress("ready for the restart of each aggregator")
	w.restarts = make([]NodeRestart, len(watchers))
	group, ctx := errgroup.WithContext(ctx)
	if w.target.restartInTurn != nil {
		group.Go(func() error { return w.target.restartInTurn(ctx) })
	}
	for index, watcher := range watchers {
		group.Go(func() error { return watcher.measureRestart(ctx, &w.restarts[index]) })
	}
	return group.Wait()
}

// restartWatcher observes one aggregator, through a client that knows no other.
type restartWatcher struct {
	*window
	index   int
	pages   []*workload.Query
	analyst *client.Analyst

	baseline time.Duration
	// lastReading is the newest one of the process that has yet to restart.
	lastReading reading
}

// measureSpeed returns the median latency of the pages, unless the node refuses one.
func (r *restartWatcher) measureSpeed(ctx context.Context) (median time.Duration, isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	if _, err := r.analyst.QueryBatch(ctx, r.sender.directoryQuery, nil); err != nil {
		return 0, false
	}
	var latencies []time.Duration
	for _, page := range r.pages {
		start := time.Now()
		if _, err := r.analyst.FetchBatch(ctx, page.Batch, ""); err != nil {
			return 0, false
		}
		latencies = append(latencies, time.Since(start))
	}
	return time.Duration(measure.Summarize(latencies, time.Duration.Seconds).P50 * float64(time.Second)), true
}

func (r *restartWatcher) measureBaseline(ctx context.Context) error {
	return waitUntil(ctx, restartPollInterval, func() (isAnswered bool) {
		r.baseline, isAnswered = r.measureSpeed(ctx)
		r.lastReading = r.readNodeUsage(ctx, r.index)
		return isAnswered && !r.lastReading.time.IsZero()
	})
}

func (r *restartWatcher) measureRestart(ctx context.Context, restart *NodeRestart) error {
	restart.ID, restart.BaselineMs = r.Model.Catalog.Aggregators[r.index].ID, toMilliseconds(r.baseline)
	err := waitUntil(ctx, restartPollInterval, func() bool {
		current := r.readNodeUsage(ctx, r.index)
		if !current.time.IsZero() && current.startSeconds == r.lastReading.startSeconds {
			r.lastReading = current
		}
		return !current.time.IsZero() && current.startSeconds != r.lastReading.startSeconds
	})
	if err != nil {
		return fmt.Errorf("wait for the restart of %s: %w", restart.ID, err)
	}
	restart.StormOffsetMs = toMilliseconds(r.lastReading.time.Sub(r.stormStart))
	return waitUntil(ctx, restartPollInterval, func() bool {
		elapsed := time.Since(r.lastReading.time)
		restart.FullSpeedMs = toMilliseconds(min(elapsed, fullSpeedTimeout))
		return elapsed > fullSpeedTimeout || r.isAtFullSpeed(ctx)
	})
}

func (r *restartWatcher) isAtFullSpeed(ctx context.Context) bool {
	if r.readNodeUsage(ctx, r.index).mayBeBuilding() {
		return false
	}
	median, isAnswered := r.measureSpeed(ctx)
	// A node that has just started counts no pending file yet.
	return isAnswered && median <= time.Duration(speedFactor*float64(r.baseline))+speedAllowance &&
		!r.readNodeUsage(ctx, r.index).mayBeBuilding()
}

// waitUntil calls isDone, with interval between the calls, until it returns true.
func waitUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
	for !isDone() {
		if err := storehost.SleepUntil(ctx, time.Now().Add(interval)); err != nil {
			return err
		}
	}
	return nil
}
