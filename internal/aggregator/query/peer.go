package query

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire/querypb"
)

const (
	// formatVersion is the first byte of each request and response. See docs/internals/formats/subquery.md.
	formatVersion = 4
)

// peerErrors holds, by Refusal.Code, the errors that a coordinator acts on, and that no client sees.
var peerErrors = map[string]error{"revision_mismatch": errRevisionMismatch, "cut_not_kept": reader.ErrCutNotKept}

var errMalformedResponse = errors.New("malformed sub-query response")

func encodeMessage(message proto.Message) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend([]byte{formatVersion}, message)
}

func decodeMessage(encoded []byte, message proto.Message) error {
	if len(encoded) == 0 || encoded[0] != formatVersion {
		return fmt.Errorf("sub-query message does not have format version %d", formatVersion)
	}
	return proto.Unmarshal(encoded[1:], message)
}

// encodeRefusal returns nil unless err is a refusal or one of peerErrors.
func encodeRefusal(err error) *querypb.Refusal {
	if err == nil {
		return nil
	}
	code := string(refusal.GetCode(err))
	for peerCode, peerError := range peerErrors {
		if errors.Is(err, peerError) {
			code = peerCode
		}
	}
	if code == "" {
		return nil
	}
	return &querypb.Refusal{Code: code, Message: err.Error()}
}

func decodeRefusal(message *querypb.Refusal) error {
	switch {
	case message == nil:
		return nil
	case peerErrors[message.Code] != nil:
		return peerErrors[message.Code]
	}
	return &refusal.Error{Code: refusal.Code(message.Code), Message: message.Message}
}

// executeRemotely sends one sub-query with all jobs.
func (x *execution) executeRemotely(ctx context.Context, a assignment) (result *shardResult, err error) {
	request := &querypb.Request{
		ChainRevision: x.revision.Catalog.Revision, Shards: a.shards, UnavailableStores: x.unavailable,
		IsFollowUp: x.isFollowUp, Specs: make([][]byte, len(x.jobs)), Cuts: make([]uint64, 0, 2*len(a.shards)),
	}
	for index, j := range x.jobs {
		request.Specs[index] = j.plan.EncodedSpec
		if j.needsLeftOut {
			request.LeftOutSpecs |= 1 << index
		}
		if j.omitsTotal {
			request.SpecsWithoutTotal |= 1 << index
		}
	}
	for _, shard := range a.shards {
		request.Cuts = append(request.Cuts, x.cutIDs[shard].Incarnation, x.cutIDs[shard].Sequence)
	}
	encoded, err := encodeMessage(request)
	if err == nil {
		encoded, err = x.node.CallPeer(ctx, a.nodeID, encoded)
	}
	if err == nil {
		result, err = x.decodeResponse(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("sub-query on %s: %w", a.nodeID, err)
	}
	return result, nil
}

func (x *execution) decodeResponse(encoded []byte) (*shardResult, error) {
	response := &querypb.Response{}
	if err := decodeMessage(encoded, response); err != nil {
		return nil, err
	}
	if err := decodeRefusal(response.Refusal); err != nil {
		return nil, err
	}
	if len(response.Sums) != len(x.jobs) {
		return nil, errMalformedResponse
	}
	result := &shardResult{queueTime: time.Duration(response.QueueNanoseconds), sums: make([]jobSums, len(x.jobs))}
	for index, message := range response.Sums {
		sums, err := x.decodeSums(message, x.jobs[index])
		if err != nil && !isQueryError(err) {
			return nil, err
		}
		sums.err = err
		result.sums[index] = sums
	}
	return result, nil
}

func (x *execution) decodeSums(message *querypb.Sums, j job) (sums jobSums, err error) {
	if !x.revision.IsValidStoreSet(message.SpanStores) || len(message.LeftOut) != j.countLeftOutSets() {
		return sums, errMalformedResponse
	}
	sums.postings = coverage.LatePostings{Stores: message.SpanStores, IsAcrossRangeEnd: message.HasCrossingSpan}
	sums.leftOut, err = decodeLeftOutStores(x.revision.Layout, message.LeftOut)
	if err != nil {
		return sums, err
	}
	if len(message.Table) == 0 {
		return sums, decodeRefusal(message.Refusal)
	}
	sums.table, err = scan.DecodeTable(message.Table, j.plan, j.memory)
	return sums, err
}

// countLeftOutSets returns the length of querypb.Sums.LeftOut.
func (j job) countLeftOutSets() int {
	if j.needsLeftOut {
		return len(j.plan.Ranges) - 1
	}
	return 0
}
