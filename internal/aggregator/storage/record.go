package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/wire"
)

// The first byte of a WAL record. See docs/internals/formats/wal.md.
const (
	stateRecordKind   = 1
	controlRecordKind = 2
)

// maxDecodedRowCount is the size up to which a layer, such as a few late returns, also stays in memory as rows.
const maxDecodedRowCount = 24

// anyProduct is the product filter of every layer that is written. No reader uses that field.
const anyProduct = 1<<32 - 1

var errMalformedRecord = errors.New("malformed WAL record")

// magnitudes holds the sum of the absolute values of each measure over all cells of a store.
type magnitudes = cell.Values

// blockReference is one term of a store-day: the day's rows are the sum of the blocks of its parts.
type blockReference struct {
	// version and digest describe the whole day, up to and including this part.
	version, digest uint64
	// isExpired means that the day's hourly rows, in this part and all others, count as summed by block.SumHours.
	isExpired bool
	block     block.Block
}

// layer is a part that is in the WAL and not yet in a segment: the new rows minus the old rows of one delta.
type layer struct {
	blockReference
	day      cell.Day
	rowCount int
	spanRows []block.Row
}

// stateRecord moves one store to a new state.
type stateRecord struct {
	store      chain.StoreCode
	summary    *wire.Summary
	magnitudes magnitudes
	layers     []layer // Ascending by day.
	payload    []byte
	sequence   int64 // The record is durable once wal.durableBytes reaches this.
}

func (r *stateRecord) findLayer(day cell.Day) *layer {
	compareLayer := func(l layer, day cell.Day) int { return cmp.Compare(l.day, day) }
	if index, found := slices.BinarySearchFunc(r.layers, day, compareLayer); found {
		return &r.layers[index]
	}
	return nil
}

// controlRecord is any other change, stored as JSON. Exactly one field is set.
type controlRecord struct {
	Promise   *promiseRecord   `json:"promise,omitempty"`
	DropDay   *dropDayRecord   `json:"drop_day,omitempty"`
	DropShard *chain.ShardCode `json:"drop_shard,omitempty"`
}

type promiseRecord struct {
	Store    chain.StoreCode `json:"store"`
	Epoch    uint64          `json:"epoch"`
	Claimant uint64          `json:"claimant"`
}

// dropDayRecord removes a damaged day and resets the summaries of the stores that had data in it.
type dropDayRecord struct {
	Shard  chain.ShardCode   `json:"shard"`
	Day    cell.Day          `json:"day"`
	Stores []chain.StoreCode `json:"stores"`
}

// appendLayer appends the encoding of l, with blockData as its block.
func appendLayer(output []byte, l *layer, blockData []byte) []byte {
	var flags uint64
	if l.isExpired {
		flags = 1
	}
	fields := [...]uint64{uint64(l.day), l.version, l.digest, flags, anyProduct, uint64(l.rowCount)}
	for _, field := range fields {
		output = binary.AppendUvarint(output, field)
	}
	return encoding.AppendBytes(output, blockData)
}

// encodeStateRecord returns the payload of a state record. layerData is the output of appendLayer.
func encodeStateRecord(
	store chain.StoreCode, summary *wire.Summary, totals *magnitudes, layerData []byte,
) ([]byte, error) {
	summaryData, err := proto.Marshal(summary)
	if err != nil {
		return nil, err
	}
	header := binary.AppendUvarint(append(make([]byte, 0, 256), stateRecordKind), uint64(store))
	for _, magnitude := range totals {
		header = binary.AppendUvarint(header, uint64(magnitude))
	}
	header = encoding.AppendBytes(header, summaryData)
	return append(append(make([]byte, 0, len(header)+len(layerData)+block.Padding), header...), layerData...), nil
}

// decodeStateRecord parses payload. The blocks of the result refer to it.
func decodeStateRecord(payload []byte, codec *block.Codec) (record *stateRecord, err error) {
	decoder := encoding.NewDecoder(payload[1:])
	record = &stateRecord{store: chain.StoreCode(decoder.ReadUvarint()), summary: &wire.Summary{}, payload: payload}
	for measure := range record.magnitudes {
		record.magnitudes[measure] = int64(decoder.ReadUvarint())
	}
	if err := proto.Unmarshal(decoder.ReadBytes(), record.summary); err != nil {
		return nil, err
	}
	for decoder.HasMore() {
		l := layer{day: cell.Day(decoder.ReadUvarint())}
		l.version = decoder.ReadUvarint()
		l.digest = decoder.ReadUvarint()
		l.isExpired = decoder.ReadUvarint() == 1
		decoder.ReadUvarint() // The product filter.
		l.rowCount = int(min(decoder.ReadUvarint(), math.MaxInt32))
		l.block, err = block.Parse(decoder.ReadBytes())
		if err != nil {
			return nil, err
		}
		l.spanRows, err = l.block.ListSpanRows()
		if err != nil {
			return nil, err
		}
		if l.rowCount <= maxDecodedRowCount {
			rows, err := codec.Decode(make([]block.Row, 0, l.rowCount), &l.block)
			if err != nil {
				return nil, err
			}
			l.block = l.block.WithRows(rows)
		}
		record.layers = append(record.layers, l)
	}
	if !decoder.IsComplete() {
		return nil, errMalformedRecord
	}
	return record, nil
}
