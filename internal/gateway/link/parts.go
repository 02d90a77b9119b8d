package link

import (
	"slices"
	"strconv"
	"strings"

	"github.com/storesum/storesum/internal/cell"
)

// The parts of a receipt have one time, and the ids ID, ID/2, ID/3 and so on. A void of ID voids each that is saved.

// getReceiptID returns the id of the first part of an exchange if r may be a later one, and otherwise "".
func (r *Record) getReceiptID() string {
	id := r.getSentID()
	return id[:max(strings.LastIndexByte(id, '/'), 0)]
}

// mayFollowMissingPart reports whether the id of r ends with a part number from 3 on.
func (r *Record) mayFollowMissingPart() bool {
	suffix, isPart := strings.CutPrefix(r.getSentID(), r.getReceiptID()+"/")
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
		return r.getReceiptID() == first.getSentID() && r.Time == first.Time && !r.IsDerived() &&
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
		return err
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
			part, err = l.findCurrentReturn(part)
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
