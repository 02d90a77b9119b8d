package client

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// buildBatchReply returns a compressed reply without results, in which one store in 160 has a gap on each day.
func buildBatchReply(storeCount, dayCount int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	var versions, gaps []string
	for range storeCount {
		versions = append(versions, fmt.Sprint(9600+random.IntN(10)))
	}
	for range dayCount {
		var ranges []string
		for code := random.IntN(160); code < storeCount; code += 2 + random.IntN(317) {
			ranges = append(ranges, fmt.Sprintf("[%d,%d]", code, code))
		}
		gaps = append(gaps, fmt.Sprintf(`{"stores":[%s],"from":"2027-01-07","to":"2027-01-07","reason":"no_transactions"}`,
			strings.Join(ranges, ",")))
	}
	var body bytes.Buffer
	writer := gzip.NewWriter(&body)
	_, _ = fmt.Fprintf(writer, `{"chain_revision":1,"stores":[[0,%d]],"versions":[%s],"coverage":{"gaps":[%s]}}`,
		storeCount-1, strings.Join(versions, ","), strings.Join(gaps, ","))
	_ = writer.Close() // A bytes.Buffer accepts every write.
	return body.Bytes()
}

// BenchmarkReadBatch times the decoding of a batch's versions and coverage.
func BenchmarkReadBatch(b *testing.B) {
	const storeCount = 24_000
	known := &revisionDirectory{
		Directory: NewDirectory(make([]string, storeCount), make([]uint32, storeCount)), revision: 1,
	}
	header := http.Header{"Content-Encoding": {"gzip"}}
	for _, dayCount := range []int{1, 28, 364} {
		body := buildBatchReply(storeCount, dayCount)
		b.Run(fmt.Sprint("days=", dayCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				response := &http.Response{Header: header, Body: io.NopCloser(bytes.NewReader(body))}
				if _, err := new(Batch).readReply(response, knownParts{revisionDirectory: known}, defaultMaxResultBytes); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestIntegerListDecodesExactly(t *testing.T) {
	var values integerList
	err := values.UnmarshalJSON([]byte("[0, -12,null,\n999999999999999999,9223372036854775807]"))
	expected := integerList{0, -12, Null, 999999999999999999, math.MaxInt64}
	if err != nil || !slices.Equal(values, expected) {
		t.Errorf("got %v and error %v, expected %v", values, err, expected)
	}
	for _, text := range []string{`[1.5]`, `[1e3]`, `["1"]`, `[true]`, `{}`, `[9223372036854775808]`} {
		if values.UnmarshalJSON([]byte(text)) == nil {
			t.Errorf("%s was decoded as %v", text, values)
		}
	}
}

func TestInvalidCodeRangesAreRefused(t *testing.T) {
	const format = `{"chain_revision":1,"store_ids":["a","b","c"],"coverage":{"gaps":[{"stores":%s}]}}`
	for ranges, isValid := range map[string]bool{
		`[[0,0],[2,2]]`: true, `[[0,3]]`: false, `[[-1,0]]`: false, `[[1,0]]`: false, `[[0,1],[1,2]]`: false, `[[0]]`: false,
	} {
		_, err := new(Batch).decodeReply(fmt.Appendf(nil, format, ranges), knownParts{revisionDirectory: &revisionDirectory{}})
		if (err == nil) != isValid {
			t.Errorf("ranges %s: error = %v, expected validity %t", ranges, err, isValid)
		}
	}
}
