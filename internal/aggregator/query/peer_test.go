package query

import (
	"context"
	"encoding/hex"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// The messages of pinnedQuery on shard 1 of newLoadedCluster. Changing them needs a new formatVersion.
const (
	pinnedRequest = "040801121508d9a20110d9a2011848201f4201038801019001011a0101" +
		"221001000000000000000200000000000000" // The cut.
	pinnedResponse = "0412521250" +
		"00000000000000000000000000000000000000000000000000000000" + // The totals.
		"01b2c502a0d0fab30dfeffffffffffffffff01feffffffffffffffff01" + // One bucket.
		"010000" + "1400000002000000000000000000000000000000" // One record, and its columns.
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
func replayResponse(t *testing.T, c *testCluster, response []byte) ([]byte, *model.Result, error) {
	node := &replayNode{testNode: c.nodes[0], response: response}
	reservation, _ := node.budget.AdmitRequest()
	defer reservation.Release()
	coordinator := c.newCoordinator(node)
	x := coordinator.planExecution(t, reservation, *pinnedQuery)
	output := coordinator.planBatch(t, reservation, *pinnedQuery).entries[0].query.Output
	gathered, err := x.executeRemotely(context.Background(), assignment{"node-1", []chain.ShardCode{1}})
	if err != nil || gathered.sums == nil || gathered.sums[0].table == nil {
		return node.request, nil, err
	}
	result, err := scan.BuildResult(gathered.sums[0].table, output, scan.NewWorkspace())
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
	request, result, err := replayResponse(t, c, decodeHex(t, pinnedResponse))
	assertEqual(t, hex.EncodeToString(request), pinnedRequest)
	assertEqual(t, err, nil)
	if err == nil {
		assertRows(t, result, "[2027-01-07T09 milk 10 1 0 0 0 10 10 1 1 0 0 0 0 0 0]")
	}
	response, err := c.nodes[0].getCoordinator().HandlePeerRequest(t.Context(), request)
	assertEqual(t, err, nil)
	decoded := &querypb.Response{}
	assertEqual(t, decodeMessage(response, decoded), nil)
	decoded.QueueNanoseconds = 0
	response, _ = encodeMessage(decoded)
	assertEqual(t, hex.EncodeToString(response), pinnedResponse)

	request[0]++
	_, err = c.nodes[0].HandlePeerRequest(t.Context(), request)
	assertEqual(t, err.Error(), "sub-query message does not have format version 4")
}

func FuzzPeerRequest(f *testing.F) {
	c, _ := newLoadedCluster(f, 1)
	c.sealCuts()
	f.Add(decodeHex(f, pinnedRequest))
	f.Fuzz(func(t *testing.T, request []byte) {
		if response, err := c.nodes[0].HandlePeerRequest(t.Context(), request); err == nil {
			assertEqual(t, decodeMessage(response, &querypb.Response{}), nil)
		}
	})
}

func FuzzPeerResponse(f *testing.F) {
	c, _ := newLoadedCluster(f, 1)
	f.Add(decodeHex(f, pinnedResponse))
	f.Fuzz(func(t *testing.T, response []byte) {
		if _, result, _ := replayResponse(t, c, response); result != nil {
			assertEqual(t, len(formatRows(result)), result.RowCount)
		}
	})
}
