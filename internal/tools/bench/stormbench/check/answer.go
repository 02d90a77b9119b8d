// Package check records the benchmark's answers compactly, and afterward checks them against an oracle and for
// version monotonicity. It shares no code with the storage and query packages.
package check

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// Figures holds the values of workload.Measures. A null footfall is 0.
type Figures [len(workload.Measures)]int64

// The indexes of Figures.
const (
	salesIndex = iota
	refundIndex
	footfallIndex
)

func (f *Figures) add(other Figures) {
	for index := range f {
		f[index] += other[index]
	}
}

// Row is one result row. Key is the sum of HashLabel over its non-null dimensions.
type Row struct {
	Key     uint64
	Figures Figures
}

// HashLabel returns a label's term of Row.Key.
func HashLabel(dimension, label string) uint64 {
	return xxh3.HashStringSeed(label, xxh3.HashString(dimension))
}

// Fingerprint identifies a set of rows, whatever their order. Rows whose figures are all zero do not count.
type Fingerprint struct {
	RowCount int
	Hash     uint64
}

// Add includes row.
func (f *Fingerprint) Add(row Row) {
	if row.Figures == (Figures{}) {
		return
	}
	var encoded [8 * len(row.Figures)]byte
	for index, value := range row.Figures {
		binary.LittleEndian.PutUint64(encoded[8*index:], uint64(value))
	}
	f.RowCount++
	f.Hash += xxh3.HashSeed(encoded[:], row.Key)
}

// Summary is what the oracle predicts about a result.
type Summary struct {
	Rows               Fingerprint
	Total, Unallocated Figures
}

// Answer is the record of one answered query.
type Answer struct {
	Query          *workload.Query
	Sent, Received time.Time
	Summary
	// Versions has only the fields Directory and Versions. Answers with equal version lists share it.
	Versions *client.Result
	// tables holds the results of a page, or of a query with a limit. Other queries keep only Summary.
	tables []table
	// totals has one element for each query of the request.
	totals []queryTotals
	// gapHash is the sum of hashGap over a page's gaps, other than the days before recording began.
	gapHash uint64
}

// ListTotalSales returns the total sales of each query of a page, or client.Null where it did not select them.
func (a *Answer) ListTotalSales() (totals []int64) {
	for _, t := range a.tables {
		totals = append(totals, t.GetTotal(client.MeasureSalesCents))
	}
	return totals
}

// table is a result whose dimension columns are replaced by each row's Row.Key.
type table struct {
	client.Result
	keys []uint64
}

func newTable(result *client.Result) table {
	t := table{client.Result{Status: result.Status, Measures: result.Measures}, make([]uint64, result.RowCount)}
	for _, dimension := range result.Dimensions {
		labelHashes := hashLabels(dimension.Name, dimension.Labels)
		for rowIndex := range t.keys {
			if code := dimension.Codes[rowIndex]; code != client.NullCode {
				t.keys[rowIndex] += labelHashes[code]
			}
		}
	}
	return t
}

// Recorder turns results into Answers. The zero value is ready, and is safe for concurrent use.
type Recorder struct {
	versionLists sync.Map // xxh3.Uint128 to *client.Result
	codeLists    sync.Map // uint64 to []uint32
}

// Record returns the Answer for result, which it does not retain.
func (r *Recorder) Record(query *workload.Query, result *client.Result, sent, received time.Time) (*Answer, error) {
	answer := &Answer{Query: query, Sent: sent, Received: received, Versions: r.internVersions(result)}
	var columns [len(workload.Measures)][]int64
	for index, name := range workload.Measures {
		column := result.GetMeasure(name)
		if column == nil {
			return nil, fmt.Errorf("the result has no measure %s", name)
		}
		columns[index] = column.Values
		answer.Total[index], answer.Unallocated[index] = replaceNull(column.Total), replaceNull(column.Unallocated)
	}
	answer.totals = []queryTotals{newQueryTotals(&query.Query, result)}
	rows := newTable(result)
	if query.Limit > 0 {
		answer.tables = []table{rows}
	}
	for rowIndex, key := range rows.keys {
		row := Row{Key: key}
		for index, values := range &columns {
			row.Figures[index] = replaceNull(values[rowIndex])
		}
		answer.Rows.Add(row)
	}
	return answer, nil
}

// RecordPage returns the Answer for the results of a page. Without keepsRows, only FindWrongAnswers cannot check it.
func (r *Recorder) RecordPage(
	page *workload.Query, results []*client.Result, sent, received time.Time, keepsRows bool,
) *Answer {
	answer := &Answer{Query: page, Sent: sent, Received: received, Versions: r.internVersions(results[0])}
	answer.totals = listPageTotals(page.Batch, results)
	if !keepsRows {
		return answer
	}
	for _, result := range results {
		answer.tables = append(answer.tables, newTable(result))
	}
	coverage := results[0].Coverage
	for _, gap := range coverage.Gaps {
		if gap.Reason != client.GapBeforeRecording {
			answer.gapHash += hashGap(gap.Store, gap.From)
		}
	}
	coverage.Gaps = nil
	answer.tables[0].Coverage = coverage
	return answer
}

func hashLabels(dimension string, labels []string) []uint64 {
	hashes := make([]uint64, len(labels))
	for index, label := range labels {
		hashes[index] = HashLabel(dimension, label)
	}
	return hashes
}

func replaceNull(value int64) int64 {
	if value == client.Null {
		return 0
	}
	return value
}

// internVersions returns the one copy of result's version list. In a storm nearly every answer has another list, so the
// lists share their store codes.
func (r *Recorder) internVersions(result *client.Result) *client.Result {
	var encoded []byte
	segments := slices.Clone(result.Versions)
	for index, segment := range segments {
		codeBytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(segment.Stores))), 4*len(segment.Stores))
		codesHash := xxh3.Hash(codeBytes)
		if len(segment.Stores) > 0 {
			codes, _ := r.codeLists.LoadOrStore(codesHash, segment.Stores)
			segments[index].Stores = codes.([]uint32)
		}
		for _, word := range [...]uint64{uint64(segment.Shard), xxh3.Hash(segment.Packed), codesHash} {
			encoded = binary.LittleEndian.AppendUint64(encoded, word)
		}
	}
	key := xxh3.Hash128(encoded)
	list, found := r.versionLists.Load(key)
	if !found {
		for index := range segments {
			segments[index].Packed = slices.Clone(segments[index].Packed) // The original may pin the whole response.
		}
		list, _ = r.versionLists.LoadOrStore(key, &client.Result{Directory: result.Directory, Versions: segments})
	}
	return list.(*client.Result)
}
