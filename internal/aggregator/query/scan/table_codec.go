package scan

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// maxResponseBytes bounds the encoded sums of one table.
const maxResponseBytes = 60 << 20

var errMalformedTable = errors.New("malformed table in a sub-query response")

// EncodeTable returns the message of t, or a refusal if its records exceed maxResponseBytes.
func EncodeTable(t *Table) (*querypb.Table, error) {
	message := &querypb.Table{Totals: t.totals}
	const usualBytesPerValue = 3
	accumulatorCount := t.countAccumulators() - t.prunedCount*t.plan.recordSize
	buffer := make([]byte, 0, min(usualBytesPerValue*accumulatorCount, maxResponseBytes))
	for _, bucket := range t.sortBuckets() {
		encoded, start := &querypb.TimeBucket{Key: slices.Clone(bucket.key[:])}, len(buffer) // The message outlives t.
		for group, address := range bucket.records {
			if address == 0 {
				continue
			}
			encoded.StoreGroups = append(encoded.StoreGroups, uint32(group))
			for _, value := range t.resolveAddress(address) {
				buffer = binary.AppendVarint(buffer, value)
			}
		}
		if len(buffer) > maxResponseBytes {
			return nil, newTooManyRowsError(
				"one aggregator's part of the result is over the limit of %d MiB", maxResponseBytes>>20,
			)
		}
		encoded.Records = buffer[start:]
		message.Buckets = append(message.Buckets, encoded)
	}
	return message, nil
}

// DecodeTable validates a peer's table of the plan p, and counts it in memory.
func DecodeTable(message *querypb.Table, p *Plan, memory *MemoryReservation) (*Table, error) {
	t := NewTable(p, memory)
	if len(message.GetTotals()) != len(t.totals) {
		return nil, errMalformedTable
	}
	copy(t.totals, message.Totals)
	for _, encoded := range message.Buckets {
		if len(encoded.Key) != len(timeKey{}) {
			return nil, errMalformedTable
		}
		bucket, decoder := t.getBucket(timeKey(encoded.Key)), encoding.NewDecoder(encoded.Records)
		for _, group := range encoded.StoreGroups {
			if int(group) >= len(bucket.records) {
				return nil, errMalformedTable
			}
			record := t.getRecord(bucket, group)
			for index := range record {
				record[index] = decoder.ReadVarint()
			}
		}
		if !decoder.IsComplete() {
			return nil, errMalformedTable
		}
		if err := memory.CheckLimits(); err != nil {
			return nil, err
		}
	}
	return t, nil
}
