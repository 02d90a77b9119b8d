package jsonreply_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/jsonreply"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

// buildBatch returns a batch with a small result, an error, and a result of rowCount rows whose columns have runs,
// nulls, and values that a float64 holds exactly.
func buildBatch(storeCount, rowCount int) *query.Batch {
	random := rand.New(rand.NewPCG(1, uint64(storeCount)))
	_, example := resulttest.BuildExample()
	large := resulttest.BuildLarge(storeCount, rowCount)
	for index := range large.Measures {
		for rowIndex := range large.Measures[index].Values {
			previous := large.Measures[max(0, index-1)].Values[rowIndex]
			choices := []int64{previous, previous, previous, 0, model.Null, -1 << 52, 1<<50 + 1, random.Int64N(2000) - 1000}
			large.Measures[index].Values[rowIndex] = choices[random.IntN(len(choices))]
		}
	}
	batch := &query.Batch{
		ChainRevision: 7, Directory: large.Directory, Results: []*model.Result{example, nil, large},
		Errors: []error{nil, refusal.New(refusal.Invalid, "from is missing"), nil},
	}
	for code := range uint32(storeCount) {
		for _, set := range []*model.StoreSet{&batch.Stores, &batch.Behind, &batch.Withholding, &batch.PostedLate} {
			if random.IntN(2) == 0 {
				set.Add(code)
			}
		}
		if batch.Stores.Contains(code) {
			batch.Versions = append(batch.Versions, 9600+random.Uint64N(3))
		}
		if batch.Behind.Contains(code) {
			batch.BehindSince = append(batch.BehindSince, 1_800_000_000*random.Int64N(2))
		}
	}
	for index, stores := range []model.StoreSet{batch.Stores, batch.Behind, batch.PostedLate} {
		days := cell.DayRange{First: cell.Day(20_000 + index/2), Last: cell.Day(20_000 + index)}
		batch.Gaps = append(batch.Gaps, coverage.GapGroup{
			Stores: slices.Collect(stores.IterateCodes()), Days: days, From: days.First.String(), To: days.Last.String(),
			Reason: []string{"no_transactions", model.GapCleared}[index%2],
		})
	}
	return batch
}

func encodeBatch(t *testing.T, batch *query.Batch, isPacked bool) []byte {
	t.Helper()
	var body bytes.Buffer
	if err := jsonreply.WriteBatch(&body, batch, jsonreply.BatchOptions{IsPacked: isPacked}); err != nil {
		t.Fatal(err)
	}
	return body.Bytes()
}

func decodeWithClient(t *testing.T, body []byte) (*client.Batch, error) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) }))
	defer server.Close()
	analyst := client.NewAnalyst([]string{server.URL}, "token")
	defer analyst.Close()
	return analyst.QueryBatch(t.Context(), nil, nil)
}

func TestPackedBatchMatchesGoldenFile(t *testing.T) {
	expected, err := os.ReadFile("testdata/batch_packed.json")
	if actual := encodeBatch(t, buildBatch(9, 8), true); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("error %v, or the format has changed to\n%s", err, actual)
	}
}

func TestClientDecodesTheCaveatsOfABatch(t *testing.T) {
	batch := buildBatch(9, 8)
	batch.Caveats = resulttest.BuildCaveats()
	decoded, err := decodeWithClient(t, encodeBatch(t, batch, true))
	if err != nil {
		t.Fatal(err)
	}
	if actual := decoded.Results[0].Coverage.Caveats; !reflect.DeepEqual(actual, batch.Caveats) {
		t.Errorf("Caveats is %+v, expected %+v", actual, batch.Caveats)
	}
}

// describeResult lists what a batch carries of a result, with each row's labels in place of their codes.
func describeResult(result *model.Result) string {
	text := fmt.Sprint(result.Status, result.IsExact, result.From, result.To, result.RowCount, result.Measures)
	for _, column := range result.Dimensions {
		labels := make([]*string, len(column.Codes))
		for index, code := range column.Codes {
			if code != model.NullCode {
				labels[index] = &column.Labels[code]
			}
		}
		encoded, _ := json.Marshal(labels)
		text += column.Name + string(encoded)
	}
	return text
}

