package check

import (
	"fmt"
	"slices"

	"github.com/storesum/storesum/client"
)

// checkPage compares each result of a page, and its coverage, with the oracle.
func (o *Oracle) checkPage(answer *Answer, maxVersion uint64, medians []observedMedian) error {
	versions, err := o.readVersions(answer.Versions, maxVersion)
	if err != nil {
		return err
	}
	coverage := o.newExpectedCoverage(o.boundChainTime(versions, maxVersion, answer.Sent, medians))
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
		if err := o.newEvaluation(query, stores).compareColumns(actual); err != nil {
			return fmt.Errorf("query %d by %v: %w", index, query.GroupBy, err)
		}
		if allowed := coverage.addQuery(query, stores); !slices.Contains(allowed, actual.Status) {
			return fmt.Errorf("query %d has the status %s, expected %s", index, actual.Status, allowed)
		}
	}
	return coverage.compareAnswer(answer)
}
