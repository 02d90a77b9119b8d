package client

import (
	"context"

	"github.com/storesum/storesum/client/model"
)

// The types of an explanation. Package [model] documents their fields.
type (
	ExplainRequest = model.ExplainRequest
	Explanation    = model.Explanation
	Change         = model.Change
	ChangeParts    = model.ChangeParts
	Ranking        = model.Ranking
	Contribution   = model.Contribution
)

// ExplainChange splits a change of sales into baskets, penetration, units and price, and ranks the regions, stores and
// categories behind it.
func (a *Analyst) ExplainChange(ctx context.Context, request *ExplainRequest) (*Explanation, error) {
	return postJSON[Explanation](ctx, a, "/v1/explain", request)
}
