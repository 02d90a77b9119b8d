package privacy

import (
	"time"

	"github.com/storesum/storesum/internal/cell"
)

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

// ListRefundedDays returns the day of the sale of each pending refund whose hour began before paidBefore, with repeats.
func (b *Buffer) ListRefundedDays(paidBefore time.Time) (days []cell.Day) {
	b.removeCancelledSales()
	for _, refund := range b.linkedRefunds {
		if start, _ := b.calendar.GetSlotBounds(refund.paid.day, refund.paid.slot); start.Before(paidBefore) {
			days = append(days, refund.sold.day)
		}
	}
	return days
}
