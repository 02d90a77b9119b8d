package link

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/txlog"
)

// Kind is the first byte of a log record. See docs/internals/formats/gateway-log.md.
type Kind byte

// The kinds of log records.
const (
	KindLaneCursor Kind = iota
	KindProgress
	KindSale
	KindReturn
	// KindVoid is a void that acts as a return. It carries the lines that it refunds, or none if a derived record does.
	KindVoid
	// KindCancellation is a void that cancelled its sale before any release. It carries the lines of the sale.
	KindCancellation
	// KindReturnVoid is a void of a return. It has the return's shopper, hour and link, and its lines negated.
	KindReturnVoid
	KindRejections

	// The other bits of the first byte are the flags of a transaction.
	kindMask          = 0x07
	targetFlag        = 0x08
	copyFlag          = 0x10
	linksAllLinesFlag = 0x20
	renamedFlag       = 0x40
	undoFlag          = 0x80
)

const importMark, watcherMark, oldOutboxMark = 0, 1, 2

// IsTransaction reports whether a log record with the first byte k is a Record.
func (k Kind) IsTransaction() bool {
	return k != KindLaneCursor && k != KindProgress && k != KindRejections
}

// Record is one saved transaction. Its Sequence is its log position plus 1.
type Record struct {
	basket.Transaction
	Kind Kind
	// IsUndo marks a derived record that reverses an earlier one.
	IsUndo bool
	// IsCopy marks a derived record that replaces the return with its id, under another link.
	IsCopy bool
	// TargetSequence is that of the record that an undo reverses or a copy replaces, or 0.
	TargetSequence uint64
	// HasDerivedID marks a transaction whose id an import has derived, and IsWatched one whose id a watcher has. Only a
	// derived record has a target, so they are encoded as the targets importMark and watcherMark.
	HasDerivedID, IsWatched bool
	// IsFromOldOutbox marks one that an outbox of 0.5.0 has saved without its origin. It is encoded as oldOutboxMark.
	IsFromOldOutbox bool
	// SuffixBytes is the length of the suffix that id got when it was resubmitted as a conflict, or 0.
	SuffixBytes int
	// LinksAllLines is set in a return since state version 4. Before, a line whose category the sale lacks was booked at
	// the return's own time, where its reversal belongs too.
	LinksAllLines bool
	ID            string
	OriginalID    string
	ContentHash   uint64
	Time          int64 // Unix seconds.
	// SaleSequence and SaleDay identify the sale that a return or void is linked to. SaleSequence is 0 without one.
	// In the undo of a cancellation, SaleDay is the day of the void.
	SaleSequence uint64
	SaleDay      cell.Day
	// ReplacesLost marks a copy whose target is lost, so that it stands for the return itself. A scan sets it.
	ReplacesLost bool
	// nextPosition is set by Decode.
	nextPosition txlog.Position
}

// IsDerived reports whether the gateway created the record, to adjust a void or a link.
func (r *Record) IsDerived() bool { return r.ID == "" || r.IsCopy }

