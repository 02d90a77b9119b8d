package query

import (
	"context"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// The messages of pinnedQuery on shard 1 of newLoadedCluster. Changing them needs a new formatVersion.
const (
	pinnedRequest = "030801121508d9a20110d9a2011848201f4201038801019001011a010122080000000000000000" +
		"42080000000000000000"
	pinnedResponse = "03120f0a010112058096ffda063203d9a20122521250" +
		"00000000000000000000000000000000000000000000000000000000" + // The totals.
		"01b2c502a0d0fab30dfeffffffffffffffff01feffffffffffffffff01" + // One bucket.
		"010000" + "1400000002000000000000000000000000000000" + // One record, and its columns.
		"3a00"
)

var pinnedQuery = &model.Query{
	From: "2027-01-07", To: "2027-01-07", GroupBy: []string{"hour", "category"},
	Filter: model.Filter{Category: []string{"milk"}},
}

// replayNode answers peer calls with a fixed response, and records the last request.
type replayNode struct {
	*testNode
	request, response []byte
}

func (n *replayNode) CallPeer(_ context.Context, _ string, request []byte) ([]byte, error) {
	n.request = request
	return n.response, nil
}

// replayResponse sends pinnedQuery to a peer that answers with response, and returns the request and the outcome.
func replayResponse(c *testCluster, response []byte) ([]byte, *model.Result, error) {
	node := &replayNode{testNode: c.nodes[0], response: response}
	reservation, _ := node.budget.AdmitRequest()
	defer reservation.Release()
	run, _ := c.newCoordinator(node).planBatch(context.Background(), reservation, []model.Query{*pinnedQuery})
	x := run.newExecution(run.listEntries(false))
	gathered, err := x.executeRemotely(context.Background(), assignment{"node-1", []chain.ShardCode{1}})
	if err != nil || gathered.sums == nil || gathered.sums[0].table == nil {
		return node.request, nil, err
	}
	result, err := scan.BuildResult(gathered.sums[0].table, run.entries[0].query.Output, scan.NewWorkspace())
	return node.request, result, err
}

func decodeHex(t testing.TB, text string) []byte {
	decoded, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestSubqueryFormatIsPinned(t *testing.T) {
	c, _ := newLoadedCluster(t, 1)
	request, result, err := replayResponse(c, decodeHex(t, pinnedResponse))
	assertEqual(t, hex.EncodeToString(request), pinnedRequest)
	assertEqual(t, err, nil)
	if err == nil {
		assertRows(t, result, "[2027-01-07T09 milk 10 1 0 0 0 10 10 1 1 0 0 0 0 0 0]")
	}
	response, err := c.nodes[0].HandlePeerRequest(t.Context(), request)
	assertEqual(t, err, nil)
	decoded := &querypb.Response{}
	assertEqual(t, decodeMessage(response, decoded), nil)
	decoded.BarrierNanoseconds, decoded.QueueNanoseconds = 0, 0
	response, _ = encodeMessage(decoded)
	assertEqual(t, hex.EncodeToString(response), pinnedResponse)

	request[0]++
	_, err = c.nodes[0].HandlePeerRequest(t.Context(), request)
	assertEqual(t, err.Error(), "sub-query message does not have format version 3")
}

func TestKnownStatusIsNotSentAgain(t *testing.T) {
	c, _ := newLoadedCluster(t, 5)
	request := &querypb.Request{
		ChainRevision: 1, Shards: []uint32{1}, KnownFingerprints: []uint64{0}, KnownGapFingerprints: []uint64{0},
	}
	getStatusSize := func() int {
		response, err := c.nodes[1].answerPeer(t.Context(), request)
		assertEqual(t, err, nil)
		if encoded := response.Statuses[0]; len(encoded) > 0 {
			request.KnownFingerprints[0] = xxh3.Hash(encoded)
		}
		return len(response.Statuses[0])
	}
	assertEqual(t, getStatusSize() > 0, true)
	assertEqual(t, getStatusSize(), 0)
	c.publish(1, buildSummary(t, "2027-02-02T00:00:00Z"), nil)
	assertEqual(t, getStatusSize() > 0, true)
}

func FuzzPeerRequest(f *testing.F) {
	c, _ := newLoadedCluster(f, 1)
	f.Add(decodeHex(f, pinnedRequest))
	f.Fuzz(func(t *testing.T, request []byte) {
		decoded, hasMinVersions := &querypb.Request{}, func(encoded []byte) bool {
			spec := &querypb.Spec{}
			return proto.Unmarshal(encoded, spec) == nil && len(spec.MinVersions) > 0
		}
		if decodeMessage(request, decoded) == nil && slices.ContainsFunc(decoded.Specs, hasMinVersions) {
			t.Skip("the request would wait for min_versions")
		}
		if response, err := c.nodes[0].HandlePeerRequest(t.Context(), request); err == nil {
			assertEqual(t, decodeMessage(response, &querypb.Response{}), nil)
		}
	})
}

func FuzzPeerResponse(f *testing.F) {
	c, _ := newLoadedCluster(f, 1)
	f.Add(decodeHex(f, pinnedResponse))
	f.Fuzz(func(t *testing.T, response []byte) {
		if _, result, _ := replayResponse(c, response); result != nil {
			assertEqual(t, len(formatRows(result)), result.RowCount)
		}
	})
}
