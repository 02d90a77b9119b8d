package stormbench

import (
	"context"
	"math"
	"time"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
)

const (
	// rateSearchLimitMs is the dashboard p99 that a rate must stay under.
	rateSearchLimitMs = 50
	firstSearchRate   = 500
	// rateResolution ends the search when the lowest failed rate is within this factor of the highest held one.
	rateResolution   = 1.13
	minSearchRate    = 20
	rateStepDuration = 4 * time.Second
	// disconnectDuration lets the aggregators close the stores' connections, which would fail the first step.
	disconnectDuration = 2 * time.Second
	// rateStepWarmUp opens the connections that a higher rate needs. It is not measured.
	rateStepWarmUp = 500 * time.Millisecond
)

// RateStep is the result of one rate of the search.
type RateStep struct {
	Rate           float64 `json:"rate"`
	PageRate       float64 `json:"page_rate"`
	DashboardP99Ms float64 `json:"dashboard_p99_ms"`
	LongP99Ms      float64 `json:"long_p99_ms"`
	SendDelayP99Ms float64 `json:"send_delay_p99_ms"`
	RefusedCount   int     `json:"refused_count"`
	// BusiestNodeCores is the mean number of busy cores of the busiest aggregator.
	BusiestNodeCores float64 `json:"busiest_node_cores"`
}

// searchRate doubles the rate until it fails, and then bisects. There is no storm meanwhile.
func (d *Driver) searchRate(ctx context.Context, report *Report) error {
	if err := storehost.SleepUntil(ctx, time.Now().Add(disconnectDuration)); err != nil {
		return err
	}
	failedRate := math.Inf(1)
	rate := float64(firstSearchRate)
	for rate >= minSearchRate && rate <= maxRate && failedRate > report.MaxRate*rateResolution {
		step, err := d.runRateStep(ctx, rate)
		if err != nil {
			return err
		}
		d.options.reportProgress("rate step %+v", step)
		report.RateSteps = append(report.RateSteps, step)
		if step.DashboardP99Ms < rateSearchLimitMs {
			report.MaxRate, report.MaxPageRate = rate, step.PageRate
		} else {
			failedRate = rate
		}
		rate = min(2*rate, math.Round((report.MaxRate+failedRate)/2))
	}
	return nil
}

func (d *Driver) runRateStep(ctx context.Context, rate float64) (RateStep, error) {
	schedule := d.newSchedule(rate)
	if err := d.loadOpenPages(ctx, schedule.ListOpenPages()); err != nil {
		return RateStep{}, err
	}
	before := d.readUsage(ctx)
	start := time.Now()
	measuredStart := start.Add(rateStepWarmUp)
	end := measuredStart.Add(rateStepDuration)
	if err := d.sender.sendSchedule(ctx, schedule, start, end, func() bool { return true }); err != nil {
		return RateStep{}, err
	}
	after := d.readUsage(ctx)
	var figures Report
	figures.addSamples(d.sender.collectSamples(measuredStart), rateStepDuration)
	step := RateStep{
		Rate: rate, PageRate: figures.PageRate, DashboardP99Ms: figures.DashboardP99Ms, LongP99Ms: figures.LongP99Ms,
		SendDelayP99Ms: figures.SendDelayP99Ms, RefusedCount: figures.RefusedCount,
	}
	for index := range after {
		step.BusiestNodeCores = max(step.BusiestNodeCores, after[index].getCoresSince(before[index]))
	}
	return step, storehost.SleepUntil(ctx, time.Now().Add(rateStepWarmUp)) // An overloaded node finishes abandoned work.
}
