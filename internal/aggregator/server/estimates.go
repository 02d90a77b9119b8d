package server

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/estimate"
	"github.com/storesum/storesum/internal/aggregator/query"
)

// outcomeEstimate is the outcome of an estimate that is answered.
const outcomeEstimate = "estimate"

func (h *handler) answerStockOuts(e *exchange) (outcome string, err error) {
	return h.answerEstimate(e, func(execute estimate.ExecuteFunc, request *model.EstimateRequest) (any, error) {
		return estimate.ListStockOuts(execute, request, h.Node.GetCatalog().Privacy.MinShoppers)
	})
}

func (h *handler) answerHourlyEstimates(e *exchange) (outcome string, err error) {
	return h.answerEstimate(e, func(execute estimate.ExecuteFunc, request *model.EstimateRequest) (any, error) {
		return estimate.EstimateHourlySales(execute, request)
	})
}

// answerEstimate runs the queries of compute under the caller's token. The audit log gets the request as one query.
func (h *handler) answerEstimate(
	e *exchange, compute func(estimate.ExecuteFunc, *model.EstimateRequest) (any, error),
) (outcome string, err error) {
	var request model.EstimateRequest
	if err := e.decodeBody(&request); err != nil {
		return "", err
	}
	reply, err := compute(h.buildExecuteFunc(e), &request)
	e.getCaller().record.Queries = []model.Query{
		{From: request.From, To: request.To, Range: request.Range, Filter: request.Filter},
	}
	if err != nil {
		return "", err
	}
	return outcomeEstimate, e.writeReply(buildJSONReply(reply))
}

// buildExecuteFunc runs batches under the caller's token, for a reply that is derived from their results.
func (h *handler) buildExecuteFunc(e *exchange) estimate.ExecuteFunc {
	e.request.Header.Del("If-None-Match") // The reply has no tag, and needs the results of each batch.
	return func(queries []model.Query) (*query.Batch, error) {
		batch, err := h.executeBatch(e, queries)
		if err != nil {
			return nil, err
		}
		return batch, e.reservation.ReserveAllocation(estimate.EstimateWorkBytes(batch))
	}
}
