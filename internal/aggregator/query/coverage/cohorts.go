package coverage

import (
	"github.com/storesum/storesum/internal/aggregator/query/storeset"
	"github.com/storesum/storesum/internal/chain"
)

// cohort holds the stores of the whole chain that have one key. Most stores agree, so coverage decides whole cohorts.
type cohort[Key comparable] struct {
	key    Key
	stores storeset.Sparse
}

// cohortChanges collects the stores that join and leave a list of cohorts. The zero value has none.
type cohortChanges[Key comparable] map[Key][]storeset.Change

// setMember makes a store join or leave the cohort of key. If it does both, it stays.
func (c *cohortChanges[Key]) setMember(key Key, code chain.StoreCode, isMember bool) {
	if *c == nil {
		*c = cohortChanges[Key]{}
	}
	(*c)[key] = append((*c)[key], storeset.NewChange(code, isMember))
}

// applyTo returns cohorts after the changes, without the empty ones. It does not modify cohorts, and empties c.
func (c cohortChanges[Key]) applyTo(cohorts []cohort[Key]) []cohort[Key] {
	if len(c) == 0 {
		return cohorts
	}
	result := make([]cohort[Key], 0, len(cohorts)+len(c))
	appendCohort := func(next cohort[Key]) {
		if changes, found := c[next.key]; found {
			next.stores = next.stores.ApplyChanges(changes)
			delete(c, next.key)
		}
		if len(next.stores) > 0 {
			result = append(result, next)
		}
	}
	for _, old := range cohorts {
		appendCohort(old)
	}
	for key := range c {
		appendCohort(cohort[Key]{key: key})
	}
	return result
}
