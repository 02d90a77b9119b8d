package sums

import (
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/cell"
)

// period holds the sums of PeriodDays days. It is immutable once a snapshot holds it.
type period struct {
	first cell.Day
	// classes are those of the base.
	classes     []Bitmap
	base        *lazyBase
	days        [PeriodDays]overlayDay
	changedDays daySet // Those with an overlay.
	// overlayBytes is the heap behind days, at most.
	overlayBytes int
	// hasUnknownProducts is baseHeader.HasUnknownProducts for the overlay.
	hasUnknownProducts bool
}

// selectDays returns those of days that are in the period. There must be one.
func (p *period) selectDays(days cell.DayRange) daySet {
	first, last := max(days.First-p.first, 0), min(days.Last-p.first, PeriodDays-1)
	return daySet(1<<(last+1) - 1<<first)
}

// lazyBase is a base that may not be built yet. Overlays are differences, so they accumulate meanwhile.
type lazyBase struct {
	once sync.Once
	// build is cleared by its call, which releases the snapshot of storage that it reads.
	build             func() (*base, error)
	isStarted, isDone atomic.Bool
	built             *base
	err               error
}

func newBuiltBase(b *base) *lazyBase {
	l := &lazyBase{build: func() (*base, error) { return b, nil }}
	_, _ = l.get()
	return l
}

// get returns the base, after building it or waiting for the goroutine that does.
func (l *lazyBase) get() (*base, error) {
	l.once.Do(func() {
		l.isStarted.Store(true)
		l.err = ErrRebuilding // It stays if build panics.
		defer l.isDone.Store(true)
		l.built, l.err = l.build()
		l.build = nil
	})
	return l.built, l.err
}

// getIfBuilt returns nil unless get has succeeded.
func (l *lazyBase) getIfBuilt() *base {
	if !l.isDone.Load() {
		return nil
	}
	return l.built
}
