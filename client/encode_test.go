package client_test

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
)

func decodeOrFail(t testing.TB, data []byte, known *client.Directory) *client.Result {
	t.Helper()
	result, err := client.DecodeResult(data, known)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func getFingerprint(result *client.Result) uint64 {
	return binary.LittleEndian.Uint64(client.AppendResult(nil, result, 0)[4:])
}

func TestEncodingMatchesGoldenFile(t *testing.T) {
	_, result := resulttest.BuildExample()
	checkGoldenFile(t, "testdata/result_v2.hex", result, model.AppendResultV2(nil, result, 0))
	result.Coverage.Caveats = resulttest.BuildCaveats()
	checkGoldenFile(t, "testdata/result_v3.hex", result, client.AppendResult(nil, result, 0))
	result.Coverage.Overdue = model.StoreSet{0b0100}
	checkGoldenFile(t, "testdata/result_v4.hex", result, model.AppendResultV4(nil, result, 0))
}

func checkGoldenFile(t *testing.T, path string, result *client.Result, encoded []byte) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if hex.EncodeToString(encoded) != strings.Join(strings.Fields(string(text)), "") {
		t.Fatalf("the encoding differs from %s, which needs a new format version; got %x", path, encoded)
	}
	if decoded := decodeOrFail(t, encoded, nil); !reflect.DeepEqual(decoded, result) {
		t.Fatalf("decoded %+v, expected %+v", decoded, result)
	}
}

func TestAccessorsResolveCodes(t *testing.T) {
	_, result := resulttest.BuildExample()
	versions, expected := result.ListVersions(), map[string]uint64{"S0": 412, "@S2": 0, "S3": 2_000_000_007}
	if !maps.Equal(versions, expected) {
		t.Errorf("versions = %v, expected %v", versions, expected)
	}
	if behind := result.ListStoreIDs(result.Coverage.Behind); !slices.Equal(behind, []string{"S0", "@S2"}) {
		t.Errorf("behind = %v", behind)
	}
	rows := slices.Collect(result.IterateRows())
	label, hasLabel := rows[0].GetLabel("category")
	if label != "milk" || !hasLabel || rows[0].GetValue("sales_cents") != 698 {
		t.Errorf("row 0 has category %q and sales_cents %d", label, rows[0].GetValue("sales_cents"))
	}
	_, hasLabel = rows[2].GetLabel("category")
	if hasLabel || rows[2].GetValue("footfall") != client.Null || result.GetTotal("units") != client.Null {
		t.Error("a null or absent value was reported as present")
	}
}

func TestColumnsRoundTripAtEveryWidth(t *testing.T) {
	boundaries := rapid.Custom(func(t *rapid.T) int64 {
		sign := rapid.SampledFrom([]int64{-1, 1}).Draw(t, "sign")
		return sign<<rapid.IntRange(0, 63).Draw(t, "bit") + rapid.Int64Range(-1, 1).Draw(t, "offset")
	})
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.OneOf(boundaries, rapid.Int64(), rapid.Just(client.Null)), 1, 12).Draw(t, "values")
		original := resulttest.BuildLarge(3, len(values))
		original.Measures[0].Values = values
		decoded, err := client.DecodeResult(client.AppendResult(nil, original, 0), nil)
		if err != nil || !slices.Equal(decoded.Measures[0].Values, values) {
			t.Fatalf("decoded %+v, error %v", decoded, err)
		}
	})
}

func TestDirectoryIsSentOnlyWhenUnknown(t *testing.T) {
	result := resulttest.BuildLarge(2400, 10)
	encoded := client.AppendResult(nil, result, getFingerprint(result))
	if limit := 2400*2 + 2400/8 + 400; len(encoded) > limit {
		t.Errorf("size with a known directory = %d bytes, expected at most %d", len(encoded), limit)
	}
	if decoded := decodeOrFail(t, encoded, result.Directory); !maps.Equal(decoded.ListVersions(), result.ListVersions()) {
		t.Error("versions differ after a round trip")
	}
	for _, other := range []*client.Directory{nil, resulttest.BuildLarge(2401, 0).Directory} {
		if _, err := client.DecodeResult(encoded, other); err == nil {
			t.Error("a result was decoded with another directory")
		}
	}
}

func TestDecodingAllocatesNothingPerRow(t *testing.T) {
	result := resulttest.BuildLarge(2400, 12_000)
	encoded := client.AppendResult(nil, result, getFingerprint(result))
	if count := testing.AllocsPerRun(3, func() { decodeOrFail(t, encoded, result.Directory) }); count > 30 {
		t.Errorf("decoding 12,000 rows made %v allocations", count)
	}
}

func TestTruncatedResultIsRefused(t *testing.T) {
	_, result := resulttest.BuildExample()
	encoded := client.AppendResult(nil, result, 0)
	for size := range encoded {
		if _, err := client.DecodeResult(encoded[:size], nil); err == nil {
			t.Fatalf("a prefix of %d of %d bytes was accepted", size, len(encoded))
		}
	}
}

func FuzzDecodeResult(f *testing.F) {
	_, example := resulttest.BuildExample()
	f.Add(client.AppendResult(nil, example, 0))
	f.Add(client.AppendResult(nil, example, getFingerprint(example)))
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := client.DecodeResult(data, example.Directory)
		if err != nil {
			return
		}
		for row := range result.IterateRows() {
			row.GetLabel("category")
			row.GetValue("sales_cents")
		}
		result.ListStoreIDs(result.Coverage.Behind)
		again := decodeOrFail(t, client.AppendResult(nil, result, 0), result.Directory)
		if !maps.Equal(again.ListVersions(), result.ListVersions()) || !reflect.DeepEqual(again.Measures, result.Measures) {
			t.Fatal("the result changed in a second round trip")
		}
	})
}

// BenchmarkRoundTrip times encoding plus decoding, as a query pays them.
func BenchmarkRoundTrip(b *testing.B) {
	sizes := []struct{ storeCount, rowCount int }{{2400, 24}, {24_000, 24}, {2400, 12_000}, {2400, 1_200_000}}
	for _, size := range sizes {
		result := resulttest.BuildLarge(size.storeCount, size.rowCount)
		for _, fingerprint := range []uint64{getFingerprint(result), 0} {
			name := fmt.Sprintf("stores=%d/rows=%d/cached=%t", size.storeCount, size.rowCount, fingerprint != 0)
			b.Run(name, func(b *testing.B) {
				var buffer []byte
				for b.Loop() {
					buffer = client.AppendResult(buffer[:0], result, fingerprint)
					decodeOrFail(b, buffer, result.Directory)
				}
				b.ReportMetric(float64(len(buffer)), "bytes")
			})
		}
	}
}

// BenchmarkVersionMap times the alternative: a JSON object from store id to version, with encoding/json.
func BenchmarkVersionMap(b *testing.B) {
	for _, storeCount := range []int{2400, 24_000} {
		versions := resulttest.BuildLarge(storeCount, 0).ListVersions()
		b.Run(fmt.Sprintf("stores=%d", storeCount), func(b *testing.B) {
			var encoded []byte
			for b.Loop() {
				encoded, _ = json.Marshal(versions)
				if err := json.Unmarshal(encoded, new(map[string]uint64)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
	}
}
