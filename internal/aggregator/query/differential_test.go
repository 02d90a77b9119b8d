package query

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

var answerDirectory = flag.String("answers", "",
	"a directory in which TestAnswersEqualThoseOfAnotherBuild records the answers that it lacks, and compares the others")

// TestAnswersEqualThoseOfAnotherBuild checks a change that must alter no answer, coverage included. Run it with the
// same -answers and -seeds before and after the change. It also requires that two nodes give the same answers.
func TestAnswersEqualThoseOfAnotherBuild(t *testing.T) {
	t.Parallel()
	if *answerDirectory == "" {
		t.Skip("set -answers to record or compare answers")
	}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			answers := listRandomAnswers(t, 4+seed)
			path := filepath.Join(*answerDirectory, fmt.Sprint(seed, ".jsonl"))
			recorded, err := os.ReadFile(path)
			if errors.Is(err, os.ErrNotExist) {
				assertEqual(t, os.WriteFile(path, []byte(strings.Join(answers, "\n")), 0o644), nil)
				return
			}
			assertEqual(t, err, nil)
			for index, expected := range strings.Split(string(recorded), "\n") {
				requireSameAnswer(t, answers[index], expected)
			}
		})
	}
}

func requireSameAnswer(t *testing.T, actual, expected string) {
	t.Helper()
	if actual == expected {
		return
	}
	offset := 0
	for offset < min(len(actual), len(expected)) && actual[offset] == expected[offset] {
		offset++
	}
	queries, _, _ := strings.Cut(expected, "\t")
	offset = max(0, offset-200)
	t.Fatalf("%s:\ngot      %.400s\nexpected %.400s", queries, actual[offset:], expected[offset:])
}

// listRandomAnswers returns one line for each of some random batches and single queries, on a chain with every doubt.
func listRandomAnswers(t *testing.T, seed uint64) (answers []string) {
	g := newGeneratorWithStores(t, seed, [...]int{150, 24, 70}[seed%3], adjustForDoubts, 1, 3, 6)
	g.last = min(g.last, g.first+40)
	g.isHealthy = seed%4 != 0
	g.cuts.keepsUnavailableStates = true // They count toward the chain's time.
	g.publishHistory()
	for round := range 6 {
		g.publishDoubts()
		for range 12 {
			queries := g.drawBatch()
			answer := g.describeBatch(0, queries)
			requireSameAnswer(t, g.describeBatch(len(g.nodes)-1, queries), answer)
			result, err := g.nodes[0].Execute(t.Context(), &queries[0])
			answers = append(answers, answer, formatJSON(queries[0])+"\t"+describeResult(result, err))
		}
		g.publishChanges(round == 3)
	}
	return answers
}

// adjustForDoubts scatters the stores over the shards, and adds the doubts that come from a catalog.
func adjustForDoubts(g *generator, catalog *chain.Catalog) {
	for code := range catalog.Stores {
		store := &catalog.Stores[code]
		store.Shard = chain.ShardCode((code + code/7) % len(catalog.Placement.Shards))
		if g.IntN(10) == 0 {
			store.Closures = []cell.DayRange{{First: g.first + 3, Last: g.first + 3 + cell.Day(g.IntN(4))}}
		}
	}
	catalog.Stores[len(catalog.Stores)-1].Removed = g.IntN(2) == 0
	catalog.BoundsFrom = pick(g, 0, 0, 0, g.first+4)
}

