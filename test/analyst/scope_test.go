package analyst_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/server"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// hiddenPattern matches the ids, names and attributes that a token for only the store N2 must never receive.
var hiddenPattern = regexp.MustCompile(`\b(N1|S1)\b|injected|Mill Park|[Ss]outh|express|pilot`)

const hiddenList = `{"id":"list:0123456789abcdef","name":"pilot","stores":["N1","N2"],"is_shared":true}`

// scopedRequest is a request of that token. Its reply must have the status and the text expected.
type scopedRequest struct {
	parameters, body string
	status           int
	expected         string
}

// listScopedRequests has an entry for each route that accepts a limited token.
func listScopedRequests() map[string][]scopedRequest {
	const (
		week       = `{"from":"2026-12-31","to":"2027-01-07","coverage_details":true,"group_by":["region","store"]}`
		shares     = `{` + lastDayDates + `,"group_by":["store"],"compare_days":7,"columns":["sales_cents_share_bp"]}`
		groups     = `{` + lastDayDates + `,"group_by":["store_group"],"filter":{"store_group":["first","second"]}}`
		region     = `{` + lastDayDates + `,"group_by":["attribute.format"],"filter":{"region":["north"]}}`
		milk       = `{"from":"2027-01-07","to":"2027-01-07","filter":{"category":["milk"]}}`
		batch      = `{"queries":[` + shares + `,{` + lastDayDates + `,"group_by":["store","hour"],"stores_of":0}]}`
		otherStore = `{` + lastDayDates + `,"filter":{"category":["milk"],"store":["N1"]}}`
		outside    = "outside the token's stores"
	)
	formatTotal := func(cents int) string { return fmt.Sprintf(`"total":{"sales_cents":%d,`, cents) }
	return map[string][]scopedRequest{
		"POST /v1/query": {
			{"", week, 200, formatTotal(28 * ordinaryHourCents)},
			{"", region, 200, formatTotal(4 * lastDayHourCents)},
			{"", shares, 200, `"sales_cents_share_bp":10000`},
			{"?format=csv", week, 200, "N2"},
			{"", groups, 400, "N2"},
			{"", otherStore, 403, outside},
			{"", `{` + lastDayDates + `,"filter":{"store":[]}}`, 400, "empty"},
			{"", `{` + lastDayDates + `,"filter":{"store":["X9"]}}`, 403, outside},
			{"", `{` + lastDayDates + `,"filter":{"region":["south"]}}`, 403, outside},
			{"", `{` + lastDayDates + `,"filter":{"store_group":["pilot"]}}`, 403, outside},
			{"", `{` + lastDayDates + `,"filter":{"attribute":{"format":["express"]}}}`, 403, outside},
			{"", `{` + lastDayDates + `,"filter":{"store_group":["list:0123456789abcdef"]}}`, 400, outside},
			{"", `{` + lastDayDates + `,"min_versions":{"N1":1}}`, 403, outside},
		},
		"POST /v1/batch": {
			{"", batch, 200, `"store_ids":["N2"],"stores":[[0,0]]`},
			{"?format=packed", batch, 200, `"store_ids":["N2"]`},
			{"", `{"queries":[` + groups + `]}`, 200, "is in both"},
			{"", `{"queries":[` + week + `,` + otherStore + `]}`, 403, outside},
		},
		"POST /v1/export": {{"", week, 200, "Oak Street"}, {"", otherStore, 403, outside}},
		"GET /v1/export": {
			{"?from=2027-01-08&group_by=region&compare_days=7", "", 200, "Oak Street"},
			{"?from=2027-01-08&compare_days=7&control=first", "", 400, "N2"},
			{"?from=2027-01-08&compare_days=7&control=pilot", "", 403, outside},
			{"?from=2027-01-08&compare_days=7&control=list:0123456789abcdef", "", 400, outside},
		},
		"POST /v1/explain": {
			{"", `{` + lastDayDates + `,"compare_days":7}`, 200, `"price_cents":4480,`},
			{"", `{` + lastDayDates + `,"compare_days":7,"filter":{"store":["N1"]}}`, 403, outside},
		},
		"POST /v1/estimates/stock-outs":   {{"", milk, 200, `"store_count":1`}, {"", otherStore, 403, outside}},
		"POST /v1/estimates/hourly-sales": {{"", milk, 200, "6000"}, {"", otherStore, 403, outside}},
		"GET /v1/store-lists":             {{"?id=list:0123456789abcdef", "", 200, `"lists":[]`}},
		"POST /v1/store-lists":            {{"", hiddenList, 400, "not the id"}},
		"POST /v1/store-lists/delete":     {{"", `{"id":"list:0123456789abcdef"}`, 403, "only its owner"}},
		"GET /v1/alerts/rules":            {{"", "", 200, `"rules":[]`}},
		"POST /v1/alerts/rules":           {{"", hiddenRule, 403, outside}},
		"POST /v1/alerts/rules/delete":    {{"", `{"id":"0123456789abcdef"}`, 404, "no rule"}},
		"GET /v1/alerts/notifications":    {{"?rule=0123456789abcdef", "", 200, `"notifications":[]`}},
		"GET /v1/revocations":             {{"", "", 200, `"revoked_serials":[]`}},
		"GET /v1/sign-in":                 {{"", "", 200, `"is_enabled":false`}},
		"POST /v1/sign-in/start":          {{"", "{}", 404, "no sign_in"}},
		"POST /v1/sign-in/finish":         {{"", "{}", 404, "no sign_in"}},
		"POST /v1/sign-out":               {{"", "{}", 400, "no session token"}},
		"GET /v1/catalog":                 {{"", "", 200, `"token_stores":["N2"]`}},
		"GET /v1/changes":                 {{"", "", 200, `"store":"N2","day":"2027-01-08"`}},
		"POST /v1/changes":                {{"", "cursor=", 200, "Oak Street"}},
		"GET /v1/stores":                  {{"", "", 200, "Oak Street"}},
	}
}

