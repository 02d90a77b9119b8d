package budget

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// permitPool is a semaphore that serves the waiter with the earliest time first.
type permitPool struct {
	mutex sync.Mutex
	// capacity may be read without mutex in a pool that has no call of setCapacity.
	capacity, usedCount int
	// waiters ascends by time. It is empty while usedCount is below capacity.
	waiters []permitWaiter
}

type permitWaiter struct {
	time    time.Time
	granted chan struct{}
}

func (p *permitPool) tryAcquirePermit() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usedCount >= p.capacity {
		return false
	}
	p.usedCount++
	return true
}

// acquirePermit waits behind the waiters whose time is not after orderTime. It fails only if ctx ends.
func (p *permitPool) acquirePermit(ctx context.Context, orderTime time.Time) error {
	waiter := permitWaiter{orderTime, make(chan struct{})}
	p.mutex.Lock()
	index := sort.Search(len(p.waiters), func(index int) bool { return p.waiters[index].time.After(orderTime) })
	p.waiters = slices.Insert(p.waiters, index, waiter)
	p.grantFreePermits()
	p.mutex.Unlock()
	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index = slices.Index(p.waiters, waiter)
	if index < 0 {
		return nil // The permit was granted meanwhile.
	}
	p.waiters = slices.Delete(p.waiters, index, index+1)
	return ctx.Err()
}

func (p *permitPool) releasePermit() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedCount--
	p.grantFreePermits()
}

// setCapacity takes no permit from its holder.
func (p *permitPool) setCapacity(capacity int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.capacity = capacity
	p.grantFreePermits()
}

// grantFreePermits requires mutex.
func (p *permitPool) grantFreePermits() {
	for len(p.waiters) > 0 && p.usedCount < p.capacity {
		p.usedCount++
		close(p.waiters[0].granted)
		p.waiters = p.waiters[1:]
	}
}

func (p *permitPool) hasWaiters() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.waiters) > 0
}

func (p *permitPool) hasWaiterBefore(orderTime time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.waiters) > 0 && p.waiters[0].time.Before(orderTime)
}
