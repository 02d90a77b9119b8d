package query

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

var seedCount = flag.Uint64("seeds", 8, "number of random histories in TestQueriesMatchReference")

// TestQueriesMatchReference covers every scan path, on local and remote shards, over new, corrected and compacted
// cells, with sums that are built by the query or in advance, and then advanced and rebuilt.
func TestQueriesMatchReference(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newGenerator(t, seed)
			g.publishHistory()
			for round := range 8 {
				compacted := make(chan error, 1)
				if round%3 == 1 {
					go func() { compacted <- g.db.Checkpoint() }()
				} else {
					close(compacted)
				}
				if round%2 == int(seed%3) {
					g.rebuildSums(0)
				}
				for range 10 {
					g.checkQuery(g.drawQuery())
				}
				if err := <-compacted; err != nil {
					t.Fatal(err)
				}
				g.publishChanges(round%4 == 2)
				if round%4 == 3 {
					g.checkSums(0)
				}
			}
		})
	}
}

// Each query's early scan has read an older version of one store than its barrier then allows.
func TestQueriesMatchReferenceWhenAStoreReleasesDuringTheConfirmation(t *testing.T) {
	t.Parallel()
	// With one node, no hedge outlives its query.
	for _, seed := range []uint64{6, 14, 15, 23, 39, 55} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newGeneratorWithNodes(t, seed, 1)
			assertEqual(t, fmt.Sprint(len(g.nodes), len(g.catalog.Placement.Shards)), "1 6")
			g.publishHistory()
			for range 40 {
				query, code := g.drawQuery(), chain.StoreCode(g.IntN(len(g.stores)-1))
				g.nodes[0].onConfirmation = sync.OnceFunc(func() { g.advanceStore(code, []cell.Day{g.pickDay(), g.last}) })
				g.checkQuery(query)
			}
		})
	}
}

// publishHistory leaves the last store without any version.
func (g *generator) publishHistory() {
	var days []cell.Day
	for day := g.first; day <= g.last; day++ {
		days = append(days, day)
	}
	for code := range len(g.stores) - 1 {
		g.advanceStore(chain.StoreCode(code), days)
	}
}

func (g *generator) publishChanges(startsDay bool) {
	if startsDay {
		g.last++
	}
	for _, code := range g.Perm(len(g.stores) - 1)[:pick(g, 2, 8, 22)] {
		g.advanceStore(chain.StoreCode(code), []cell.Day{g.pickDay(), g.last})
	}
}

// TestEarlierSnapshotKeepsItsSums reads sums that have since been advanced and rebuilt.
func TestEarlierSnapshotKeepsItsSums(t *testing.T) {
	t.Parallel()
	g := newGenerator(t, 2)
	g.publishHistory()
	node := g.nodes[0]
	for range 30 {
		query := g.drawQuery()
		run := node.planBatch(t, node.admitRequest(), *query)
		assertEqual(t, run.pinCuts(t.Context()), nil)
		assertEqual(t, run.computeResults(t.Context()), nil)
		expected := formatRows(run.entries[0].result)
		run.releasePermit()
		g.publishChanges(false)
		g.execute(0, query)
		g.rebuildSums(0)
		assertEqual(t, run.computeResults(t.Context()), nil)
		assertRows(t, run.entries[0].result, expected...)
		run.release()
	}
}

func (g *generator) checkQuery(query *model.Query) {
	query.RefundBasis = cmp.Or(query.RefundBasis, "sale_date") // Without it, changes of recent returns are null.
	g.t.Helper()
	result := g.execute(g.IntN(len(g.nodes)), query)
	expected := evaluateReference(g.testCluster, query, result.Measures)
	problem := cmp.Or(compareRows(result, expected), compareTotals(result, expected), g.checkOrder(query, result))
	if actual := result.ListVersions(); !maps.Equal(actual, expected.listVersions()) {
		problem = fmt.Sprintf("versions are %v, expected %v", actual, expected.listVersions())
	}
	if problem != "" {
		text, _ := json.Marshal(query)
		g.t.Fatalf("%s: %s", text, problem)
	}
}

func listLabels(result *model.Result, rowIndex int) []string {
	labels := []string{}
	for _, column := range result.Dimensions {
		label, _ := column.GetLabel(rowIndex)
		labels = append(labels, cmp.Or(label, nullLabel))
	}
	return labels
}

func compareRows(result *model.Result, expected *reference) string {
	missing := maps.Clone(expected.rows)
	maps.DeleteFunc(missing, func(_ string, row *referenceRow) bool { return !expected.isListed(row) })
	for rowIndex := range result.RowCount {
		key := strings.Join(listLabels(result, rowIndex), " ")
		if missing[key] == nil {
			return fmt.Sprintf("row %q is unexpected or repeated", key)
		}
		for _, column := range result.Measures {
			if actual, value := column.Values[rowIndex], expected.evaluateColumn(missing[key], column.Name); actual != value {
				return fmt.Sprintf("row %q has %s=%s, expected %s", key, column.Name, formatValue(actual), formatValue(value))
			}
		}
		delete(missing, key)
	}
	if len(missing) > 0 {
		return fmt.Sprintf("row %q is missing", listKeys(missing)[0])
	}
	return ""
}

