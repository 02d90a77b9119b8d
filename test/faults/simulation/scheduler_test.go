package simulation

import (
	"container/heap"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const defaultSeedCount = 300

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed to run")
	seedCount = flag.Uint64("seed-count", defaultSeedCount, "number of seeds to run")
	failsFast = flag.Bool("stop-at-failure", false, "run no further seeds after a failure")
	isTraced  = flag.Bool("print-events", false, "print faults, acks and answers")
)

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// scheduler is the simulated clock and network of one run.
type scheduler struct {
	random              *rand.Rand
	now                 time.Duration
	events              eventQueue
	eventLimit          int
	eventCount          int
	isHealed            bool
	lossRate, delayRate float64
	minLatency          time.Duration               // Of a message.
	cutUntil            map[[2]string]time.Duration // By sender and receiver.
	sendDelays          map[string]time.Duration    // By sender.
	counts              map[string]int
	failure             error
}

func newScheduler(random *rand.Rand) *scheduler {
	return &scheduler{
		random: random, eventLimit: maxEventCount, cutUntil: map[[2]string]time.Duration{}, counts: map[string]int{},
	}
}

func (s *scheduler) drawNetworkRates() {
	s.lossRate = []float64{0, 0.01, 0.05, 0.15}[s.random.IntN(4)]
	s.delayRate = []float64{0, 0.02, 0.1, 0.3}[s.random.IntN(4)]
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{s.now + delay, s.eventCount, run})
}

// scheduleRepeatedly calls run at random intervals until it returns false.
func (s *scheduler) scheduleRepeatedly(maxInterval time.Duration, run func() bool) {
	s.schedule(s.drawDuration(maxInterval), func() {
		if run() {
			s.scheduleRepeatedly(maxInterval, run)
		}
	})
}

func (s *scheduler) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(limit)))
}

// drawLatency is usually under 3 ms, and sometimes long enough to outlast a restart.
func (s *scheduler) drawLatency() time.Duration {
	if !s.isHealed && s.random.Float64() < s.delayRate {
		return s.drawDuration(10 * time.Millisecond << s.random.IntN(9))
	}
	return s.drawDuration(3 * time.Millisecond)
}

// sendMessage loses, duplicates and reorders messages.
func (s *scheduler) sendMessage(from, to string, deliver func()) {
	if !s.isHealed && (s.now < s.cutUntil[[2]string{from, to}] || s.random.Float64() < s.lossRate) {
		return
	}
	s.schedule(s.minLatency+s.sendDelays[from]+s.drawLatency(), deliver)
	if !s.isHealed && s.random.Float64() < s.lossRate {
		s.schedule(s.drawDuration(3*time.Second), deliver)
	}
}

func (s *scheduler) recordEvent(name string, details ...any) {
	s.counts[name]++
	if *isTraced {
		fmt.Println(s.now, name, details)
	}
}

func (s *scheduler) reportFailure(format string, arguments ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("at %v: %s", s.now, fmt.Sprintf(format, arguments...))
	}
}

func (s *scheduler) runUntil(deadline time.Duration) {
	for s.failure == nil && s.events[0].time <= deadline {
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.run()
		if s.eventCount > s.eventLimit {
			s.reportFailure("livelock: more than %d events", s.eventLimit)
		}
	}
}

// runSeeds runs the seeds that the flags select, and requires some seed to reach each of requiredEvents.
func runSeeds(t *testing.T, runSeed func(seed uint64) *scheduler, requiredEvents ...string) {
	runSeedCount(t, *seedCount, runSeed, requiredEvents)
}

// runFewerSeeds is runSeeds for a narrow workload, with a lower default.
func runFewerSeeds(t *testing.T, runSeed func(seed uint64) *scheduler, requiredEvents ...string) {
	count := *seedCount
	if count == defaultSeedCount {
		count = map[bool]uint64{false: 100, true: 10}[testing.Short()]
	}
	runSeedCount(t, count, runSeed, requiredEvents)
}

func runSeedCount(t *testing.T, count uint64, runSeed func(seed uint64) *scheduler, requiredEvents []string) {
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // The heap is small, and the default takes a third of the time.
	var group sync.WaitGroup
	var mutex sync.Mutex
	var nextIndex atomic.Uint64
	counts := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for index := nextIndex.Add(1) - 1; index < count; index = nextIndex.Add(1) - 1 {
				if *failsFast && t.Failed() {
					return
				}
				s := runSeed(*firstSeed + index)
				if s.failure != nil {
					t.Errorf("seed %d: %v", *firstSeed+index, s.failure)
				}
				mutex.Lock()
				for name, count := range s.counts {
					counts[name] += count
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%-28s %d", name, counts[name])
	}
	for _, name := range requiredEvents {
		if count >= 100 && !t.Failed() && counts[name] == 0 {
			t.Errorf("no seed reached event %q", name)
		}
	}
}
