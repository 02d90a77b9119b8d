package recovery

import (
	"errors"
	"slices"
)

// getProperty returns the name of the property that err violates, or "" for nil.
func getProperty(err error) string {
	if failed, isViolation := errors.AsType[*violation](err); isViolation {
		return failed.property
	} else if err != nil {
		return "unexpected_error"
	}
	return ""
}

// removeChunks removes from items each chunk, of halving sizes, without which isFailing holds.
func removeChunks[T any](items []T, isFailing func([]T) bool) []T {
	for size := (len(items) + 1) / 2; size > 0; size /= 2 {
		for end := len(items); end > 0; end -= size {
			if candidate := slices.Concat(items[:max(end-size, 0)], items[end:]); isFailing(candidate) {
				items = candidate
			}
		}
	}
	return items
}

func (h history) listTransactions() (transactions []*transaction) {
	for _, s := range h.steps {
		transactions = append(transactions, s.transactions...)
	}
	return transactions
}

func (h history) selectSteps(steps []step) history {
	h.steps = steps
	return h
}

func (h history) selectTransactions(selected []*transaction) history {
	h.steps = slices.Clone(h.steps)
	for index, s := range h.steps {
		h.steps[index].transactions = slices.DeleteFunc(slices.Clone(s.transactions),
			func(t *transaction) bool { return !slices.Contains(selected, t) })
	}
	return h
}

// shrinkHistory returns a part of h that violates property, and does not without any one step or transaction.
func shrinkHistory(h history, property string) history {
	isFailing := func(candidate history) bool { return getProperty(newRunner(candidate, nil).runHistory()) == property }
	for previousSize := -1; previousSize != len(h.steps)+len(h.listTransactions()); {
		previousSize = len(h.steps) + len(h.listTransactions())
		h = h.selectSteps(removeChunks(h.steps, func(steps []step) bool { return isFailing(h.selectSteps(steps)) }))
		h = h.selectTransactions(removeChunks(h.listTransactions(), func(selected []*transaction) bool {
			return isFailing(h.selectTransactions(selected))
		}))
	}
	return h
}
