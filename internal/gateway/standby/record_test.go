package standby

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"testing"

	"github.com/storesum/storesum/internal/gateway/pairing"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

// FuzzReadRecord reads content as the whole file, and as a payload with a valid checksum.
func FuzzReadRecord(f *testing.F) {
	payload, err := binary.Append(nil, binary.LittleEndian, savedRecord{
		Record: pairing.Record{Position: pairing.Position{Term: 3, Generation: 5}}, HasRunSingle: true,
	})
	if err != nil {
		f.Fatal(err)
	}
	file := recordFormat.Encode(payload)
	for _, content := range [][]byte{nil, payload, payload[1:], file, file[:len(file)-1]} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		_, _ = checkRecordRoundTrip(t, content)
		record, err := checkRecordRoundTrip(t, recordFormat.Encode(content))
		if hasRecordSize := len(content) == binary.Size(record); hasRecordSize && err != nil ||
			!hasRecordSize && !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("a payload of %d bytes gives %+v, %v", len(content), record, err)
		}
	})
}

// checkRecordRoundTrip returns the result of readRecord for content. A record must be the same after it is saved again.
func checkRecordRoundTrip(t *testing.T, content []byte) (savedRecord, error) {
	directory := memfs.New(map[string][]byte{recordName: content})
	record, err := readRecord(directory)
	if err != nil {
		return record, err
	}
	if err := writeRecord(directory, record, true); err != nil {
		t.Fatal(err)
	}
	if actual, err := readRecord(directory); err != nil || actual != record {
		t.Fatalf("the saved record is %+v, expected %+v; error: %v", actual, record, err)
	}
	return record, nil
}
