package jsonreply

import (
	"encoding/json"
	"io"
	"iter"
	"strconv"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/textstream"
)

// WriteResult writes the response body of POST /v1/query. It quotes each label once, and allocates nothing per row.
func WriteResult(writer io.Writer, query *model.Query, result *model.Result) error {
	stream, buffer := textstream.Open(writer)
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
	for rowIndex := 0; rowIndex < result.RowCount && !stream.HasFailed(); rowIndex++ {
		buffer = stream.FlushIfFull(buffer)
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
	return stream.Close(append(AppendSummary(append(buffer, "],"...), query, result), "}\n"...))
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
	buffer = appendString(append(buffer, `"through":`...), FormatTime(coverage.Through))
	buffer = strconv.AppendBool(append(buffer, `,"has_ended":`...), coverage.HasEnded)
	buffer = appendNullableString(append(buffer, `,"no_data_before":`...), coverage.NoDataBefore)
	buffer = append(buffer, `,"pending_return_store_count":`...)
	return strconv.AppendInt(buffer, int64(coverage.PendingReturnStoreCount), 10)
}

// AppendSummary appends the members that follow "rows" in the body that WriteResult writes.
func AppendSummary(buffer []byte, query *model.Query, result *model.Result) []byte {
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
	appendSet := func(buffer []byte, stores model.StoreSet) []byte { return appendStoreIDs(buffer, storeIDs, stores) }
	return closeList(appendCaveats(append(buffer, ','), &coverage.Caveats, appendSet), '}')
}

// appendCaveats appends each member of caveats that is not empty, followed by a comma.
func appendCaveats(buffer []byte, caveats *model.Caveats, appendSet func([]byte, model.StoreSet) []byte) []byte {
	for name, stores := range caveats.IterateCaveatSets() {
		if stores.Count() > 0 {
			buffer = append(appendSet(appendKey(buffer, name), *stores), ',')
		}
	}
	return appendUnverifiedDays(buffer, caveats)
}

func appendUnverifiedDays(buffer []byte, caveats *model.Caveats) []byte {
	if len(caveats.UnverifiedDays) == 0 {
		return buffer
	}
	days, _ := json.Marshal(caveats.UnverifiedDays) // Strings always encode.
	buffer = append(append(appendKey(buffer, "unverified_days"), days...), `,"unverified_remedy":`...)
	return append(appendString(buffer, model.UnverifiedRemedy), ',')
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

// closeList ends an object or array whose elements are each followed by a comma. It reads the last byte of
// buffer, so an element must follow each call of FlushIfFull.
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

// FormatTime returns instant in RFC 3339 and UTC, as every reply and export has it.
func FormatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

// IterateBehindStores yields the id of each store that is behind, with the RFC 3339 time up to which it has
// released. The time is empty if the store has never released or the query did not set CoverageDetails.
func IterateBehindStores(result *model.Result) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for index, id := range result.ListStoreIDs(result.Coverage.Behind) {
			since := ""
			if times := result.Coverage.BehindSince; index < len(times) {
				since = formatReleaseTime(times[index])
			}
			if !yield(id, since) {
				return
			}
		}
	}
}

// formatReleaseTime returns empty text for the Unix time 0, which means never.
func formatReleaseTime(released int64) string {
	if released == 0 {
		return ""
	}
	return FormatTime(time.Unix(released, 0))
}

// isNumeric reports whether a dimension's labels are integers.
func isNumeric(column *model.DimensionColumn) bool { return column.Name == model.DimensionHourOfDay }
