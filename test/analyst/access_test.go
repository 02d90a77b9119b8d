package analyst_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

const lastDayDates = `"from":"2027-01-08","to":"2027-01-08"`

// northPattern matches the ids and names that a token for the region south must never receive.
var northPattern = regexp.MustCompile(`N1|N2|[Nn]orth|Oak`)

type accessFixture struct {
	*testing.T
	*localcluster.Cluster
}

// runCommand returns standard output, or standard error if the expected exit code is not 0.
func (f accessFixture) runCommand(expectedExitCode int, arguments string) string {
	f.Helper()
	if strings.HasPrefix(arguments, "cluster") {
		arguments += " --output-dir ."
	}
	command := exec.CommandContext(f.Context(), clustertest.GetBinary(f), strings.Fields(arguments)...)
	var errorOutput strings.Builder
	command.Dir, command.Stderr = f.BundleDirectory, &errorOutput
	output, _ := command.Output()
	if exitCode := command.ProcessState.ExitCode(); exitCode != expectedExitCode {
		f.Fatalf("storesum %s: exit code %d, expected %d: %s", arguments, exitCode, expectedExitCode, &errorOutput)
	}
	if expectedExitCode != 0 {
		return errorOutput.String()
	}
	return strings.Join(strings.Fields(string(output)), " ")
}

// sendRequest calls the first aggregator. header alternates names and values.
func (f accessFixture) sendRequest(
	token, target, body string, expectedStatus int, header ...string,
) (string, http.Header) {
	f.Helper()
	method, path, _ := strings.Cut(target, " ")
	url := "http://" + f.Aggregators[0].HTTPAddress + path
	request, err := http.NewRequestWithContext(f.Context(), method, url, strings.NewReader(body))
	requireNoError(f, err)
	request.Header.Set("Authorization", "Bearer "+token)
	for field := range slices.Chunk(header, 2) {
		request.Header.Set(field[0], field[1])
	}
	response, err := http.DefaultClient.Do(request)
	requireNoError(f, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		f.Errorf("%s %s: status %d, expected %d: %.300s (%v)", target, body, response.StatusCode, expectedStatus, reply, err)
	}
	return string(reply), response.Header
}

func TestNamedTokens(t *testing.T) {
	t.Parallel()
	f := accessFixture{t, startChain(t)}
	south := f.runCommand(0, "cluster add-token sam --region south")
	whole := f.runCommand(0, "cluster add-token ann")
	requireSubstrings(t, f.runCommand(1, "cluster add-token ann"), `"ann" exists`)
	requireSubstrings(t, f.runCommand(1, "cluster add-token operator"), "in use")
	requireSubstrings(t, f.runCommand(1, "cluster add-token eve --region="), `unknown region ""`)
	requireSubstrings(t, f.runCommand(1, "cluster revoke-token eve"), `no analyst token "eve"`)

	f.checkRepliesHaveOnlySouth(south)
	f.checkClientSeesOnlySouth(south)
	f.checkTagsIgnoreNorth(south, whole)
	f.checkRevocation(south, whole)

	var log []byte
	for _, aggregator := range f.Aggregators { // A command sends its edit to any one of them.
		requireNoError(t, aggregator.Stop())
		lines, err := os.ReadFile(filepath.Join(aggregator.DataDirectory, "audit", "requests-v1.jsonl"))
		requireNoError(t, err)
		log = append(log, lines...)
	}
	for _, pattern := range []string{
		`"token":"sam".*"POST /v1/query","format":"csv","outcome":"ok","row_count":1,.*"filter":{"region":\["south"\]}`,
		`"token":"sam".*"outcome":"forbidden".*"store":\["N1"\]`,
		`"token":"sam".*"outcome":"unauthorized"`,
		`"token":"operator".*"PUT /v1/admin/record"`,
	} {
		if !regexp.MustCompile(pattern).Match(log) || strings.Contains(string(log), south) {
			t.Errorf("the audit log has a token, or lacks %s:\n%s", pattern, log)
		}
	}
}