// publishDoubts gives a few stores the summaries and weekly cells that advanceStore does not draw. It also changes the
// clock, the conflicts and the unavailable stores.
func (g *generator) publishDoubts() {
	for _, code := range g.Perm(len(g.stores) - 1)[:pick(g, 1, 3, 10)] {
		summary, day := proto.CloneOf(g.stores[code].summary), int32(g.pickDay())
		department := g.catalog.Departments[g.IntN(len(g.catalog.Departments))]
		switch g.IntN(6) {
		case 0:
			summary.ReleasedThrough += cell.SecondsPerHour * pick[int64](g, 1, 20, 24*400)
		case 1:
			reason := pick(g, wire.Gap_CLEARED, wire.Gap_CLEARED_SILENCE, wire.Gap_NO_TRANSACTIONS)
			summary.Gaps = []*wire.Gap{{First: day, Last: day + pick[int32](g, 0, 8), Reason: reason}}
		default:
			kinds := []wire.Caveat_Kind{wire.Caveat_UNALLOCATED_REPLAY, wire.Caveat_UNVERIFIED}
			kinds = append(kinds, wire.NegativePartKinds[:]...)
			caveat := &wire.Caveat{First: day, Last: day + pick[int32](g, 0, 5), Kind: pick(g, kinds...)}
			if slices.Contains(wire.NegativePartKinds[:], caveat.Kind) {
				caveat.Product, caveat.IsUnconditional = uint32(pick(g, 0, department.Rest)), g.IntN(2) == 0
				caveat.CompleteMembers = pick[uint64](g, 0, 1)
			}
			if g.IntN(8) == 0 {
				caveat = &wire.Caveat{First: day, Last: day, Kind: wire.Caveat_OUTDATED_CATALOG, IsUnconditional: true}
				caveat.Product = uint32(g.index.Categories["c1"])
			}
			summary.Caveats = []*wire.Caveat{caveat}
		}
		category, cents := g.index.Categories[fmt.Sprint("c", code%6)], 1+g.Int64N(900)
		weekStart := g.catalog.GetWeekStart(g.pickDay())
		in := cell.Key{Day: weekStart, Slot: cell.NoSlot, View: cell.ViewWeeklyIn, Product: category}
		out := in
		out.View, out.Product = cell.ViewWeeklyOut, g.catalog.Departments[g.catalog.Products[category].Department].Rest
		changes := map[cell.Key]cell.Values{}
		for key := range g.stores[code].cells { // The category may have had another department.
			if key.Day == weekStart && key.View.IsWeekly() {
				changes[key] = cell.Values{}
			}
		}
		changes[in], changes[out] = cell.Values{cents, 2, 10, 10}, cell.Values{-cents, -2, 0, 10}
		g.publish(chain.StoreCode(code), summary, changes)
	}
	g.now = (g.last + pick[cell.Day](g, 1, 2, 30)).Time().Add(time.Duration(g.IntN(24*60)) * time.Minute)
	g.conflicts.Store(&replica.Conflicts{})
	if day := g.pickDay(); g.IntN(3) == 0 {
		(*g.conflicts.Load())[chain.StoreCode(g.IntN(len(g.stores)))] = cell.DayRange{First: day, Last: day + 1}
	}
	unavailable := pick(g, nil, nil, g.Perm(len(g.stores))[:2])
	for _, node := range g.nodes {
		node.unavailable.Clear()
		for _, code := range unavailable {
			node.unavailable.Store(chain.StoreCode(code), nil)
		}
	}
}

// drawBatch returns queries that often share their scope, as those of a page do.
func (g *generator) drawBatch() (queries []model.Query) {
	for index := range 1 + g.IntN(5) {
		query := g.drawQuery()
		if index > 0 && g.IntN(2) == 0 {
			query.From, query.To, query.Filter = queries[0].From, queries[0].To, queries[0].Filter
		}
		if g.IntN(4) == 0 {
			query.GroupBy = []string{model.DimensionStore}
		}
		if g.IntN(2) == 0 {
			query.OrderBy = pick(g, "", "-", "-") + pick(g, "sales_cents", "net_cents", pick(g, listColumnNames(query)...))
		}
		if g.IntN(4) == 0 {
			query.Columns, query.Measures, query.Bounds = pick(g, query.Columns, nil), nil, false
		}
		query.Limit, query.Offset = pick(g, 3, 5, 300, 2000), pick(g, 0, 0, 2)
		query.AllowPartial, query.CoverageDetails = g.IntN(20) > 0, g.IntN(3) == 0
		if index > 0 && slices.Contains(queries[0].GroupBy, model.DimensionStore) && g.IntN(2) == 0 {
			query.StoresOf = new(0)
		}
		queries = append(queries, *query)
	}
	return queries
}

func formatJSON(values ...any) string {
	text, err := json.Marshal(values)
	if err != nil {
		panic(err)
	}
	return strings.ReplaceAll(string(text), "[]", "null")
}

func (g *generator) describeBatch(nodeIndex int, queries []model.Query) string {
	node := g.nodes[nodeIndex]
	reservation, err := node.budget.AdmitRequest()
	assertEqual(g.t, err, nil)
	defer reservation.Release()
	batch, err := node.ExecuteBatch(g.t.Context(), reservation, slices.Clone(queries), 0)
	if err != nil {
		return formatJSON(queries) + "\t" + err.Error()
	}
	return formatBatch(queries, batch)
}

// formatBatch releases batch.
func formatBatch(queries []model.Query, batch *Batch) string {
	defer batch.Release()
	text := formatJSON(queries) + "\t"
	text += formatJSON(batch.Stores, batch.Versions, batch.StoreLists, batch.ListWithheldDays())
	for index, result := range batch.Results {
		text += describeResult(result, batch.Errors[index])
	}
	return text
}

func describeResult(result *model.Result, err error) string {
	if err != nil {
		return err.Error()
	}
	scalars := *result
	scalars.Dimensions, scalars.Measures, scalars.Directory, scalars.Timing = nil, nil, nil, model.Timing{}
	return formatJSON(scalars, formatTotals(result), formatRows(result))
}
