package privacy

import "github.com/storesum/storesum/internal/cell"

// ListPendingDays returns the date of each pending transaction, with repeats and in no order.
func (b *Buffer) ListPendingDays() (days []cell.Day) {
	for e := range b.iterateEntries {
		days = append(days, e.day)
	}
	for _, refund := range b.linkedRefunds {
		days = append(days, refund.paid.day)
	}
	return days
}
