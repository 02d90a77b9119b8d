// Package export writes query results as CSV, xlsx and Parquet. Each has two layouts: the raw one has the result's own
// ids and integers, and the readable one has names, amounts and dates. The format JSON delegates to package jsonreply.
// See docs/reference/export-layouts.md.
package export

import (
	"fmt"
	"io"
	"strings"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/jsonreply"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// Format is one file format.
type Format struct {
	Name      string // Also the file extension.
	MediaType string
	// Write writes the result of query in the raw layout.
	Write func(writer io.Writer, query *model.Query, result *model.Result) error

	writeReadable func(io.Writer, *sheet) error
}

// The formats.
var (
	JSON = Format{"json", "application/json", jsonreply.WriteResult, nil}
	CSV  = Format{"csv", "text/csv; charset=utf-8", writeRawCSV, writeReadableCSV}
	XLSX = Format{
		"xlsx", "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet", writeRawXLSX, writeReadableXLSX,
	}
	Parquet = Format{"parquet", "application/vnd.apache.parquet", writeRawParquet, writeParquet}
)

// WriteReadable writes the result of query with the names in catalog. f must come from FindReadableFormat.
// today is the chain's business date, which decides whether a row can still get returns.
func (f Format) WriteReadable(
	w io.Writer, query *model.Query, result *model.Result, catalog *chain.Catalog, today cell.Day,
) error {
	return f.writeReadable(w, buildReadableSheet(query, result, catalog, today))
}

// FindReadableFormat is FindFormat for the formats that have a readable layout.
func FindReadableFormat(name string) (Format, error) {
	format, _ := FindFormat(name)
	if format.writeReadable == nil {
		return Format{}, fmt.Errorf("unknown format %.50q; expected csv, xlsx or parquet", name)
	}
	return format, nil
}

// FindFormat returns the format with name, in any letter case.
func FindFormat(name string) (Format, error) {
	for _, format := range []Format{JSON, CSV, XLSX, Parquet} {
		if strings.EqualFold(name, format.Name) {
			return format, nil
		}
	}
	return Format{}, fmt.Errorf("unknown format %.50q; expected json, csv, xlsx or parquet", name)
}
