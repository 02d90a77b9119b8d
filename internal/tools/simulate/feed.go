package simulate

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

// Probabilities per sale.
const (
	voidRate           = 0.003
	linkedReturnRate   = 0.02
	unlinkedReturnRate = 0.004
	lateUploadRate     = 0.005
	duplicateRate      = 0.01
)

// Shares of the returns that have a whole basket, or its first 2 or 3 items. The others have one line.
const (
	wholeReturnShare   = 0.02
	partialReturnShare = 0.15
)

const (
	maxUploadDelay   = 6 * time.Hour
	maxVeryLateDelay = 72 * time.Hour
	// A linked return follows its sale by an exponential number of days, up to maxReturnDelayDays. The
	// fraction expiredReturnShare comes after expiredReturnDelayDays instead. Both limits stay clear of the
	// edge of the default 30-day correction window, so the day that a return is booked on is unambiguous.
	meanReturnDelayDays    = 4
	maxReturnDelayDays     = 27
	expiredReturnShare     = 0.03
	expiredReturnDelayDays = 35
)

// Feed is the endless sequence of one store's uploads. It is not safe for concurrent use.
//
// A void has the UploadTime of its sale and directly follows it. A linked return is uploaded after its sale.
type Feed struct {
	chain      *Chain
	storeIndex int
	start      time.Time
	nextDay    cell.Day
	pending    []Transaction // Ascending by UploadTime.
}

// NewFeed returns the uploads that follow from the store's sales at or after start.
func (c *Chain) NewFeed(storeIndex int, start time.Time) *Feed {
	firstDay := cell.GetDay(start.In(c.Stores[storeIndex].Location))
	return &Feed{chain: c, storeIndex: storeIndex, start: start, nextDay: firstDay}
}

// ReadUntil returns the unread transactions whose UploadTime is before end, in upload order.
func (f *Feed) ReadUntil(end time.Time) []Transaction {
	if lastDay := cell.GetDay(end.In(f.chain.Stores[f.storeIndex].Location)); f.nextDay <= lastDay {
		f.pending = slices.Clone(f.pending) // Releases the transactions already read.
		for ; f.nextDay <= lastDay; f.nextDay++ {
			f.scheduleDay(f.nextDay)
		}
		slices.SortStableFunc(f.pending, func(a, b Transaction) int { return a.UploadTime.Compare(b.UploadTime) })
	}
	count := sort.Search(len(f.pending), func(index int) bool { return !f.pending[index].UploadTime.Before(end) })
	due := f.pending[:count:count]
	f.pending = f.pending[count:]
	return due
}

func (f *Feed) scheduleDay(day cell.Day) {
	random := f.chain.newRandom(f.storeIndex, day, streamEvents)
	lineRandom := f.chain.newRandom(f.storeIndex, day, streamReturnedLines)
	for _, sale := range f.chain.GenerateSales(f.storeIndex, day) {
		if sale.Time.Before(f.start) {
			continue
		}
		if random.Float64() < lateUploadRate {
			sale.UploadTime = sale.Time.Add(sampleUploadDelay(random, maxUploadDelay))
		}
		if share := f.chain.veryLateShare; share > 0 && random.Float64() < share {
			sale.UploadTime = sale.Time.Add(sampleUploadDelay(random, maxVeryLateDelay))
		}
		f.queueUpload(random, sale)
		switch variate := random.Float64(); {
		case variate < voidRate:
			void := client.Transaction{ID: "void-" + sale.ID, Type: client.TypeVoid, OriginalID: sale.ID, Time: sale.Time}
			f.queueUpload(random, Transaction{void, sale.UploadTime})
		case variate < voidRate+linkedReturnRate:
			f.scheduleReturn(random, &sale, sale.ID, sampleReturnedLines(lineRandom, sale.Lines))
		case variate < voidRate+linkedReturnRate+unlinkedReturnRate:
			f.scheduleReturn(random, &sale, "", sampleReturnedLines(lineRandom, sale.Lines))
		}
	}
}

// sampleReturnedLines returns the first items of soldLines. A return has no coupon or voided line.
func sampleReturnedLines(random *rand.Rand, soldLines []Line) []Line {
	items := slices.DeleteFunc(slices.Clone(soldLines), func(line Line) bool { return line.Units <= 0 })
	switch variate := random.Float64(); {
	case variate < wholeReturnShare:
		return items
	case variate < wholeReturnShare+partialReturnShare:
		return items[:min(2+random.IntN(2), len(items))]
	}
	return items[:1]
}

func (f *Feed) scheduleReturn(random *rand.Rand, sale *Transaction, originalID string, lines []Line) {
	delayDays := min(cell.Day(meanReturnDelayDays*random.ExpFloat64()), maxReturnDelayDays)
	if random.Float64() < expiredReturnShare {
		delayDays = expiredReturnDelayDays
	}
	instant := sampleInstant(random, &f.chain.Stores[f.storeIndex], cell.GetDay(sale.Time)+delayDays)
	if !instant.After(sale.UploadTime) {
		instant = sale.UploadTime.Add(10 * time.Minute)
	}
	f.queueUpload(random, Transaction{client.Transaction{
		ID: "return-" + sale.ID, Type: client.TypeReturn, OriginalID: originalID,
		Time: instant, Shopper: sale.Shopper, Lines: lines,
	}, instant})
}

// queueUpload queues transaction, and sometimes a later duplicate.
func (f *Feed) queueUpload(random *rand.Rand, transaction Transaction) {
	f.pending = append(f.pending, transaction)
	if random.Float64() < duplicateRate {
		transaction.UploadTime = transaction.UploadTime.Add(sampleUploadDelay(random, maxUploadDelay))
		f.pending = append(f.pending, transaction)
	}
}

func sampleUploadDelay(random *rand.Rand, maxDelay time.Duration) time.Duration {
	return time.Duration(1+random.Int64N(int64(maxDelay/time.Second))) * time.Second
}