func (f accessFixture) checkRepliesHaveOnlySouth(token string) {
	const query = `{"from":"2026-12-31","to":"2027-01-08","group_by":["region","store"]}`
	total := fmt.Sprint(28 * ordinaryHourCents)
	for _, call := range []struct{ target, body, accept, expected string }{
		{"POST /v1/query", query, "", `"total":{"sales_cents":` + total},
		{"POST /v1/query", query, client.BinaryMediaTypeV2, "S1"},
		{"POST /v1/query?format=csv", query, "", "total,sales_cents," + total},
		{"POST /v1/batch", `{"queries":[` + query + `]}`, "", `"store_ids":["S1"],"stores":[[0,0]]`},
		{"GET /v1/export?from=2027-01-08&group_by=store", "", "", "Mill Park"},
		{"POST /v1/export", query, "", "Mill Park"},
		{"GET /v1/catalog", "", "", "Mill Park"},
		{"GET /v1/stores", "", "", "Mill Park"},
	} {
		reply, _ := f.sendRequest(token, call.target, call.body, http.StatusOK, "Accept", call.accept)
		if northPattern.MatchString(reply) || !strings.Contains(reply, call.expected) {
			f.Errorf("%s names the region north, or lacks %s: %.2000q", call.target, call.expected, reply)
		}
	}
	for _, field := range []string{
		`"filter":{"region":["south","north"]}`, `"filter":{"store":["N1"]}`, `"filter":{"store":["X9"]}`,
		`"min_versions":{"N1":1}`,
	} {
		query := "{" + lastDayDates + "," + field + "}"
		f.sendRequest(token, "POST /v1/query", query, http.StatusForbidden)
		f.sendRequest(token, "POST /v1/batch", `{"queries":[{`+lastDayDates+"},"+query+"]}", http.StatusForbidden)
	}
	f.sendRequest(token, "POST /v1/query", "{"+lastDayDates+`,"filter":{"region":[]}}`, http.StatusBadRequest)
	for _, target := range []string{"GET /v1/status", "GET /v1/replica/totals", "GET /v1/admin/catalog"} {
		f.sendRequest(token, target, "", http.StatusForbidden)
	}
}

func (f accessFixture) checkClientSeesOnlySouth(token string) {
	analyst := client.NewAnalyst(f.ListHTTPAddresses(), token)
	defer analyst.Close()
	query := client.Query{From: "2026-12-31", To: "2027-01-08"}
	single, err := analyst.Query(f.Context(), &query)
	requireNoError(f, err)
	query.MinVersions = single.ListVersions()
	batch, err := analyst.QueryBatch(f.Context(), []client.Query{query}, nil)
	requireNoError(f, err)
	for _, result := range []*client.Result{single, batch.Results[0]} {
		actual := fmt.Sprint(result.ListStoreIDs(result.Coverage.Behind), result.Coverage.Gaps, result.ListVersions())
		if !regexp.MustCompile(`^\[S1\] \[{S1 \S+ \S+ before_recording}\] map\[S1:[1-9]\d*\]$`).MatchString(actual) {
			f.Errorf("behind stores, gaps and versions = %s", actual)
		}
	}
}

func (f accessFixture) checkTagsIgnoreNorth(southToken, wholeToken string) {
	const batch = `{"queries":[{` + lastDayDates + `,"filter":{"region":["south"]}}]}`
	_, header := f.sendRequest(southToken, "POST /v1/batch", batch, http.StatusOK)
	revalidateTag := func(token string, expectedStatus int) {
		f.Helper()
		f.sendRequest(token, "POST /v1/batch", batch, expectedStatus, "If-None-Match", header.Get("ETag"))
	}
	addGap := func(gateway *localcluster.Gateway) {
		rejections := []client.RejectedReceipt{{ID: "unreadable", Date: "2027-01-03"}}
		requireNoError(f, gateway.Client.ReportRejections(f.Context(), rejections))
		_, err := gateway.Settle(f.Context())
		requireNoError(f, err)
	}
	revalidateTag(wholeToken, http.StatusOK) // Its store codes differ.
	addGap(f.Gateways[0])
	revalidateTag(southToken, http.StatusNotModified)
	addGap(f.Gateways[2])
	revalidateTag(southToken, http.StatusOK)
}

func (f accessFixture) checkRevocation(southToken, wholeToken string) {
	const query = "{" + lastDayDates + "}"
	requireNoError(f, f.Aggregators[0].Stop())
	f.runCommand(0, "cluster revoke-token sam")
	requireNoError(f, f.Aggregators[0].Restart(f.Context()))
	f.sendRequest(southToken, "POST /v1/query", query, http.StatusUnauthorized)

	f.runCommand(0, "cluster revoke-token shared")
	f.sendRequest(f.AnalystToken, "POST /v1/query", query, http.StatusUnauthorized)
	f.sendRequest(wholeToken, "GET /v1/catalog", "", http.StatusOK)
	f.runCommand(0, "cluster revoke-token chain-dir")
	f.runCommand(0, "cluster add-token sam")
	f.sendRequest(southToken, "GET /v1/catalog", "", http.StatusUnauthorized)
	requireSubstrings(f, f.runCommand(0, "query --from 2027-01-07"), "status: complete")
	requireSubstrings(f, f.runCommand(0, "cluster list-tokens"),
		"shared revoked", "sam revoked", "sam active", "ann active", "chain-dir revoked", "chain-dir active")
}
