// Package privacy decides what may leave a store. It folds raw transactions into cells that each cover at least
// k = privacy.min_shoppers distinct shoppers, as docs/internals/folding.md describes. It does no I/O and reads no
// clock. No decision depends on a unit count, or on more of an amount than whether it nets to zero.
package privacy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// Buffer holds one store's unreleased lines. It retains no argument, and every category passed to it must be in its
// catalog. It is not safe for concurrent use, except as DeferArrivals describes.
type Buffer struct {
	catalog  *chain.Catalog
	store    *chain.Store
	calendar calendar.Calendar

	sales []entry // Ascending by sequence.
	// cancelledSales has the sequences of those that removeCancelledSales has yet to remove.
	cancelledSales map[uint64]bool
	// others holds unlinked returns, adjustments and the sums of expired transactions.
	others        []entry
	linkedRefunds []linkedRefund
	// unbookedRefunds has, by day of payment, the refunds that are released by sale date but not yet by return date.
	unbookedRefunds map[cell.Day]basket.Amount
	// foldedRows are the released folded parts of the open days.
	foldedRows []foldedRow
	// weeklyRows are the released daily rests of department of the open weeks.
	weeklyRows []foldedRow
	routes     map[hour][]route
	postings   postings
	// postedCounts holds the number of transactions that have left or entered each day of postings, as far as known.
	postedCounts map[cell.Day]int64
	// earlyClosedDays are the closed days whose late window had not passed at the last run.
	earlyClosedDays []cell.Day
	downtimes       []Downtime
	reserveBuyers   reserveBuyers

	lastSequence   uint64 // Of the newest sale.
	lastReceivedAt int64  // Unix seconds.
	lastRunAt      int64  // Unix seconds; 0 before the first run.
	lacksIDs       bool
	// reservedHours is Status.ReservedHours, and minorAwaitingDays has the days whose sales that await posting are few.
	// Each run computes these and isLastRunSettle anew, so no snapshot has them.
	reservedHours     []int64
	minorAwaitingDays []cell.Day
	isLastRunSettle   bool
	// replayedReserves belongs to SetReplayedReserves.
	replayedReserves []cell.Day
	// isSettled is set from a settle until the next transaction.
	isSettled bool

	deferred *arrivalQueue // Nil outside DeferArrivals.
}

// hour is a store-local hour, or a whole day if slot is cell.NoSlot.
type hour struct {
	day  cell.Day
	slot cell.Slot
}

// entry is the unreleased remainder of a sale, an unlinked return or an adjustment. One with cell.NoSlot has a single
// line, in cell.RestOfStore, and can only enter a day cell.
type entry struct {
	hour
	isReturn bool
	// isPartlyReleased is set once a line or the footfall of the entry has been released.
	isPartlyReleased bool
	// isWithheld is set once a run has seen the entry's hour closed.
	isWithheld bool
	// awaitsPosting is set if the last run left the entry, of a closed day with released sales, for the next close.
	awaitsPosting bool
	// hidesSigns is set if the entry's only line is a total. Its caveats must not depend on the signs of the lines that it
	// sums, or they would show whether one basket had a coupon.
	hidesSigns bool
	// followsEarlyClose is set for a sale that arrived in the late window of a day that had closed early, and so missed
	// its reserve. The idle release does not force it, or a remote close would decide what that release discloses.
	followsEarlyClose bool
	shopperIndex      int32 // Valid during a run only.
	sequence          uint64
	shopper           basket.Shopper
	receivedAt        int64
	footfall          int64
	lines             []line // Ascending by product, without duplicates.
}

// line is the sum of one transaction's lines in one category.
type line struct {
	product    cell.Product
	isReleased bool // Valid during a run only.
	basket.Amount
}

func newEntry(transaction *basket.Transaction) entry {
	return entry{
		hour: hour{transaction.Day, transaction.Slot}, sequence: transaction.Sequence, shopper: transaction.Shopper,
		receivedAt: transaction.ReceivedAt.Unix(), lines: mergeLines(transaction.Lines),
	}
}

func (e *entry) getValues(l *line) cell.Values {
	if e.isReturn {
		return l.ToRefunds()
	}
	return l.ToSales()
}

func (e *entry) sumLines() (sum basket.Amount) {
	for _, l := range e.lines {
		sum = sum.Add(l.Amount)
	}
	return sum
}

