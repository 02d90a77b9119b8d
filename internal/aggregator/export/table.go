package export

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/jsonreply"
	"github.com/storesum/storesum/internal/aggregator/textstream"
)

// Table is aligned text for a terminal. It abbreviates the store lists, so FindFormat does not offer it as an export.
var Table = Format{Name: "table", MediaType: "text/plain; charset=utf-8", Write: writeTable}

// maxListedStores is the number of stores that a Table names per coverage list.
const maxListedStores = 8

func writeTable(writer io.Writer, query *model.Query, result *model.Result) error {
	widths := make([]int, len(result.Dimensions)+len(result.Measures))
	lastIndex := result.RowCount
	if len(result.Dimensions) == 0 && result.RowCount > 0 {
		lastIndex-- // The only row is the total.
	}
	// The fields are generated twice, to measure and then to print, so that a large result is not held as text.
	var field []byte
	for rowIndex := headerIndex; rowIndex <= lastIndex; rowIndex++ {
		for index := range widths {
			field = appendField(field[:0], result, rowIndex, index)
			widths[index] = max(widths[index], utf8.RuneCount(field))
		}
	}
	spaces := strings.Repeat(" ", slices.Max(widths))
	stream, buffer := textstream.Open(writer)
	for rowIndex := headerIndex; rowIndex <= lastIndex; rowIndex++ {
		buffer = stream.FlushIfFull(buffer)
		for index, width := range widths {
			if index > 0 {
				buffer = append(buffer, "  "...)
			}
			field = appendField(field[:0], result, rowIndex, index)
			if padding := spaces[:width-utf8.RuneCount(field)]; index < len(result.Dimensions) {
				buffer = append(append(buffer, field...), padding...)
			} else {
				buffer = append(append(buffer, padding...), field...)
			}
		}
		buffer = append(buffer, '\n')
	}
	footer := bytes.NewBuffer(buffer)
	writeCoverage(footer, result)
	if comparesReturnsBySaleDate(query, result) {
		fmt.Fprintln(footer, returnsNote, "(--refund-basis return_date)")
	}
	return stream.Close(footer.Bytes())
}

// headerIndex is the row index of a table's header. Result.RowCount is that of its total.
const headerIndex = -1

func appendField(buffer []byte, result *model.Result, rowIndex, columnIndex int) []byte {
	if columnIndex < len(result.Dimensions) {
		return append(buffer, getTableLabel(result, rowIndex, columnIndex)...)
	}
	measure := &result.Measures[columnIndex-len(result.Dimensions)]
	if rowIndex == headerIndex {
		return append(buffer, measure.Name...)
	}
	value := measure.Total
	if rowIndex < result.RowCount {
		value = measure.Values[rowIndex]
	}
	if value == model.Null {
		return append(buffer, '-')
	}
	return strconv.AppendInt(buffer, value, 10)
}

func getTableLabel(result *model.Result, rowIndex, columnIndex int) string {
	switch dimension := &result.Dimensions[columnIndex]; {
	case rowIndex == headerIndex:
		return dimension.Name
	case rowIndex == result.RowCount && columnIndex == 0:
		return "TOTAL"
	case rowIndex == result.RowCount:
		return ""
	case dimension.Codes[rowIndex] != model.NullCode:
		return dimension.Labels[dimension.Codes[rowIndex]]
	case strings.HasPrefix(dimension.Name, model.DimensionAttributePrefix):
		return "(none)"
	default:
		return "(folded)"
	}
}

func writeCoverage(output io.Writer, result *model.Result) {
	coverage := &result.Coverage
	var versions []string
	for code, version := range result.IterateVersions() {
		versions = append(versions, fmt.Sprintf("%s %d", result.Directory.GetStoreIDs()[code], version))
	}
	fmt.Fprintf(output, "\nstatus: %s (%d stores, through %s, chain revision %d)\n",
		result.Status, len(versions), jsonreply.FormatTime(coverage.Through), result.ChainRevision)
	fmt.Fprintf(output, "exact: %t\n", result.IsExact)
	if coverage.NoDataBefore != "" {
		fmt.Fprintf(output, "No data before %s\n", coverage.NoDataBefore)
	}
	if !coverage.HasEnded {
		fmt.Fprintln(output, "The range has not ended")
	}
	var unallocated, behind, gaps []string
	for _, column := range result.Measures {
		if column.Unallocated != model.Null && column.Unallocated != 0 {
			unallocated = append(unallocated, fmt.Sprintf("%s %d", column.Name, column.Unallocated))
		}
	}
	for id, since := range jsonreply.IterateBehindStores(result) {
		if since != "" {
			id += " since " + since
		}
		behind = append(behind, id)
	}
	for _, gap := range coverage.Gaps {
		gaps = append(gaps, fmt.Sprintf("%s %s to %s (%s)", gap.Store, gap.From, gap.To, gap.Reason))
	}
	writeList(output, "unallocated (folded cells that only overlap the filter)", unallocated)
	writeList(output, "behind", behind)
	writeList(output, "withholding", result.ListStoreIDs(coverage.Withholding))
	writeList(output, "posted late", result.ListStoreIDs(coverage.PostedLate))
	writeList(output, "gaps", gaps)
	writeList(output, "unavailable", result.ListStoreIDs(coverage.Unavailable))
	writeCaveats(output, result)
	if count := coverage.PendingReturnStoreCount; count > 0 {
		fmt.Fprintf(output, "stores with pending returns: %d\n", count)
	}
	writeList(output, "versions", versions)
}

func writeCaveats(output io.Writer, result *model.Result) {
	coverage := &result.Coverage
	if storeCount := coverage.Unverified.Count(); storeCount > 0 {
		var entries []string
		for _, days := range coverage.UnverifiedDays {
			entries = append(entries, fmt.Sprintf("%s %s to %s", days.Store, days.From, days.To))
		}
		writeList(output, fmt.Sprintf("unverified (%s)", formatCount(storeCount, "store")), entries)
		fmt.Fprintln(output, " ", model.UnverifiedRemedy)
	}
	writeList(output, "replayed sales without an hour or category", result.ListStoreIDs(coverage.UnallocatedReplay))
	for index, name := range []string{"the comparison", "the second comparison"} {
		leftOut := coverage.LeftOut[index]
		writeList(output, "days left out of "+name, result.ListStoreIDs(leftOut.Uncompared))
		writeList(output, "days not like for like in "+name, result.ListStoreIDs(leftOut.NotLikeForLike))
	}
}

func writeList(output io.Writer, name string, items []string) {
	if omittedCount := len(items) - maxListedStores; omittedCount > 0 {
		items = append(items[:maxListedStores], fmt.Sprintf("and %d more (--format json lists all)", omittedCount))
	}
	if len(items) > 0 {
		fmt.Fprintf(output, "%s: %s\n", name, strings.Join(items, ", "))
	}
}
