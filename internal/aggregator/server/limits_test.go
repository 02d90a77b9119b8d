package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/changes"
	"github.com/storesum/storesum/internal/chain"
)

func TestEachBodyIsReadAtItsLimitAndRefusedPastIt(t *testing.T) {
	getCatalog := sync.OnceValue(func() *chain.Catalog { return &chain.Catalog{} })
	api := NewHandler(Config{
		Budget: budget.New(1, nil), Clock: &Clock{}, Audit: audit.NewLog("", nil), Registry: prometheus.NewRegistry(),
		Tokens: &access.Authenticator{OperatorToken: "token", GetCatalog: getCatalog, ConfirmCatalog: confirmAlways},
	})
	limits := map[string]int{
		"POST /v1/query": maxQueryBytes, "POST /v1/batch": maxQueryBytes, "POST /v1/export": maxQueryBytes,
		"POST /v1/estimates/stock-outs": maxQueryBytes, "POST /v1/estimates/hourly-sales": maxQueryBytes,
		"POST /v1/sign-in/start": maxSignInBytes, "POST /v1/sign-in/finish": maxSignInBytes,
		"POST /v1/store-lists": maxQueryBytes, "POST /v1/store-lists/delete": maxQueryBytes,
		"POST /v1/alerts/rules": maxQueryBytes, "POST /v1/alerts/rules/delete": maxQueryBytes,
		"POST /v1/admin/backup": maxBackupRequestBytes, "POST /v1/explain": maxQueryBytes,
		"PUT /v1/admin/record": chain.MaxCatalogBytes, "POST /v1/admin/record/offer": chain.MaxCatalogBytes,
		"POST /v1/admin/record/recover": chain.MaxCatalogBytes, "POST /v1/changes": changes.MaxCursorBytes,
	}
	for _, route := range (&handler{}).listRoutes() {
		method, path, _ := strings.Cut(route.pattern, " ")
		if method == http.MethodGet || path == "/v1/admin/backup/completed" { // These read no body.
			continue
		}
		limit := max(limits[route.pattern], maxControlBytes)
		// The body is malformed, so 400 shows that it was read.
		for excess, expected := range []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge} {
			request := httptest.NewRequest(method, path, strings.NewReader(strings.Repeat("x", limit+excess)))
			request.Header.Set("Authorization", "Bearer token")
			recorder := httptest.NewRecorder()
			api.ServeHTTP(recorder, request)
			if recorder.Code != expected {
				t.Errorf("%s with %d bytes = %d %.200s", route.pattern, limit+excess, recorder.Code, recorder.Body)
			}
		}
	}
}
