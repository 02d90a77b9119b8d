package export

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/jsonreply"
	"github.com/xuri/excelize/v2"
)

// metadataColumns name the fields of a metadataEntry in CSV and xlsx.
var metadataColumns = []string{"record", "key", "value"}

// metadataEntry is one fact about a result as a whole.
type metadataEntry struct {
	record, key, value string
	isNumber           bool
}

// visitMetadata calls visit with everything but the rows. The first entry is the status.
func visitMetadata(query *model.Query, result *model.Result, visit func(metadataEntry)) {
	addText := func(record, key, value string) { visit(metadataEntry{record, key, value, false}) }
	addNumber := func(record, key string, value int64) { visit(metadataEntry{record, key, formatMeasure(value), true}) }
	coverage := &result.Coverage
	addText("status", "", result.Status)
	addText("is_exact", "", strconv.FormatBool(result.IsExact))
	addText("query", "", formatQuery(query))
	addNumber("chain_revision", "", int64(result.ChainRevision))
	addText("through", "", jsonreply.FormatTime(coverage.Through))
	addText("has_ended", "", strconv.FormatBool(coverage.HasEnded))
	if coverage.NoDataBefore != "" {
		addText("no_data_before", "", coverage.NoDataBefore)
	}
	addNumber("pending_return_store_count", "", int64(coverage.PendingReturnStoreCount))
	for _, column := range result.Measures {
		addNumber("total", column.Name, column.Total)
	}
	for _, column := range result.Measures {
		if column.Unallocated != model.Null {
			addNumber("unallocated", column.Name, column.Unallocated)
		}
	}
	for id, since := range jsonreply.IterateBehindStores(result) {
		addText("behind", id, since)
	}
	for _, id := range result.ListStoreIDs(coverage.Withholding) {
		addText("withholding", id, "")
	}
	for _, id := range result.ListStoreIDs(coverage.PostedLate) {
		addText("posted_late", id, "")
	}
	for _, gap := range coverage.Gaps {
		addText("gap", gap.Store, gap.From+"/"+gap.To+" "+gap.Reason)
	}
	for _, id := range result.ListStoreIDs(coverage.Unavailable) {
		addText("unavailable", id, "")
	}
	for name, stores := range coverage.IterateCaveatSets() {
		for _, id := range result.ListStoreIDs(*stores) {
			addText(name, id, "")
		}
	}
	for _, days := range coverage.UnverifiedDays {
		addText("unverified_days", days.Store, days.From+"/"+days.To)
	}
	if len(coverage.UnverifiedDays) > 0 {
		addText("unverified_remedy", "", model.UnverifiedRemedy)
	}
	for code, version := range result.IterateVersions() {
		addNumber("version", result.Directory.GetStoreIDs()[code], int64(version))
	}
}

// visitParts continues a value that may not fit in a cell, such as a query with many stores, in further entries.
func (e metadataEntry) visitParts(visit func(metadataEntry)) {
	const maxRuneCount = excelize.TotalCellChars / 2 // The limit counts UTF-16 code units.
	if len(e.value) <= excelize.TotalCellChars {
		visit(e)
		return
	}
	for part := range slices.Chunk([]rune(e.value), maxRuneCount) {
		visit(metadataEntry{record: e.record, key: e.key, value: string(part)})
	}
}

// formatQuery returns the query as JSON, without MinVersions, which the result's own versions supersede.
func formatQuery(query *model.Query) string {
	reduced := *query
	reduced.MinVersions = nil
	text, _ := json.Marshal(reduced) // Query has only encodable fields.
	return string(text)
}

// formatMeasure returns empty text for model.Null.
func formatMeasure(value int64) string {
	if value == model.Null {
		return ""
	}
	return strconv.FormatInt(value, 10)
}
