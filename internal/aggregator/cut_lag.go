package aggregator

import (
	"slices"
	"sync"
	"time"
)

// A backlog's cuts can take longer than its joins. Unless admission follows them, the cuts grow, other replicas take
// over and repeat their work, and the acks time out. See journal/decisions/cut-back-pressure.md.
const (
	// maxCutWorkLag is how long a task of the cuts may be unfinished before backlog pushes wait.
	maxCutWorkLag = 100 * time.Millisecond
	// A finished task counts toward the latency, by less each moment, for latencyMemory.
	latencyMemory     = 2 * time.Second
	maxCountedLatency = time.Second
)

// lagMeter times the publications and frames of a node, from their queueing to their end. It is safe for concurrent
// use.
type lagMeter struct {
	mutex sync.Mutex
	// startTimes has those of the unfinished tasks, ascending.
	startTimes []time.Time
	// peakLatency is that of a task that ended at peakTime.
	peakLatency time.Duration
	peakTime    time.Time
}

// trackTask returns task, which counts as unfinished from now until it has run.
func (m *lagMeter) trackTask(task func()) func() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	start := time.Now()
	m.startTimes = append(m.startTimes, start)
	return func() {
		task()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		index := slices.Index(m.startTimes, start)
		m.startTimes = slices.Delete(m.startTimes, index, index+1)
		if latency := min(time.Since(start), maxCountedLatency); latency > m.getFadedPeak() {
			m.peakLatency, m.peakTime = latency, time.Now()
		}
	}
}

// getFadedPeak requires mutex.
func (m *lagMeter) getFadedPeak() time.Duration {
	return m.peakLatency * (latencyMemory - min(time.Since(m.peakTime), latencyMemory)) / latencyMemory
}

// getLag returns the age of the oldest unfinished task, or 0.
func (m *lagMeter) getLag() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.startTimes) == 0 {
		return 0
	}
	return time.Since(m.startTimes[0])
}

// getLatency returns about the longest time that a recent or unfinished task has taken.
func (m *lagMeter) getLatency() time.Duration {
	lag := min(m.getLag(), maxCountedLatency)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(lag, m.getFadedPeak())
}

// areCutsBehind runs under Node.mutex.
func (n *Node) areCutsBehind() bool {
	return n.cutHost.lag.getLag() > maxCutWorkLag || n.cuts.HasLateAcks()
}
