package standby

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/vfs/mirror"
)

// FuzzReadFrame requires that the frames of any stream are bounded, and encode to the bytes that were read.
func FuzzReadFrame(f *testing.F) {
	var stream bytes.Buffer
	offerPayload, _ := json.Marshal(offer{StreamID: 7, IsAccepted: true})
	for index, payload := range [][]byte{offerPayload, nil, make([]byte, 5000), []byte("error")} {
		if err := writeFrame(&stream, time.Unix(int64(index+1), 0), payload); err != nil {
			f.Fatal(err)
		}
		f.Add(bytes.Clone(stream.Bytes()))
		f.Add(bytes.Clone(stream.Bytes()[:stream.Len()-1]))
	}
	f.Add(make([]byte, frameHeaderBytes))
	f.Add(bytes.Repeat([]byte{0xff}, frameHeaderBytes))
	f.Fuzz(func(t *testing.T, content []byte) {
		var buffer []byte
		var encoded bytes.Buffer
		for reader := bytes.NewReader(content); ; {
			manualTime, payload, err := readFrame(reader, &buffer)
			if len(buffer) > mirror.MaxBatchBytes {
				t.Fatalf("the buffer has %d bytes, expected at most %d", len(buffer), mirror.MaxBatchBytes)
			} else if err != nil {
				return
			}
			consumed := content[:len(content)-reader.Len()]
			if err := writeFrame(&encoded, manualTime, payload); err != nil || !bytes.Equal(encoded.Bytes(), consumed) {
				t.Fatalf("the frames encode to %x, expected %x; error: %v", encoded.Bytes(), consumed, err)
			}
		}
	})
}
