package scan

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
)

// maxResponseBytes bounds the encoded sums of one table.
const maxResponseBytes = 60 << 20

var errMalformedTable = errors.New("malformed table in a sub-query response")

// EncodeTable returns the encoding of t, or a refusal if that exceeds maxResponseBytes. It is never empty. See
// docs/internals/formats/subquery.md.
func EncodeTable(t *Table) ([]byte, error) {
	s := getScratch()
	defer s.release()
	output := binary.AppendUvarint(encoding.AppendVarints(s.bytes[:0], t.totals), uint64(len(t.keys)))
	var previous timeKey
	for _, key := range t.keys {
		for index, value := range key {
			output = binary.AppendVarint(output, value-previous[index])
		}
		previous = key
	}
	records := t.records[t.getFirstRecord():]
	output = binary.AppendUvarint(output, uint64(len(records)))
	for _, key := range records {
		output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(key.bucket)), uint64(key.storeGroup))
	}
	for column := 0; column < t.plan.columnCount && len(output) <= maxResponseBytes; column++ {
		values, _ := t.getColumn(column)
		output = encoding.AppendVarints(output, values)
	}
	s.bytes = output
	switch {
	case len(output) > maxResponseBytes:
		return nil, newTooManyRowsError(
			"one aggregator's part of the result is over the limit of %d MiB", maxResponseBytes>>20)
	case cap(output) > maxPooledBytes:
		return output, nil
	}
	return bytes.Clone(output), nil
}

// DecodeTable validates a peer's table of the plan p, and counts it in memory.
func DecodeTable(encoded []byte, p *Plan, memory *MemoryReservation) (*Table, error) {
	t, decoder := NewTable(p, memory), encoding.NewDecoder(encoded)
	decoder.ReadVarints(t.totals)
	var key timeKey
	for bucket := range uint32(decoder.ReadCount(decoder.Len())) {
		for index := range key {
			key[index] += decoder.ReadVarint()
		}
		if int64(cell.Day(key[0])) != key[0] || !p.Ranges[0].Contains(cell.Day(key[0])) || t.findBucket(key) != bucket {
			return nil, errMalformedTable
		}
		if err := memory.CheckLimits(); err != nil {
			return nil, err
		}
	}
	recordCount := t.getFirstRecord() + decoder.ReadCount(decoder.Len()/max(1, p.recordSize)) // A value takes a byte.
	t.reserveRecords(recordCount)
	for record := t.getFirstRecord(); record < recordCount; record++ {
		bucket, group := decoder.ReadUvarint(), decoder.ReadUvarint()
		if bucket >= uint64(len(t.keys)) || group >= uint64(len(p.Selection.GroupStores)) ||
			t.findRecord(recordKey{uint32(bucket), uint32(group)}) != record {
			return nil, errMalformedTable
		}
	}
	for column := range p.columnCount {
		values, _ := t.getColumn(column)
		decoder.ReadVarints(values)
	}
	if !decoder.IsComplete() {
		return nil, errMalformedTable
	}
	return t, memory.CheckLimits()
}
