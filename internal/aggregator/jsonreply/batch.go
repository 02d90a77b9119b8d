package jsonreply

import (
	"io"
	"iter"
	"slices"
	"strconv"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/textstream"
	"github.com/storesum/storesum/internal/refusal"
)

// BatchOptions holds what a request says about the form of its reply.
type BatchOptions struct {
	// KnownRevision omits the store ids if it is the batch's chain revision.
	KnownRevision uint64
	IsPacked      bool
	// KnownVersions selects the compact members of a packed reply. It may be nil.
	KnownVersions *KnownVersions
}

// WriteBatch writes the response body of POST /v1/batch.
func WriteBatch(writer io.Writer, batch *query.Batch, options BatchOptions) error {
	stream, buffer := textstream.Open(writer)
	packed := packedEncoderPool.Get().(*packedEncoder)
	packed.stream = stream
	defer packed.release()
	buffer = strconv.AppendUint(append(buffer, `{"chain_revision":`...), batch.ChainRevision, 10)
	if options.KnownRevision != batch.ChainRevision {
		buffer = appendStrings(append(buffer, `,"store_ids":`...), stream, batch.Directory.GetStoreIDs())
	}
	if options.IsPacked {
		buffer = packed.appendStores(buffer, batch, options.KnownVersions)
	} else {
		buffer = appendStores(buffer, batch)
	}
	buffer = append(buffer, `,"results":[`...)
	for index, result := range batch.Results {
		if err := batch.Errors[index]; err != nil {
			buffer = appendString(append(buffer, `{"error":{"code":`...), string(refusal.GetCode(err)))
			buffer = append(appendString(append(buffer, `,"message":`...), err.Error()), "}},"...)
			continue
		}
		buffer = append(appendStatus(append(buffer, '{'), result), ',')
		buffer = append(appendCoverageScalars(buffer, &result.Coverage), `,"row_count":`...)
		buffer = appendRange(append(strconv.AppendInt(buffer, int64(result.RowCount), 10), ','), result)
		if result.HasUnboundedRows {
			buffer = append(buffer, `,"has_unbounded_rows":true`...)
		}
		buffer = appendRowIndexes(buffer, stream, `,"unverified_rows":[`, result.UnverifiedRows)
		buffer = appendRowIndexes(buffer, stream, `,"incomplete_rows":[`, result.IncompleteRows)
		if options.IsPacked {
			buffer = packed.appendColumns(buffer, result)
		} else {
			buffer = appendTotals(appendColumns(buffer, stream, result), result)
		}
		buffer = append(buffer, "},"...)
	}
	return stream.Close(append(closeList(buffer, ']'), "}\n"...))
}

// appendRowIndexes appends prefix, which opens a list, and indexes, unless there are none.
func appendRowIndexes(buffer []byte, stream *textstream.Stream, prefix string, indexes []int) []byte {
	if len(indexes) == 0 {
		return buffer
	}
	buffer = append(buffer, prefix...)
	for _, index := range indexes {
		buffer = append(strconv.AppendInt(stream.FlushIfFull(buffer), int64(index), 10), ',')
	}
	return closeList(buffer, ']')
}

func appendStrings(buffer []byte, stream *textstream.Stream, texts []string) []byte {
	buffer = append(buffer, '[')
	for _, text := range texts {
		buffer = append(appendString(stream.FlushIfFull(buffer), text), ',')
	}
	return closeList(buffer, ']')
}

func appendStores(buffer []byte, batch *query.Batch) []byte {
	buffer = appendCodeRanges(append(buffer, `,"stores":`...), batch.Stores.IterateCodes())
	buffer = append(buffer, `,"versions":[`...)
	for _, version := range batch.Versions {
		buffer = append(strconv.AppendUint(buffer, version, 10), ',')
	}
	return appendStoreLists(append(closeList(buffer, ']'), `,"coverage":`...), &batch.StoreLists)
}

func appendColumns(buffer []byte, stream *textstream.Stream, result *model.Result) []byte {
	buffer = append(buffer, `,"dimensions":{`...)
	for index := range result.Dimensions {
		column := &result.Dimensions[index]
		buffer = append(appendKey(buffer, column.Name), '[')
		for rowIndex := range result.RowCount {
			buffer = appendLabel(stream.FlushIfFull(buffer), column, rowIndex)
		}
		buffer = append(closeList(buffer, ']'), ',')
	}
	buffer = append(closeList(buffer, '}'), `,"measures":{`...)
	for _, column := range result.Measures {
		buffer = append(appendKey(buffer, column.Name), '[')
		for _, value := range column.Values {
			buffer = appendMeasure(stream.FlushIfFull(buffer), value)
		}
		buffer = append(closeList(buffer, ']'), ',')
	}
	return closeList(buffer, '}')
}

func appendStoreLists(buffer []byte, lists *coverage.StoreLists) []byte {
	buffer = appendCodeRanges(append(buffer, `{"behind":`...), lists.Behind.IterateCodes())
	buffer = append(buffer, `,"behind_since":[`...)
	for _, since := range lists.BehindSince {
		buffer = append(appendNullableString(buffer, formatReleaseTime(since)), ',')
	}
	buffer = appendCodeRanges(append(closeList(buffer, ']'), `,"withholding":`...), lists.Withholding.IterateCodes())
	buffer = appendCodeRanges(append(buffer, `,"posted_late":`...), lists.PostedLate.IterateCodes())
	buffer = appendCodeRanges(append(buffer, `,"unavailable":`...), lists.Unavailable.IterateCodes())
	buffer = append(buffer, `,"gaps":[`...)
	for _, group := range lists.Gaps {
		buffer = appendCodeRanges(append(buffer, `{"stores":`...), slices.Values(group.Stores))
		buffer = appendGapEnd(buffer, group.From, group.To, group.Reason)
	}
	buffer = append(closeList(buffer, ']'), ',')
	return closeList(appendCaveats(buffer, &lists.Caveats, func(buffer []byte, stores model.StoreSet) []byte {
		return appendCodeRanges(buffer, stores.IterateCodes())
	}), '}')
}

// appendCodeRanges appends ascending codes as a list of inclusive [first,last] ranges.
func appendCodeRanges(buffer []byte, codes iter.Seq[uint32]) []byte {
	var ranges [][2]uint32
	for code := range codes {
		if last := len(ranges) - 1; last >= 0 && ranges[last][1] == code-1 {
			ranges[last][1] = code
		} else {
			ranges = append(ranges, [2]uint32{code, code})
		}
	}
	buffer = append(buffer, '[')
	for _, bounds := range ranges {
		buffer = strconv.AppendUint(append(buffer, '['), uint64(bounds[0]), 10)
		buffer = append(strconv.AppendUint(append(buffer, ','), uint64(bounds[1]), 10), "],"...)
	}
	return closeList(buffer, ']')
}
