package query

import (
	"context"
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/wire/querypb"
)

var errMalformedRequest = errors.New("malformed sub-query request")

// HandlePeerRequest answers another node's sub-query or load from this node's replicas. ctx has its deadline.
func (c *Coordinator) HandlePeerRequest(ctx context.Context, encoded []byte) (reply []byte, _ error) {
	if len(encoded) > 0 && encoded[0] == reader.LoadFormat {
		err := c.budget.CatchPanic(func() (err error) {
			reply, err = c.reader.HandleLoad(ctx, encoded)
			return err
		})
		return reply, err
	}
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
	reservation, err := c.budget.AdmitSubquery(request.IsFollowUp)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	x, err := c.planPeerRequest(request, reservation)
	if err != nil {
		return nil, err
	}
	result, owned, err := x.executeLocally(ctx, request.Shards, func() {})
	if err != nil {
		return nil, err
	}
	return x.buildResponse(result, owned), nil
}

func (c *Coordinator) planPeerRequest(request *querypb.Request, reservation *budget.Reservation) (*execution, error) {
	l := c.getRevision()
	shardCount := len(request.Shards)
	switch {
	case request.ChainRevision != l.Catalog.Revision:
		return nil, errRevisionMismatch
	case shardCount == 0 || shardCount > len(l.Shards) || slices.Max(request.Shards) >= uint32(len(l.Shards)),
		len(request.Cuts) != 2*shardCount || len(request.Specs) > MaxBatchSize,
		!l.IsValidStoreSet(request.UnavailableStores):
		return nil, errMalformedRequest
	}
	x := &execution{
		Coordinator: c, revision: l, reservation: reservation, jobs: make([]job, len(request.Specs)),
		cutIDs: make([]cut.ID, len(l.Shards)), unavailable: request.UnavailableStores,
	}
	for index, shard := range request.Shards {
		x.cutIDs[shard] = cut.ID{Incarnation: request.Cuts[2*index], Sequence: request.Cuts[2*index+1]}
	}
	for index, spec := range request.Specs {
		p, err := l.planner.GetPlan(spec)
		if err != nil {
			return nil, err
		}
		x.jobs[index] = newJob(p, reservation)
		x.jobs[index].needsLeftOut = request.LeftOutSpecs>>index&1 != 0
		x.jobs[index].omitsTotal = request.SpecsWithoutTotal>>index&1 != 0 && p.Spec.Top != nil
	}
	return x, nil
}

func (x *execution) buildResponse(result *shardResult, owned []ownedShard) *querypb.Response {
	response := &querypb.Response{QueueNanoseconds: int64(result.queueTime), Sums: make([]*querypb.Sums, len(x.jobs))}
	var view *coverage.View
	for index, sums := range result.sums {
		message := &querypb.Sums{SpanStores: sums.postings.Stores, HasCrossingSpan: sums.postings.IsAcrossRangeEnd}
		message.LeftOut = encodeLeftOutStores(sums.leftOut[:x.jobs[index].countLeftOutSets()])
		if sums.err == nil && sums.table != nil && x.jobs[index].plan.Spec.Top != nil {
			if view == nil {
				view = x.newOwnerView(owned)
				defer view.Release()
			}
			sums.table.SetDoubts(view)
			sums.err = sums.table.PruneRecords()
		}
		if sums.err == nil && sums.table != nil {
			message.Table, sums.err = scan.EncodeTable(sums.table)
			sums.table.Release()
		}
		message.Refusal, response.Sums[index] = encodeRefusal(sums.err), message
	}
	return response
}