func TestNoRouteShowsAnotherStore(t *testing.T) {
	t.Parallel()
	f := accessFixture{t, startChain(t)}
	for index, format := range []string{"express", "large", "express"} {
		f.Chain.Stores[index].Attributes = map[string]string{"format": format}
	}
	f.Chain.StoreGroups = []chainfile.FileStoreGroup{
		{ID: "first", Stores: []string{"N1", "N2"}}, {ID: "second", Stores: []string{"N1", "N2", "S1"}},
		{ID: "pilot", Stores: []string{"N1"}},
	}
	requireNoError(t, f.ApplyChain(t.Context()))
	token := f.runCommand(0, "cluster add-token manager --store N2 --expires 90d")
	requireSubstrings(t, f.runCommand(1, "cluster add-token eve --store="), `unknown store ""`)

	f.sendRequest(f.AnalystToken, "POST /v1/store-lists", hiddenList, http.StatusOK)
	f.sendRequest(f.AnalystToken, "POST /v1/alerts/rules", hiddenRule, http.StatusOK)
	requests := listScopedRequests()
	for _, pattern := range server.ListPatterns() {
		if requests[pattern] == nil {
			requests[pattern] = []scopedRequest{{"", "", http.StatusForbidden, "requires"}}
		}
	}
	for _, pattern := range []string{"GET /metrics", "GET /readyz", "GET /healthz", "GET /"} {
		requests[pattern] = []scopedRequest{{status: http.StatusOK}}
	}
	for pattern, examples := range requests {
		for _, example := range examples {
			reply, header := f.sendRequest(token, pattern+example.parameters, example.body, example.status)
			requireSubstrings(t, reply, example.expected)
			for _, match := range hiddenPattern.FindAllString(fmt.Sprint(reply, header), -1) {
				if !strings.Contains(example.parameters+example.body, match) { // A refusal quotes the request.
					t.Errorf("%s %v shows %q: %.2000q", pattern, example, match, reply)
				}
			}
		}
	}
	const byStore = `{` + lastDayDates + `,"group_by":["store"]}`
	reply, _ := f.sendRequest(token, "POST /v1/query", byStore, http.StatusOK, "Accept", client.BinaryMediaTypeV2)
	if strings.Contains(reply, "N1") || !strings.Contains(reply, "N2") {
		t.Errorf("the binary result is %q, expected only N2", reply)
	}

	const changesMediaType = "application/vnd.storesum.changes.v1"
	reply, _ = f.sendRequest(token, "GET /v1/changes", "", http.StatusOK, "Accept", changesMediaType)
	if hiddenPattern.MatchString(reply) || !strings.Contains(reply, "Oak Street") {
		t.Errorf("the binary changes are %q, expected only Oak Street", reply)
	}
	// A cursor of the whole chain lists its stores, as that of a token that has since been narrowed does. The reply
	// repeats their ids for deletion, and has nothing else of them.
	var page struct{ Cursor string }
	reply, _ = f.sendRequest(f.AnalystToken, "GET /v1/changes", "", http.StatusOK)
	requireNoError(t, json.Unmarshal([]byte(reply), &page))
	reply, _ = f.sendRequest(token, "POST /v1/changes", "cursor="+page.Cursor, http.StatusOK)
	requireNoError(t, json.Unmarshal([]byte(reply), &page))
	reply = strings.NewReplacer(page.Cursor, "", `"deleted_stores":["N1","S1"]`, "").Replace(reply)
	if hiddenPattern.MatchString(reply) {
		t.Errorf("the changes after a cursor of the whole chain are %q, expected only N2", reply)
	}

	mixed := f.runCommand(0, "cluster add-token area --store N2 --region south")
	reply, _ = f.sendRequest(mixed, "POST /v1/batch", `{"queries":[`+byStore+`]}`, http.StatusOK)
	requireSubstrings(t, reply, `"store_ids":["N2","S1"],"stores":[[0,1]]`)
	reply, _ = f.sendRequest(mixed, "GET /v1/export?from=2027-01-07&region=north", "", http.StatusOK)
	if !strings.Contains(reply, "Oak Street") || hiddenPattern.MatchString(reply) {
		t.Errorf("the export of a part of a region is %q, expected only Oak Street", reply)
	}

	t.Run("dashboard", func(t *testing.T) {
		p := openPage(t)
		p.url = "http://" + f.Aggregators[0].HTTPAddress + "/"
		p.openPage("from=2027-01-08&to=2027-01-08#token=" + token)
		p.waitForText("#total-sales", "492.80")
		for _, search := range []string{"", "region=north", "store=N2&other_stores=shown", "page=stores"} {
			p.openPage(search)
			p.waitForElement("tbody tr")
			p.waitForText("#app", "Oak Street")
			p.waitForValue(fmt.Sprintf("/%s/.test(document.body.textContent)", hiddenPattern), "false")
		}
	})
}

func TestTokenExpires(t *testing.T) {
	t.Parallel()
	f := accessFixture{t, startChain(t)}
	expiring := f.runCommand(0, "cluster add-token visitor --expires 2s")
	valid := f.runCommand(0, "cluster add-token auditor --expires 1h")
	time.Sleep(2 * time.Second)
	for _, pattern := range server.ListPatterns() {
		if strings.Contains(pattern, "/v1/sign-in") || pattern == "GET /v1/revocations" { // It takes no token.
			continue
		}
		reply, _ := f.sendRequest(expiring, pattern, "", http.StatusUnauthorized)
		requireSubstrings(t, reply, "the token expired at")
	}
	f.sendRequest(valid, "GET /v1/status", "", http.StatusOK)
	requireSubstrings(t, f.runCommand(0, "cluster list-tokens"), "visitor expired", "auditor active")
}
