package recovery

import (
	"slices"

	. "github.com/storesum/storesum/test/store/storetest"
)

func (h history) listTransactions() (transactions []*Transaction) {
	for _, s := range h.steps {
		transactions = append(transactions, s.transactions...)
	}
	return transactions
}

func (h history) selectSteps(steps []step) history {
	h.steps = steps
	return h
}

func (h history) selectTransactions(selected []*Transaction) history {
	h.steps = slices.Clone(h.steps)
	for index, s := range h.steps {
		h.steps[index].transactions = slices.DeleteFunc(slices.Clone(s.transactions),
			func(t *Transaction) bool { return !slices.Contains(selected, t) })
	}
	return h
}

// shrinkHistory returns a part of h that violates property, and does not without any one step or transaction.
func shrinkHistory(h history, property string) history {
	isFailing := func(candidate history) bool { return GetProperty(newRunner(candidate, nil).runHistory()) == property }
	for previousSize := -1; previousSize != len(h.steps)+len(h.listTransactions()); {
		previousSize = len(h.steps) + len(h.listTransactions())
		h = h.selectSteps(RemoveChunks(h.steps, func(steps []step) bool { return isFailing(h.selectSteps(steps)) }))
		h = h.selectTransactions(RemoveChunks(h.listTransactions(), func(selected []*Transaction) bool {
			return isFailing(h.selectTransactions(selected))
		}))
	}
	return h
}
