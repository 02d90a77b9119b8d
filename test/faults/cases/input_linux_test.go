package cases

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/measure"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// The bounds on a process's peak resident memory, in MiB.
const (
	maxGatewayMemory    = 384
	maxAggregatorMemory = 768
)

// requireBoundedMemory also requires that the node is still running.
func (f *fixture) requireBoundedMemory(node *localcluster.Node, maxMebibytes int, inputName string) {
	f.t.Helper()
	status, err := measure.ReadProcess(node.GetPID())
	peakBytes := int64(status.VmHWM)
	if err != nil || peakBytes == 0 {
		f.t.Fatalf("%s has exited after the input %q", node.ID, inputName)
	}
	if peakBytes>>20 > int64(maxMebibytes) {
		f.t.Fatalf("%s peaked at %d MiB after the input %q, expected at most %d MiB",
			node.ID, peakBytes>>20, inputName, maxMebibytes)
	}
}

// repeatText returns prefix, then item repeated to about size bytes, then suffix.
func repeatText(prefix, item, suffix string, size int) string {
	return prefix + strings.Repeat(item, (size-len(prefix)-len(suffix))/len(item)) + suffix
}

// spaceReader is an endless JSON body.
type spaceReader struct{}

var spaces = strings.Repeat(" ", 32<<10)

func (spaceReader) Read(buffer []byte) (int, error) { return copy(buffer, spaces), nil }

