package stormbench

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// LatencyParts divides the mean latency of some answers, in milliseconds.
type LatencyParts struct {
	// Network is all time outside the answering aggregator: also the client's send delay, failover and decoding.
	Network float64 `json:"network"`
	Queue   float64 `json:"queue"`
	Barrier float64 `json:"barrier"`
	Scan    float64 `json:"scan"`
	Encode  float64 `json:"encode"`
}

func computeLatencyParts(samples []sample) LatencyParts {
	var total, queue, barrier, scan, encode time.Duration
	for _, timing := range samples {
		total += timing.latency
		queue += timing.serverTiming.Queue
		barrier += timing.serverTiming.Barrier
		scan += timing.serverTiming.Scan
		encode += timing.serverTiming.Encode
	}
	getMean := func(sum time.Duration) float64 { return toMilliseconds(sum / time.Duration(max(len(samples), 1))) }
	network := total - queue - barrier - scan - encode
	return LatencyParts{getMean(network), getMean(queue), getMean(barrier), getMean(scan), getMean(encode)}
}

func isPage(timing sample) bool { return timing.Kind == workload.Page }

// addBreakdown adds the figures of pages, and where the dashboard samples of duration spent their time.
func (r *Report) addBreakdown(samples []sample, duration time.Duration) {
	pageLatencies := summarizeSamples(samples, isPage)
	r.PageP50Ms, r.PageP99Ms = pageLatencies.P50Ms, pageLatencies.P99Ms
	r.NewClientPages = summarizeSamples(samples, func(timing sample) bool { return timing.IsFromNewClient })
	var answered []sample
	var refusalDelays []time.Duration
	for _, timing := range samples {
		if timing.refusal == nil {
			answered = append(answered, timing)
		} else {
			refusalDelays = append(refusalDelays, timing.refusalDelay)
		}
	}
	r.RefusalP99Ms = SummarizeLatencies(refusalDelays).P99Ms
	slices.SortFunc(answered, compareSlowestFirst)
	r.MeanParts, r.TailParts = computeLatencyParts(answered), computeLatencyParts(answered[:(len(answered)+99)/100])
	pages := filterSamples(answered, isPage)
	r.PageRate = roundFigure(float64(len(pages)) / duration.Seconds())
	for _, page := range pages {
		r.MeanPageBytes += page.bodyBytes
		if page.isUnchanged {
			r.UnchangedPageCount++
		}
	}
	r.MeanPageBytes /= max(len(pages), 1)
	newPages := filterSamples(pages, func(timing sample) bool { return timing.IsFromNewClient && !timing.isUnchanged })
	for _, page := range newPages {
		r.NewClientPageBytes += page.bodyBytes
	}
	r.NewClientPageBytes /= max(len(newPages), 1)
}

func compareSlowestFirst(a, b sample) int { return cmp.Compare(b.latency, a.latency) }

// SlowPage is one of the pages from the p99 up.
type SlowPage struct {
	// StormOffsetMs is the time from the start of the storm to the page's scheduled send time.
	StormOffsetMs float64 `json:"storm_offset_ms"`
	LatencyMs     float64 `json:"latency_ms"`
	SendDelayMs   float64 `json:"send_delay_ms"`
	LatencyParts
	ReplyBytes int    `json:"reply_bytes"`
	View       string `json:"view"`
	Refusal    string `json:"refusal,omitempty"`
}

// PageSecond describes the pages that were scheduled in one second, which is counted from the start of the storm.
type PageSecond struct {
	Second int `json:"second"`
	Latencies
	RefusedCount int `json:"refused"`
}

// listPageSeconds returns the seconds that have pages, in order. Their Latencies are those of the answered ones.
func listPageSeconds(samples []sample, stormStart time.Time) (seconds []PageSecond) {
	pagesBySecond := map[int][]sample{}
	for _, page := range filterSamples(samples, isPage) {
		second := int(math.Floor(page.scheduled.Sub(stormStart).Seconds()))
		pagesBySecond[second] = append(pagesBySecond[second], page)
	}
	for _, second := range slices.Sorted(maps.Keys(pagesBySecond)) {
		answered := summarizeSamples(pagesBySecond[second], func(page sample) bool { return page.refusal == nil })
		seconds = append(seconds, PageSecond{second, answered, len(pagesBySecond[second]) - answered.Count})
	}
	return seconds
}

// listSlowestPages returns the pages from the p99 up, in the order of their scheduled send times.
func listSlowestPages(samples []sample, stormStart time.Time) (slowest []SlowPage) {
	pages := filterSamples(samples, isPage)
	slices.SortFunc(pages, compareSlowestFirst)
	for index, page := range pages[:min(len(pages)/100+1, len(pages))] {
		slowest = append(slowest, SlowPage{
			StormOffsetMs: toMilliseconds(page.scheduled.Sub(stormStart)), LatencyMs: toMilliseconds(page.latency),
			SendDelayMs: toMilliseconds(page.sendDelay), LatencyParts: computeLatencyParts([]sample{page}),
			ReplyBytes: page.bodyBytes, View: page.Describe(),
		})
		if page.refusal != nil {
			slowest[index].Refusal = page.refusal.Error()
		}
	}
	slices.SortFunc(slowest, func(a, b SlowPage) int { return cmp.Compare(a.StormOffsetMs, b.StormOffsetMs) })
	return slowest
}
