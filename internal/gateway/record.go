package gateway

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/txlog"
)

// recordKind is the first byte of a log record. See docs/formats/gateway-log.md.
type recordKind byte

const (
	kindProgress recordKind = iota + 1
	kindSale
	kindReturn
	// kindVoid is a void that acts as a return. It carries the lines that it refunds, or none if a derived record does.
	kindVoid
	// kindCancellation is a void that cancelled its sale before any release. It carries the lines of the sale.
	kindCancellation
	// kindReturnVoid is a void of a return. It has the return's shopper, hour and link, and its lines negated.
	kindReturnVoid
	kindRejections

	// The other bits of the first byte are the flags of a transaction.
	kindMask          = 0x07
	targetFlag        = 0x08
	copyFlag          = 0x10
	linksAllLinesFlag = 0x20
	renamedFlag       = 0x40
	undoFlag          = 0x80
)

// record is one saved transaction. Its Sequence is its log position plus 1.
type record struct {
	basket.Transaction
	kind recordKind
	// isUndo marks a derived record that reverses an earlier one.
	isUndo bool
	// isCopy marks a derived record that replaces the return with its id, under another link.
	isCopy bool
	// targetSequence is that of the record that an undo reverses or a copy replaces, or 0.
	targetSequence uint64
	// suffixBytes is the length of the suffix that id got when it was resubmitted as a conflict, or 0.
	suffixBytes int
	// linksAllLines is set in a return since state version 4. Before, a line whose category the sale lacks was booked at
	// the return's own time, where its reversal belongs too.
	linksAllLines bool
	id            string
	originalID    string
	contentHash   uint64
	time          int64 // Unix seconds.
	// saleSequence and saleDay identify the sale that a return or void is linked to. saleSequence is 0 without one.
	// In the undo of a cancellation, saleDay is the day of the void.
	saleSequence uint64
	saleDay      cell.Day
	// replacesLost marks a copy whose target is lost, so that it stands for the return itself. scanLog sets it.
	replacesLost bool
	// nextPosition is set by decode.
	nextPosition txlog.Position
}

// isDerived reports whether the gateway created the record, to adjust a void or a link.
func (r *record) isDerived() bool { return r.id == "" || r.isCopy }

// getSentID returns the id as the till sent it.
func (r *record) getSentID() string { return r.id[:len(r.id)-r.suffixBytes] }

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func (r *record) encode(output []byte) []byte {
	output = append(output, byte(r.kind)|selectFlag(r.isCopy, copyFlag)|selectFlag(r.linksAllLines, linksAllLinesFlag)|
		selectFlag(r.suffixBytes > 0, renamedFlag)|selectFlag(r.isUndo, undoFlag)|
		selectFlag(r.targetSequence != 0, targetFlag))
	output = encoding.AppendBytes(encoding.AppendBytes(output, r.id), r.originalID)
	output = binary.LittleEndian.AppendUint64(output, r.contentHash)
	if r.suffixBytes > 0 {
		output = binary.AppendUvarint(output, uint64(r.suffixBytes))
	}
	if r.targetSequence != 0 {
		output = binary.AppendUvarint(output, r.targetSequence)
	}
	output = binary.LittleEndian.AppendUint64(output, uint64(r.Shopper))
	output = binary.AppendVarint(output, r.time)
	output = binary.AppendVarint(output, r.ReceivedAt.Unix()-r.time)
	for _, value := range [...]uint64{uint64(r.Day), uint64(r.Slot), r.saleSequence, uint64(r.saleDay)} {
		output = binary.AppendUvarint(output, value)
	}
	for _, line := range r.Lines {
		output = binary.AppendUvarint(output, uint64(line.Category))
		output = binary.AppendVarint(binary.AppendVarint(output, line.Units), line.AmountCents)
	}
	return output
}

// decodeIDs returns the ids of a transaction's payload without decoding the rest.
func decodeIDs(payload []byte) (id, originalID []byte) {
	decoder := encoding.NewDecoder(payload[1:])
	return decoder.ReadBytes(), decoder.ReadBytes()
}

