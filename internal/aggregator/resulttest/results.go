// Package resulttest builds query results for tests and benchmarks.
package resulttest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/storesum/storesum/client/model"
)

// BuildExample returns a small partial result that uses every field but Caveats, and the query that it answers.
func BuildExample() (*model.Query, *model.Result) {
	query := &model.Query{
		From: "2027-01-01", To: "2027-01-07", GroupBy: []string{"category", "day", "hour_of_day"},
		CoverageDetails: true,
	}
	return query, &model.Result{
		Status: model.StatusPartial, From: query.From, To: query.To, ChainRevision: 3, RowCount: 3,
		Dimensions: []model.DimensionColumn{
			{Name: "category", Labels: []string{"milk", `=1+1,"é"<b>`}, Codes: []uint32{0, 1, model.NullCode}},
			{Name: "day", Labels: []string{"2027-01-07"}, Codes: []uint32{0, 0, 0}},
			{Name: "hour_of_day", Labels: []string{"9", "14"}, Codes: []uint32{1, 0, model.NullCode}},
		},
		Measures: []model.MeasureColumn{
			{Name: "sales_cents", Values: []int64{698, -128, 5_000_000_000}, Total: 5_000_000_570, Unallocated: 40},
			{Name: "footfall", Values: []int64{1, 2, model.Null}, Total: model.Null, Unallocated: model.Null},
		},
		Directory: model.NewDirectory([]string{"S0", "S1", "@S2", "S3"}, []uint32{0, 1, 0, 1}),
		Versions: []model.VersionSegment{
			{Shard: 0, Packed: binary.AppendUvarint(binary.AppendUvarint(nil, 412), 0)},
			{Shard: 1, Stores: []uint32{3}, Packed: binary.AppendUvarint(nil, 2_000_000_007)},
		},
		Coverage: model.Coverage{
			Through: time.Date(2027, 1, 7, 20, 0, 0, 0, time.UTC),
			Behind:  model.StoreSet{0b0101}, BehindSince: []int64{1799312400, 0},
			Withholding: model.StoreSet{0b1000}, Unavailable: model.StoreSet{0b0010},
			Gaps: []model.Gap{
				{Store: "S3", From: "2027-01-02", To: "2027-01-03", Reason: "gateway_replaced"},
			},
			PendingReturnStoreCount: 2,
			PostedLate:              model.StoreSet{0b0001}, HasEnded: true, NoDataBefore: "2027-01-02",
		},
	}
}

// BuildCaveats returns caveats of the stores of BuildExample.
func BuildCaveats() model.Caveats {
	return model.Caveats{
		Unverified: model.StoreSet{0b1001}, UnallocatedReplay: model.StoreSet{0b1000},
		LeftOut: [2]model.LeftOutStores{
			{Uncompared: model.StoreSet{0b1000}}, {Uncompared: model.StoreSet{0b0101}, NotLikeForLike: model.StoreSet{0b0001}},
		},
		UnverifiedDays: []model.StoreDays{
			{Store: "S0", From: "2027-01-02", To: "2027-01-02"}, {Store: "S3", From: "2027-01-04", To: "2027-01-07"},
		},
	}
}

// BuildLarge returns a store-by-category result with the versions of storeCount stores in shards of 300.
// Every store is withholding, as on a current day.
func BuildLarge(storeCount, rowCount int) *model.Result {
	const shardSize, categoryCount = 300, 500
	random := rand.New(rand.NewPCG(1, 1))
	result := &model.Result{
		Status: model.StatusPartial, RowCount: rowCount, Coverage: model.Coverage{Through: time.Unix(0, 0).UTC()},
	}
	ids, shards := make([]string, storeCount), make([]uint32, storeCount)
	for code := range ids {
		ids[code], shards[code] = fmt.Sprintf("S%05d", code), uint32(code/shardSize)
		if code%shardSize == 0 {
			result.Versions = append(result.Versions, model.VersionSegment{Shard: shards[code]})
		}
		segment := &result.Versions[shards[code]]
		segment.Packed = binary.AppendUvarint(segment.Packed, 9000+random.Uint64N(2000))
		result.Coverage.Withholding.Add(uint32(code))
	}
	result.Directory = model.NewDirectory(ids, shards)
	stores, categories := model.DimensionColumn{Name: "store", Labels: ids}, model.DimensionColumn{Name: "category"}
	for index := range categoryCount {
		categories.Labels = append(categories.Labels, fmt.Sprintf("category-%d", index))
	}
	for rowIndex := range rowCount {
		stores.Codes = append(stores.Codes, uint32(rowIndex/categoryCount%storeCount))
		categories.Codes = append(categories.Codes, uint32(rowIndex%categoryCount))
	}
	result.Dimensions = []model.DimensionColumn{stores, categories}
	for index, name := range []string{"sales_cents", "units", "footfall"} {
		column := model.MeasureColumn{Name: name, Values: make([]int64, rowCount)}
		for rowIndex := range column.Values {
			column.Values[rowIndex] = random.Int64N(1_000_000 >> (6 * index))
			column.Total += column.Values[rowIndex]
		}
		result.Measures = append(result.Measures, column)
	}
	return result
}
