package analyst_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/server"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
)

// checkedServer sends requests to one aggregator and validates each exchange against the OpenAPI file.
type checkedServer struct {
	t         *testing.T
	document  *openapi3.T
	baseURL   string
	client    *http.Client
	recordTag string // For If-Match.
	succeeded map[*openapi3.Operation]bool
}

func newCheckedServer(t *testing.T, baseURL string, httpClient *http.Client) *checkedServer {
	return &checkedServer{t, loadDocument(t), baseURL, httpClient, "", map[*openapi3.Operation]bool{}}
}

func loadDocument(t *testing.T) *openapi3.T {
	document, err := openapi3.NewLoader().LoadFromFile("../../docs/reference/openapi/aggregator.yaml")
	requireNoError(t, err)
	requireNoError(t, document.Validate(t.Context()))
	// The published schemas allow for later fields. Closing them here makes an undocumented field fail the test.
	var closeSchema func(reference *openapi3.SchemaRef)
	closeSchema = func(reference *openapi3.SchemaRef) {
		if reference == nil {
			return
		}
		schema := reference.Value
		if extra := &schema.AdditionalProperties; len(schema.Properties) > 0 && extra.Has == nil && extra.Schema == nil {
			extra.Has = new(false)
		}
		closeSchema(schema.Items)
		for _, property := range schema.Properties {
			closeSchema(property)
		}
	}
	for _, schema := range document.Components.Schemas {
		closeSchema(schema)
	}
	return document
}

func (s *checkedServer) callEndpoint(target, token, body string, expectedStatus int) (string, http.Header) {
	t := s.t
	t.Helper()
	method, path, _ := strings.Cut(target, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, s.baseURL+path, strings.NewReader(body))
	requireNoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	if path == catalogapi.RecordPath {
		request.Header.Set("If-Match", s.recordTag)
	}
	if path == "/v1/admin/backup" {
		request.Header.Set("Content-Type", "application/octet-stream")
	}
	item := s.document.Paths.Find(request.URL.Path)
	options := &openapi3filter.Options{
		IncludeResponseStatus: true, SkipSettingDefaults: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc,
	}
	input := &openapi3filter.RequestValidationInput{
		Request: request, Options: options,
		Route: &routers.Route{
			Spec: s.document, PathItem: item, Method: method, Operation: item.GetOperation(method),
		},
	}
	if expectedStatus < http.StatusMultipleChoices {
		requireNoError(t, openapi3filter.ValidateRequest(t.Context(), input))
		s.succeeded[input.Route.Operation] = true
	}
	response, err := s.client.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	err = openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header,
		Body: io.NopCloser(bytes.NewReader(reply)), Options: options,
	})
	if err != nil || response.StatusCode != expectedStatus {
		t.Errorf("%s %.200s: status %d (expected %d), body %.500s, validation error %v",
			target, body, response.StatusCode, expectedStatus, reply, err)
	}
	return string(reply), response.Header
}

func (s *checkedServer) callRecordEndpoints(token string) {
	for _, target := range []string{
		"PUT " + catalogapi.RecordPath, "POST " + catalogapi.OfferPath, "POST " + catalogapi.RecoverPath,
	} {
		var state catalogapi.State
		encoded, _ := s.callEndpoint("GET "+catalogapi.RecordPath, token, "", 200)
		requireNoError(s.t, json.Unmarshal([]byte(encoded), &state))
		s.recordTag = state.Tag
		s.callEndpoint(target, token, string(state.Update.Encode()), 200)
	}
}

func requireSubstrings(t testing.TB, text string, substrings ...string) {
	t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(text, substring) {
			t.Errorf("expected %q in:\n%.3000s", substring, text)
		}
	}
}

func TestOpenAPIHasEveryQueryField(t *testing.T) {
	var names []string
	for field := range reflect.TypeFor[client.Query]().Fields() {
		names = append(names, strings.Split(field.Tag.Get("json"), ",")[0])
	}
	slices.Sort(names)
	documented := slices.Sorted(maps.Keys(loadDocument(t).Components.Schemas["Query"].Value.Properties))
	if !slices.Equal(documented, names) {
		t.Errorf("documented fields %v, expected %v", documented, names)
	}
}

func TestOpenAPIHasEveryRoute(t *testing.T) {
	paths := loadDocument(t).Paths
	for _, pattern := range server.ListPatterns() {
		method, path, _ := strings.Cut(pattern, " ")
		if item := paths.Find(path); item == nil || item.GetOperation(method) == nil {
			t.Errorf("the OpenAPI file lacks %s", pattern)
		}
	}
}

