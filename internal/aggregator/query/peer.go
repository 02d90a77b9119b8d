package query

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire/querypb"
)

const (
	// formatVersion is the first byte of each request and response. See docs/internals/formats/subquery.md.
	formatVersion = 3
	// codeRevisionMismatch is the Refusal.Code of errRevisionMismatch.
	codeRevisionMismatch = "revision_mismatch"
)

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

// encodeRefusal returns nil unless err is a refusal or errRevisionMismatch.
func encodeRefusal(err error) *querypb.Refusal {
	code := refusal.GetCode(err)
	if errors.Is(err, errRevisionMismatch) {
		code = codeRevisionMismatch
	}
	if code == "" {
		return nil
	}
	return &querypb.Refusal{Code: string(code), Message: err.Error()}
}

func decodeRefusal(message *querypb.Refusal) error {
	switch {
	case message == nil:
		return nil
	case message.Code == codeRevisionMismatch:
		return errRevisionMismatch
	}
	return &refusal.Error{Code: refusal.Code(message.Code), Message: message.Message}
}

// executeRemotely sends one sub-query with all jobs. Without jobs, it only refreshes the cached statuses of the shards.
func (x *execution) executeRemotely(ctx context.Context, a assignment) (*shardResult, error) {
	request := &querypb.Request{
		ChainRevision: x.revision.Catalog.Revision, Shards: a.shards, KnownFingerprints: make([]uint64, len(a.shards)),
		SkipsScan: x.skipsScan, PinsSnapshots: x.pinsSnapshots, ReadsKnownSnapshots: x.pinned != nil,
		KnownGapFingerprints: make([]uint64, len(a.shards)),
	}
	for _, j := range x.jobs {
		request.Specs = append(request.Specs, j.plan.EncodedSpec)
	}
	result := &shardResult{statuses: make([]reportedStatus, len(a.shards))}
	for index, shard := range a.shards {
		known := x.revision.remoteShards[shard].status.Load()
		if x.pinned != nil {
			known = x.pinned[shard].Status
		}
		if known != nil {
			request.KnownFingerprints[index], request.KnownGapFingerprints[index] = known.GetFingerprint(), known.GapFingerprint
		}
		result.statuses[index] = reportedStatus{shard: shard, nodeID: a.nodeID, Status: known}
	}
	encoded, err := encodeMessage(request)
	if err == nil {
		encoded, err = x.node.CallPeer(ctx, a.nodeID, encoded)
	}
	if err == nil {
		err = x.decodeResponse(encoded, result)
	}
	if err != nil {
		return nil, fmt.Errorf("sub-query on %s: %w", a.nodeID, err)
	}
	return result, nil
}

// decodeResponse fills in result, whose statuses are those that the request named.
func (x *execution) decodeResponse(encoded []byte, result *shardResult) error {
	response := &querypb.Response{}
	if err := decodeMessage(encoded, response); err != nil {
		return err
	}
	if err := decodeRefusal(response.Refusal); err != nil {
		return err
	}
	if len(response.Statuses) != len(result.statuses) || len(response.GapLists) != len(result.statuses) ||
		!x.revision.IsValidStoreSet(response.UnavailableStores) {
		return errMalformedResponse
	}
	if err := x.revision.updateStatuses(result.statuses, response); err != nil {
		return err
	}
	result.unavailable = response.UnavailableStores
	result.queueTime = time.Duration(response.QueueNanoseconds)
	result.barrierTime = time.Duration(response.BarrierNanoseconds)
	if x.skipsScan || x.checkAvailability(result.unavailable) != nil {
		return nil
	}
	if len(response.Sums) != len(x.jobs) {
		return errMalformedResponse
	}
	for index, message := range response.Sums {
		sums, err := x.decodeSums(message, x.jobs[index])
		if err != nil && !isQueryError(err) {
			return err
		}
		sums.err = err
		result.sums = append(result.sums, sums)
	}
	return nil
}

func (x *execution) decodeSums(message *querypb.Sums, j job) (sums jobSums, err error) {
	if !x.revision.IsValidStoreSet(message.PostedLateStores) || len(message.LeftOut) != len(j.plan.Ranges)-1 {
		return sums, errMalformedResponse
	}
	sums.postings = coverage.LatePostings{Stores: message.PostedLateStores, IsAcrossRangeEnd: message.IsPostedAcross}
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

// updateStatuses replaces those of statuses that a peer has sent anew, and caches them.
func (l *revisionState) updateStatuses(statuses []reportedStatus, response *querypb.Response) error {
	now := time.Now().UnixNano()
	for index, encoded := range response.Statuses {
		status := &statuses[index]
		if len(encoded) > 0 || status.Status == nil {
			decoded, err := coverage.DecodeStatus(l.Layout, status.shard, encoded, response.GapLists[index], status.Status)
			if err != nil {
				return err
			}
			status.Status = decoded
			l.remoteShards[status.shard].status.Store(decoded)
		}
		l.remoteShards[status.shard].requestTime.Store(now)
	}
	return nil
}
