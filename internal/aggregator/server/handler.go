// Package server is the aggregator's HTTP interface: queries, exports, status, operator endpoints and the dashboard.
package server

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/alert"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/changes"
	"github.com/storesum/storesum/internal/aggregator/fleet"
	"github.com/storesum/storesum/internal/aggregator/jsonreply"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/aggregator/register"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/storelist"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/memo"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/web"
)

// Node is the part of an aggregator that the handler uses.
type Node interface {
	GetID() string
	GetCatalog() *chain.Catalog
	GetSnapshot(chain.ShardCode) *storage.ShardSnapshot
	ReadDelta(store chain.StoreCode, fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error)
	CheckReadiness() error
	IsPeerResponsive(nodeID string) bool
	AwaitPublishedStates(_ context.Context, placementNumber uint64, _ []chain.ShardCode) (*replica.BarrierResult, error)
}

// Executor validates and runs queries. It is a *query.Coordinator, except in tests.
type Executor interface {
	Execute(context.Context, *budget.Reservation, *model.Query) (*model.Result, error)
	ExecuteBatch(_ context.Context, _ *budget.Reservation, _ []model.Query, knownTag uint64) (*query.Batch, error)
	PrepareIncomingShards() (missingCount int)
}

// Config holds the dependencies of NewHandler. Every field but IsSlow is required.
type Config struct {
	Node       Node
	Executor   Executor
	Changes    *changes.Service
	Budget     *budget.Budget
	Clock      *Clock
	Fleet      *fleet.Service
	Register   *register.Register
	StoreLists *storelist.Service
	Alerts     *alert.Service
	// GetStatus returns the body of GET /v1/status.
	GetStatus func() any
	// IsSlow selects the responses with model.SlowHeader.
	IsSlow func() bool
	Tokens *access.Authenticator
	Audit  *audit.Log
	// Registry is served at /metrics. NewHandler adds the query, store and process metrics to it.
	Registry *prometheus.Registry
}

type handler struct {
	Config
	metrics *queryMetrics
	// decodedLists is the cache of decodeSharedList.
	decodedLists memo.Cache[[]string]
	versionBases jsonreply.VersionBases
}

type route struct {
	pattern    string
	permission permission
	serve      httpapi.HandlerFunc
}

// NewHandler returns the handler of every path on an aggregator's HTTP address.
func NewHandler(config Config) http.Handler {
	h := &handler{Config: config, metrics: registerMetrics(config)}
	mux := httpapi.NewMux(func() error { return h.Node.CheckReadiness() }, config.Registry)
	hasPreflight := map[string]bool{}
	for _, route := range h.listRoutes() {
		if route.permission == permitOperator {
			mux.Handle(route.pattern, h.authorizeRequests(route))
			continue
		}
		mux.Handle(route.pattern, allowAnyOrigin(h.authorizeRequests(route)))
		_, path, _ := strings.Cut(route.pattern, " ")
		hasPreflight[path] = true
	}
	for path := range hasPreflight {
		mux.Handle("OPTIONS "+path, allowAnyOrigin(http.HandlerFunc(servePreflight)))
	}
	web.RegisterRoutes(mux, h.listOrigins)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if h.IsSlow != nil && h.IsSlow() {
			writer.Header().Set(model.SlowHeader, "?1")
		}
		mux.ServeHTTP(writer, request)
	})
}

// ListPatterns returns the method and path of each route under /v1.
func ListPatterns() (patterns []string) {
	for _, route := range new(handler).listRoutes() {
		patterns = append(patterns, route.pattern)
	}
	return patterns
}

