package budget

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/storesum/storesum/internal/cores"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// costAverageCount is about the number of requests that Budget.meanCost averages.
	costAverageCount = 32
	// leaseDuration is how long one holder can keep others from an interactive permit. Work that was underestimated, such
	// as a read that meets page faults, then shares the cores with the queue instead of blocking it.
	leaseDuration = 5 * time.Millisecond
)

// Reservation is one request's share of a Budget, from its arrival until its reply is written. It is safe for
// concurrent use, also after Release: an attempt that lost to a hedge may still be running.
type Reservation struct {
	budget        *Budget
	admissionTime time.Time
	class         Class
	isReleased    bool
	usedBytes     int
	bulkCost      time.Duration
	// permitTime is how long the request has held interactive permits.
	permitTime time.Duration
}

// Release returns everything that the request has reserved.
func (r *Reservation) Release() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r.isReleased = true
	b.usedBytes.Add(-int64(r.usedBytes))
	b.bulkCost -= r.bulkCost
	b.inFlight.Dec()
	if r.class == Interactive {
		b.interactiveCount--
		// The cap keeps one request that was paused while it held a permit from distorting the mean.
		b.meanCost += (min(r.permitTime, 4*targetBacklog) - b.meanCost) / costAverageCount
	}
}

// AddBytes counts memory that the request has allocated or, if byteCount is negative, dropped.
func (r *Reservation) AddBytes(byteCount int) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if !r.isReleased {
		r.usedBytes += byteCount
		r.budget.usedBytes.Add(int64(byteCount))
	}
}

// CheckMemory returns a refusal if the request must stop because the node is over its limit.
func (r *Reservation) CheckMemory() error { return r.checkMemory(SmallRequestBytes) }

// tooLargeError is the refusal of a request that no idle node has the memory for.
type tooLargeError struct{ error }

func (e tooLargeError) Unwrap() error { return e.error }

// IsRequestTooLarge reports whether err concerns the memory of the whole request, whichever of its parts has met it.
func IsRequestTooLarge(err error) bool {
	_, isTooLarge := errors.AsType[tooLargeError](err)
	return isTooLarge
}

// checkMemory lets the request use the last fifth of the node's memory if it holds at most smallBytes.
func (r *Reservation) checkMemory(smallBytes int) error {
	b := r.budget
	nodeBytes := b.usedBytes.Load()
	if nodeBytes <= b.maxBytes/5*4 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if nodeBytes <= b.maxBytes && r.usedBytes <= smallBytes {
		return nil
	}
	if limit := int(b.maxBytes / 5 * 4); r.usedBytes > max(limit, smallBytes) { // An idle node would refuse it too.
		return tooLargeError{refusal.New(refusal.TooManyRows,
			"the request needs more than this aggregator's limit of %d MiB; ask for fewer rows, columns or queries", limit>>20)}
	}
	return b.shedForMemory(r.class)
}

// ReserveBytes is AddBytes followed by CheckMemory.
func (r *Reservation) ReserveBytes(byteCount int) error {
	r.AddBytes(byteCount)
	return r.CheckMemory()
}

// ReserveAllocation is ReserveBytes for memory that the request allocates only if there is no refusal.
func (r *Reservation) ReserveAllocation(byteCount int) error {
	err := r.ReserveBytes(byteCount)
	if err != nil {
		r.AddBytes(-byteCount)
	}
	return err
}

// ReserveStreamBytes is ReserveBytes for a request that is about to wait for its client. However small it is, it must
// leave the last fifth of the node's memory free, so that slow clients cannot lock out the others.
func (r *Reservation) ReserveStreamBytes(byteCount int) error {
	r.AddBytes(byteCount)
	return r.checkMemory(0)
}

// ReserveBulk admits or refuses Bulk work whose estimated CPU time is cost. The request then leaves the interactive
// backlog.
func (r *Reservation) ReserveBulk(cost time.Duration) error {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.isReleased {
		return context.Canceled
	}
	permitCount := time.Duration(b.GetPermitCount(Bulk))
	// With this cap, the largest request is not refused by an idle node. A request needs room for twice its cost, so the
	// largest ones leave room for small ones, which take turns with them and end long before.
	cost = min(cost, maxBulkBacklog*permitCount/5-r.bulkCost)
	if r.class == Interactive {
		if b.bulkCost+2*cost > maxBulkBacklog*permitCount {
			return b.shedForCPU(Bulk, b.bulkCost/permitCount)
		}
		r.class = Bulk
		b.interactiveCount--
	}
	r.bulkCost += cost
	b.bulkCost += cost
	return nil
}

