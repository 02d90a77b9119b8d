package privacy_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

var historyCount = flag.Int("histories", 200, "number of seeded histories in each property test")

func pickValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func generateProfile(random *rand.Rand) profile {
	minShoppers := pickValue(random, 3, 3, 4, 10)
	if random.IntN(8) == 0 { // A busy store, whose refunds reach k in several batches a day.
		return profile{minShoppers: 3, shopperCount: 60, transactionCount: 120, returnRate: 0.5, meanGap: 2 * time.Minute}
	}
	return profile{
		minShoppers:      minShoppers,
		shopperCount:     minShoppers * pickValue(random, 1, 2, 2, 20),
		transactionCount: 2 + random.IntN(25*minShoppers/2+40),
		anonymousRate:    pickValue(random, 0, 0.15, 0.7),
		lateRate:         pickValue(random, 0, 0.05, 0.4),
		returnRate:       pickValue(random, 0, 0.15, 0.5),
		voidRate:         pickValue(random, 0, 0, 0.08),
		settleRate:       pickValue(random, 0, 0.02, 0.2),
		idleRate:         pickValue(random, 0, 0.03, 0.1),
		reversalRate:     pickValue(random, 0, 0, 0.3),
		meanGap:          pickValue(random, 10*time.Minute, 40*time.Minute, 4*time.Hour) / time.Duration(minShoppers),
	}
}

// TestPropertiesHoldOnRandomHistories checks every released version against the raw baskets.
func TestPropertiesHoldOnRandomHistories(t *testing.T) {
	t.Parallel()
	caseCounts := map[string]int{}
	for seed := range uint64(*historyCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		checkHistory(t, seed, generateHistory(t, random, generateProfile(random)), caseCounts)
	}
	t.Log(caseCounts)
	for _, name := range []string{
		"disclosed remainder", "retracted line", "line posted to a later day", "line posted to an earlier day",
		"line awaiting posting", "breakdown line", "hourly unlinked return",
		"refund in an hourly cell", "refund in a breakdown", "refund in a day cell", "batch of an open day",
		"store under k", "exact hourly footfall", "exact closed day", "complete category", "shared rest of store",
		"weekly line",
	} {
		if caseCounts[name] == 0 {
			t.Errorf("no history had the case %q", name)
		}
	}
}

// checker verifies the versions of one trace in order.
type checker struct {
	*trace
	t           *testing.T
	label       string
	minShoppers int
	caseCounts  map[string]int
	// recorded holds the transactions before the current version, without cancelled sales.
	recorded    []*event
	lastArrival time.Time
	// event is the run that made the current version.
	event           *event
	isForced        bool
	isSettled       bool
	earlyClosedDays []cell.Day
	// followsEarlyClose marks the sales that arrived in the late window of a closed day.
	followsEarlyClose map[*event]bool
	// isDisturbed marks the days that need not be exact: those with a void, or a sale after a close or a forced run.
	isDisturbed map[cell.Day]bool
	// wasFinal marks the days with sales that a run has seen closed, or has forced.
	wasFinal          map[cell.Day]bool
	previous, current lineKeys
	// isDisclosed marks the lines of the remainders that were rightly released under k.
	isDisclosed map[*rawLine]bool
	// exclusiveSales holds the last cell.ExclusiveSales of each folded column.
	exclusiveSales map[cell.Key]int64
}

// lineKeys maps each released line to its cell in each view.
type lineKeys struct{ sales, refunds, paid, in, out, weeklyIn, weeklyOut map[*rawLine]cell.Key }