// sendBody returns the status and the body of the reply. It requires an error reply to have the documented form.
func (f *fixture) sendBody(node *localcluster.Node, token string, route endpoint, body io.Reader) (int, []byte) {
	f.t.Helper()
	request, err := http.NewRequest(route.method, "http://"+node.HTTPAddress+route.path, body)
	f.requireNoError(err)
	request.Header.Set("Authorization", "Bearer "+token)
	// An http.Client can report the failed write of a refused body instead of the reply.
	connection, err := net.Dial("tcp", node.HTTPAddress)
	f.requireNoError(err)
	defer connection.Close()
	defer context.AfterFunc(f.ctx, func() { connection.Close() })()
	go func() { _ = request.Write(connection) }()
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	f.requireNoError(err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	f.requireNoError(err)
	var refusal struct{ Error client.Error }
	isRefusal := response.StatusCode/100 == 4 && json.Unmarshal(reply, &refusal) == nil &&
		refusal.Error.Code != "" && refusal.Error.Message != "" && len(reply) < 4096
	if response.StatusCode != http.StatusOK && !isRefusal {
		f.t.Fatalf("%s %.80s replied %d %.300s, expected 200 or a short 4xx JSON error",
			route.method, route.path, response.StatusCode, reply)
	}
	return response.StatusCode, reply
}

func TestBadHTTPInputIsRefusedInBoundedMemory(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s, aggregator := f.stores[0], f.Aggregators[0]
	f.sellAndSync(2)
	f.requireOracleTotals()
	operatorToken, err := bundle.ReadToken(filepath.Join(f.BundleDirectory, bundle.OperatorTokenFile))
	f.requireNoError(err)

	const listBytes = 8 << 20
	dates := fmt.Sprintf(`{"from":%q,"to":%q,`, formatDate(0), formatDate(1))
	sale := fmt.Sprintf(`{"id":"bad","type":"sale","time":%q,"lines":[`, s.now.Format(time.RFC3339))
	bodies := map[string]string{
		"binary":             "\x00\xff\xfe{\x80",
		"truncated":          `{"from":"2027-`,
		"wrong type":         `[1]`,
		"deep nesting":       repeatText(`{"filter":`, "[", "", 1<<20),
		"long field name":    repeatText(`{"`, "x", `":1}`, 1<<20),
		"long date":          repeatText(`{"from":"`, "9", `","to":"2027-01-01"}`, 1<<20),
		"long time":          repeatText(`{"time":"`, "9", `"}`, 1<<20),
		"far time":           `{"time":"9999-12-31T23:59:59Z"}`,
		"far dates":          `{"from":"0000-01-01","to":"9999-12-31"}`,
		"long filter":        repeatText(dates+`"filter":{"store":[`, `"",`, `""]}}`, listBytes),
		"long group_by":      repeatText(dates+`"group_by":[`, `"day",`, `"day"]}`, listBytes),
		"overflowing limit":  dates + `"limit":18446744073709551616}`,
		"overflowing offset": dates + `"compare_days":9223372036854775807}`,
		"negative version":   dates + `"min_versions":{"S0":-1}}`,
		"overflowing number": `{"placement_number":1e999}`,
		"overflowing amount": sale + `{"category":"milk","units":1,"amount_cents":9223372036854775808}]}`,
		"overflowing sum": repeatText(sale, `{"category":"milk","units":1,"amount_cents":4611686018427387904},`,
			`{"category":"milk","units":1,"amount_cents":1}]}`, 1<<10),
	}
	if !testing.Short() {
		bodies["many lines"] = repeatText("", "{}\n", "", server.MaxBatchBytes)
		bodies["many empty sale lines"] = strings.Repeat(repeatText(sale, "{},", "{}]}\n", 1<<20), server.MaxBatchBytes>>20)
		bodies["many catalog entries"] = repeatText(`{"format":1,"stores":[`, "{},", "{}]}", chain.MaxCatalogBytes/4)
	}
	for _, route := range endpoints {
		node, token, maxMemory := aggregator.Node, operatorToken, maxAggregatorMemory
		if route.isGateway {
			node, token, maxMemory = s.Node, s.AdminToken, maxGatewayMemory
		}
		readsBody := route.method == http.MethodPut || route.method == http.MethodPost && route.path != "/v1/settle"
		code, _ := f.sendBody(node, token, route, io.LimitReader(spaceReader{}, 4<<30))
		if readsBody && code != http.StatusRequestEntityTooLarge {
			t.Errorf("%s replied %d to a 4 GiB body, expected 413", route.path, code)
		}
		f.requireBoundedMemory(node, maxMemory, route.path+": 4 GiB")
		for _, query := range []string{
			"?from=%zz&to=;", "?from=9999-12-31&to=0000-01-01", "?format=x&history=x&view=x&from=" + strings.Repeat("9", 50_000),
		} {
			f.sendBody(node, token, endpoint{route.isGateway, route.method, route.path + query}, strings.NewReader("x"))
		}
		for name, body := range bodies {
			if !readsBody {
				break
			}
			code, reply := f.sendBody(node, token, route, strings.NewReader(body))
			var report client.IngestReport
			isRejected := json.Unmarshal(reply, &report) == nil && report.Accepted == 0 && len(report.Rejected) > 0
			if code == http.StatusOK && !isRejected {
				t.Errorf("%s accepted the input %q: %.300s", route.path, name, reply)
			}
			f.requireBoundedMemory(node, maxMemory, route.path+": "+name)
		}
	}
	f.sellAndSync(1)
	f.requireOracleTotals()
}

// buildRawMessage returns a message that is encoded as exactly content.
func buildRawMessage(content []byte) *wire.GatewayMessage {
	message := &wire.GatewayMessage{}
	message.ProtoReflect().SetUnknown(content)
	return message
}

func encodeField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func TestMalformedDeltasAreRefused(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1})
	s := startScriptedStore(f)
	s.pushCells(f.Aggregators[0], buildCell(0, 9, 100))
	for name, edit := range map[string]func(*wire.Delta){
		"no summary":       func(delta *wire.Delta) { delta.Summary = nil },
		"epoch overflow":   func(delta *wire.Delta) { delta.Summary.Epoch = math.MaxUint64 },
		"version overflow": func(delta *wire.Delta) { delta.Summary.Version = 1 << 53 },
		"unknown store":    func(delta *wire.Delta) { delta.Store = math.MaxUint32 },
		"negative day":     func(delta *wire.Delta) { delta.Blocks[0].Day = math.MinInt32 },
		"day overflow":     func(delta *wire.Delta) { delta.Blocks[0].Day = math.MaxInt32 },
		"repeated day":     func(delta *wire.Delta) { delta.Blocks = append(delta.Blocks, delta.Blocks[0]) },
		"peer encoding":    func(delta *wire.Delta) { delta.Blocks[0].Encoding = wire.Block_COLUMNS },
		"truncated rows":   func(delta *wire.Delta) { delta.Blocks[0].Cells = delta.Blocks[0].Cells[:4] },
		"key overflow": func(delta *wire.Delta) {
			delta.Blocks[0].Cells = append(binary.AppendUvarint(nil, math.MaxUint64), 0)
		},
		"too many cells": func(delta *wire.Delta) { delta.Blocks[0].Cells = make([]byte, 4*cell.MaxCellsPerDay) },
		"gap overflow": func(delta *wire.Delta) {
			delta.Summary.Gaps = []*wire.Gap{{First: math.MinInt32, Last: math.MaxInt32}}
		},
		"range overflow": func(delta *wire.Delta) {
			delta.Summary.Withholding = []*wire.DayRange{{First: math.MinInt32, Last: math.MaxInt32}}
		},
		"time overflow": func(delta *wire.Delta) { delta.Summary.ReleasedThrough = math.MaxInt64 },
	} {
		t.Log(name)
		_, delta := s.buildDelta(buildCell(0, 10, 20))
		edit(delta)
		s.requireInvalid(buildPush(delta), "")
	}
	unknownProduct := buildCell(0, 10, 20)
	unknownProduct.Product = math.MaxUint16
	for _, cells := range [][]cell.Cell{
		{unknownProduct},
		{buildCell(0, 10, math.MaxInt64)},
		{buildCell(0, 10, math.MinInt64)},
		{buildCell(0, 10, cell.MaxStoreMagnitude-1), buildCell(1, 10, 1-cell.MaxStoreMagnitude)},
	} {
		_, delta := s.buildDelta(cells...)
		s.requireInvalid(buildPush(delta), "")
	}
	s.requireInvalid(&wire.GatewayMessage{}, "unknown request")
	lastClaim := &wire.Claim{Claimant: 2, MinEpoch: math.MaxUint64}
	s.requireInvalid(&wire.GatewayMessage{Body: &wire.GatewayMessage_Claim{Claim: lastClaim}}, "epoch")
	if reply, err := f.sendRequest(s.bundle, f.Aggregators[0], buildRawMessage([]byte("\x22\xff\xff"))); err == nil {
		t.Fatalf("a message that is not protobuf got %v", reply)
	}
	f.requireAckedState()
	s.pushCells(f.Aggregators[1], buildCell(0, 10, 20))
	f.requireAckedState()
}