// reduceToTotal discards the entry's hour and categories.
func (e *entry) reduceToTotal() {
	var total basket.Amount
	for _, l := range e.lines {
		total, e.hidesSigns = total.Add(l.Amount), true
	}
	e.slot, e.lines = cell.NoSlot, []line{{product: cell.RestOfStore, Amount: total}}
}

// NewBuffer returns an empty Buffer for a store of catalog.
func NewBuffer(catalog *chain.Catalog, store chain.StoreCode) *Buffer {
	b := &Buffer{
		routes: map[hour][]route{}, unbookedRefunds: map[cell.Day]basket.Amount{},
		postings: postings{}, postedCounts: map[cell.Day]int64{}, cancelledSales: map[uint64]bool{},
		reserveBuyers: reserveBuyers{},
	}
	b.SetCatalog(catalog, store)
	return b
}

// SetCatalog installs a later revision of the catalog. It applies to pending lines too.
func (b *Buffer) SetCatalog(catalog *chain.Catalog, store chain.StoreCode) {
	earlier := b.catalog
	b.catalog, b.store, b.calendar = catalog, catalog.GetStore(store), catalog.GetStore(store).Calendar
	if earlier != nil {
		b.DiscardLaxerWeeklyRows(earlier.Privacy)
	}
}

// DiscardLaxerWeeklyRows discards the weekly rows if the current settings are stricter than earlier, for which their
// core rows are certified.
func (b *Buffer) DiscardLaxerWeeklyRows(earlier chain.Privacy) {
	current := b.catalog.Privacy
	if current.MinShoppers > earlier.MinShoppers || earlier.DistinctAnonymous && !current.DistinctAnonymous {
		b.weeklyRows = nil
	}
}

// AddSale records a sale. It panics unless sale.Sequence exceeds that of every earlier sale.
func (b *Buffer) AddSale(sale *basket.Transaction) {
	added := newEntry(sale)
	added.footfall = 1
	if sale.IsTotalOnly || len(added.lines) == 0 { // The footfall needs a line to carry it.
		added.reduceToTotal()
	}
	b.receiveArrival(arrival{kind: saleArrival, entry: added})
}

// AddReturn records a return, whose lines are negative if it reverses another. original is the sale that it names, or
// nil if that sale is unknown, cancelled or outside the correction window. Each line revises the cell that holds
// that sale. If the sale lacks a line's category, which the catalog or the till may have changed, the return revises
// the sale's day cell, so that the day of a refund says nothing about the basket.
func (b *Buffer) AddReturn(refund, original *basket.Transaction) {
	added := arrival{kind: returnArrival, entry: newEntry(refund)}
	added.isReturn = true
	if original != nil {
		soldLines := mergeLines(original.Lines)
		isNotSold := func(l line) bool { return !containsProduct(soldLines, l.product) }
		isTotalOnly := refund.IsTotalOnly || slices.ContainsFunc(added.lines, isNotSold)
		for _, l := range added.lines {
			if isNotSold(l) && len(soldLines) > 0 {
				l.product = soldLines[0].product // Its route leads to the day that booked the sale.
			}
			added.linkedRefunds = append(added.linkedRefunds, linkedRefund{
				line: l, paid: added.hour, sequence: added.sequence, shopper: added.shopper, receivedAt: added.receivedAt,
				sold: hour{original.Day, original.Slot}, saleSequence: original.Sequence, isTotalOnly: isTotalOnly,
			})
		}
		added.lines = nil
	}
	if refund.IsTotalOnly && len(added.lines) > 0 {
		added.reduceToTotal()
	}
	b.receiveArrival(added)
}

// AddVoid records the void of a sale that CancelSale refused. void.Lines leave as one refund in the sale's day cell.
func (b *Buffer) AddVoid(void, original *basket.Transaction) {
	refund := *void
	refund.IsTotalOnly = true
	b.AddReturn(&refund, original)
}

// CancelSale removes original and reports true if nothing of it has been released, its footfall included, no run
// in progress can release it, and no reserve needs it. Pending returns of it become unlinked. The caller passes each
// sale at most once.
func (b *Buffer) CancelSale(original *basket.Transaction) (isCancelled bool) {
	if !b.canCancel(original.Sequence) {
		return false
	}
	b.receiveArrival(arrival{kind: cancellationArrival, entry: entry{sequence: original.Sequence}})
	return true
}