func (h *handler) listRoutes() []route {
	return []route{
		{"POST /v1/query", permitAnalyst, h.admitQueries(h.answerQuery)},
		{"POST /v1/batch", permitAnalyst, h.admitQueries(h.answerBatch)},
		{"POST /v1/export", permitAnalyst, h.admitQueries(h.answerExport)},
		{basicAuthPattern, permitAnalyst, h.admitQueries(h.answerExport)},
		{"POST /v1/estimates/stock-outs", permitAnalyst, h.admitQueries(h.answerStockOuts)},
		{"POST /v1/estimates/hourly-sales", permitAnalyst, h.admitQueries(h.answerHourlyEstimates)},
		{"POST /v1/explain", permitAnalyst, h.admitQueries(h.answerExplanation)},
		{"GET /v1/changes", permitAnalyst, h.admitRequests(h.serveChanges)},
		{"POST /v1/changes", permitAnalyst, h.admitRequests(h.serveChanges)},
		{"GET /v1/status", permitWholeChainAnalyst, h.serveStatus},
		{"GET /v1/catalog", permitAnalyst, h.admitRequests(h.serveDimensions)},
		{"GET /v1/replica/totals", permitWholeChainAnalyst, h.admitRequests(h.serveReplicaTotals)},
		{"GET /v1/stores", permitAnalyst, h.admitRequests(h.serveStores)},
		{"GET /v1/store-lists", permitAnalyst, h.admitRequests(h.serveStoreLists)},
		{"POST /v1/store-lists", permitAnalyst, h.admitRequests(h.saveStoreList)},
		{"POST /v1/store-lists/delete", permitAnalyst, h.admitRequests(h.deleteStoreList)},
		{"GET /v1/alerts/rules", permitAnalyst, h.admitRequests(h.serveRules)},
		{"POST /v1/alerts/rules", permitAnalyst, h.admitRequests(h.saveRule)},
		{"POST /v1/alerts/rules/delete", permitAnalyst, h.admitRequests(h.deleteRule)},
		{"GET /v1/alerts/notifications", permitAnalyst, h.admitRequests(h.serveNotifications)},
		{"GET " + catalogapi.RevocationsPath, permitAnyone, h.serveRevocations},
		{"GET /v1/sign-in", permitAnyone, h.serveSignInStatus},
		{"POST /v1/sign-in/start", permitAnyone, h.startSignIn},
		{"POST /v1/sign-in/finish", permitAnyone, h.finishSignIn},
		{"POST /v1/sign-out", permitAnalyst, h.admitRequests(h.signOut)},
		{"POST /v1/admin/gaps/clear", permitOperator, h.clearGaps},
		{"POST /v1/admin/users/subjects", permitOperator, h.listSubjects},
		{"GET /v1/admin/catalog", permitOperator, h.serveCatalog},
		{"GET " + catalogapi.RecordPath, permitOperator, h.admitRequests(h.serveRecord)},
		{"PUT " + catalogapi.RecordPath, permitOperator, h.serveUpdate(h.commitRecord)},
		{"POST " + catalogapi.RecoverPath, permitOperator, h.serveUpdate(h.recoverRecord)},
		{"POST " + catalogapi.OfferPath, permitOperator, h.serveUpdate(h.offerRecord)},
		{"POST /v1/admin/barrier", permitOperator, h.serveBarrier},
		{"POST /v1/admin/backup", permitOperator, h.admitRequests(h.serveBackupRead)},
		{"POST /v1/admin/backup/completed", permitOperator, h.recordBackup},
		{"POST /v1/clock", permitOperator, h.setClock},
	}
}

// allowAnyOrigin lets a page from one aggregator fail over to another. It exposes nothing: a browser never adds a
// bearer token by itself, and under "*" it withholds the reply to a request with Basic credentials.
func allowAnyOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Expose-Headers",
			"ETag, Server-Timing, Content-Disposition, Retry-After, "+model.SlowHeader)
		next.ServeHTTP(writer, request)
	})
}

func servePreflight(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Access-Control-Allow-Headers",
		"Authorization, Content-Type, If-None-Match, "+model.KnownVersionsHeader)
	// The page probes a node with an OPTIONS request of its own, whose preflight also serves its later queries.
	writer.Header().Set("Access-Control-Allow-Methods", "OPTIONS")
	writer.Header().Set("Access-Control-Max-Age", "7200")
	writer.WriteHeader(http.StatusNoContent)
}

func (h *handler) serveStatus(writer http.ResponseWriter, _ *http.Request) error {
	return httpapi.WriteJSON(writer, h.GetStatus())
}

// listHeldShards returns the shards of which the node is a current or future replica.
func listHeldShards(nodeID string, catalog *chain.Catalog) (shards []chain.ShardCode) {
	for code, shard := range catalog.Placement.Shards {
		if slices.Contains(shard.ListMembers(), nodeID) {
			shards = append(shards, chain.ShardCode(code))
		}
	}
	return shards
}

// listHeldSnapshots returns the node's own unconfirmed snapshots, and a catalog that has all their stores.
func listHeldSnapshots(node Node) (snapshots []*storage.ShardSnapshot, catalog *chain.Catalog) {
	catalog = node.GetCatalog()
	for _, shard := range listHeldShards(node.GetID(), catalog) {
		// Storage can be one revision ahead of the catalog while a new one is installed.
		snapshot := node.GetSnapshot(shard)
		if snapshot == nil {
			continue
		}
		if codes := snapshot.GetStoreCodes(); len(codes) > 0 && int(codes[len(codes)-1]) < len(catalog.Stores) {
			snapshots = append(snapshots, snapshot)
		}
	}
	return snapshots, catalog
}
