package export

import (
	"encoding/json"
	"io"
	"strconv"
	"time"

	"github.com/storesum/storesum/client/model"
)

// writeJSON writes the response body of POST /v1/query. It quotes each label once, and allocates nothing per row.
func writeJSON(writer io.Writer, query *model.Query, result *model.Result) error {
	stream, buffer := openStream(writer)
	// members holds `"name":"label",` by dimension and code, built on first use.
	members := make([][][]byte, len(result.Dimensions))
	for index, column := range result.Dimensions {
		members[index] = make([][]byte, len(column.Labels)+1)
	}
	measureKeys := make([][]byte, len(result.Measures))
	for index, column := range result.Measures {
		measureKeys[index] = appendKey(nil, column.Name)
	}

	buffer = append(appendStatus(append(buffer, '{'), result), `,"rows":[`...)
	for rowIndex := 0; rowIndex < result.RowCount && stream.err == nil; rowIndex++ {
		buffer = stream.flushIfFull(buffer)
		if rowIndex > 0 {
			buffer = append(buffer, ',')
		}
		buffer = append(buffer, '{')
		for index := range result.Dimensions {
			column := &result.Dimensions[index]
			member := &members[index][column.Codes[rowIndex]+1] // NullCode wraps to index 0.
			if *member == nil {
				*member = appendLabel(appendKey(make([]byte, 0, 48), column.Name), column, rowIndex)
			}
			buffer = append(buffer, *member...)
		}
		for index := range result.Measures {
			buffer = appendMeasure(append(buffer, measureKeys[index]...), result.Measures[index].Values[rowIndex])
		}
		buffer = closeList(buffer, '}')
	}
	return stream.close(append(appendSummary(append(buffer, "],"...), query, result), "}\n"...))
}

// appendLabel appends a row's value of a dimension, and a comma.
func appendLabel(buffer []byte, column *model.DimensionColumn, rowIndex int) []byte {
	label, hasLabel := column.GetLabel(rowIndex)
	switch {
	case !hasLabel:
		buffer = append(buffer, "null"...)
	case isNumeric(column):
		buffer = append(buffer, label...)
	default:
		buffer = appendString(buffer, label)
	}
	return append(buffer, ',')
}

func appendStatus(buffer []byte, result *model.Result) []byte {
	return appendString(append(buffer, `"status":`...), result.Status)
}

func appendRange(buffer []byte, result *model.Result) []byte {
	buffer = strconv.AppendBool(append(buffer, `"is_exact":`...), result.IsExact)
	buffer = appendString(append(buffer, `,"from":`...), result.From)
	return appendString(append(buffer, `,"to":`...), result.To)
}

func appendTotals(buffer []byte, result *model.Result) []byte {
	buffer = append(buffer, `,"total":{`...)
	for _, column := range result.Measures {
		buffer = appendMeasure(appendKey(buffer, column.Name), column.Total)
	}
	buffer = append(closeList(buffer, '}'), `,"unallocated":{`...)
	for _, column := range result.Measures {
		if column.Unallocated != model.Null {
			buffer = appendMeasure(appendKey(buffer, column.Name), column.Unallocated)
		}
	}
	return closeList(buffer, '}')
}

func appendCoverageScalars(buffer []byte, coverage *model.Coverage) []byte {
	buffer = appendString(append(buffer, `"through":`...), formatTime(coverage.Through))
	buffer = strconv.AppendBool(append(buffer, `,"has_ended":`...), coverage.HasEnded)
	buffer = appendNullableString(append(buffer, `,"no_data_before":`...), coverage.NoDataBefore)
	buffer = append(buffer, `,"pending_return_store_count":`...)
	return strconv.AppendInt(buffer, int64(coverage.PendingReturnStoreCount), 10)
}

// appendSummary appends the members that follow "rows".
func appendSummary(buffer []byte, query *model.Query, result *model.Result) []byte {
	buffer = append(appendTotals(appendRange(buffer, result), result), `,"versions":{`...)
	storeIDs := result.Directory.GetStoreIDs()
	for code, version := range result.IterateVersions() {
		buffer = append(strconv.AppendUint(appendKey(buffer, storeIDs[code]), version, 10), ',')
	}
	buffer = strconv.AppendUint(append(closeList(buffer, '}'), `,"chain_revision":`...), result.ChainRevision, 10)

	coverage := &result.Coverage
	buffer = appendCoverageScalars(append(buffer, `,"coverage":{`...), coverage)
	buffer = appendStoreIDs(append(buffer, `,"behind":`...), storeIDs, coverage.Behind)
	if query.CoverageDetails {
		buffer = append(buffer, `,"behind_since":{`...)
		for id, since := range IterateBehindStores(result) {
			buffer = append(appendNullableString(appendKey(buffer, id), since), ',')
		}
		buffer = closeList(buffer, '}')
	}
	buffer = appendStoreIDs(append(buffer, `,"withholding":`...), storeIDs, coverage.Withholding)
	buffer = appendStoreIDs(append(buffer, `,"posted_late":`...), storeIDs, coverage.PostedLate)
	buffer = append(buffer, `,"gaps":[`...)
	for _, gap := range coverage.Gaps {
		buffer = appendString(append(buffer, `{"store":`...), gap.Store)
		buffer = appendGapEnd(buffer, gap.From, gap.To, gap.Reason)
	}
	buffer = appendStoreIDs(append(closeList(buffer, ']'), `,"unavailable":`...), storeIDs, coverage.Unavailable)
	return append(buffer, '}')
}

// appendGapEnd appends the last members of a gap's object, closes it and appends a comma.
func appendGapEnd(buffer []byte, from, to, reason string) []byte {
	buffer = appendString(append(buffer, `,"from":`...), from)
	buffer = appendString(append(buffer, `,"to":`...), to)
	return append(appendString(append(buffer, `,"reason":`...), reason), "},"...)
}

// appendNullableString appends null for empty text.
func appendNullableString(buffer []byte, text string) []byte {
	if text == "" {
		return append(buffer, "null"...)
	}
	return appendString(buffer, text)
}

func appendStoreIDs(buffer []byte, storeIDs []string, stores model.StoreSet) []byte {
	buffer = append(buffer, '[')
	for code := range stores.IterateCodes() {
		buffer = append(appendString(buffer, storeIDs[code]), ',')
	}
	return closeList(buffer, ']')
}

// closeList ends an object or array whose elements are each followed by a comma.
func closeList(buffer []byte, delimiter byte) []byte {
	if buffer[len(buffer)-1] == ',' {
		buffer = buffer[:len(buffer)-1]
	}
	return append(buffer, delimiter)
}

func appendMeasure(buffer []byte, value int64) []byte {
	if value == model.Null {
		return append(buffer, "null,"...)
	}
	return append(strconv.AppendInt(buffer, value, 10), ',')
}

func appendKey(buffer []byte, key string) []byte { return append(appendString(buffer, key), ':') }

// appendString copies plain ASCII, and leaves any other text to encoding/json.
func appendString(buffer []byte, text string) []byte {
	for index := range len(text) {
		if char := text[index]; char < ' ' || char > '~' || char == '"' || char == '\\' || char == '<' {
			quoted, _ := json.Marshal(text) // A string always encodes.
			return append(buffer, quoted...)
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }
