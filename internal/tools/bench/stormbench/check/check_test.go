package check_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload/workloadtest"
)

// maxAddedHours takes some stores past the end of the storm day.
const maxAddedHours = 20

// naiveChain answers queries by visiting every cell.
type naiveChain struct {
	*workload.Model
	versions []uint64
	cells    [][]cell.Cell
}

func newNaiveChain(model *workload.Model) *naiveChain {
	naive := &naiveChain{Model: model}
	random := rand.New(rand.NewPCG(1, 2))
	for store := range chain.StoreCode(model.Stores) {
		version := model.GetVersion() + random.Uint64N(maxAddedHours+1)
		var cells []cell.Cell
		for day := model.GetFirstDay(); day <= workload.StormDay; day++ {
			cells = model.AppendHistory(cells, store, day)
		}
		for _, change := range model.ListChanges(store, model.GetVersion(), version) {
			if index, found := slices.BinarySearchFunc(cells, change.Cell, cell.Compare); found {
				cells[index] = change.Cell
			} else {
				cells = append(cells, change.Cell)
			}
		}
		naive.versions, naive.cells = append(naive.versions, version), append(naive.cells, cells)
	}
	return naive
}

func (n *naiveChain) getLabel(dimension string, store *chain.Store, key cell.Key) string {
	switch {
	case dimension == client.DimensionRegion:
		return n.Catalog.Regions[store.Region].ID
	case dimension == client.DimensionStore:
		return store.ID
	case dimension == client.DimensionCategory:
		return n.Catalog.Products[key.Product].ID
	case dimension == client.DimensionDay:
		return key.Day.String()
	case key.Slot == cell.NoSlot:
		return ""
	case dimension == client.DimensionHour:
		return fmt.Sprintf("%sT%02d", key.Day, key.Slot)
	}
	return strconv.Itoa(int(key.Slot))
}

func (n *naiveChain) answerQuery(query *workload.Query) *client.Result {
	first, _ := cell.ParseDay(query.From)
	last, _ := cell.ParseDay(query.To)
	byCategory, hasCategory := slices.Contains(query.GroupBy, client.DimensionCategory), query.Filter.Category != nil
	usesBreakdown := query.Kind != workload.Q1 && query.Kind != workload.Q5 && query.Kind != workload.Q6
	var category cell.Product
	if hasCategory {
		category = chain.NewIndex(n.Catalog).Categories[query.Filter.Category[0]]
	}
	var segment client.VersionSegment
	var total, unallocated check.Figures
	rows := map[[2]string]check.Figures{}
	for code := range n.Catalog.Stores {
		store := &n.Catalog.Stores[code]
		if query.Filter.Store != nil && !slices.Contains(query.Filter.Store, store.ID) ||
			query.Filter.Region != nil && query.Filter.Region[0] != n.Catalog.Regions[store.Region].ID {
			continue
		}
		segment.Stores = append(segment.Stores, store.Code)
		segment.Packed = binary.AppendUvarint(segment.Packed, n.versions[code])
		for _, c := range n.cells[code] {
			if c.Day < first || c.Day > last || c.View == cell.ViewRefundsPaid ||
				c.View != cell.ViewPartition && !usesBreakdown {
				continue
			}
			sales, refunds := c.Values[cell.SalesCents], c.Values[cell.RefundCents]
			baskets, footfall := c.Values[cell.Baskets], c.Values[cell.Footfall]
			if !n.Catalog.Products[c.Product].IsCategory() {
				baskets = 0 // It holds cell.ExclusiveSales.
			}
			if hasCategory && c.Product != category {
				if c.Product == cell.RestOfStore || slices.Contains(n.Catalog.Products[c.Product].Members, category) {
					unallocated = check.Figures{unallocated[0] + sales, unallocated[1] + refunds}
				}
				continue
			}
			if hasCategory {
				footfall = baskets
			}
			total = (check.Figures{total[0] + sales, total[1] + refunds, total[2] + footfall})
			if byCategory {
				footfall = baskets
			}
			var labels [2]string
			for index, dimension := range query.GroupBy {
				labels[index] = n.getLabel(dimension, store, c.Key)
			}
			row := rows[labels]
			rows[labels] = check.Figures{row[0] + sales, row[1] + refunds, row[2] + footfall}
		}
	}
	return buildResult(query, rows, total, unallocated, segment)
}

func buildResult(
	query *workload.Query, rows map[[2]string]check.Figures, total, unallocated check.Figures,
	segment client.VersionSegment,
) *client.Result {
	order := slices.SortedFunc(maps.Keys(rows), func(a, b [2]string) int { return cmp.Compare(rows[b][0], rows[a][0]) })
	order = order[:min(cmp.Or(query.Limit, len(order)), len(order))]
	result := &client.Result{RowCount: len(order), Versions: []client.VersionSegment{segment}}
	for index, name := range query.GroupBy {
		column := client.DimensionColumn{Name: name}
		for rowIndex, labels := range order {
			column.Labels, column.Codes = append(column.Labels, labels[index]), append(column.Codes, uint32(rowIndex))
			if labels[index] == "" {
				column.Codes[rowIndex] = client.NullCode
			}
		}
		result.Dimensions = append(result.Dimensions, column)
	}
	for index, name := range workload.Measures {
		column := client.MeasureColumn{Name: name, Total: total[index], Unallocated: unallocated[index]}
		for _, labels := range order {
			column.Values = append(column.Values, rows[labels][index])
		}
		result.Measures = append(result.Measures, column)
	}
	return result
}

func recordAnswer(
	t *testing.T, query *workload.Query, result *client.Result, sentSecond, receivedSecond int64,
) *check.Answer {
	t.Helper()
	answer, err := new(check.Recorder).Record(query, result, time.Unix(sentSecond, 0), time.Unix(receivedSecond, 0))
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func TestOracleEqualsNaiveSum(t *testing.T) {
	for cells, queryCount := range map[string]int{workload.DenseCells: 12, workload.FoldedCells: 150} {
		naive := newNaiveChain(workloadtest.NewModel(t, cells))
		schedule := naive.NewSchedule(workload.QueryMix, workload.StormDay, 10)
		var answers []*check.Answer
		for range queryCount {
			query := schedule.GetNext().Query
			answers = append(answers, recordAnswer(t, query, naive.answerQuery(query), 0, 0))
		}
		for _, failure := range check.NewOracle(naive.Model).FindWrongAnswers(answers, naive.GetVersion()+maxAddedHours) {
			t.Errorf("%s: %v", cells, failure)
		}
	}
}

func TestOracleRejectsWrongAnswers(t *testing.T) {
	naive := newNaiveChain(workloadtest.NewModel(t, workload.FoldedCells))
	oracle := check.NewOracle(naive.Model)
	mutations := map[string]func(*client.Result){
		"one cent in a row": func(r *client.Result) { r.Measures[1].Values[0]++ },
		"total":             func(r *client.Result) { r.Measures[0].Total++ },
		"unallocated":       func(r *client.Result) { r.Measures[0].Unallocated++ },
		"missing row":       func(r *client.Result) { r.RowCount = min(r.RowCount-1, 3) },
		"label":             func(r *client.Result) { r.Dimensions[0].Codes[0] = 1 },
		"missing version": func(r *client.Result) {
			r.Versions[0].Stores = r.Versions[0].Stores[:len(r.Versions[0].Stores)-1]
		},
		"unreleased version": func(r *client.Result) {
			binary.PutUvarint(r.Versions[0].Packed, naive.GetVersion()+maxAddedHours+1)
		},
	}
	for _, kind := range []workload.Kind{workload.Q1, workload.Q3, workload.Q4} {
		for name, mutate := range mutations {
			query := naive.BuildReferenceQuery(kind, 0)
			result := naive.answerQuery(query)
			mutate(result)
			answers := []*check.Answer{recordAnswer(t, query, result, 0, 0)}
			if len(oracle.FindWrongAnswers(answers, naive.GetVersion()+maxAddedHours)) != 1 {
				t.Errorf("%s with a wrong %s was accepted", kind, name)
			}
		}
	}

	query := naive.BuildReferenceQuery(workload.Q1, 0)
	query.To = workload.StormDay.String()
	result := naive.answerQuery(query)
	naive.versions[0] += 3
	result.Versions = naive.answerQuery(query).Versions
	answers := []*check.Answer{recordAnswer(t, query, result, 0, 0)}
	if len(oracle.FindWrongAnswers(answers, naive.GetVersion()+2*maxAddedHours)) != 1 {
		t.Error("figures older than the reported version were accepted")
	}
}

func TestVersionTimeline(t *testing.T) {
	newAnswer := func(version byte, sentSecond, receivedSecond int64) *check.Answer {
		segment := client.VersionSegment{Stores: []uint32{0}, Packed: []byte{version}}
		query := &workload.Query{}
		result := buildResult(query, nil, check.Figures{}, check.Figures{}, segment)
		return recordAnswer(t, query, result, sentSecond, receivedSecond)
	}
	overlapping := []*check.Answer{newAnswer(5, 1, 2), newAnswer(6, 3, 5), newAnswer(5, 4, 6), newAnswer(6, 7, 8)}
	if failures := check.FindVersionRegressions(overlapping, 1); len(failures) != 0 {
		t.Errorf("concurrent queries may differ in version, got %v", failures)
	}
	if failures := check.FindVersionRegressions(append(overlapping, newAnswer(5, 6, 7)), 1); len(failures) != 1 {
		t.Errorf("got %v, expected one regression", failures)
	}
	if visible := check.FindVisibleTimes(overlapping, []uint64{6}); visible[0].Unix() != 5 {
		t.Errorf("version 6 was visible at second %d, expected 5", visible[0].Unix())
	}
}