func checkHistory(t *testing.T, seed uint64, h *history, caseCounts map[string]int) *checker {
	c := &checker{
		trace: traceHistory(t, h), t: t, minShoppers: h.catalog.Privacy.MinShoppers, caseCounts: caseCounts,
		isDisclosed: map[*rawLine]bool{}, isDisturbed: map[cell.Day]bool{}, wasFinal: map[cell.Day]bool{},
		exclusiveSales: map[cell.Key]int64{}, followsEarlyClose: map[*event]bool{},
	}
	nextEvent := 0
	for _, v := range c.versions {
		c.label = fmt.Sprintf("seed %d, event %d", seed, v.eventIndex)
		for ; nextEvent < v.eventIndex; nextEvent++ {
			c.recordEvent(h.events[nextEvent])
		}
		run := h.events[v.eventIndex]
		c.event = run
		calendar := h.catalog.Stores[0].Calendar
		hourStart, _ := calendar.GetSlotBounds(calendar.GetSlot(run.now.Add(-privacy.GracePeriod)))
		c.isForced = run.kind == settleEvent || hourStart.Add(privacy.GracePeriod).Sub(c.lastArrival) >= privacy.IdleTimeout
		c.isSettled = c.isSettled || run.kind == settleEvent
		if c.isSettled {
			c.earlyClosedDays = append(c.earlyClosedDays, c.getDay(run.now.Add(-5*time.Minute))-1)
		}
		if run.kind != runEvent {
			c.earlyClosedDays = append(c.earlyClosedDays, c.getDay(run.now)-1)
		}
		c.previous, c.current = c.current, c.locateLines(v)
		c.checkThreshold(v)
		c.checkSaleIncrements(v)
		c.checkWeeklyViews(v)
		if h.hasRestores {
			continue
		}
		c.checkPartition(v)
		c.checkFootfall(v)
		c.checkRefundIncrements(v)
		c.checkDailyViews(v)
		c.checkExclusiveSales(v)
		c.checkWithholding(v)
		c.checkClosedDays()
	}
	return c
}

func (c *checker) require(condition bool, format string, arguments ...any) {
	if !condition {
		c.t.Helper()
		c.t.Fatalf(c.label+": "+format, arguments...)
	}
}

func (c *checker) countCase(name string, isPresent bool) {
	if isPresent {
		c.caseCounts[name]++
	}
}

func (c *checker) recordEvent(e *event) {
	if e.kind >= restoreEvent {
		c.lastArrival = e.now
		c.countCase("restore", true)
	}
	if e.kind == rollbackEvent {
		c.current = c.previous
	}
	if e.kind >= runEvent {
		return
	}
	c.lastArrival, c.isSettled = e.now, false
	if e.kind == voidEvent && c.isCancelled[e.original] {
		c.recorded = slices.DeleteFunc(c.recorded, func(other *event) bool { return other == e.original })
		c.isDisturbed[e.original.transaction.Day] = true
		return
	}
	c.recorded = append(c.recorded, e)
	if day := e.transaction.Day; e.kind == saleEvent && c.event != nil && c.isClosed(day) && !c.hasLateWindowEnded(day) {
		c.followsEarlyClose[e] = true
	}
	if day := e.transaction.Day; e.kind == saleEvent && c.wasFinal[day] {
		c.isDisturbed[day] = true
	}
}

func (c *checker) isClosed(day cell.Day) bool {
	return c.hasLateWindowEnded(day) || slices.Contains(c.earlyClosedDays, day)
}

func (c *checker) hasLateWindowEnded(day cell.Day) bool {
	return day < c.getDay(c.event.now.Add(-6*time.Hour-5*time.Minute))
}

// findSaleLine returns the sale line that a refund line revises, or nil if the refund is unlinked.
func (c *checker) findSaleLine(refund *rawLine) *rawLine {
	original := getPayer(refund).original
	if original == nil || !slices.Contains(c.recorded, original) {
		return nil
	}
	index := slices.IndexFunc(original.lines, func(l *rawLine) bool { return l.category == refund.category })
	if index >= 0 {
		return original.lines[index]
	}
	return slices.MinFunc(original.lines, func(a, b *rawLine) int { return int(a.category) - int(b.category) })
}

func (c *checker) listUnlinked(refunds []*rawLine) []*rawLine {
	return slices.DeleteFunc(slices.Clone(refunds), func(l *rawLine) bool { return c.findSaleLine(l) != nil })
}

func (c *checker) locateLines(v *version) lineKeys {
	p := lineKeys{}
	for _, keys := range []*map[*rawLine]cell.Key{
		&p.sales, &p.refunds, &p.paid, &p.in, &p.out, &p.weeklyIn, &p.weeklyOut,
	} {
		*keys = map[*rawLine]cell.Key{}
	}
	for key, traced := range v.cells {
		addLines := func(keys map[*rawLine]cell.Key, lines []*rawLine) {
			for _, l := range lines {
				_, isDuplicate := keys[l]
				c.require(keys != nil && !isDuplicate, "line %d is in the wrong view or repeated in %+v", l.index, key)
				keys[l] = key
			}
		}
		addLines([]map[*rawLine]cell.Key{p.sales, p.in, p.out, nil, p.weeklyIn, p.weeklyOut}[key.View], traced.sales)
		addLines([]map[*rawLine]cell.Key{p.refunds, p.in, p.out, p.paid, nil, nil}[key.View], traced.refunds)
	}
	return p
}