// decode reads a transaction's payload into r, and reuses the memory of r.Lines.
func (r *record) decode(position txlog.Position, payload []byte) error {
	decoder := encoding.NewDecoder(payload[1:])
	flags := payload[0]
	r.kind, r.isUndo, r.isCopy = recordKind(flags&kindMask), flags&undoFlag != 0, flags&copyFlag != 0
	r.linksAllLines = flags&linksAllLinesFlag != 0
	r.Sequence = uint64(position) + 1
	r.id, r.originalID = string(decoder.ReadBytes()), string(decoder.ReadBytes())
	r.contentHash, r.suffixBytes, r.targetSequence = decoder.ReadUint64(), 0, 0
	if flags&renamedFlag != 0 {
		r.suffixBytes = int(min(decoder.ReadUvarint(), uint64(len(r.id))))
	}
	if flags&targetFlag != 0 {
		r.targetSequence = decoder.ReadUvarint()
	}
	r.nextPosition = txlog.GetNextPosition(position, payload)
	r.Shopper, r.time = basket.Shopper(decoder.ReadUint64()), decoder.ReadVarint()
	r.ReceivedAt = time.Unix(r.time+decoder.ReadVarint(), 0)
	r.Day, r.Slot = cell.Day(decoder.ReadUvarint()), cell.Slot(decoder.ReadUvarint())
	r.saleSequence, r.saleDay = decoder.ReadUvarint(), cell.Day(decoder.ReadUvarint())
	r.Lines = r.Lines[:0]
	for decoder.HasMore() {
		r.Lines = append(r.Lines, basket.Line{
			Category: cell.Product(decoder.ReadUvarint()), Units: decoder.ReadVarint(), AmountCents: decoder.ReadVarint(),
		})
	}
	if r.kind < kindSale || r.kind > kindReturnVoid || !decoder.IsComplete() {
		return fmt.Errorf("log record %d of kind %d is not readable by this build; run the storesum version that wrote it",
			position, r.kind)
	}
	return nil
}

func (r *record) sumLines() (sum basket.Amount) {
	for _, line := range r.Lines {
		sum = sum.Add(basket.Amount{Cents: line.AmountCents, Units: line.Units})
	}
	return sum
}

// getEffect returns what the record adds to the store's totals.
func (r *record) getEffect() cell.Values {
	sum := r.sumLines()
	switch r.kind {
	case kindSale:
		return cell.Values{cell.SalesCents: sum.Cents, cell.Units: sum.Units, cell.Footfall: 1}
	case kindCancellation:
		return cell.Values{cell.SalesCents: -sum.Cents, cell.Units: -sum.Units, cell.Footfall: -1}
	}
	return sum.ToRefunds()
}

// getMagnitude bounds what the record can add to the absolute value of any measure. A derived record only moves
// amounts that its original and its void account for.
func (r *record) getMagnitude() int64 {
	if r.isDerived() {
		return 0
	}
	magnitude := int64(len(r.Lines))
	for _, line := range r.Lines {
		magnitude += max(line.AmountCents, -line.AmountCents, line.Units, -line.Units)
	}
	return magnitude
}

// isTargetLost reports whether log damage has lost the target of r, or an adoption at adoptedStart has forgotten it.
func (r *record) isTargetLost(log *txlog.Log, adoptedStart txlog.Position) bool {
	target := txlog.Position(r.targetSequence) - 1
	return r.targetSequence != 0 && (target < adoptedStart || log.IsLost(target))
}

// isOrphaned reports whether r lacks a record that it needs, so that it must have no effect. An undo needs its target.
// The undo and the copy that relink a return are adjacent, and need each other while the target counts.
func (r *record) isOrphaned(log *txlog.Log, adoptedStart txlog.Position) bool {
	if r.targetSequence == 0 {
		return false
	}
	isTargetLost := r.isTargetLost(log, adoptedStart)
	if r.isCopy {
		return !isTargetLost && log.IsLost(txlog.Position(r.Sequence)-2)
	}
	return isTargetLost || r.kind == kindReturn && log.IsLost(r.nextPosition)
}

// scanRecords visits the transactions in positions that are not orphaned. The record is valid only during the call.
func (e *engine) scanRecords(positions txlog.Range, visit func(*record) error) error {
	return scanLog(e.log, e.state.Recovery.LogStart, positions, visit)
}

func scanLog(log *txlog.Log, adoptedStart txlog.Position, positions txlog.Range, visit func(*record) error) error {
	var current record
	return log.Scan(positions, func(position txlog.Position, payload []byte) error {
		if kind := recordKind(payload[0]); kind == kindProgress || kind == kindRejections {
			return nil
		}
		if err := current.decode(position, payload); err != nil || current.isOrphaned(log, adoptedStart) {
			return err
		}
		current.replacesLost = current.isCopy && current.isTargetLost(log, adoptedStart)
		return visit(&current)
	})
}