func TestClientDecodesEveryPartOfABatch(t *testing.T) {
	for _, rowCount := range []int{0, 1, 7, 40_000} {
		batch := buildBatch(200, rowCount)
		var expectedGaps []model.Gap
		for code, id := range batch.Directory.GetStoreIDs() {
			for _, group := range batch.Gaps {
				if slices.Contains(group.Stores, uint32(code)) {
					expectedGaps = append(expectedGaps, model.Gap{Store: id, From: group.From, To: group.To, Reason: group.Reason})
				}
			}
		}
		for _, body := range [][]byte{encodeBatch(t, batch, true), encodeCompactBatch(t, batch)} {
			decoded, err := decodeWithClient(t, body)
			if err != nil || decoded.Errors[1].Message != "from is missing" {
				t.Fatalf("%d rows: error %v, or the second query lacks its own", rowCount, err)
			}
			for _, index := range []int{0, 2} {
				actual, expected := describeResult(decoded.Results[index]), describeResult(batch.Results[index])
				if actual != expected {
					t.Errorf("%d rows: result %d is\n%.2000s, expected\n%.2000s", rowCount, index, actual, expected)
				}
			}
			c := decoded.Results[0].Coverage
			actual := fmt.Sprint(c.Behind, c.BehindSince, c.Withholding, c.PostedLate, c.Gaps)
			expected := fmt.Sprint(batch.Behind, batch.BehindSince, batch.Withholding, batch.PostedLate, expectedGaps)
			if actual != expected {
				t.Errorf("%d rows: the coverage is\n%.2000s, expected\n%.2000s", rowCount, actual, expected)
			}
		}
	}
}

func TestClientRefusesMalformedPackedBatch(t *testing.T) {
	body := encodeBatch(t, buildBatch(9, 8), true)
	for _, edit := range [][2]string{
		{`"row_count":8`, `"row_count":9`}, {`"row_count":8`, `"row_count":7`}, {`"row_count":8`, `"row_count":-1`},
		{`"row_count":8`, `"row_count":1000000000000`}, {`"no_transactions",`, ``}, {`"store_ids":[`, `"store_ids":[],"x":[`},
		{`"labels":[`, `"labels":[],"x":[`},
	} {
		if _, err := decodeWithClient(t, bytes.ReplaceAll(body, []byte(edit[0]), []byte(edit[1]))); err == nil {
			t.Errorf("the reply with %s in place of %s was accepted", edit[1], edit[0])
		}
	}
}

func encodeCompactBatch(t *testing.T, batch *query.Batch) []byte {
	t.Helper()
	var body bytes.Buffer
	known := &jsonreply.KnownVersions{IDs: "none", Bases: new(jsonreply.VersionBases)}
	options := jsonreply.BatchOptions{IsPacked: true, KnownVersions: known}
	if err := jsonreply.WriteBatch(&body, batch, options); err != nil {
		t.Fatal(err)
	}
	return body.Bytes()
}

// Snappy's output can differ between processors, so the file is decoded and not compared.
func TestClientDecodesTheCompactGoldenFile(t *testing.T) {
	batch := buildBatch(530, 2)
	body, _ := os.ReadFile("testdata/batch_compact.json")
	actual, err := decodeWithClient(t, body)
	expected, _ := decodeWithClient(t, encodeBatch(t, batch, true))
	if err != nil || parseBaseID(body) == "" || !reflect.DeepEqual(actual.Results, expected.Results) {
		t.Errorf("error %v, or the format has changed to\n%s", err, encodeCompactBatch(t, batch))
	}
}

func TestDashboardUnpacksToThePlainBatch(t *testing.T) {
	for _, storeCount := range []int{200, 40_000} {
		batch := buildBatch(storeCount, 500)
		plain := encodeBatch(t, batch, false)
		checkDashboardUnpacks(t,
			[2]json.RawMessage{encodeCompactBatch(t, batch), plain}, [2]json.RawMessage{encodeBatch(t, batch, true), plain})
	}
}

// checkDashboardUnpacks passes each pair of a packed and a plain reply to one page.
func checkDashboardUnpacks(t *testing.T, replies ...[2]json.RawMessage) {
	t.Helper()
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not installed")
	}
	const script = `
		import { deepStrictEqual } from 'node:assert';
		import { json } from 'node:stream/consumers';
		import { unpackBatch } from './static/packed.js';
		for (const [packed, plain] of await json(process.stdin)) {
			for (const { dimensions = {} } of plain.results) {
				for (const name in dimensions) dimensions[name] = dimensions[name].map((label) => label?.toString() ?? null);
			}
			deepStrictEqual(unpackBatch(packed), plain);
		}`
	input, _ := json.Marshal(replies)
	command := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", script)
	command.Dir, command.Stdin = "../../../web", bytes.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v: %.3000s", err, output)
	}
}
