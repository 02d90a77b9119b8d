package pace

import (
	"testing"
	"time"
)

const (
	entryBytes = 2 << 10
	drainTime  = 2 * time.Second
)

// drainQueue takes the due entries every millisecond from start, and returns when each one left.
func drainQueue(p *Pacer, start time.Duration, entryCount int) (delays []time.Duration) {
	for now := start; len(delays) < entryCount; now += time.Millisecond {
		for len(delays) < entryCount && p.IsDue(now) {
			delays = append(delays, now-start)
			p.RecordEntry(now, drainTime, entryBytes, (entryCount-len(delays))*entryBytes)
		}
	}
	return delays
}

func TestLargeBurstIsSpreadEvenlyOverTheDrainTime(t *testing.T) {
	var p Pacer
	for index, entryCount := range []int{100_000, 4000, 20_000} {
		delays := drainQueue(&p, time.Duration(index+1)*time.Minute, entryCount)
		for position, delay := range delays {
			expected := drainTime * time.Duration(position) / time.Duration(entryCount)
			if delay > expected || delay < expected-5*Quantum {
				t.Fatalf("entry %d of %d left after %s, expected shortly before %s", position, entryCount, delay, expected)
			}
		}
	}
}

func TestSmallBurstDoesNotWait(t *testing.T) {
	if delays := drainQueue(&Pacer{}, time.Minute, 50); delays[len(delays)-1] > 0 {
		t.Errorf("the last entry left after %s, expected 0", delays[len(delays)-1])
	}
}

func TestEarlyEntriesDoNotDelayTheNextOnes(t *testing.T) {
	var p Pacer
	for remainingCount := 10_000; remainingCount > 5000; remainingCount-- {
		p.RecordEntry(time.Minute, drainTime, entryBytes, remainingCount*entryBytes)
	}
	if !p.IsDue(time.Minute + Quantum) {
		t.Error("no entry is due in the next quantum")
	}
}
