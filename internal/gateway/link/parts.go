package link

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/storesum/storesum/internal/cell"
)

// The parts of a receipt have one time, and the ids ID, ID/2, ID/3 and so on. A void of ID voids each that is saved.

// maxLowestPartNumber bounds the search for a part of a receipt whose first part, and so whose time, is unknown.
const maxLowestPartNumber = 32

// GetReceiptID returns the id of the first part of an exchange if r may be a later one, and otherwise "".
func (r *Record) GetReceiptID() string {
	id := r.getSentID()
	return id[:max(strings.LastIndexByte(id, '/'), 0)]
}

// mayFollowMissingPart reports whether the id of r ends with a part number from 3 on.
func (r *Record) mayFollowMissingPart() bool {
	suffix, isPart := strings.CutPrefix(r.getSentID(), r.GetReceiptID()+"/")
	number, _ := strconv.Atoi(suffix)
	return isPart && number >= 3 && strconv.Itoa(number) == suffix
}

// listLaterParts returns the other parts of the receipt that begins with first. It tries consecutive numbers, of which
// there can be any count. The index of parts, which is bounded, has those after a missing number.
func (l *Linker) listLaterParts(first *Record) ([]*Record, error) {
	var parts []*Record
	for {
		part, err := l.findPart(first, len(parts)+2)
		if err != nil {
			return nil, err
		}
		if part == nil {
			break
		}
		parts = append(parts, part)
	}
	indexed, err := l.findRecords(func(r *Record) bool {
		return r.GetReceiptID() == first.getSentID() && r.Time == first.Time && !r.IsDerived() &&
			(r.Kind == KindSale || r.Kind == KindReturn)
	}, getPartKey(HashID(first.getSentID()), first.Time))
	for _, part := range indexed {
		if !slices.ContainsFunc(parts, func(r *Record) bool { return r.getSentID() == part.getSentID() }) {
			parts = append(parts, part)
		}
	}
	return parts, err
}

// findPart returns the part with number of the receipt that begins with first, renamed or not, or nil.
func (l *Linker) findPart(first *Record, number int) (*Record, error) {
	id := first.getSentID() + "/" + strconv.Itoa(number)
	part, err := l.FindOriginal(id)
	if err != nil || part == nil || part.Time == first.Time {
		return part, err
	}
	return l.FindFirstRecord(getRenamedKey(HashID(id)), func(r *Record) bool {
		return r.getSentID() == id && r.Time == first.Time && r.Kind != KindVoid
	})
}

// visitParts visits the transaction with id and, if it has a void, the other parts of its receipt.
func (l *Linker) visitParts(id string, visit func(part *Record, voidTime int64) error) error {
	first, err := l.FindOriginal(id)
	if first == nil {
		return cmp.Or(err, l.visitPartsWithoutFirst(id, visit))
	}
	var laterParts []*Record
	void, err := l.FindVoid(first)
	if err == nil && (void.Time != NoVoid || void.isReassigned) {
		laterParts, err = l.listLaterParts(first)
	}
	for _, part := range slices.Insert(laterParts, 0, first) {
		if err == nil {
			err = visit(part, void.Time)
		}
	}
	return err
}

// visitPartsWithoutFirst visits the saved parts of the receipt with id, if a void waits for its first part. Otherwise
// they would count meanwhile, and a release would turn their cancellation into a refund.
func (l *Linker) visitPartsWithoutFirst(id string, visit func(part *Record, voidTime int64) error) error {
	voidTimes := l.store.ListWaitingVoidTimes(id)
	if len(voidTimes) == 0 {
		return nil
	}
	var lowest *Record
	owner, err := l.FindTransaction(id)
	for number := 2; number <= maxLowestPartNumber && lowest == nil && owner == nil && err == nil; number++ {
		lowest, err = l.FindOriginal(id + "/" + strconv.Itoa(number))
	}
	if lowest == nil {
		return err
	}
	voidTimes = slices.DeleteFunc(voidTimes, func(t int64) bool { return PrecedesOriginal(&Record{Time: t}, lowest) })
	if len(voidTimes) == 0 {
		return nil
	}
	parts, err := l.listLaterParts(&Record{ID: id, Time: lowest.Time})
	for _, part := range parts {
		if err == nil {
			err = visit(part, slices.Min(voidTimes))
		}
	}
	return err
}

// ListRevisedDays returns the days, other than the receipt's own, that a void or return of the receipt with id can
// change: those of the sales that its returns revise, and those of the voids of these sales and of its own. The void of
// a sale refunds what the returns leave.
func (l *Linker) ListRevisedDays(id string, isVoid bool) (days []cell.Day, err error) {
	first, err := l.FindOriginal(id)
	if first == nil {
		return nil, err
	}
	if !isVoid {
		return l.appendVoidDays(nil, id)
	}
	laterParts, err := l.listLaterParts(first)
	for _, part := range append(laterParts, first) {
		if err == nil && part.Kind == KindReturn {
			part, _, err = l.findCurrentReturn(part)
		}
		if err == nil && part.SaleSequence != 0 {
			days, err = l.appendVoidDays(append(days, part.SaleDay), part.OriginalID)
		}
	}
	return days, err
}

func (l *Linker) appendVoidDays(days []cell.Day, saleID string) ([]cell.Day, error) {
	voids, err := l.FindVoidRecords(saleID)
	for _, void := range voids {
		days = append(days, void.Day)
	}
	return days, err
}
