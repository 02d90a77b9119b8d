package outbox

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestReadEndsBetweenTwoBatchesOfATill(t *testing.T) {
	const batchLineCount, batchCount = 35, 100
	for _, lineBytes := range []int{10, 260} { // These reach maxReadCount and maxReadBytes.
		f := newFixture(t, 64<<20)
		for range batchCount {
			f.now = f.now.Add(time.Second)
			f.requireSuccess(f.appendLines(slices.Repeat([]string{strings.Repeat("x", lineBytes)}, batchLineCount)...))
		}
		for sequence := uint64(0); sequence < batchLineCount*batchCount; {
			first, entries, err := f.Read(sequence)
			f.requireSuccess(err)
			if first != sequence || len(entries) == 0 || len(entries)%batchLineCount != 0 {
				t.Fatalf("Read(%d) returns %d lines of %d bytes from %d, expected a positive multiple of %d",
					sequence, len(entries), lineBytes, first, batchLineCount)
			}
			sequence += uint64(len(entries))
		}
	}
}
