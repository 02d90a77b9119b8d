package server

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/vfs"
)

const testChain = `
regions: [{id: north}]
stores: [{id: S1, region: north, time_zone: America/Chicago}]
departments: [{id: dairy}]
categories: [{id: milk, department: dairy}]
aggregators: [{id: agg-0, sync_address: "127.0.0.1:7400", http_address: "127.0.0.1:7500"}]
`

type testServer struct {
	t       *testing.T
	config  Config
	handler http.Handler
	log     strings.Builder
	// callerAddress is the address that requests come from. The default is a loopback address.
	callerAddress string
}

func newTestServer(t *testing.T) *testServer { return openTestServer(t, false) }

func openTestServer(t *testing.T, isRebuild bool) *testServer {
	requireNoError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := chainfile.ParseFile([]byte(testChain))
	requireNoError(err)
	catalog, err := chainfile.Compile(file, nil)
	requireNoError(err)
	directory, err := vfs.Lock(t.TempDir())
	requireNoError(err)
	s := &testServer{t: t}
	node, err := gateway.Open(gateway.Config{
		Directory: directory, Catalog: catalog.ForStore(0), ManualTime: time.Date(2027, 1, 7, 21, 0, 0, 0, time.UTC),
		Logger: slog.New(slog.NewTextHandler(&s.log, nil)), Rebuild: isRebuild,
	})
	requireNoError(err)
	t.Cleanup(func() { requireNoError(node.Close()); requireNoError(directory.Close()) })
	registry := prometheus.NewRegistry()
	registry.MustRegister(node)
	s.config = Config{
		Gateway: node, POSToken: "pos", AdminToken: "admin", Metrics: registry,
		GetSyncStatus: func() SyncStatus { return SyncStatus{LastError: "offline"} }, Reconnect: func() {},
		GetState: func() standby.State { return standby.State{Role: standby.Active} },
	}
	s.handler = NewHandler(s.config)
	return s
}

// call sends a request such as "GET /v1/status".
func (s *testServer) call(token, pattern string, body io.Reader) (status int, reply string) {
	method, target, _ := strings.Cut(strings.Replace(pattern, "{date}", "2027-01-06", 1), " ")
	request, recorder := httptest.NewRequest(method, target, body), httptest.NewRecorder()
	request.RemoteAddr = cmp.Or(s.callerAddress, "127.0.0.1:1234")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	s.handler.ServeHTTP(recorder, request)
	return recorder.Code, recorder.Body.String()
}

func (s *testServer) listPatterns() []string {
	return slices.Collect(maps.Keys((&server{Config: s.config}).listRoutes()))
}

func formatSales(count int) string {
	var lines strings.Builder
	for index := range count {
		fmt.Fprintf(&lines, `{"id":"a%d","type":"sale","time":"2027-01-07T15:00:00-06:00","shopper":"L-%[1]d",`+
			`"lines":[{"category":"milk","units":2,"amount_cents":698}]}`+"\r\n", index)
	}
	return lines.String()
}

func TestBatchWithByteOrderMarkBlankAndMalformedLines(t *testing.T) {
	s := newTestServer(t)
	_, reply := s.call("pos", transactionsPattern,
		strings.NewReader("\ufeff"+formatSales(5000)+"\n \nnot json\n"+strings.TrimSpace(formatSales(1))))
	var report client.IngestReport
	err := json.Unmarshal([]byte(reply), &report)
	if err != nil || report.Accepted != 5000 || report.Duplicates != 1 ||
		len(report.Rejected) != 1 || report.Rejected[0].Line != 5003 || report.Rejected[0].Code != gateway.CodeInvalid {
		t.Errorf("reply = %.300s", reply)
	}
	if _, reply := s.call("pos", transactionsPattern, nil); reply != `{"accepted":0,"duplicates":0,"rejected":[]}`+"\n" {
		t.Errorf("reply to an empty batch = %s", reply)
	}
}

func TestEveryRouteChecksItsToken(t *testing.T) {
	s := newTestServer(t)
	for _, pattern := range append(s.listPatterns(), transactionsPattern+"?history=true") {
		expected := map[string]int{"": 401, "wrong": 401, "pos": 403}
		if pattern == transactionsPattern || pattern == closePattern || pattern == rolePattern {
			expected["pos"] = http.StatusOK
		}
		for token, expectedStatus := range expected {
			if status, _ := s.call(token, pattern, nil); status != expectedStatus {
				t.Errorf("%s with token %q = %d, expected %d", pattern, token, status, expectedStatus)
			}
		}
	}
}

