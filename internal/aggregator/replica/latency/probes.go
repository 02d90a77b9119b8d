// Package latency measures the round trips to a peer, and decides when a replica is slow. It has no clock or I/O.
// Its results select windows, timeouts and routes, and never what a read may see.
package latency

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxPendingProbes bounds the record of a peer that never replies.
	MaxPendingProbes = 64
	// minimumLifetime is longer than a storm, so that its queues do not pass for distance.
	minimumLifetime = 30 * time.Second
)

// Probes follows the probes to one peer. The zero value has sent none.
type Probes struct {
	pending       []sentProbe // Ascending by id.
	lastRoundTrip time.Duration
	// minRoundTrip covers the current period of minimumLifetime and the one before it, and periodMinimum only the first.
	minRoundTrip, periodMinimum time.Duration
	periodEnd                   time.Duration
}

type sentProbe struct {
	id     uint64
	sentAt time.Duration
}

// AddProbe records a probe whose id is above all earlier ones.
func (p *Probes) AddProbe(id uint64, now time.Duration) {
	p.pending = append(p.pending[:min(len(p.pending), MaxPendingProbes-1)], sentProbe{id, now})
}

// RecordReply ends the probe id and all earlier ones, which are lost or superseded.
func (p *Probes) RecordReply(id uint64, now time.Duration) (sentAt time.Duration, isFound bool) {
	count, isFound := slices.BinarySearchFunc(p.pending, id, func(probe sentProbe, id uint64) int {
		return cmp.Compare(probe.id, id)
	})
	if isFound {
		sentAt = p.pending[count].sentAt
		p.addSample(now-sentAt, now)
		count++
	}
	p.pending = slices.Delete(p.pending, 0, count)
	return sentAt, isFound
}

func (p *Probes) addSample(roundTrip, now time.Duration) {
	if p.periodEnd == 0 {
		p.periodMinimum = roundTrip
	}
	if now >= p.periodEnd {
		p.minRoundTrip, p.periodMinimum, p.periodEnd = p.periodMinimum, roundTrip, now+minimumLifetime
	}
	p.lastRoundTrip = roundTrip
	p.minRoundTrip, p.periodMinimum = min(p.minRoundTrip, roundTrip), min(p.periodMinimum, roundTrip)
}

// GetPendingCount returns the number of probes after the last one that was answered.
func (p *Probes) GetPendingCount() int { return len(p.pending) }

// GetMinRoundTrip returns the round trip without queues, or 0 before the first reply.
func (p *Probes) GetMinRoundTrip() time.Duration { return p.minRoundTrip }

// GetDelay returns the current round trip with its queues. An overdue reply counts before it arrives.
func (p *Probes) GetDelay(now time.Duration) time.Duration {
	if len(p.pending) == 0 {
		return p.lastRoundTrip
	}
	return max(p.lastRoundTrip, now-p.pending[0].sentAt)
}