// Each message but the first is within the size limit, and is far larger decoded than encoded.
func TestLargeSyncMessagesAreRefusedInBoundedMemory(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const (
		listBytes                             = transport.MaxGatewayMessageBytes / 4
		pushField, restoreField               = 4, 5
		summaryField, blocksField             = 3, 4
		gapsField, manifestDaysField, unknown = 7, 1, 100
	)
	for name, buildMessage := range map[string]func() *wire.GatewayMessage{
		"over the limit": func() *wire.GatewayMessage {
			return buildRawMessage(encodeField(unknown, make([]byte, transport.MaxGatewayMessageBytes)))
		},
		"empty blocks": func() *wire.GatewayMessage {
			return buildRawMessage(encodeField(pushField, bytes.Repeat(encodeField(blocksField, nil), listBytes/2)))
		},
		"empty gaps": func() *wire.GatewayMessage {
			gaps := bytes.Repeat(encodeField(gapsField, nil), listBytes/2)
			return buildRawMessage(encodeField(pushField, encodeField(summaryField, gaps)))
		},
		"manifest days": func() *wire.GatewayMessage {
			return buildRawMessage(encodeField(restoreField, encodeField(manifestDaysField, make([]byte, 3*listBytes))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fixtureOptions{storeCount: 1})
			s := startScriptedStore(f)
			s.pushCells(f.Aggregators[0], buildCell(0, 9, 100))
			reply, err := f.sendRequest(s.bundle, f.Aggregators[0], buildMessage())
			if reply.GetAck() != 0 || status.Code(err) == codes.DeadlineExceeded {
				t.Fatalf("got %v, %v; expected a refusal", reply, err)
			}
			for _, aggregator := range f.Aggregators {
				f.requireBoundedMemory(aggregator.Node, maxAggregatorMemory, name)
			}
			s.pushCells(f.Aggregators[0], buildCell(0, 10, 20))
			f.requireAckedState()
		})
	}
}