func TestBadRequestsAreRefusedAndSaveNothing(t *testing.T) {
	s := newTestServer(t)
	oversized := formatSales(1) + strings.Repeat(" ", MaxBatchBytes)
	for _, test := range []struct {
		pattern  string
		body     io.Reader
		status   int
		expected string
	}{
		{transactionsPattern, strings.NewReader(oversized), 413, "too_large"},
		{transactionsPattern, io.MultiReader(strings.NewReader(oversized)), 413, "too_large"}, // No Content-Length.
		{transactionsPattern, strings.NewReader(formatSales(1) + strings.Repeat("x\n", pos.MaxBatchLines)), 413, "lines"},
		{transactionsPattern + "?history=maybe", nil, 400, "maybe"},
		{"POST /v1/clock", strings.NewReader(`{"time":"tomorrow"}`), 400, "tomorrow"},
		{"POST /v1/clock", strings.NewReader(`{"time":"2027-01-01T00:00:00Z"}`), 400, "only advances"},
		{"POST /v1/clock/confirm", strings.NewReader(`{"time":"2028-01-01T00:00:00Z"}`), 409, "system clock"},
		{"GET /v1/cells?from=2027-01-07", nil, 400, "to:"},
		{"GET /v1/cells?from=2027-01-07&to=2027-01-06", nil, 400, "after"},
		{"GET /v1/cells?from=2027-01-07&to=2027-01-07&view=raw", nil, 400, "raw"},
		{"POST /v1/rejected/resubmit", strings.NewReader(`{"sequences":[9]}`), 400, "sequence 9"},
		{"DELETE /v1/gaps", nil, 400, "from:"},
	} {
		status, reply := s.call("admin", test.pattern, test.body)
		if status != test.status || !strings.Contains(reply, test.expected) {
			t.Errorf("%s = %d %s, expected %d with %q", test.pattern, status, reply, test.status, test.expected)
		}
	}
	if totals, err := s.config.Gateway.GetTotals(); err != nil || totals.Recorded.Footfall != 0 {
		t.Errorf("totals %+v, error %v", totals, err)
	}
}

func TestMetricsStatusAndLogDoNotDependOnWithheldSales(t *testing.T) {
	observe := func(saleCount int) string {
		s := newTestServer(t)
		s.call("pos", transactionsPattern, strings.NewReader(formatSales(saleCount)))
		s.call("admin", "POST /v1/clock", strings.NewReader(`{"time":"2027-01-09T00:00:00Z"}`))
		_, metrics := s.call("", "GET /metrics", nil)
		_, status := s.call("admin", "GET /v1/status", nil)
		return metrics + status + s.log.String()
	}
	if few, more := observe(2), observe(7); few != more || !strings.Contains(few, "storesum_gateway_version") {
		t.Errorf("2 withheld sales show as\n%s\nand 7 as\n%s", few, more)
	}
}

// specNode is a value in the OpenAPI file.
type specNode = map[string]any

func resolveReference(spec specNode, value any) specNode {
	node, _ := value.(specNode)
	reference, isReference := node["$ref"].(string)
	if !isReference {
		return node
	}
	node = spec
	for _, key := range strings.Split(reference, "/")[1:] {
		node, _ = node[key].(specNode)
	}
	return node
}

// checkSchema requires that schema describes every field of value, and that value has every required field.
func checkSchema(t *testing.T, spec specNode, path string, reference, value any) {
	schema := resolveReference(spec, reference)
	kind := "null"
	switch value := value.(type) {
	case string:
		kind = "string"
	case bool:
		kind = "boolean"
	case float64:
		kind = "integer"
	case []any:
		kind = "array"
		for _, item := range value {
			checkSchema(t, spec, path+"[]", schema["items"], item)
		}
	case specNode:
		kind = "object"
		if properties, hasProperties := schema["properties"].(specNode); hasProperties {
			for name, field := range value {
				checkSchema(t, spec, path+"."+name, properties[name], field)
			}
		}
		required, _ := schema["required"].([]any)
		for _, name := range required {
			if _, isPresent := value[name.(string)]; !isPresent {
				t.Errorf("%s lacks %s", path, name)
			}
		}
	}
	values, isEnum := schema["enum"].([]any)
	if !strings.Contains(fmt.Sprint(schema["type"]), kind) || isEnum && !slices.Contains(values, value) {
		t.Errorf("%s is %v, and the OpenAPI file has %v", path, value, schema)
	}
}