func compareTotals(result *model.Result, expected *reference) string {
	for _, column := range result.Measures {
		total, unallocated := expected.evaluateColumn(expected.total, column.Name), expected.getUnallocated(column.Name)
		if column.Total != total || column.Unallocated != unallocated {
			return fmt.Sprintf("%s has total %s and unallocated %s, expected %s and %s", column.Name,
				formatValue(column.Total), formatValue(column.Unallocated), formatValue(total), formatValue(unallocated))
		}
	}
	return ""
}

// getSortKey returns a string that sorts as the rows with a label do.
func (g *generator) getSortKey(label string) string {
	if hour, err := strconv.Atoi(label); err == nil {
		return fmt.Sprintf("%02d", hour)
	}
	for index := range 7 {
		if strings.EqualFold(label, time.Weekday((g.catalog.WeekStart+index)%7).String()) {
			return strconv.Itoa(index)
		}
	}
	return label
}

// listOrderValues returns the values that order the rows by column.
// By a bound, a row that has neither is ordered by its value.
func (g *generator) listOrderValues(query *model.Query, column model.MeasureColumn) []int64 {
	parts := columnPattern.FindStringSubmatch(column.Name)
	if parts[4] == "" {
		return column.Values
	}
	getName := func(bound string) string { return parts[1] + parts[2] + bound + parts[5] }
	extended := *query
	if query.Columns != nil {
		names := append([]string{getName(""), getName("_low"), getName("_high")}, query.Columns...)
		extended.Columns = slices.Compact(slices.Sorted(slices.Values(names)))
	}
	result, values := g.execute(0, &extended), slices.Clone(column.Values)
	low, high := result.GetMeasure(getName("_low")), result.GetMeasure(getName("_high"))
	for index, value := range result.GetMeasure(getName("")).Values {
		if low.Values[index] == model.Null && high.Values[index] == model.Null {
			values[index] = value
		}
	}
	return values
}

// checkOrder checks the default order of result, and that order_by, offset and limit give a part of its stable sort.
func (g *generator) checkOrder(query *model.Query, result *model.Result) string {
	positions, keys := make([]int, result.RowCount), make([][]string, result.RowCount)
	for index := range positions {
		positions[index] = index
		for _, label := range listLabels(result, index) {
			keys[index] = append(keys[index], g.getSortKey(label))
		}
	}
	if !slices.IsSortedFunc(keys, slices.Compare) {
		return "rows are not in group_by order"
	}
	column, sign := pick(g, result.Measures...), pick(g, 1, -1)
	if query.Columns == nil && strings.HasPrefix(column.Name, "own_cell_count_") {
		return "" // Ordering by it makes the query compute it.
	}
	column.Values = g.listOrderValues(query, column)
	slices.SortStableFunc(positions, func(a, b int) int {
		if first, second := column.Values[a], column.Values[b]; first != model.Null && second != model.Null {
			return sign * cmp.Compare(first, second)
		}
		return cmp.Compare(min(column.Values[b], model.Null+1), min(column.Values[a], model.Null+1))
	})
	ordered := *query
	ordered.OrderBy = map[int]string{-1: "-"}[sign] + column.Name
	ordered.Offset, ordered.Limit = pick(g, 0, 0, 3), pick(g, 0, 1, 2, 5)
	lines, expected := formatRows(result), []string{}
	for index, position := range positions {
		if index >= ordered.Offset && len(expected) < cmp.Or(ordered.Limit, scan.MaxRows) {
			expected = append(expected, lines[position])
		}
	}
	limited := g.execute(0, &ordered)
	isRatio := slices.ContainsFunc(ratioMeasures, func(name string) bool { return strings.HasPrefix(column.Name, name) })
	if isRatio && !strings.Contains(column.Name, "_change_bp") { // Digits beyond the column's break its ties.
		for index, value := range g.listOrderValues(&ordered, *limited.GetMeasure(column.Name)) {
			if value != column.Values[positions[ordered.Offset+index]] {
				return fmt.Sprintf("order_by %s has %d in row %d", ordered.OrderBy, value, index)
			}
		}
		return ""
	}
	if !slices.Equal(formatRows(limited), expected) || formatTotals(limited) != formatTotals(result) {
		return fmt.Sprintf("order_by %s with offset %d and limit %d gives %v, expected %v",
			ordered.OrderBy, ordered.Offset, ordered.Limit, formatRows(limited), expected)
	}
	return ""
}
