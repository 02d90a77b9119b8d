package privacy

import "github.com/storesum/storesum/internal/cell"

// ListPendingDays returns the date of each pending transaction that arrived before receivedBefore, in Unix seconds,
// with repeats and in no order.
func (b *Buffer) ListPendingDays(receivedBefore int64) (days []cell.Day) {
	for e := range b.iterateEntries {
		if e.receivedAt < receivedBefore {
			days = append(days, e.day)
		}
	}
	for _, refund := range b.linkedRefunds {
		if refund.receivedAt < receivedBefore {
			days = append(days, refund.paid.day)
		}
	}
	return days
}
