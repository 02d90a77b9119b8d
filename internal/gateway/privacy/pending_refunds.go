package privacy

import "github.com/storesum/storesum/internal/gateway/basket"

// ListLinkedRefunds returns the unreleased lines of linked returns and voids, by the sequence of the return or void.
func (b *Buffer) ListLinkedRefunds() map[uint64][]basket.Line {
	lines := map[uint64][]basket.Line{}
	for _, refund := range b.linkedRefunds {
		lines[refund.sequence] = append(lines[refund.sequence],
			basket.Line{Category: refund.product, Units: refund.Units, AmountCents: refund.Cents})
	}
	return lines
}