// Permit is the right to compute on one goroutine. Its holder must not wait for the network or for another permit.
type Permit struct {
	// QueueTime is how long AcquirePermit and Renew waited.
	QueueTime   time.Duration
	reservation *Reservation
	class       Class
	start       time.Time
	// lease and released are set for Interactive. Once lease has fired, its function frees the permit.
	lease    *time.Timer
	released chan struct{}
}

// TryAcquirePermit returns a permit if one is free.
func (r *Reservation) TryAcquirePermit(class Class) (Permit, bool) {
	isAcquired := r.budget.permits[class].tryAcquirePermit()
	if !isAcquired {
		return Permit{}, false
	}
	return r.startPermit(class), true
}

// AcquirePermit waits for a permit. It fails only if ctx ends. Bulk requests take turns. Interactive permits go to
// requests in order of admission, and ahead of those that wait in Renew: the steps around a scan are short, and a
// request that is planned at once waits for its peers and for this node at the same time.
func (r *Reservation) AcquirePermit(ctx context.Context, class Class) (Permit, error) {
	if class == Bulk {
		return r.acquireInOrder(ctx, class, time.Now())
	}
	return r.acquireInOrder(ctx, class, r.admissionTime.Add(-time.Hour))
}

func (r *Reservation) acquireInOrder(ctx context.Context, class Class, orderTime time.Time) (Permit, error) {
	permit, isAcquired := r.TryAcquirePermit(class)
	if isAcquired {
		if class == Interactive && !cores.HasSpareProcessors() {
			// The holders occupy all processors, so the other requests would wait in the runtime's queue, where no backlog is
			// seen and the round of probes waits behind them. This lets them reach the permits' queue first.
			// See journal/decisions/hedge-collapse.md.
			runtime.Gosched()
			permit.start = time.Now()
		}
		return permit, nil
	}
	arrival := time.Now()
	if err := r.budget.permits[class].acquirePermit(ctx, orderTime); err != nil {
		return Permit{}, err
	}
	permit = r.startPermit(class)
	permit.QueueTime = permit.start.Sub(arrival)
	return permit, nil
}

func (r *Reservation) startPermit(class Class) Permit {
	permit := Permit{reservation: r, class: class, start: time.Now()}
	if class == Interactive {
		released := make(chan struct{})
		permit.released, permit.lease = released, time.AfterFunc(leaseDuration, func() { r.budget.endLease(released) })
	}
	return permit
}

// getRenewalOrder returns the request's position in the queue. It yields to the requests that arrived within the time
// for which it has computed, so a short scan overtakes a long one, and none starves.
func (s *Permit) getRenewalOrder() time.Time {
	r := s.reservation
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.admissionTime.Add(r.permitTime + time.Since(s.start))
}

// TryRenew starts a new lease of an interactive permit, unless the old one has ended or another request comes first.
// Work that calls it between its steps needs no overrun permit, which would take a Go processor from the network
// poller.
func (s *Permit) TryRenew() bool {
	if s.reservation.budget.permits[Interactive].hasWaiterBefore(s.getRenewalOrder()) || !s.lease.Stop() {
		return false
	}
	s.lease.Reset(leaseDuration)
	return true
}

// Renew is TryRenew, or else waits for the request's next turn. If ctx ends first, s becomes the zero Permit.
func (s *Permit) Renew(ctx context.Context) (err error) {
	if s.TryRenew() {
		return nil
	}
	orderTime, queueTime := s.getRenewalOrder(), s.QueueTime
	s.Release()
	*s, err = s.reservation.acquireInOrder(ctx, Interactive, orderTime)
	s.QueueTime += queueTime
	return err
}

// RunBlocking frees the permit while it calls wait, which uses no core, and then waits for the request's next turn.
func (s *Permit) RunBlocking(wait func()) {
	orderTime, queueTime := s.getRenewalOrder(), s.QueueTime
	s.Release()
	wait()
	// Every holder yields within a lease or a task, and the caller notices a cancellation at its next check.
	*s, _ = s.reservation.acquireInOrder(context.Background(), s.class, orderTime)
	s.QueueTime += queueTime
}

// endLease moves the holder of an interactive permit to an overrun permit, and frees whichever it has once it is
// released.
func (b *Budget) endLease(released <-chan struct{}) {
	select {
	case <-released:
		b.permits[Interactive].releasePermit()
	case b.overrunPermits <- struct{}{}:
		b.permits[Interactive].releasePermit()
		<-released
		<-b.overrunPermits
	}
}

// Release frees the permit. It does nothing for the zero Permit.
func (s Permit) Release() {
	if s.reservation == nil {
		return
	}
	b := s.reservation.budget
	if s.class == Bulk {
		b.permits[Bulk].releasePermit()
		return
	}
	isWithinLease := s.lease.Stop()
	close(s.released)
	if isWithinLease {
		b.permits[Interactive].releasePermit()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s.reservation.permitTime += time.Since(s.start)
}
