package stormbench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// currentTimeout bounds the wait, from the drain, for the open dashboards. It is the time that counts for one that has
// not become current.
const currentTimeout = time.Minute

// longCustomGroup is the key in Report.Viewers of the custom ranges of over a quarter, whatever their role.
const longCustomGroup = "long_custom"

// ViewerFigures describes the requests of one role.
type ViewerFigures struct {
	// Latencies covers all requests, and LoadP99Ms only those that did not get a 304.
	Latencies
	LoadCount    int     `json:"load_count"`
	LoadP99Ms    float64 `json:"load_p99_ms"`
	RefusedCount int     `json:"refused_count"`
}

// dashboard is the open page of one viewer.
type dashboard struct {
	// closePage ends the refreshes of the page. Only runViewers uses it.
	closePage context.CancelFunc
	// isCurrent is set by an answer to a request that was sent after the drain.
	isCurrent atomic.Bool
}

// runViewers keeps each viewer's page current from start, and replaces pages as the audience says. It returns once end
// has passed, isFinished has returned true, and each viewer has had an answer since then or currentTimeout has passed.
func (w *window) runViewers(ctx context.Context, start, end time.Time, isFinished func() bool) error {
	dashboards := make([]dashboard, len(w.audience.FirstPages))
	var refreshes sync.WaitGroup
	defer refreshes.Wait()
	viewersContext, stopViewers := context.WithCancel(ctx)
	defer stopViewers()
	openPage := func(page *workload.Query, due time.Time) {
		open := &dashboards[page.Viewer.Index]
		if open.closePage != nil {
			open.closePage()
		}
		var pageContext context.Context
		pageContext, open.closePage = context.WithCancel(viewersContext)
		refreshes.Go(func() {
			// Requests use ctx, so that every one has a latency and an answer to check.
			for ; time.Until(due) <= 0 || storehost.SleepUntil(pageContext, due) == nil; due = getNextRefresh() {
				isAfterDrain := w.isDrained.Load()
				timing := w.sender.sendAndRecord(ctx, page, due, nil)
				if isAfterDrain && timing.refusal == nil && !open.isCurrent.Load() && timing.page.hasAnswer() {
					open.isCurrent.Store(true)
				}
			}
		})
	}
	for index, page := range w.audience.FirstPages {
		const phaseStride = 7919 // It is prime, so that each role's polls are spread over the interval.
		phase := time.Duration(index * phaseStride % len(dashboards))
		openPage(page, start.Add(workload.PollInterval*phase/time.Duration(len(dashboards))))
	}
	var deadline time.Time
	currentCount := 0
	hasEnded := func() bool {
		for currentCount < len(dashboards) && dashboards[currentCount].isCurrent.Load() {
			currentCount++
		}
		if deadline.IsZero() && isFinished() {
			deadline = time.Now().Add(currentTimeout)
		}
		return !deadline.IsZero() && time.Now().After(end) && (currentCount == len(dashboards) || time.Now().After(deadline))
	}
	for next := w.audience.GetNextView(); !hasEnded(); {
		due := start.Add(next.Offset)
		if err := storehost.SleepUntil(ctx, time.Now().Add(min(time.Until(due), probeInterval))); err != nil {
			return err
		}
		if time.Until(due) <= 0 {
			openPage(next.Query, due)
			next = w.audience.GetNextView()
		}
	}
	return nil
}

// getNextRefresh returns when a page that has just had a reply or a failure is requested again, as useResource of
// web/static/api.js does. A dashboard that follows events would await one here.
func getNextRefresh() time.Time { return time.Now().Add(workload.PollInterval) }

func getViewerGroup(page *workload.Query) string {
	if page.IsLongCustom {
		return longCustomGroup
	}
	return string(page.Viewer.Role)
}

func (r *Report) addViewerFigures(samples []sample) {
	groups := map[string][]sample{}
	for _, timing := range samples {
		if timing.Viewer != nil {
			group := getViewerGroup(timing.Query)
			groups[group] = append(groups[group], timing)
		}
	}
	r.Viewers = map[string]ViewerFigures{}
	for name, group := range groups {
		loads := summarizeSamples(group, func(timing sample) bool { return !timing.isUnchanged || timing.refusal != nil })
		r.Viewers[name] = ViewerFigures{
			Latencies: summarizeSamples(group, isPage), LoadCount: loads.Count, LoadP99Ms: loads.P99Ms,
			RefusedCount: len(listRefusals(group)),
		}
	}
}

// summarizeCurrentDelays returns the times from drainEnd until each viewer's first answer that lacks nothing of the
// storm. They are 0 for the viewers that had it earlier.
func (w *window) summarizeCurrentDelays(drainEnd time.Time) Latencies {
	delays, stormVersions := make([]time.Duration, len(w.audience.FirstPages)), w.listStormVersions()
	for index := range delays {
		delays[index] = currentTimeout
	}
	for _, answer := range w.sender.answers {
		viewer, delay := answer.Query.Viewer, max(answer.Received.Sub(drainEnd), 0)
		if viewer != nil && delay < delays[viewer.Index] && w.showsStorm(answer, stormVersions) {
			delays[viewer.Index] = delay
		}
	}
	return SummarizeLatencies(delays)
}

// showsStorm reports whether each store that answer lists has its release of the storm, if it has one.
func (w *window) showsStorm(answer *check.Answer, stormVersions []uint64) bool {
	for store, version := range answer.Versions.IterateVersions() {
		if version < stormVersions[store] && w.isInStorm(store) {
			return false
		}
	}
	return true
}