// A peer is trusted with the data, but no message of a faulty one may stop a node.
func TestMalformedPeerMessagesChangeNothing(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1, useProxy: true})
	s, target := startScriptedStore(f), f.Aggregators[0]
	s.pushCells(target, buildCell(0, 9, 100))
	caller := f.proxy.Bundles[f.Aggregators[1].ID]
	connection := f.dialPeer(caller, target, transport.TrafficCalls)
	for _, request := range []string{"", "\xff\xff\xff", strings.Repeat("\x08\xff\xff\xff\xff\x0f", 1000)} {
		payload, err := proto.Marshal(&wire.Payload{Data: []byte(request), ChainRevision: math.MaxUint64})
		f.requireNoError(err)
		for method := range transport.MethodUserData + 2 {
			for _, encoded := range [][]byte{payload, []byte(request)} {
				if reply, err := connection.Call(f.ctx, method, encoded); connection.Err() != nil {
					t.Fatalf("method %d with %.20q got %v, %v", method, encoded, reply, err)
				}
			}
		}
	}

	header := f.capturePeerMessage(f.Aggregators[1].ID)
	_, columns := s.buildDelta(buildCell(0, 10, 20))
	columns.Blocks[0].Encoding, columns.Blocks[0].Replace = wire.Block_COLUMNS, true
	smallCell := buildCell(0, 10, 20)
	smallCell.Values[cell.Shoppers] = 9
	_, small := s.buildDelta(smallCell)
	messages := []*wire.PeerMessage{
		{},
		{Forwards: []*wire.Delta{{}}},
		{Forwards: []*wire.Delta{small}},
		{Forwards: []*wire.Delta{{}, {Store: math.MaxUint32}, small, columns}},
		{Body: &wire.PeerMessage_Repair{Repair: &wire.Delta{Store: math.MaxUint32}}},
		{Body: &wire.PeerMessage_Repair{Repair: columns}},
		{Body: &wire.PeerMessage_Fetch{Fetch: &wire.Fetch{Manifest: &wire.Manifest{
			Days: []int32{math.MinInt32, math.MaxInt32, 7}, Digests: []uint64{1, 2},
		}}}},
		{Body: &wire.PeerMessage_Register{Register: []byte("{")}, ChainRevision: math.MaxUint64},
	}
	for _, message := range messages {
		message.Incarnation, message.CatalogDigest = header.Incarnation, header.CatalogDigest
	}
	f.requireNoError(f.sendPeerMessages(caller, target, messages...))
	s.pushCells(target, buildCell(0, 11, 3000))
	f.requireAckedState()
	f.requireBoundedMemory(target.Node, maxAggregatorMemory, "peer messages")
}

func (f *fixture) capturePeerMessage(senderID string) *wire.PeerMessage {
	var captured *wire.PeerMessage
	var count atomic.Int64
	f.proxy.SetFilter(func(sourceID, _ string, message proto.Message) bool {
		if peerMessage, isPeerMessage := message.(*wire.PeerMessage); isPeerMessage && sourceID == senderID {
			captured = peerMessage
			count.Add(1)
		}
		return true
	})
	f.waitForCount("peer messages", &count, 1)
	f.proxy.SetFilter(nil)
	return captured
}
