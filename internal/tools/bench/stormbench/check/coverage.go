package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// maxClockLead is how far a store can have released past the median store before its clock counts as wrong.
const maxClockLead = 2 * time.Hour

// storeSet is indexed by store code, and has true for each member.
type storeSet []bool

func (o *Oracle) newStoreSet() storeSet { return make(storeSet, o.model.Stores) }

type storeDate struct {
	store chain.StoreCode
	day   cell.Day
}

// expectedCoverage is the union over a page's queries.
type expectedCoverage struct {
	*Oracle
	now                                             chainTime
	behind, possiblyBehind, withholding, postedLate storeSet
	gaps                                            map[storeDate]bool
}

func (o *Oracle) newExpectedCoverage(now chainTime) *expectedCoverage {
	return &expectedCoverage{
		o, now, o.newStoreSet(), o.newStoreSet(), o.newStoreSet(), o.newStoreSet(), map[storeDate]bool{},
	}
}

// addQuery adds what stores lack for query, and returns the statuses that its result may have.
func (c *expectedCoverage) addQuery(query *client.Query, stores []*timeline) (statuses []string) {
	days := workload.ParseRange(query)
	ranges := []cell.DayRange{days, days.Shift(-cell.Day(query.CompareDays)), days.Shift(-cell.Day(query.AlsoCompareDays))}
	mayBeComplete, mayBePartial := true, len(stores) == 0
	for _, store := range stores {
		lacksNothing := max(days.First, store.profile.TradingDays.First) >= store.firstDay
		for _, compared := range ranges {
			lacksNothing = c.addListings(compared, store) && lacksNothing
		}
		_, rangeEnd := c.model.Catalog.Stores[store.store].Calendar.GetDayBounds(days.Last)
		// A range that has not ended is partial even for a store that trades on none of its days.
		isComplete := func(now time.Time) bool {
			lacksHour := slices.ContainsFunc(ranges, func(days cell.DayRange) bool {
				_, found := c.findFirstMissingHour(days, store, now)
				return found
			})
			return lacksNothing && !lacksHour && !rangeEnd.After(now)
		}
		mayBeComplete, mayBePartial = mayBeComplete && isComplete(c.now.latest), mayBePartial || !isComplete(c.now.observed)
		c.behind[store.store] = c.behind[store.store] || c.isBehind(ranges, store, c.now.latest, c.now.earliest)
		c.possiblyBehind[store.store] = c.possiblyBehind[store.store] ||
			c.isBehind(ranges, store, c.now.observed, c.now.latest)
	}
	if mayBeComplete {
		statuses = append(statuses, client.StatusComplete)
	}
	if mayBePartial {
		statuses = append(statuses, client.StatusPartial)
	}
	return statuses
}

// addListings adds a store's late postings, gaps and open day in days, which are a query's range or one that it is
// compared with. It reports whether they leave the answer complete.
func (c *expectedCoverage) addListings(days cell.DayRange, store *timeline) (isComplete bool) {
	for _, day := range store.profile.PostedLateDays {
		if days.Contains(day) || days.Contains(day+1) {
			c.postedLate[store.store] = true
		}
	}
	isComplete = true
	for _, gap := range store.profile.Gaps {
		if day := cell.Day(gap.First); days.Contains(day) {
			c.gaps[storeDate{store.store, day}], isComplete = true, false
		}
	}
	if days.Contains(store.openDay) && store.getDay(store.openDay).releasedHours > 0 {
		c.withholding[store.store], isComplete = true, false
	}
	return isComplete
}

// findFirstMissingHour returns the start of the first hour of days, within its opened and closed dates, that store is
// not known to have released. If its clock is wrong at the chain time now, none of its releases counts.
func (c *expectedCoverage) findFirstMissingHour(
	days cell.DayRange, store *timeline, now time.Time,
) (start time.Time, found bool) {
	hasWrongClock := store.releasedThrough.Sub(now) > maxClockLead
	if !hasWrongClock {
		days.First = max(days.First, store.openDay)
	}
	for day := days.First; day <= days.Last; day++ {
		if !store.profile.TradingDays.Contains(day) {
			continue
		}
		if day == store.openDay && !hasWrongClock {
			return store.releasedThrough, true
		}
		start, _ = c.model.Catalog.Stores[store.store].Calendar.GetDayBounds(day)
		return start, true
	}
	return start, false
}

// isBehind reports whether store lacks an hour of ranges that has ended by deadline, with its clock judged at now.
func (c *expectedCoverage) isBehind(ranges []cell.DayRange, store *timeline, now, deadline time.Time) bool {
	return slices.ContainsFunc(ranges, func(days cell.DayRange) bool {
		start, found := c.findFirstMissingHour(days, store, now)
		return found && deadline.Sub(start) >= time.Hour
	})
}

func (c *expectedCoverage) compareAnswer(answer *Answer) error {
	actual := &answer.tables[0].Coverage
	for _, list := range []struct {
		name              string
		actual            client.StoreSet
		required, allowed storeSet
	}{
		{"behind", actual.Behind, c.behind, c.possiblyBehind},
		{"withholding", actual.Withholding, c.withholding, c.withholding},
		{"posted_late", actual.PostedLate, c.postedLate, c.postedLate},
	} {
		for store := range chain.StoreCode(c.model.Stores) {
			if isListed := list.actual.Contains(store); isListed && !list.allowed[store] || !isListed && list.required[store] {
				return fmt.Errorf("store %s has %s=%t, expected %t",
					c.model.Catalog.Stores[store].ID, list.name, isListed, !isListed)
			}
		}
	}
	var gapHash uint64
	for gap := range c.gaps {
		gapHash += hashGap(c.model.Catalog.Stores[gap.store].ID, gap.day.String())
	}
	if answer.gapHash != gapHash {
		return fmt.Errorf("the gaps differ from the %d expected ones", len(c.gaps))
	}
	return nil
}

func hashGap(storeID, date string) uint64 { return HashLabel(storeID, date) }
