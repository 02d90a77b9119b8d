package check

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// FindWrongAnswers returns one error for each answer that differs from the oracle at the versions that it reports, or
// that reports a version above maxVersion, the newest that any store has released.
func (o *Oracle) FindWrongAnswers(answers []*Answer, maxVersion uint64) []error {
	type question struct {
		query    *workload.Query
		versions *client.Result
	}
	groups := map[question][]*Answer{}
	for _, answer := range answers {
		key := question{answer.Query, answer.Versions}
		groups[key] = append(groups[key], answer)
	}
	medians := o.listObservedMedians(answers, maxVersion)
	var mutex sync.Mutex
	var failures []error
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for key, group := range groups {
		workers.Go(func() error {
			checkAnswer := func(answer *Answer) error { return o.checkPage(answer, maxVersion, medians) }
			if key.query.Kind != workload.Page {
				checkAnswer = o.newQueryCheck(&key.query.Query, key.versions, maxVersion)
			}
			for _, answer := range group {
				if failure := checkAnswer(answer); failure != nil {
					mutex.Lock()
					failures = append(failures, describeFailure(answer, failure))
					mutex.Unlock()
				}
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	return failures
}

func describeFailure(answer *Answer, failure error) error {
	return fmt.Errorf("%s: %w", answer.Query.Describe(), failure)
}

// readVersions returns each store's version of the model in result, or 0 for a store that it does not list.
func (o *Oracle) readVersions(result *client.Result, maxVersion uint64) ([]uint64, error) {
	versions := make([]uint64, o.model.Stores)
	return versions, o.fillVersions(versions, result, maxVersion)
}

// fillVersions is readVersions into versions, which must be zero.
func (o *Oracle) fillVersions(versions []uint64, result *client.Result, maxVersion uint64) error {
	minVersion := o.model.GetVersion()
	for store, wireVersion := range result.IterateVersions() {
		version := o.model.GetModelVersion(store, wireVersion)
		if versions[store] != 0 || version < minVersion || version > maxVersion {
			return fmt.Errorf("store code %d is listed twice, or has not released its version %d", store, wireVersion)
		}
		versions[store] = version
	}
	return nil
}

// listSelectedStores returns the stores that the query's filter selects, each of which must have a version.
func (o *Oracle) listSelectedStores(query *client.Query, versions []uint64) (stores []*timeline, err error) {
	for _, store := range o.selectStores(&query.Filter) {
		if versions[store] == 0 {
			return nil, o.describeMissingVersion(store)
		}
		stores = append(stores, o.getTimeline(storeVersion{store, versions[store]}))
	}
	return stores, nil
}

func (o *Oracle) describeMissingVersion(store chain.StoreCode) error {
	return fmt.Errorf("store %s has no version", o.model.Catalog.Stores[store].ID)
}

// selectStores returns the codes of the stores that filter selects. The caller must not modify them.
func (o *Oracle) selectStores(filter *client.Filter) []chain.StoreCode {
	key := fmt.Sprintf("%q %q %q %q", filter.Store, filter.StoreGroup, filter.Region, filter.Attribute)
	stores, found := o.selections.Load(key)
	if !found {
		stores, _ = o.selections.LoadOrStore(key, o.evaluateFilter(filter))
	}
	return stores.([]chain.StoreCode)
}

func (o *Oracle) evaluateFilter(filter *client.Filter) (stores []chain.StoreCode) {
	catalog := o.model.Catalog
	listedStores, groupMembers := o.newStoreSet(), o.newStoreSet()
	for _, id := range filter.Store {
		listedStores[o.index.Stores[id]] = true
	}
	for _, group := range catalog.StoreGroups {
		if slices.Contains(filter.StoreGroup, group.ID) {
			for _, code := range group.Stores {
				groupMembers[code] = true
			}
		}
	}
	for index := range catalog.Stores {
		store := &catalog.Stores[index]
		isSelected := (filter.Store == nil || listedStores[store.Code]) &&
			(filter.StoreGroup == nil || groupMembers[store.Code]) &&
			(filter.Region == nil || slices.Contains(filter.Region, catalog.Regions[store.Region].ID))
		for name, values := range filter.Attribute {
			isSelected = isSelected && slices.Contains(values, store.Attributes[name])
		}
		if isSelected {
			stores = append(stores, store.Code)
		}
	}
	return stores
}

// newQueryCheck returns a function that checks an answer to query whose version list is that of result.
func (o *Oracle) newQueryCheck(query *client.Query, result *client.Result, maxVersion uint64) func(*Answer) error {
	var stores []*timeline
	versions, err := o.readVersions(result, maxVersion)
	if err == nil {
		stores, err = o.listSelectedStores(query, versions)
	}
	if err != nil {
		return func(*Answer) error { return err }
	}
	listedCount := len(slices.DeleteFunc(versions, func(version uint64) bool { return version == 0 }))
	e := o.newEvaluation(query, stores)
	return func(answer *Answer) error {
		return e.compareUnderWeekRules(func() error {
			expected := e.getSide(comparisonOperand{}).computeSummary()
			if query.Limit > 0 {
				if err := e.compareColumns(&answer.tables[0]); err != nil {
					return err
				}
				expected.Rows = answer.Rows
			}
			if answer.Summary != expected || listedCount != len(stores) {
				return fmt.Errorf("got %+v of %d stores, expected %+v of %d", answer.Summary, listedCount, expected, len(stores))
			}
			return nil
		})
	}
}

func sortByTime(answers []*Answer, getTime func(*Answer) time.Time) []*Answer {
	return slices.SortedFunc(slices.Values(answers), func(a, b *Answer) int { return getTime(a).Compare(getTime(b)) })
}

func getReceivedTime(answer *Answer) time.Time { return answer.Received }

// FindVersionRegressions returns one error for each answer that reports an older version of a store than an answer
// that was received before its query was sent.
func FindVersionRegressions(answers []*Answer, storeCount int) (failures []error) {
	received := sortByTime(answers, getReceivedTime)
	floors := make([]uint64, storeCount)
	isMerged := map[*client.Result]bool{}
	isAtFloors := map[*client.Result]bool{} // Cleared whenever a floor rises.
	for _, answer := range sortByTime(answers, func(answer *Answer) time.Time { return answer.Sent }) {
		for ; len(received) > 0 && received[0].Received.Before(answer.Sent); received = received[1:] {
			if versions := received[0].Versions; !isMerged[versions] {
				isMerged[versions] = true
				if raiseFloors(floors, versions) {
					clear(isAtFloors)
				}
			}
		}
		if isAtFloors[answer.Versions] {
			continue
		}
		if err := checkFloors(floors, answer.Versions); err != nil {
			failures = append(failures, describeFailure(answer, err))
		} else {
			isAtFloors[answer.Versions] = true
		}
	}
	return failures
}

func raiseFloors(floors []uint64, versions *client.Result) (hasRisen bool) {
	for store, version := range versions.IterateVersions() {
		if version > floors[store] {
			floors[store], hasRisen = version, true
		}
	}
	return hasRisen
}

func checkFloors(floors []uint64, versions *client.Result) error {
	for store, version := range versions.IterateVersions() {
		if version < floors[store] {
			return fmt.Errorf("store code %d went back from version %d to %d", store, floors[store], version)
		}
	}
	return nil
}

// FindVisibleTimes returns, for each store, when the first answer with at least its element of minVersions was
// received, or the zero Time.
func FindVisibleTimes(answers []*Answer, minVersions []uint64) []time.Time {
	visibleTimes := make([]time.Time, len(minVersions))
	isSeen := map[*client.Result]bool{}
	for _, answer := range sortByTime(answers, getReceivedTime) {
		if isSeen[answer.Versions] {
			continue
		}
		isSeen[answer.Versions] = true
		for store, version := range answer.Versions.IterateVersions() {
			if version >= minVersions[store] && visibleTimes[store].IsZero() {
				visibleTimes[store] = answer.Received
			}
		}
	}
	return visibleTimes
}
