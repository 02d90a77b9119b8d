package checker

import (
	"bytes"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/wire"
)

func encodeMessage(t *testing.T, message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// captureFragments sends message in fragments shorter than identifierMarker, each on a new connection and after a
// repeat of the previous one.
func captureFragments(t *testing.T, message []byte) *capture {
	const fragmentSize = 3
	result := newCapture(NewReport())
	fragments := slices.Collect(slices.Chunk(message, fragmentSize))
	for last := range fragments {
		connection := connectionRecorder{capture: result, caller: pki.Identity{ID: "S1"}}
		for index := max(0, last-1); index <= last; index++ {
			body := &wire.GatewayMessage_Fragment{Fragment: &wire.Fragment{
				Id: xxh3.Hash(message), Size: uint64(len(message)),
				Offset: uint64(index * fragmentSize), Data: fragments[index],
			}}
			connection.recordRequest(encodeMessage(t, &wire.GatewayMessage{Body: body}))
		}
	}
	return result
}

func TestCaptureFindsAnIdentifierAcrossAPeersChunks(t *testing.T) {
	recorder := connectionRecorder{capture: newCapture(NewReport())}
	recorder.caller.IsAggregator = true
	requestParser, _ := recorder.newParsers(peerProtocol)
	stream := []byte{2}
	for index := range len(identifierMarker) {
		remainingSize := byte(len(identifierMarker) - index - 1)
		stream = append(stream, 1, 1, 0, 0, 0, 7, 0, 0, 0, 1, 0, 0, 0, remainingSize, identifierMarker[index])
	}
	for data := range slices.Chunk(stream, 4) {
		requestParser.parseBytes(data)
	}
	if count := recorder.report.violationCounts[checkIdentifiers]; count != 1 {
		t.Errorf("got %d violations, expected 1", count)
	}
}

func TestCaptureChecksReassembledMessages(t *testing.T) {
	delta := &wire.Delta{Summary: &wire.Summary{Version: 7}, Blocks: []*wire.Block{{Cells: []byte("cell rows")}}}
	request := &wire.GatewayMessage{Body: &wire.GatewayMessage_Push{Push: delta}}
	valid := encodeMessage(t, request)
	result := captureFragments(t, valid)
	pushes := result.pushes["S1"]
	if !result.report.HasPassed() || len(pushes) != 1 || !bytes.Equal(pushes[0].Delta, encodeMessage(t, delta)) {
		t.Fatalf("captured %v, expected one delta {%v}\n%v", pushes, delta, result.report)
	}
	delta.Blocks[0].Cells = []byte(identifierMarker)
	for name, message := range map[string][]byte{
		"identifier":         encodeMessage(t, request),
		"undocumented field": append(protowire.AppendTag(valid, 99, protowire.VarintType), 1),
	} {
		if report := captureFragments(t, message).report; report.violationCounts[checkIdentifiers] == 0 {
			t.Errorf("a fragmented message with an %s passed:\n%v", name, report)
		}
	}
}

func TestDeltaFromRestoredVersionDivergesOnlyAfterALaterPush(t *testing.T) {
	const restoredVersion = 25
	for earlierVersion, expected := range map[uint64]bool{restoredVersion: false, restoredVersion + 2: true} {
		connection := connectionRecorder{capture: newCapture(NewReport()), caller: pki.Identity{ID: "S1"}}
		connection.restored["S1"] = &wire.Summary{Epoch: 1, Version: restoredVersion}
		for _, delta := range []*wire.Delta{
			{FromVersion: restoredVersion - 1, Summary: &wire.Summary{Epoch: 1, Version: earlierVersion}},
			{FromVersion: restoredVersion, Summary: &wire.Summary{Epoch: 2, Version: 100}},
		} {
			connection.recordRequest(encodeMessage(t, &wire.GatewayMessage{Body: &wire.GatewayMessage_Push{Push: delta}}))
		}
		if connection.mayDiverge != expected {
			t.Errorf("mayDiverge is %t after version %d, expected %t", connection.mayDiverge, earlierVersion, expected)
		}
	}
}
