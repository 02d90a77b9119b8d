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

// behindMargin exceeds the allowance after which a store that lags the median store is behind.
const behindMargin = 2 * time.Hour

// storeSet has true for each member.
type storeSet map[chain.StoreCode]bool

// expectedCoverage is the union over a page's queries.
type expectedCoverage struct {
	behind, possiblyBehind, withholding, postedLate storeSet
	// gaps is keyed by hashGap.
	gaps map[uint64]bool
}

// checkPage compares each result of a page, and its coverage, with the oracle.
func (o *Oracle) checkPage(answer *Answer, maxVersion uint64) error {
	versions, err := o.readVersions(answer.Versions, maxVersion)
	if err != nil {
		return err
	}
	coverage := expectedCoverage{storeSet{}, storeSet{}, storeSet{}, storeSet{}, map[uint64]bool{}}
	for index := range answer.Query.Batch {
		query, actual := &answer.Query.Batch[index], &answer.tables[index]
		stores, err := o.listSelectedStores(query, versions)
		if err != nil {
			return err
		}
		if query.StoresOf != nil {
			stores = slices.DeleteFunc(stores, func(selected storeVersion) bool {
				key := o.hashStore([]string{client.DimensionStore}, selected.store)
				return !slices.Contains(answer.tables[*query.StoresOf].keys, key)
			})
		}
		if err := (&prediction{o, query, stores, map[side]expectation{}}).compareColumns(actual); err != nil {
			return fmt.Errorf("query %d by %v: %w", index, query.GroupBy, err)
		}
		isComplete := true
		for _, selected := range stores {
			days := workload.ParseRange(query)
			isComplete = o.addCoverage(&coverage, days, selected) && isComplete
			for _, offset := range []cell.Day{0, cell.Day(query.CompareDays), cell.Day(query.AlsoCompareDays)} {
				shifted := cell.DayRange{First: days.First - offset, Last: days.Last - offset}
				isComplete = o.addReportedDays(&coverage, shifted, selected) && isComplete
			}
		}
		if len(stores) > 0 && isComplete != (actual.Status == client.StatusComplete) {
			return fmt.Errorf("query %d has the wrong status %s", index, actual.Status)
		}
	}
	return coverage.compareAnswer(answer)
}

// addReportedDays adds what one store reports about days, which are a query's range or one that it is compared with.
// It reports whether that leaves the answer complete.
func (o *Oracle) addReportedDays(c *expectedCoverage, days cell.DayRange, selected storeVersion) (isComplete bool) {
	store, profile := selected.store, &o.model.Profiles[selected.store]
	for _, day := range profile.PostedLateDays {
		if days.Contains(day) || days.Contains(day+1) {
			c.postedLate[store] = true
		}
	}
	isComplete = true
	for _, gap := range profile.Gaps {
		if day := cell.Day(gap.First); days.Contains(day) {
			c.gaps[hashGap(o.model.Catalog.Stores[store].ID, day.String())], isComplete = true, false
		}
	}
	openDay, _ := o.model.GetReleasedThrough(store, selected.version)
	if days.Contains(openDay) && o.model.CountReleasedHours(store, openDay, selected.version) > 0 {
		c.withholding[store], isComplete = true, false
	}
	return isComplete
}

// addCoverage adds what one store has not recorded or released of a query's range, and reports whether that is nothing.
func (o *Oracle) addCoverage(c *expectedCoverage, days cell.DayRange, selected storeVersion) (isComplete bool) {
	store, profile := selected.store, &o.model.Profiles[selected.store]
	isComplete = max(days.First, profile.TradingDays.First) >= o.model.GetFirstDay()
	openDay, releasedThrough := o.model.GetReleasedThrough(store, selected.version)
	for day := max(days.First, openDay); day <= days.Last; day++ {
		if !profile.IsTradingDay(day) {
			continue
		}
		c.possiblyBehind[store], isComplete = true, false
		dayStart, _ := o.model.Catalog.Stores[store].Calendar.GetDayBounds(day)
		if cutoff := o.historyEnd.Add(-behindMargin); releasedThrough.Before(cutoff) && dayStart.Before(cutoff) {
			c.behind[store] = true
		}
	}
	return isComplete
}

func (c *expectedCoverage) compareAnswer(answer *Answer) error {
	actual := &answer.tables[0].Coverage
	for name, sets := range map[string][3]storeSet{
		"behind":      {collectStores(actual.Behind), c.behind, c.possiblyBehind},
		"withholding": {collectStores(actual.Withholding), c.withholding, c.withholding},
		"posted_late": {collectStores(actual.PostedLate), c.postedLate, c.postedLate},
	} {
		if listed, required, allowed := sets[0], sets[1], sets[2]; !isSubset(required, listed) || !isSubset(listed, allowed) {
			return fmt.Errorf("%s is wrong: it has %d stores, expected %d to %d", name, len(listed), len(required), len(allowed))
		}
	}
	var gapHash uint64
	for hash := range c.gaps {
		gapHash += hash
	}
	if answer.gapHash != gapHash {
		return fmt.Errorf("the gaps differ from the %d expected ones", len(c.gaps))
	}
	return nil
}

func collectStores(stores client.StoreSet) storeSet {
	set := storeSet{}
	for store := range stores.IterateCodes() {
		set[store] = true
	}
	return set
}

func isSubset(subset, superset storeSet) bool {
	for store := range subset {
		if !superset[store] {
			return false
		}
	}
	return true
}

func hashGap(storeID, date string) uint64 { return HashLabel(storeID, date) }
