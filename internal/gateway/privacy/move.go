package privacy

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// MoveRefund moves refunded, which has no shopper, hour or category, from the day cell of paidDay to that of saleDay.
// Both changes are refunds of paidDay, so they leave when that day is final, and its refunds paid stay as they are.
func (b *Buffer) MoveRefund(paidDay, saleDay cell.Day, refunded basket.Amount) {
	reversal := basket.Amount{}.Subtract(refunded)
	b.AddAdjustment(cell.DayRange{First: paidDay, Last: paidDay}, reversal.ToRefunds(), NegativeParts{})
	b.linkedRefunds = append(b.linkedRefunds, linkedRefund{
		line: line{Amount: refunded}, paid: hour{paidDay, cell.NoSlot}, sold: hour{saleDay, cell.NoSlot},
		receivedAt: max(b.lastReceivedAt, b.lastRunAt), isTotalOnly: true,
	})
}
