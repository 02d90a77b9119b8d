package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/hedge"
)

const (
	// silenceThreshold is the shortest time for which a node with a pending query may send nothing before it is probed.
	silenceThreshold = 2 * time.Millisecond
	// probeGrace is how long a probe may take, beyond the node's usual round trip, before a query is hedged.
	probeGrace = 2 * time.Millisecond
	// probeTimeout ends a probe. Until then it also waits for a paused node to resume.
	probeTimeout = 2 * time.Second
	// recoveryProbeInterval separates the probes of a node that is marked as down or slow.
	recoveryProbeInterval = 100 * time.Millisecond
	// refusalPenalty is how long a node is avoided after it refused a query that another node answered.
	refusalPenalty = 5 * time.Second
	// slowNodeLoad is the number of pending queries that each other node has before a slow one gets any. Under overload,
	// its capacity is needed.
	slowNodeLoad = 16
	// loadReportLifetime lets a node that was avoided for its load get a query again, and so report anew.
	loadReportLifetime = 50 * time.Millisecond
)

// replica is one aggregator with what the client has observed of its health.
type replica struct {
	*Endpoint
	hedge.Replica

	mutex        sync.Mutex
	lastResponse time.Time
	lastProbe    time.Time // When the latest probe was sent.
	silentSince  time.Time // When a probe was first needed since the last response, or zero.
	isProbing    bool
	roundTrip    roundTripEstimate
	isDown       bool // Cleared when /readyz succeeds.
	// isSlow means that the last successful response had model.SlowHeader.
	isSlow     atomic.Bool
	loadReport atomic.Pointer[loadReport]
}

// loadReport is the value of a model.LoadHeader.
type loadReport struct {
	requestCount int
	receiveTime  time.Time
}

func (r *replica) sendRequest(
	ctx context.Context, method, path string, header http.Header, body []byte,
) (*http.Response, error) {
	response, err := r.Endpoint.sendRequest(ctx, method, path, header, body)
	if err == nil {
		r.isSlow.Store(response.Header.Get(model.SlowHeader) != "")
		if count, err := strconv.ParseUint(response.Header.Get(model.LoadHeader), 10, 16); err == nil {
			r.loadReport.Store(&loadReport{int(count), time.Now()})
		}
	}
	return response, err
}

// getLoad estimates the number of queries that a new one would wait behind. Only the node knows its peers' sub-queries,
// of which the survivors of a failed replica have the most.
func (r *replica) getLoad() int {
	load := r.GetPendingCount()
	if report := r.loadReport.Load(); report != nil && time.Since(report.receiveTime) < loadReportLifetime {
		load += report.requestCount
	}
	if r.isSlow.Load() {
		load += slowNodeLoad
	}
	return load
}

// recordResponse notes that the node is alive if err is nil or a refusal.
func (r *replica) recordResponse(err error) bool {
	if _, isRefusal := errors.AsType[*Error](err); err != nil && !isRefusal {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastResponse, r.silentSince = time.Now(), time.Time{}
	return true
}

// recordAnswer lowers the estimate of the round trip if a whole query took less. A high estimate would otherwise stay
// forever, because no probe is sent before a query has taken that long.
func (r *replica) recordAnswer(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if latency < r.roundTrip.mean {
		r.roundTrip.addSample(latency)
	}
}

func (r *replica) markDown() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDown = true
}

// isPreferred reports whether new queries should go to the node. It probes a node that is down or slow.
func (r *replica) isPreferred(ctx context.Context, now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if (r.isDown || r.isSlow.Load()) && now.Sub(r.lastProbe) >= recoveryProbeInterval {
		r.startProbeLocked(ctx, now)
	}
	return !r.isDown && !r.HasPenalty()
}

// checkReadiness reports whether the node has a quorum and has caught up.
func (r *replica) checkReadiness(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return r.Call(ctx, http.MethodGet, "/readyz", nil, nil) == nil
}

// checkResponseSince reports whether the node has responded after instant, and probes it if not.
func (r *replica) checkResponseSince(ctx context.Context, instant, now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasResponded := r.lastResponse.After(instant)
	if !hasResponded {
		r.startProbeLocked(ctx, now)
	}
	return hasResponded
}

// getSilence returns silentSince, and the time after which a response is overdue.
func (r *replica) getSilence() (since, deadline time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.silentSince, r.silentSince.Add(probeGrace + r.roundTrip.getUpperBound())
}

// getToleratedSilence returns how long the node may send nothing before it is probed.
func (r *replica) getToleratedSilence() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(silenceThreshold, r.roundTrip.mean)
}

// startProbeLocked sends a probe, unless one is pending. All queries share the probe. Only a node that is down gets
// GET /readyz, which waits for its peers.
func (r *replica) startProbeLocked(ctx context.Context, now time.Time) {
	// An answer that was in flight when the node stopped can arrive after the pending probe was sent.
	if r.silentSince.IsZero() {
		r.silentSince = now
	}
	if r.isProbing {
		return
	}
	r.isProbing, r.lastProbe = true, now
	path, checksReadiness := "/healthz", r.isDown
	if checksReadiness {
		path = "/readyz"
	}
	go func() {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		// A new connection's handshakes are no part of the round trip. GotConn runs on this goroutine.
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { now = time.Now() }}
		response, err := r.sendRequest(httptrace.WithClientTrace(probeContext, trace), http.MethodGet, path, nil, nil)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		hasResponded, roundTrip := r.recordResponse(err), time.Since(now)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isProbing, r.isDown = false, err != nil || r.isDown && !checksReadiness
		// A first probe that waited out a pause is not a round trip.
		if hasResponded && !checksReadiness && roundTrip < unconditionalHedgeDelay {
			r.roundTrip.addSample(roundTrip)
		}
	}()
}

// roundTripEstimate tracks the probes' round trips as TCP does, so that a busy node does not count as a silent one.
type roundTripEstimate struct{ mean, deviation time.Duration }

func (e *roundTripEstimate) addSample(sample time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample/4
		return
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

func (e *roundTripEstimate) getUpperBound() time.Duration { return e.mean + 4*e.deviation }
