package server

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

// permission says which tokens a route accepts.
type permission int

const (
	permitOperator permission = iota
	permitWholeChainAnalyst
	// permitAnalyst is for a route that applies the token's scope. TestNoRouteShowsAnotherStore needs examples of it.
	permitAnalyst
	// permitAnyone needs no token.
	permitAnyone
)

// basicAuthPattern is the only route that accepts Basic authentication. A browser resends such credentials by itself,
// so they must not authorize a change.
const basicAuthPattern = "GET /v1/export"

// caller is the sender of an authorized request. The request's context holds it under callerKey.
type caller struct {
	*access.Principal
	token  string
	record audit.Record
}

type callerKey struct{}

func (e *exchange) getCaller() *caller { return e.request.Context().Value(callerKey{}).(*caller) }

// authorizeRequests returns a handler that checks the token, and logs each request whose token is known.
func (h *handler) authorizeRequests(route route) httpapi.HandlerFunc {
	if route.permission == permitAnyone {
		return route.serve
	}
	return func(writer http.ResponseWriter, request *http.Request) error {
		c := &caller{token: httpapi.GetBearerToken(request)}
		challenge := "Bearer"
		if route.pattern == basicAuthPattern {
			challenge = `Basic realm="storesum: enter the token as the password"`
			if _, password, isBasic := request.BasicAuth(); isBasic {
				c.token = password
			}
		}
		err := h.serveCaller(c, route, writer, request)
		if refusal.GetCode(err) == refusal.Unauthorized {
			writer.Header().Set("WWW-Authenticate", challenge)
		}
		return err
	}
}

func (h *handler) serveCaller(c *caller, route route, writer http.ResponseWriter, request *http.Request) error {
	err := h.authenticateCaller(request.Context(), c)
	if c.Principal == nil {
		return err
	}
	// The outcome stays "cancelled" if the reply is aborted, which is a panic.
	c.record = audit.Record{
		Time: time.Now().UTC(), Token: c.Name, Address: request.RemoteAddr, Endpoint: route.pattern, Outcome: "cancelled",
	}
	if c.User != nil {
		c.record.Subject, c.record.Session = c.User.Subject, c.User.SessionID
	}
	defer h.Audit.Append(&c.record)
	if err == nil {
		err = checkPermission(c.Principal, route)
	}
	if err == nil && needsConfirmedCatalog(c.Principal, route) {
		err = h.confirmCaller(request.Context(), c, route)
	}
	if err == nil && route.pattern != "GET /v1/status" {
		err = h.Tokens.CheckAvailable(c.Principal)
	}
	// A sign-out needs no group, or the session would work again when its group returns.
	if err == nil || route.pattern == "POST /v1/sign-out" && refusal.GetCode(err) == refusal.Forbidden {
		err = route.serve(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, c)))
	}
	if err == nil {
		c.record.Outcome = "ok"
	} else if request.Context().Err() == nil {
		c.record.Outcome = httpapi.ConvertError(err).Code
	}
	return err
}

// confirmCaller checks the token again, under a catalog that a majority has confirmed.
func (h *handler) confirmCaller(ctx context.Context, c *caller, route route) error {
	if !h.Tokens.ConfirmCatalog(ctx) {
		return refusal.New(refusal.Unavailable,
			"aggregator %s reaches no majority, so it may lack a revocation of the token; ask another one%s",
			h.Node.GetID(), h.describeSilentPeers())
	}
	if err := h.authenticateCaller(ctx, c); err != nil {
		return err
	}
	return checkPermission(c.Principal, route)
}

// describeSilentPeers returns a sentence to append to a message, or "" if every other aggregator responds.
func (h *handler) describeSilentPeers() string {
	var ids []string
	for _, peer := range h.Node.GetCatalog().Aggregators {
		if peer.ID != h.Node.GetID() && !peer.Lost && !h.Node.IsPeerResponsive(peer.ID) {
			ids = append(ids, peer.ID)
		}
	}
	if len(ids) == 0 {
		return ""
	}
	return ". It gets no response from " + strings.Join(ids, ", ")
}

