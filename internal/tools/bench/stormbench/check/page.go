package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
)

// medianStep divides every release time, since the workload's time zones differ by multiples of it.
const medianStep = 30 * time.Minute

// checkPage compares a page with the oracle. One of the chain times at which it can have been planned must explain
// all of its results. Otherwise the error is that of the latest one.
func (o *Oracle) checkPage(answer *Answer, maxVersion uint64, medians []observedMedian) error {
	versions, err := o.readVersions(answer.Versions, maxVersion)
	if err != nil {
		return err
	}
	now := o.boundChainTime(versions, maxVersion, answer.Sent, medians)
	err = o.comparePage(answer, versions, now, now.latest)
	for planned := now.planned; err != nil && planned.Before(now.latest); planned = planned.Add(medianStep) {
		if o.comparePage(answer, versions, now, planned) == nil {
			return nil
		}
	}
	return err
}

// comparePage compares each result of a page at the chain time planned, and its coverage, with the oracle.
func (o *Oracle) comparePage(answer *Answer, versions []uint64, now chainTime, planned time.Time) error {
	coverage := o.newExpectedCoverage(now)
	for index := range answer.Query.Batch {
		query, actual := &answer.Query.Batch[index], &answer.tables[index]
		stores, err := o.listSelectedStores(query, versions)
		if err != nil {
			return err
		}
		if query.StoresOf != nil {
			stores = slices.DeleteFunc(stores, func(selected *timeline) bool {
				key := o.hashStore([]string{client.DimensionStore}, selected.store)
				return !slices.Contains(answer.tables[*query.StoresOf].keys, key)
			})
		}
		e := o.newEvaluation(query, stores)
		e.now = planned
		if err := e.compareUnderWeekRules(func() error { return e.compareColumns(actual) }); err != nil {
			return fmt.Errorf("query %d by %v: %w", index, query.GroupBy, err)
		}
		if allowed := coverage.addQuery(query, stores); !slices.Contains(allowed, actual.Status) {
			return fmt.Errorf("query %d has the status %s, expected %s", index, actual.Status, allowed)
		}
	}
	return coverage.compareAnswer(answer)
}
