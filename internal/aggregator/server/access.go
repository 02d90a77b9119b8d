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
	// confirmation delivers the result of a Tokens.ConfirmCatalog that runs beside the request's query, or is nil.
	confirmation <-chan bool
	// isUnconfirmed means that the confirmation has failed.
	isUnconfirmed bool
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
	if c.Principal == nil && c.token != "" && refusal.GetCode(err) == refusal.Unauthorized { // The token may be new.
		h.startConfirmation(request.Context(), c)
		err = h.awaitConfirmation(request.Context(), c)
	}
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
		h.startConfirmation(request.Context(), c)
		if !isQueryRoute(route) {
			err = h.awaitConfirmation(request.Context(), c)
			err = cmp.Or(err, checkPermission(c.Principal, route))
		}
	}
	if err == nil && route.pattern != "GET /v1/status" {
		err = h.Tokens.CheckAvailable(c.Principal)
	}
	// A sign-out needs no group, or the session would work again when its group returns.
	if err == nil || route.pattern == "POST /v1/sign-out" && refusal.GetCode(err) == refusal.Forbidden {
		err = route.serve(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, c)))
	}
	if err != nil { // A refusal depends on the catalog too.
		err = cmp.Or(h.awaitConfirmation(request.Context(), c), err)
	}
	if err == nil {
		c.record.Outcome = "ok"
	} else if request.Context().Err() == nil {
		c.record.Outcome = httpapi.ConvertError(err).Code
	}
	return err
}

func (h *handler) startConfirmation(ctx context.Context, c *caller) {
	confirmation := make(chan bool, 1)
	c.confirmation = confirmation
	go func() { confirmation <- h.Tokens.ConfirmCatalog(ctx) }()
}

// awaitConfirmation checks the token again once the catalog is confirmed. It returns nil if none was started.
func (h *handler) awaitConfirmation(ctx context.Context, c *caller) (err error) {
	if c.confirmation != nil {
		c.isUnconfirmed, c.confirmation = !<-c.confirmation, nil
		err = h.authenticateCaller(ctx, c)
	}
	if c.isUnconfirmed {
		return refusal.New(refusal.Unavailable, "aggregator %s reaches no majority, so its catalog may lack a store, "+
			"the token or its revocation; ask another one%s", h.Node.GetID(), h.describeSilentPeers())
	}
	return err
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

// isQueryRoute reports whether route answers only through executeInScope, which awaits the confirmation. Its round trip
// then overlaps that of the query's probe.
func isQueryRoute(route route) bool {
	patterns := []string{"POST /v1/query", "POST /v1/batch", "POST /v1/export", basicAuthPattern}
	return slices.Contains(patterns, route.pattern)
}

// needsConfirmedCatalog is false for the routes through which an operator finds and repairs what a node lacks. No
// catalog revokes the operator token.
func needsConfirmedCatalog(principal *access.Principal, route route) bool {
	return !principal.IsOperator() || route.permission == permitAnalyst && route.pattern != "GET /v1/stores"
}

// executeInScope restricts queries to the caller's stores and calls execute. It returns the scope under the revision
// in force afterwards, which is confirmed.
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
	catalog, isPending := h.Tokens.GetCatalog(), c.confirmation != nil
	ctx := query.WithRefusals(scope.RestrictContext(e.request.Context()), queryErrors)
	err = execute(ctx)
	if err := h.awaitConfirmation(e.request.Context(), c); err != nil {
		return nil, err
	}
	if isPending && h.Tokens.GetCatalog() != catalog { // The result may predate the catalog that was confirmed.
		err = execute(ctx)
	}
	if err != nil {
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
