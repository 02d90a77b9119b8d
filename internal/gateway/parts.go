package gateway

// The parts of a receipt have one time, and the ids ID, ID/2, ID/3 and so on. A void of ID voids each that is saved.

import (
	"slices"
	"strconv"
	"strings"
)

// getReceiptID returns the id of the first part of an exchange if r may be a later one, and otherwise "".
func (r *record) getReceiptID() string {
	id := r.getSentID()
	return id[:max(strings.LastIndexByte(id, '/'), 0)]
}

// mayFollowMissingPart reports whether the id of r ends with a part number from 3 on.
func (r *record) mayFollowMissingPart() bool {
	suffix, isPart := strings.CutPrefix(r.getSentID(), r.getReceiptID()+"/")
	number, _ := strconv.Atoi(suffix)
	return isPart && number >= 3 && strconv.Itoa(number) == suffix
}

// listLaterParts returns the other parts of the receipt that begins with first. It tries consecutive numbers, of which
// there can be any count. The index of parts, which is bounded, has those after a missing number.
func (e *engine) listLaterParts(first *record) ([]*record, error) {
	var parts []*record
	for {
		part, err := e.findPart(first, len(parts)+2)
		if err != nil {
			return nil, err
		}
		if part == nil {
			break
		}
		parts = append(parts, part)
	}
	indexed, err := e.findRecords(func(r *record) bool {
		return r.getReceiptID() == first.getSentID() && r.time == first.time && !r.isDerived() &&
			(r.kind == kindSale || r.kind == kindReturn)
	}, getPartKey(hashID(first.getSentID()), first.time))
	for _, part := range indexed {
		if !slices.ContainsFunc(parts, func(r *record) bool { return r.getSentID() == part.getSentID() }) {
			parts = append(parts, part)
		}
	}
	return parts, err
}

// findPart returns the part with number of the receipt that begins with first, renamed or not, or nil.
func (e *engine) findPart(first *record, number int) (*record, error) {
	id := first.getSentID() + "/" + strconv.Itoa(number)
	part, err := e.findOriginal(id)
	if err != nil || part == nil || part.time == first.time {
		return part, err
	}
	return e.findFirstRecord(getRenamedKey(hashID(id)), func(r *record) bool {
		return r.getSentID() == id && r.time == first.time && r.kind != kindVoid
	})
}

// visitParts visits the transaction with id and, if it has a void, the other parts of its receipt.
func (e *engine) visitParts(id string, visit func(part *record, voidTime int64) error) error {
	first, err := e.findOriginal(id)
	if first == nil {
		return err
	}
	var laterParts []*record
	void, err := e.findVoid(first)
	if err == nil && (void.time != noVoid || void.isReassigned) {
		laterParts, err = e.listLaterParts(first)
	}
	for _, part := range slices.Insert(laterParts, 0, first) {
		if err == nil {
			err = visit(part, void.time)
		}
	}
	return err
}
