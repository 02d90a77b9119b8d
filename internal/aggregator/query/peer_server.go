package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// pinDuration is how long a peer retains a snapshot for a later round of a batch. Expiry costs a retry at worst.
const pinDuration = 2 * time.Second

var errMalformedRequest = errors.New("malformed sub-query request")

// pinKey names the content of a snapshot: equal fingerprints mean equal versions, and a version names one content.
type pinKey struct {
	shard       chain.ShardCode
	fingerprint uint64
}

// HandlePeerRequest answers another aggregator's sub-query from this node's replicas. ctx has the query's deadline.
func (c *Coordinator) HandlePeerRequest(ctx context.Context, encoded []byte) ([]byte, error) {
	request := &querypb.Request{}
	if err := decodeMessage(encoded, request); err != nil {
		return nil, err
	}
	var response *querypb.Response
	err := c.budget.CatchPanic(func() (err error) {
		response, err = c.answerPeer(ctx, request)
		return err
	})
	if message := encodeRefusal(err); message != nil {
		return encodeMessage(&querypb.Response{Refusal: message})
	}
	if err != nil {
		return nil, err
	}
	return encodeMessage(response)
}

func (c *Coordinator) answerPeer(ctx context.Context, request *querypb.Request) (*querypb.Response, error) {
	reservation, err := c.budget.AdmitSubquery(request.ReadsKnownSnapshots)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	x, err := c.planPeerRequest(request, reservation)
	if err != nil {
		return nil, err
	}
	var result *shardResult
	if len(x.jobs) == 0 {
		result, err = c.takeSnapshots(x.revision, request.Shards)
	} else {
		result, err = x.executeLocally(ctx, request.Shards, func() {})
	}
	if err != nil {
		return nil, err
	}
	if request.PinsSnapshots {
		x.revision.pinSnapshots(result.statuses)
	}
	return x.buildResponse(request, result), nil
}

func (c *Coordinator) planPeerRequest(request *querypb.Request, reservation *budget.Reservation) (*execution, error) {
	l := c.getRevision()
	shardCount := len(request.Shards)
	switch {
	case request.ChainRevision != l.Catalog.Revision:
		return nil, errRevisionMismatch
	case shardCount == 0 || shardCount > len(l.Shards) || slices.Max(request.Shards) >= uint32(len(l.Shards)),
		len(request.KnownFingerprints) != shardCount || len(request.KnownGapFingerprints) != shardCount,
		len(request.Specs) > MaxBatchSize:
		return nil, errMalformedRequest
	}
	x := &execution{Coordinator: c, revision: l, reservation: reservation, skipsScan: request.SkipsScan}
	for _, spec := range request.Specs {
		p, err := l.planner.GetPlan(spec)
		if err != nil {
			return nil, err
		}
		x.jobs = append(x.jobs, newJob(p, reservation))
	}
	if request.ReadsKnownSnapshots {
		x.pinned = make([]reportedStatus, len(l.Shards))
		for index, shard := range request.Shards {
			x.pinned[shard] = c.findSnapshot(l, pinKey{shard, request.KnownFingerprints[index]})
		}
	}
	return x, nil
}

// findSnapshot returns the pinned or current snapshot that key names, or a zero value.
func (c *Coordinator) findSnapshot(l *revisionState, key pinKey) reportedStatus {
	if pinned, found := l.pinnedSnapshots.Load(key); found {
		return pinned.(reportedStatus)
	}
	if current, err := c.takeScanSnapshot(l, key.shard); err == nil && current.GetFingerprint() == key.fingerprint {
		return current
	}
	return reportedStatus{}
}

func (l *revisionState) pinSnapshots(statuses []reportedStatus) {
	for _, status := range statuses {
		key := pinKey{status.shard, status.GetFingerprint()}
		_, isPinned := l.pinnedSnapshots.LoadOrStore(key, status)
		if !isPinned {
			time.AfterFunc(pinDuration, func() { l.pinnedSnapshots.Delete(key) })
		}
	}
}

func (x *execution) buildResponse(request *querypb.Request, result *shardResult) *querypb.Response {
	response := &querypb.Response{
		UnavailableStores: result.unavailable, Statuses: make([][]byte, len(request.Shards)),
		BarrierNanoseconds: int64(result.barrierTime), QueueNanoseconds: int64(result.queueTime),
		GapLists: make([][]byte, len(request.Shards)),
	}
	for index, status := range result.statuses {
		if encoded, fingerprint := status.GetEncoding(); fingerprint != request.KnownFingerprints[index] {
			response.Statuses[index] = encoded
		}
		if status.GapFingerprint != request.KnownGapFingerprints[index] {
			response.GapLists[index] = status.GetEncodedGaps()
		}
	}
	view := x.revision.newView(x.revision.indexStatuses(result.statuses), result.unavailable)
	defer view.Release()
	for index, sums := range result.sums {
		message := &querypb.Sums{PostedLateStores: sums.postings.Stores, IsPostedAcross: sums.postings.IsAcrossRangeEnd}
		message.LeftOut = encodeLeftOutStores(sums.leftOut[:len(x.jobs[index].plan.Ranges)-1])
		if sums.err == nil && sums.table != nil {
			sums.table.SetDoubts(view)
			sums.err = sums.table.PruneRecords()
			if sums.err == nil {
				message.Table, sums.err = scan.EncodeTable(sums.table)
			}
			sums.table.Release()
		}
		message.Refusal = encodeRefusal(sums.err)
		response.Sums = append(response.Sums, message)
	}
	return response
}
