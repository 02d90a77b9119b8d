package scan

import (
	"errors"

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
	buckets := t.sortBuckets()
	// The message outlives t. Its buckets share these arrays.
	encodedBuckets, keys := make([]querypb.TimeBucket, len(buckets)), make([]timeKey, len(buckets))
	groups := make([]uint32, 0, accumulatorCount/max(1, t.plan.recordSize))
	message.Buckets = make([]*querypb.TimeBucket, len(buckets))
	for index, bucket := range buckets {
		firstGroup, start := len(groups), len(buffer)
		for group, address := range bucket.records {
			if address != 0 {
				groups, buffer = append(groups, uint32(group)), encoding.AppendVarints(buffer, t.resolveAddress(address))
			}
		}
		if len(buffer) > maxResponseBytes {
			return nil, newTooManyRowsError(
				"one aggregator's part of the result is over the limit of %d MiB", maxResponseBytes>>20,
			)
		}
		encoded := &encodedBuckets[index]
		keys[index], message.Buckets[index] = bucket.key, encoded
		encoded.Key, encoded.StoreGroups, encoded.Records = keys[index][:], groups[firstGroup:], buffer[start:]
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
			decoder.ReadVarints(t.getRecord(bucket, group))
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