func (b *Buffer) applyArrival(added *arrival) {
	b.isSettled = false
	switch added.kind {
	case saleArrival:
		if added.sequence <= b.lastSequence {
			panic(fmt.Sprintf("privacy: sale.Sequence=%d does not exceed the previous sale's, %d",
				added.sequence, b.lastSequence))
		}
		b.lastSequence, b.lastReceivedAt = added.sequence, added.receivedAt
		added.followsEarlyClose = slices.Contains(b.earlyClosedDays, added.day)
		b.sales = append(b.sales, added.entry)
		b.addReserveCents(&added.entry, added.sumLines().Cents)
	case returnArrival:
		b.lastReceivedAt = added.receivedAt
		b.linkedRefunds = append(b.linkedRefunds, added.linkedRefunds...)
		if len(added.lines) > 0 {
			b.others = append(b.others, added.entry)
		}
	case cancellationArrival:
		index, _ := b.findSale(added.sequence)
		b.addReserveCents(&b.sales[index], -b.sales[index].sumLines().Cents)
		b.cancelledSales[added.sequence] = true
	}
}

// removeCancelledSales precedes each use of the pending lists, so that any number of cancellations cost one pass.
func (b *Buffer) removeCancelledSales() {
	if len(b.cancelledSales) > 0 {
		b.sales = slices.DeleteFunc(b.sales, func(sale entry) bool { return b.cancelledSales[sale.sequence] })
		b.unlinkRefunds()
		b.cancelledSales = map[uint64]bool{}
	}
}

func (b *Buffer) findSale(sequence uint64) (index int, isPending bool) {
	return slices.BinarySearchFunc(b.sales, sequence, func(e entry, sequence uint64) int {
		return cmp.Compare(e.sequence, sequence)
	})
}

// iterateEntries yields every pending entry.
func (b *Buffer) iterateEntries(yield func(*entry) bool) {
	b.removeCancelledSales()
	for _, entries := range [][]entry{b.sales, b.others} {
		for index := range entries {
			if !yield(&entries[index]) {
				return
			}
		}
	}
}

// UnknownShopper stands for every shopper who may also appear under another identity. It counts as one shopper while
// each anonymous basket does, and otherwise as none.
const UnknownShopper = ^basket.Shopper(0)

func (b *Buffer) resolveShopper(shopper basket.Shopper, sequence uint64) basket.Shopper {
	return ResolveShopper(b.catalog.Privacy, shopper, sequence)
}

// ResolveShopper returns the identity that counts toward k, or basket.Anonymous. A collision between a hash and
// a complemented sequence can only lower a count. Rows and sums keep that identity, so it ends with its setting.
func ResolveShopper(settings chain.Privacy, shopper basket.Shopper, sequence uint64) basket.Shopper {
	const maxSequence = 1 << 36
	switch isDistinct := settings.DistinctAnonymous; {
	case isDistinct && shopper == basket.Anonymous && sequence != 0:
		return basket.Shopper(^sequence)
	case !isDistinct && ^shopper <= maxSequence:
		return basket.Anonymous
	}
	return shopper
}

func (b *Buffer) isCategory(product cell.Product) bool {
	return b.catalog.Products[product].IsCategory()
}

// getParent returns the next coarser product: a category's rest of department, or else the rest of store.
func (b *Buffer) getParent(product cell.Product) cell.Product {
	if !b.isCategory(product) {
		return cell.RestOfStore
	}
	return b.catalog.Departments[b.catalog.Products[product].Department].Rest
}

// mergeLines sums lines by category.
func mergeLines(lines []basket.Line) []line {
	merged := make([]line, 0, len(lines))
	for _, l := range lines {
		// Baskets are short, and merged never outgrows the catalog, so an insertion sort is fastest.
		index := len(merged)
		for index > 0 && merged[index-1].product >= l.Category {
			index--
		}
		if index == len(merged) || merged[index].product != l.Category {
			merged = append(merged, line{})
			copy(merged[index+1:], merged[index:])
			merged[index] = line{product: l.Category}
		}
		merged[index].Cents += l.AmountCents
		merged[index].Units += l.Units
	}
	return merged
}

func containsProduct(lines []line, product cell.Product) bool {
	_, found := slices.BinarySearchFunc(lines, product, func(l line, product cell.Product) int {
		return cmp.Compare(l.product, product)
	})
	return found
}
