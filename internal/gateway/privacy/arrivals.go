package privacy

import "slices"

type arrivalKind uint8

const (
	saleArrival arrivalKind = iota
	returnArrival
	// cancellationArrival has only the sequence of the cancelled sale.
	cancellationArrival
)

// arrival is the change that one transaction makes to a Buffer.
type arrival struct {
	kind arrivalKind
	entry
	linkedRefunds []linkedRefund
}

// arrivalQueue is all that the receiving goroutine uses while another goroutine has the rest of the Buffer.
type arrivalQueue struct {
	arrivals []arrival
	// cancellableSales lists, ascending, the sequences of the sales that are certain to stay unreleased.
	cancellableSales    []uint64
	initialPendingCount int
	reserve             deferredReserve
}

// DeferArrivals lets transactions arrive during a run or a snapshot. Until ApplyArrivals, one goroutine may call
// AddSale, AddReturn, AddVoid, CancelSale and GetPendingCount, while another calls AppendSnapshot or, if options is not
// nil, Run with those options. The second goroutine sees the Buffer as it is now.
func (b *Buffer) DeferArrivals(options *RunOptions) {
	b.removeCancelledSales()
	queue := &arrivalQueue{initialPendingCount: b.countPending()}
	var planned *run
	if options != nil {
		planned = b.newRun(*options)
	}
	for index := range b.sales {
		sale := &b.sales[index]
		if !sale.isPartlyReleased && (planned == nil || !planned.isHourClosed(sale.hour)) {
			queue.cancellableSales = append(queue.cancellableSales, sale.sequence)
		}
	}
	queue.reserve = b.newDeferredReserve(planned)
	b.deferred = queue
}

// ApplyArrivals ends DeferArrivals, and records the deferred transactions in their order.
func (b *Buffer) ApplyArrivals() {
	for index := range b.deferred.arrivals {
		b.applyArrival(&b.deferred.arrivals[index])
	}
	b.deferred = nil
}

func (b *Buffer) receiveArrival(added arrival) {
	queue := b.deferred
	if queue == nil {
		b.applyArrival(&added)
		return
	}
	queue.arrivals = append(queue.arrivals, added)
	switch added.kind {
	case saleArrival:
		queue.cancellableSales = append(queue.cancellableSales, added.sequence)
	case cancellationArrival:
		queue.reserve.removeSale(added.sequence)
	case returnArrival:
	}
}

func (b *Buffer) canCancel(sequence uint64) bool {
	if b.deferred != nil {
		_, found := slices.BinarySearch(b.deferred.cancellableSales, sequence)
		return found && !b.deferred.reserve.needsSale(sequence)
	}
	index, isPending := b.findSale(sequence)
	return isPending && !b.cancelledSales[sequence] && !b.sales[index].isPartlyReleased &&
		!b.isNeededInReserve(&b.sales[index])
}

// GetPendingCount returns, in constant time, the number of pending transactions and linked return lines.
func (b *Buffer) GetPendingCount() int {
	if b.deferred != nil {
		return b.deferred.initialPendingCount + len(b.deferred.arrivals)
	}
	return b.countPending()
}

func (b *Buffer) countPending() int {
	return len(b.sales) - len(b.cancelledSales) + len(b.others) + len(b.linkedRefunds)
}
