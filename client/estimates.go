package client

import (
	"context"
	"net/http"

	"github.com/storesum/storesum/client/model"
)

// The types of estimates. Package [model] documents their fields.
type (
	EstimateRequest  = model.EstimateRequest
	EstimateBasis    = model.EstimateBasis
	EstimateCoverage = model.EstimateCoverage
	StockOuts        = model.StockOuts
	StockOut         = model.StockOut
	HourlyEstimates  = model.HourlyEstimates
	HourlyEstimate   = model.HourlyEstimate
)

// ListStockOuts returns the categories that have probably run out, on the one day of request.
func (a *Analyst) ListStockOuts(ctx context.Context, request *EstimateRequest) (*StockOuts, error) {
	return postJSON[StockOuts](ctx, a, "/v1/estimates/stock-outs", request)
}

// EstimateHourlySales divides the daily sales of the selected products among their hours, for up to 7 days.
func (a *Analyst) EstimateHourlySales(ctx context.Context, request *EstimateRequest) (*HourlyEstimates, error) {
	return postJSON[HourlyEstimates](ctx, a, "/v1/estimates/hourly-sales", request)
}

func postJSON[Reply any](ctx context.Context, a *Analyst, path string, request any) (*Reply, error) {
	return sendWithFailover(ctx, a, func(ctx context.Context, replica *replica) (*Reply, error) {
		reply := new(Reply)
		err := replica.Call(ctx, http.MethodPost, path, request, reply)
		replica.recordResponse(err)
		return reply, err
	})
}