// getSentID returns the id as the till sent it.
func (r *Record) getSentID() string { return r.ID[:len(r.ID)-r.SuffixBytes] }

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// Encode appends the payload of r to output.
func (r *Record) Encode(output []byte) []byte {
	target, hasTarget := r.TargetSequence, r.TargetSequence != 0
	if !r.IsDerived() && r.HasDerivedID {
		target, hasTarget = importMark, true
	} else if !r.IsDerived() && r.IsWatched {
		target, hasTarget = watcherMark, true
	} else if !r.IsDerived() && r.IsFromOldOutbox {
		target, hasTarget = oldOutboxMark, true
	}
	output = append(output, byte(r.Kind)|selectFlag(r.IsCopy, copyFlag)|selectFlag(r.LinksAllLines, linksAllLinesFlag)|
		selectFlag(r.SuffixBytes > 0, renamedFlag)|selectFlag(r.IsUndo, undoFlag)|
		selectFlag(hasTarget, targetFlag))
	output = encoding.AppendBytes(encoding.AppendBytes(output, r.ID), r.OriginalID)
	output = binary.LittleEndian.AppendUint64(output, r.ContentHash)
	if r.SuffixBytes > 0 {
		output = binary.AppendUvarint(output, uint64(r.SuffixBytes))
	}
	if hasTarget {
		output = binary.AppendUvarint(output, target)
	}
	output = binary.LittleEndian.AppendUint64(output, uint64(r.Shopper))
	output = binary.AppendVarint(output, r.Time)
	output = binary.AppendVarint(output, r.ReceivedAt.Unix()-r.Time)
	for _, value := range [...]uint64{uint64(r.Day), uint64(r.Slot), r.SaleSequence, uint64(r.SaleDay)} {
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

// Decode reads a transaction's payload into r, and reuses the memory of r.Lines.
func (r *Record) Decode(position txlog.Position, payload []byte) error {
	decoder := encoding.NewDecoder(payload[1:])
	flags := payload[0]
	r.Kind, r.IsUndo, r.IsCopy = Kind(flags&kindMask), flags&undoFlag != 0, flags&copyFlag != 0
	r.LinksAllLines = flags&linksAllLinesFlag != 0
	r.Sequence = uint64(position) + 1
	r.ID, r.OriginalID = string(decoder.ReadBytes()), string(decoder.ReadBytes())
	r.ContentHash, r.SuffixBytes, r.TargetSequence = decoder.ReadUint64(), 0, 0
	if flags&renamedFlag != 0 {
		r.SuffixBytes = int(min(decoder.ReadUvarint(), uint64(len(r.ID))))
	}
	if flags&targetFlag != 0 {
		r.TargetSequence = decoder.ReadUvarint()
	}
	r.HasDerivedID, r.IsWatched, r.IsFromOldOutbox = false, false, false
	if flags&targetFlag != 0 && !r.IsDerived() {
		r.HasDerivedID, r.IsWatched = r.TargetSequence == importMark, r.TargetSequence == watcherMark
		r.IsFromOldOutbox, r.TargetSequence = r.TargetSequence == oldOutboxMark, 0
	}
	r.nextPosition = txlog.GetNextPosition(position, payload)
	r.Shopper, r.Time = basket.Shopper(decoder.ReadUint64()), decoder.ReadVarint()
	r.ReceivedAt = time.Unix(r.Time+decoder.ReadVarint(), 0)
	r.Day, r.Slot = cell.Day(decoder.ReadUvarint()), cell.Slot(decoder.ReadUvarint())
	r.SaleSequence, r.SaleDay = decoder.ReadUvarint(), cell.Day(decoder.ReadUvarint())
	r.Lines = r.Lines[:0]
	for decoder.HasMore() {
		r.Lines = append(r.Lines, basket.Line{
			Category: cell.Product(decoder.ReadUvarint()), Units: decoder.ReadVarint(), AmountCents: decoder.ReadVarint(),
		})
	}
	if r.Kind < KindSale || r.Kind > KindReturnVoid || !decoder.IsComplete() {
		return fmt.Errorf("log record %d of kind %d is not readable by this build; run the storesum version that wrote it",
			position, r.Kind)
	}
	return nil
}

// SumLines returns the cents and units of all lines.
func (r *Record) SumLines() (sum basket.Amount) {
	for _, line := range r.Lines {
		sum = sum.Add(basket.Amount{Cents: line.AmountCents, Units: line.Units})
	}
	return sum
}

// GetEffect returns what the record adds to the store's totals.
func (r *Record) GetEffect() cell.Values {
	sum := r.SumLines()
	switch r.Kind {
	case KindSale:
		return cell.Values{cell.SalesCents: sum.Cents, cell.Units: sum.Units, cell.Footfall: 1}
	case KindCancellation:
		return cell.Values{cell.SalesCents: -sum.Cents, cell.Units: -sum.Units, cell.Footfall: -1}
	}
	return sum.ToRefunds()
}

// GetMagnitude bounds what the record can add to the absolute value of any measure. A derived record only moves
// amounts that its original and its void account for.
func (r *Record) GetMagnitude() int64 {
	if r.IsDerived() {
		return 0
	}
	magnitude := int64(len(r.Lines))
	for _, line := range r.Lines {
		magnitude += max(line.AmountCents, -line.AmountCents, line.Units, -line.Units)
	}
	return magnitude
}

// IsTargetLost reports whether log damage has lost the target of r, or an adoption at adoptedStart has forgotten it.
func (r *Record) IsTargetLost(log *txlog.Log, adoptedStart txlog.Position) bool {
	target := txlog.Position(r.TargetSequence) - 1
	return r.TargetSequence != 0 && (target < adoptedStart || log.IsLost(target))
}

// IsOrphaned reports whether r lacks a record that it needs, so that it must have no effect. An undo needs its target.
// The undo and the copy that relink a return are adjacent, and need each other while the target counts.
func (r *Record) IsOrphaned(log *txlog.Log, adoptedStart txlog.Position) bool {
	if r.TargetSequence == 0 {
		return false
	}
	isTargetLost := r.IsTargetLost(log, adoptedStart)
	if r.IsCopy {
		return !isTargetLost && log.IsLost(txlog.Position(r.Sequence)-2)
	}
	return isTargetLost || r.Kind == KindReturn && log.IsLost(r.nextPosition)
}