func TestServerMatchesOpenAPI(t *testing.T) {
	t.Parallel()
	cluster := startChain(t)
	analyst := cluster.AnalystToken
	operator, err := bundle.ReadToken(filepath.Join(cluster.BundleDirectory, bundle.OperatorTokenFile))
	requireNoError(t, err)
	server := newCheckedServer(t, "http://"+cluster.Aggregators[0].HTTPAddress, http.DefaultClient)
	const dates = `"from":"2027-01-08","to":"2027-01-08"`

	properties := server.document.Components.Schemas["Query"].Value.Properties
	for _, dimension := range properties["group_by"].Value.Items.Value.Enum {
		reply, _ := server.callEndpoint("POST /v1/query", analyst, fmt.Sprintf(`{%s,"group_by":[%q]}`, dates, dimension), 200)
		requireSubstrings(t, reply, fmt.Sprintf(`"total":{"sales_cents":%d,`, 2*4*lastDayHourCents),
			`"status":"partial"`, `"behind":["S1"]`)
	}
	measures, _ := json.Marshal(properties["measures"].Value.Items.Value.Enum)
	comparison := fmt.Sprintf(`{%s,"group_by":["category","hour"],"measures":%s,"compare_days":7,"coverage_details":true}`,
		dates, measures)
	reply, _ := server.callEndpoint("POST /v1/query", analyst, comparison, 200)
	requireSubstrings(t, reply, `"category":null`, `"behind_since":{"S1":"2027-01-08T00:00:00Z"}`)
	contents := map[string]string{"csv": "'" + formulaCategory, "xlsx": "xl/workbook.xml", "parquet": "storesum.summary"}
	for format, content := range contents {
		reply, header := server.callEndpoint("POST /v1/query?format="+format, analyst,
			"{"+dates+`,"group_by":["category"]}`, 200)
		requireSubstrings(t, reply+header.Get("Content-Disposition"),
			content, "storesum_2027-01-08_2027-01-08_partial."+format)
	}
	for body, name := range map[string]string{
		`"filter":{"store":["X9"]}`: "X9", `"group_by":["aisle"]`: "aisle", `"grouping":[]`: "grouping",
	} {
		reply, _ := server.callEndpoint("POST /v1/query", analyst, "{"+dates+","+body+"}", 400)
		requireSubstrings(t, reply, name)
	}
	server.callEndpoint("GET /v1/export?from=2027-01-08&format=parquet", analyst, "", 200)
	server.callEndpoint("POST /v1/export?format=xlsx", analyst, "{"+dates+"}", 200)
	reply, _ = server.callEndpoint("GET /v1/changes?cursor=", analyst, "", 200)
	requireSubstrings(t, reply, `"has_more":false`, `"behind"`, `"fiscal_week":"FY2026-W49"`)
	server.callEndpoint("POST /v1/changes", analyst, "", 200)
	for _, parameters := range []string{"cursor=abc", "since=1", "page_bytes=0", "cursor=&cursor="} {
		server.callEndpoint("GET /v1/changes?"+parameters, analyst, "", 400)
	}
	server.callEndpoint("POST /v1/query?format=pdf", analyst, "{"+dates+"}", 400)
	server.callEndpoint("POST /v1/query", analyst, strings.Repeat(" ", 8<<20+1), 413)

	batch := `{"queries":[{` + dates + `,"group_by":["category","hour_of_day"]},{"from":"2026-12-01","to":"2027-01-01"},
		{` + dates + `,"stores_of":0}]}`
	reply, _ = server.callEndpoint("POST /v1/batch", analyst, batch, 200)
	requireSubstrings(t, reply, `"store_ids":["N1","N2","S1"]`, `"behind":[[2,2]]`, `"no_data_before":"2027-01-01"`,
		`{"stores":[[0,2]],"from":"2026-12-01","to":"2026-12-31","reason":"before_recording"}`, `"code":"invalid"`)
	server.callEndpoint("POST /v1/batch", analyst, `{"queries":[]}`, 400)
	server.callEndpoint("POST /v1/clock", operator, `{"time":"2027-01-09T00:30:00Z"}`, 200)

	reply, _ = server.callEndpoint("GET /v1/catalog", analyst, "", 200)
	requireSubstrings(t, reply, `"latest_day":"2027-01-08"`)
	for _, target := range []string{"GET /v1/status", "GET /v1/replica/totals", "GET /healthz", "GET /readyz"} {
		server.callEndpoint(target, analyst, "", 200)
	}
	server.callEndpoint("GET /v1/stores", analyst, "", 200)
	server.callEndpoint("POST /v1/explain", analyst, `{"from":"2027-01-08","to":"2027-01-08","compare_days":7}`, 200)
	server.callEndpoint("POST /v1/explain", analyst, `{"from":"2027-01-02","to":"2027-01-02","compare_days":7}`, 200)
	server.callEndpoint("POST /v1/explain", analyst, `{"range":"today","compare_days":7,"limit":1001}`, 400)
	for _, target := range []string{"POST /v1/estimates/stock-outs", "POST /v1/estimates/hourly-sales"} {
		server.callEndpoint(target, analyst, `{"from":"2027-01-07","to":"2027-01-07","filter":{"category":["milk"]}}`, 200)
		server.callEndpoint(target, analyst, `{"range":"last_8_days","filter":{"category":["milk"]}}`, 400)
		server.callEndpoint(target, analyst, `{"range":"today","filter":{"category":["milk"],"hour_of_day":[9]}}`, 400)
	}
	const listID = `"id":"list:0123456789abcdef"`
	server.callEndpoint("POST /v1/store-lists", analyst, `{`+listID+`,"name":"Pilot","stores":["N1"]}`, 200)
	server.callEndpoint("POST /v1/store-lists", analyst, `{`+listID+`,"name":"Other","stores":["N1"]}`, 409)
	reply, _ = server.callEndpoint("GET /v1/store-lists?id=list:0", analyst, "", 200)
	requireSubstrings(t, reply, "Pilot", `"unknown_ids":["list:0"]`)
	server.callEndpoint("POST /v1/store-lists/delete", analyst, `{`+listID+`}`, 200)
	server.callAlertEndpoints(analyst)
	server.callEndpoint("GET /v1/revocations", "", "", 200)
	server.callEndpoint("GET /v1/sign-in", "", "", 200)
	server.callEndpoint("POST /v1/admin/gaps/clear", operator, `{"store":"N1",`+dates+`}`, 200)
	server.callEndpoint("POST /v1/admin/gaps/clear", operator, `{"store":"X9",`+dates+`}`, 400)
	server.callEndpoint("POST /v1/admin/users/subjects", operator, `{"user":"mia@example.com"}`, 200)
	encoded, _ := server.callEndpoint("GET /v1/admin/catalog", operator, "", 200)
	catalog, err := chain.DecodeCatalog([]byte(encoded))
	requireNoError(t, err)
	server.callRecordEndpoints(operator)
	server.callEndpoint("POST /v1/admin/barrier", operator,
		fmt.Sprintf(`{"placement_number":%d}`, catalog.Placement.Number), 200)
	server.callEndpoint("POST /v1/admin/barrier", operator, `{"placement_number":99}`, 409)
	// A backup request with only chain_revision 1.
	server.callEndpoint("POST /v1/admin/backup", operator, "\x81\x08\x01", 200)
	server.callEndpoint("POST /v1/admin/backup", operator, "{}", 400)
	server.callEndpoint("POST /v1/admin/backup/completed", operator, "", 204)

	metrics, _ := server.callEndpoint("GET /metrics", "", "", 200)
	requireSubstrings(t, metrics, `storesum_http_queries_total{outcome="invalid"} 10`)
	checkAlertMetrics(t, metrics, cluster.Gateways[0].HTTPAddress)

	for path, item := range server.document.Paths.Map() {
		for method, operation := range item.Operations() {
			if !server.succeeded[operation] && !slices.Contains(providerPaths, path) {
				t.Errorf("no successful request covers %s %s", method, path)
			}
			if operation.Security == nil || len(*operation.Security) > 0 {
				server.callEndpoint(method+" "+path, cluster.Gateways[0].AdminToken, "", 401)
			}
			if strings.HasPrefix(path, "/v1/admin/") {
				server.callEndpoint(method+" "+path, analyst, "", 403)
			}
		}
	}

	restoreAggregators(t.Context(), t, cluster)
	reply, _ = server.callEndpoint("POST /v1/query", analyst, "{"+dates+`,"allow_partial":true}`, 200)
	requireSubstrings(t, reply, `"status":"partial"`, `"rows":[]`, `"unavailable":["N1","N2","S1"]`, `"versions":{}`)

	cluster.Aggregators[1].Kill()
	cluster.Aggregators[2].Kill()
	reply, _ = server.callEndpoint("POST /v1/query", analyst, "{"+dates+"}", 503)
	requireSubstrings(t, reply, `"code":"unavailable"`)
	reply, _ = server.callEndpoint("POST /v1/query", analyst, "{"+dates+`,"allow_partial":true}`, 503)
	requireSubstrings(t, reply, `"code":"unavailable"`, "reaches no majority")
	server.callEndpoint("POST /v1/admin/barrier", operator,
		fmt.Sprintf(`{"placement_number":%d}`, catalog.Placement.Number), 503)
}

// checkAlertMetrics requires that a running node exports each metric that the example alerts name.
func checkAlertMetrics(t *testing.T, aggregatorMetrics, gatewayAddress string) {
	response, err := http.Get("http://" + gatewayAddress + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	gatewayMetrics, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	requireNoError(t, err)
	names := regexp.MustCompile(`storesum_\w+`).FindAllString(string(rules), -1)
	if len(names) == 0 {
		t.Error("alerts.yml names no metric")
	}
	for _, name := range names {
		if strings.HasPrefix(name, "storesum_relay_") {
			continue // e2e.TestRelayExportsTheMetricsOfItsAlerts has a running relay.
		}
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(aggregatorMetrics + string(gatewayMetrics)) {
			t.Errorf("alerts.yml uses %s, which no node exports", name)
		}
	}
}