// authenticateCaller sets the principal of c under the current catalog.
func (h *handler) authenticateCaller(ctx context.Context, c *caller) error {
	principal, err := h.Tokens.Authenticate(ctx, c.token)
	c.Principal = cmp.Or(principal, c.Principal)
	return err
}

func checkPermission(principal *access.Principal, route route) error {
	switch {
	case route.permission == permitOperator && !principal.IsOperator():
		return refusal.New(refusal.Forbidden, "%s requires the operator token", route.pattern)
	case route.permission != permitAnalyst && !principal.IsWholeChain():
		return refusal.New(refusal.Forbidden, "%s requires a token for all stores", route.pattern)
	}
	return nil
}

// needsConfirmedCatalog reports whether the node may answer without a read barrier, which would tell it of the token's
// revocation. The output directory's token is exempt wherever the node then shows only its own status, or the store ids
// of a catalog that the token could read: that is how an operator finds what it lacks.
func needsConfirmedCatalog(principal *access.Principal, route route) bool {
	isDirectoryToken := principal.Name == chain.SharedTokenName || principal.Name == chain.DirectoryTokenName
	readsOwnCopy := slices.Contains([]string{"GET /v1/catalog", "GET /v1/replica/totals", "GET /v1/stores"}, route.pattern)
	return !principal.IsOperator() && (readsOwnCopy || !isDirectoryToken)
}

// executeInScope restricts queries to the caller's stores and calls execute. It returns the scope under the revision
// in force afterwards: a node with an old catalog learns of a revocation no later than in its read barrier.
func (h *handler) executeInScope(
	e *exchange, queries []model.Query, execute func(context.Context) error,
) (*access.Scope, error) {
	c := e.getCaller()
	if len(queries) <= query.MaxBatchSize {
		c.record.Queries = queries
	}
	scope := c.GetScope()
	queryErrors, err := h.resolveStoreLists(e, queries)
	if err != nil {
		return nil, err
	}
	for index := range queries {
		if queryErrors != nil && queryErrors[index] != nil {
			continue
		}
		if err := scope.RestrictQuery(&queries[index]); err != nil {
			return nil, err
		}
	}
	if err := execute(query.WithRefusals(scope.RestrictContext(e.request.Context()), queryErrors)); err != nil {
		return nil, err
	}
	if err := h.authenticateCaller(e.request.Context(), c); err != nil {
		return nil, err
	}
	if c.GetScope().TagMask != scope.TagMask {
		return nil, refusal.New(refusal.Unavailable, "the token's stores changed during the query; retry")
	}
	return c.GetScope(), h.Tokens.CheckAvailable(c.Principal)
}

// executeQuery returns the result that the caller may see, and sets request to the query that it answers.
func (h *handler) executeQuery(e *exchange, request *model.Query) (result *model.Result, err error) {
	queries := []model.Query{*request}
	scope, err := h.executeInScope(e, queries, func(ctx context.Context) (err error) {
		result, err = h.Executor.Execute(ctx, e.reservation, &queries[0])
		return err
	})
	if err != nil {
		return nil, err
	}
	if request.Filter.Store == nil && queries[0].Filter.Store != nil {
		// An export would otherwise report the token's other stores as excluded by a contradictory filter.
		queries[0].Filter.Store = export.ListSelectedStores(result)
	}
	*request = queries[0]
	e.getCaller().record.RowCount = result.RowCount
	return result, scope.RestrictResult(result)
}

// executeBatch returns the batch that the caller may see.
func (h *handler) executeBatch(e *exchange, queries []model.Query) (batch *query.Batch, err error) {
	knownTag := e.getKnownTag()
	if knownTag != 0 {
		knownTag ^= e.getCaller().GetScope().TagMask
	}
	scope, err := h.executeInScope(e, queries, func(ctx context.Context) (err error) {
		batch, err = h.Executor.ExecuteBatch(ctx, e.reservation, queries, knownTag)
		return err
	})
	if err != nil {
		return nil, err
	}
	batch.Tag ^= scope.TagMask
	if batch.IsUnchanged {
		return batch, nil
	}
	for index, result := range batch.Results {
		if batch.Errors[index] == nil {
			e.getCaller().record.RowCount += result.RowCount
		}
	}
	return batch, scope.RestrictBatch(batch)
}
