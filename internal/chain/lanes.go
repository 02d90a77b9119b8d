package chain

import (
	"cmp"

	"github.com/storesum/storesum/internal/cell"
)

// Lane is an ordered source of a store's transactions that has an outbox: a till, a POS controller or a relay.
type Lane struct {
	ID string `json:"id"`
	// From and To are the first and last business day on which the lane must report. Nil is no limit.
	From *cell.Day `json:"from,omitempty"`
	To   *cell.Day `json:"to,omitempty"`
}

// IsExpected reports whether day is within the lane's dates.
func (l Lane) IsExpected(day cell.Day) bool {
	return *cmp.Or(l.From, &day) <= day && day <= *cmp.Or(l.To, &day)
}