func TestOpenAPIFileMatchesRoutesAndReplies(t *testing.T) {
	content, err := os.ReadFile("../../../docs/reference/openapi/gateway.yaml")
	var spec specNode
	if err != nil || yaml.Unmarshal(content, &spec) != nil {
		t.Fatalf("the OpenAPI file is not readable: %v", err)
	}
	s := newTestServer(t)
	operations := map[string]specNode{}
	for path, methods := range spec["paths"].(specNode) {
		for method, operation := range methods.(specNode) {
			operations[strings.ToUpper(method)+" "+path] = operation.(specNode)
		}
	}
	const days = "?from=2027-01-01&to=2027-01-09"
	var called []string
	for _, request := range [][2]string{
		{transactionsPattern, formatSales(30) + "{}\n" + strings.Replace(formatSales(1), "698", "1", 1)},
		{"POST /v1/clock", `{"time":"2027-01-07T23:00:00Z"}`}, {"GET /v1/status"}, {"POST /v1/settle"},
		{"POST /v1/clock/confirm", `{"time":"2027-01-07T23:00:00Z"}`}, {"GET /v1/totals"}, {"GET /v1/catalog"},
		{rolePattern},
		{"GET /v1/cells" + days + "&view=all"}, {"POST /v1/transactions/list", `{"dates":["2027-01-07"]}`},
		{"POST /v1/rejected", `{"rejected":[{"id":"r","date":"2027-01-06"}]}`}, {"GET /v1/rejected"},
		{"POST /v1/rejected/resolve", `{"ids":["r"]}`}, {"POST /v1/rejected/resubmit"}, {closePattern, `{"footfall":1}`},
		{"POST /v1/days/unverified", `{"dates":["2027-01-06"]}`},
		{"POST /v1/transactions/remove", `{"dates":["2027-01-07"],"id_prefix":"none"}`},
		{"POST /v1/days/close", `{"days":{"2027-01-05":{},"2027-01-06":{"footfall":1}}}`},
		{"DELETE /v1/gaps" + days}, {"GET /healthz"}, {"GET /readyz"}, {"GET /metrics"},
	} {
		pattern, _, _ := strings.Cut(request[0], "?")
		called = append(called, pattern)
		status, reply := s.call("admin", request[0], strings.NewReader(request[1]))
		if status != http.StatusOK || operations[pattern] == nil {
			t.Fatalf("%s = %d %s; documented: %t", pattern, status, reply, operations[pattern] != nil)
		}
		response := resolveReference(spec, operations[pattern]["responses"].(specNode)["200"])
		if content, isJSON := response["content"].(specNode); isJSON {
			var value any
			_ = json.Unmarshal([]byte(reply), &value) // Invalid JSON stays nil, which the schema refuses.
			checkSchema(t, spec, pattern, content["application/json"].(specNode)["schema"], value)
		}
	}
	routes := append(s.listPatterns(), "GET /healthz", "GET /readyz", "GET /metrics")
	slices.Sort(routes)
	slices.Sort(called)
	if !slices.Equal(routes, called) || len(operations) != len(routes) {
		t.Errorf("the server has %v, and the OpenAPI file %v", routes, slices.Sorted(maps.Keys(operations)))
	}
}

func TestRemoteCallerGetsNoBasketAndNoUnreleasedTotal(t *testing.T) {
	s := newTestServer(t)
	s.call("pos", transactionsPattern, strings.NewReader(formatSales(1)+strings.Replace(formatSales(1), ":2,", ":3,", 1)))
	for address, isRevealed := range map[string]bool{"127.0.0.1:9": true, "[::1]:9": true, "192.0.2.7:9": false} {
		s.callerAddress = address
		for _, pattern := range []string{"GET /v1/totals", "GET /v1/rejected", "POST /v1/transactions/list"} {
			_, reply := s.call("admin", pattern, strings.NewReader(`{"dates":["2027-01-07"]}`))
			if strings.Contains(reply, "698") != isRevealed {
				t.Errorf("%s from %s = %s", pattern, address, reply)
			}
		}
		if _, reply := s.call("admin", "GET /v1/totals", nil); !strings.Contains(reply, `"all_released":false`) {
			t.Errorf("totals from %s = %s", address, reply)
		}
	}
}
