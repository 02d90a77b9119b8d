package txlog

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/vfs/memfs"
)

// openLog returns the log of files, its payloads and its lost ranges.
func openLog(t testing.TB, files map[string][]byte) (*Log, *memfs.Directory, []string, []Range) {
	t.Helper()
	directory := memfs.New(files)
	var payloads []string
	log, lost, err := Open(directory, Range{}, nil, func(_ Position, payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return log, directory, payloads, lost
}

func commitRecord(t testing.TB, log *Log, payload string) Position {
	t.Helper()
	position := log.Append([]byte(payload))
	if err := log.Commit(); err != nil {
		t.Fatal(err)
	}
	return position
}

func rollSegment(t testing.TB, log *Log) {
	t.Helper()
	if err := log.Roll(); err != nil {
		t.Fatal(err)
	}
}

const testRecordBytes = headerBytes + len("record-0")

// buildTwoSegments returns a log with three records in each of two segments.
func buildTwoSegments(t testing.TB) (files map[string][]byte, payloads []string) {
	log, directory, _, _ := openLog(t, nil)
	for index := range 6 {
		if index == 3 {
			rollSegment(t, log)
		}
		payloads = append(payloads, fmt.Sprint("record-", index))
		commitRecord(t, log, payloads[index])
	}
	return directory.CopyFiles(), payloads
}

func TestGoldenFormat(t *testing.T) {
	log, directory, _, _ := openLog(t, nil)
	commitRecord(t, log, "a")
	commitRecord(t, log, "bc")
	log.Append([]byte("d"))
	commitRecord(t, log, "e")
	files := directory.CopyFiles()
	for name, expected := range map[string]string{
		"log1-0000000000000000": "f809ceee010000006131dadfd60200000062633a36ede70100008064154a54830100000065",
		"high-water-mark":       "5353475748574d312500000000000000a58c618e",
	} {
		if actual := hex.EncodeToString(bytes.TrimRight(files[name], "\x00")); actual != expected {
			t.Errorf("%s = %s, expected %s", name, actual, expected)
		}
	}
}

func TestReadReturnsBufferedAndCommittedRecords(t *testing.T) {
	log, _, _, _ := openLog(t, nil)
	records := map[Position]string{}
	for _, size := range []int{1, 247, 248, 249, DefaultPaddingBytes, MaxRecordBytes} {
		payload := string(bytes.Repeat([]byte{byte(size) | 1}, size))
		records[commitRecord(t, log, payload)] = payload
		rollSegment(t, log)
	}
	records[log.Append([]byte("buffered"))] = "buffered"
	for position, expected := range records {
		if payload, err := log.Read(position); err != nil || string(payload) != expected {
			t.Errorf("Read(%d) = %d bytes, %v; expected %d bytes", position, len(payload), err, len(expected))
		}
	}
}

func TestEveryFlippedBitLosesOneRecordAndIsReported(t *testing.T) {
	files, payloads := buildTwoSegments(t)
	for bit := range 6 * testRecordBytes * 8 {
		recordIndex, segmentStart := bit/8/testRecordBytes, bit/8/(3*testRecordBytes)*3*testRecordBytes
		target := &files[formatSegmentName(Position(segmentStart))][bit/8-segmentStart]
		*target ^= 1 << (bit % 8)
		log, directory, actual, lost := openLog(t, files)
		*target ^= 1 << (bit % 8)
		expectedLost := []Range{{Position(recordIndex * testRecordBytes), Position((recordIndex + 1) * testRecordBytes)}}
		expected := slices.Delete(slices.Clone(payloads), recordIndex, recordIndex+1)
		if !slices.Equal(actual, expected) || !slices.Equal(lost, expectedLost) {
			t.Fatalf("bit %d: records %v, lost %v", bit, actual, lost)
		}
		commitRecord(t, log, "next")
		_, _, actual, lost = openLog(t, directory.CopyFiles())
		if !slices.Equal(actual, append(expected, "next")) || !slices.Equal(lost, expectedLost) {
			t.Fatalf("bit %d, second open: records %v, lost %v", bit, actual, lost)
		}
	}
}

func TestTruncatedOrMissingSegmentIsReported(t *testing.T) {
	original, _ := buildTwoSegments(t)
	for _, start := range []Position{0, 3 * Position(testRecordBytes)} {
		for size := -1; size < 3*testRecordBytes; size++ {
			files, name := maps.Clone(original), formatSegmentName(start)
			files[name] = files[name][:max(size, 0)]
			if size < 0 {
				delete(files, name)
			}
			expected := []Range{{start + Position(max(size, 0)/testRecordBytes*testRecordBytes),
				start + 3*Position(testRecordBytes)}}
			if _, _, _, lost := openLog(t, files); !slices.Equal(lost, expected) {
				t.Fatalf("%s cut to %d bytes: lost %v, expected %v", name, size, lost, expected)
			}
		}
	}
}

func TestBadTailIsTornOnlyAboveTheMark(t *testing.T) {
	files, payloads := buildTwoSegments(t)
	copy(files[formatSegmentName(3*Position(testRecordBytes))][3*testRecordBytes:], "\x01\x02\x03\x04\x09\x00\x00\x00torn")
	if _, _, actual, lost := openLog(t, files); !slices.Equal(actual, payloads) || len(lost) > 0 {
		t.Errorf("with a mark: records %v, lost %v", actual, lost)
	}
	files[markName][9] ^= 1
	if _, _, actual, lost := openLog(t, files); !slices.Equal(actual, payloads) || len(lost) != 1 {
		t.Errorf("with a damaged mark: records %v, lost %v", actual, lost)
	}
}

func FuzzOpen(f *testing.F) {
	files, _ := buildTwoSegments(f)
	f.Add(append(files[formatSegmentName(0)], make([]byte, 50)...), files[markName])
	f.Fuzz(func(t *testing.T, segment, mark []byte) {
		log, directory, before, _ := openLog(t, map[string][]byte{formatSegmentName(0): segment, markName: mark})
		commitRecord(t, log, "next")
		if _, _, after, _ := openLog(t, directory.CopyFiles()); !slices.Equal(after, append(before, "next")) {
			t.Fatalf("records %q became %q", before, after)
		}
	})
}
