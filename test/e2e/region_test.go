package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// regionChain is a running chain, with a token for its region south. Its last store is the only one there.
type regionChain struct {
	*localcluster.Cluster
	t     *testing.T
	ctx   context.Context
	token string
}

type regionRequest struct{ target, body, accept string }

type regionReply struct{ status, tag, body string }

func startRegionChain(t *testing.T, northStoreCount int) *regionChain {
	file := &chain.File{
		Departments: []chain.Named{{ID: "dairy"}}, Categories: []chain.FileCategory{{ID: "milk", Department: "dairy"}},
	}
	addRegion := func(region string, storeCount int) {
		group := chain.FileStoreGroup{ID: region + "-group"}
		for index := range storeCount {
			store := chain.FileStore{
				ID: fmt.Sprint(region, index), Region: region, TimeZone: "UTC",
				Attributes: map[string]string{"format": region + "-format", region + "_only": "yes"},
			}
			file.Stores, group.Stores = append(file.Stores, store), append(group.Stores, store.ID)
		}
		file.Regions, file.StoreGroups = append(file.Regions, chain.Named{ID: region}), append(file.StoreGroups, group)
	}
	if northStoreCount > 0 {
		addRegion("north", northStoreCount)
	}
	addRegion("south", 1)
	c := &regionChain{t: t, ctx: newContext(t)}
	c.Cluster = clustertest.Start(t, localcluster.Options{
		Chain: file, AggregatorCount: 1, ManualClock: getJanuaryTime(4, 0, 0), AggregatorClock: getJanuaryTime(5, 15, 30),
	})
	output, err := exec.CommandContext(c.ctx, clustertest.GetBinary(t),
		"cluster", "add-token", "sam", "--region", "south", "--output-dir", c.BundleDirectory).Output()
	requireNoError(t, err)
	c.token = strings.TrimSpace(string(output))
	c.tradeUntil(c.Gateways[northStoreCount:], getJanuaryTime(4, 20, 10))
	return c
}

// tradeUntil gives each gateway 10 baskets in each of the 8 hours before end.
func (c *regionChain) tradeUntil(gateways []*localcluster.Gateway, end time.Time) {
	var sales []client.Transaction
	for index := range 80 {
		instant := end.Truncate(time.Hour).Add(time.Duration(index-80) * 6 * time.Minute)
		sales = append(sales, client.Transaction{
			ID: instant.Format("0102-1504"), Type: client.TypeSale, Time: instant, Shopper: fmt.Sprint("shopper-", index),
			Lines: []client.Line{{Category: "milk", Units: 1, AmountCents: 100}},
		})
	}
	for _, gateway := range gateways {
		_, err := gateway.SetClock(c.ctx, end)
		requireNoError(c.t, err)
		_, err = gateway.Client.SendTransactions(c.ctx, sales)
		requireNoError(c.t, err)
		_, err = gateway.Settle(c.ctx)
		requireNoError(c.t, err)
	}
}

// contactPattern matches the only field of a reply that follows real time.
var contactPattern = regexp.MustCompile(`"last_contact":"[^"]*"`)

func (c *regionChain) sendRequest(call regionRequest) regionReply {
	method, path, _ := strings.Cut(call.target, " ")
	url := "http://" + c.Aggregators[0].HTTPAddress + path
	request, err := http.NewRequestWithContext(c.ctx, method, url, strings.NewReader(call.body))
	requireNoError(c.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Accept": {call.accept}}
	response, err := http.DefaultClient.Do(request)
	requireNoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(c.t, err)
	if response.StatusCode == http.StatusOK && strings.HasSuffix(path, "format=xlsx") {
		body = c.extractArchive(body)
	}
	if contactPattern.Match(body) {
		return regionReply{response.Status, "", contactPattern.ReplaceAllString(string(body), "")}
	}
	return regionReply{response.Status, response.Header.Get("ETag"), string(body)}
}

// extractArchive returns the name and the content of each part of a workbook, by name. excelize writes the sheets in a
// random order.
func (c *regionChain) extractArchive(content []byte) []byte {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	requireNoError(c.t, err)
	parts := map[string][]byte{}
	for _, file := range archive.File {
		parts[file.Name], err = fs.ReadFile(archive, file.Name)
		requireNoError(c.t, err)
	}
	return fmt.Appendf(nil, "%s", parts) // fmt sorts the keys.
}

// listEncodings returns a request for query in each encoding of each endpoint.
func listEncodings(query string) []regionRequest {
	requests := []regionRequest{{target: "POST /v1/batch", body: `{"queries":[` + query + `]}`}}
	for _, accept := range []string{"", client.BinaryMediaTypeV2} {
		requests = append(requests, regionRequest{"POST /v1/query", query, accept})
	}
	for _, format := range []string{"csv", "xlsx", "parquet"} {
		requests = append(requests, regionRequest{target: "POST /v1/query?format=" + format, body: query})
	}
	for _, format := range []string{"csv", "xlsx"} {
		requests = append(requests, regionRequest{target: "POST /v1/export?format=" + format, body: query})
	}
	return requests
}

// A region token must get the bytes that it would get if the other regions did not exist, whatever their stores do.
func TestRegionTokenLearnsNothingOfOtherRegions(t *testing.T) {
	t.Parallel()
	const northStoreCount = 3
	alone, whole := startRegionChain(t, 0), startRegionChain(t, northStoreCount)
	const dates = `"from":"2027-01-04","to":"2027-01-05",`
	var requests []regionRequest
	for fields, expectedStatus := range map[string]string{
		dates + `"group_by":["region","store","attribute.format","hour"],"coverage_details":true`: "200",
		dates + `"group_by":["store_group","hour"],"filter":{"store_group":["south-group"]}`:      "200",
		dates + `"group_by":["store"]`:                               "200",
		`"range":"today","group_by":["region"]`:                      "200",
		dates + `"group_by":["attribute.north_only"]`:                "403",
		dates + `"filter":{"attribute":{"north_only":[]}}`:           "403",
		dates + `"filter":{"attribute":{"format":["north-format"]}}`: "403",
		dates + `"filter":{"store_group":["north-group"]}`:           "403",
		dates + `"filter":{"store":["north0"]}`:                      "403",
	} {
		for _, request := range listEncodings("{" + fields + "}") {
			requests = append(requests, request)
			expected, actual := alone.sendRequest(request), whole.sendRequest(request)
			if !strings.HasPrefix(actual.status, expectedStatus) || actual.body != expected.body {
				t.Errorf("%+v: %s %.600q; expected %s %.600q", request, actual.status, actual.body, expectedStatus, expected.body)
			}
		}
	}

	replies := map[regionRequest]regionReply{}
	requests = append(requests, regionRequest{target: "GET /v1/catalog"}, regionRequest{target: "GET /v1/stores"})
	for _, request := range requests {
		replies[request] = whole.sendRequest(request)
		if reply := replies[request]; request.body == "" && strings.Contains(reply.body, "north") {
			t.Errorf("%s names the region north: %s", request.target, reply.body)
		}
	}
	// The north is behind the south, then on time, and then ahead of the aggregator's clock.
	for _, end := range []time.Time{getJanuaryTime(4, 9, 10), getJanuaryTime(5, 15, 10), getJanuaryTime(7, 15, 10)} {
		whole.tradeUntil(whole.Gateways[:northStoreCount], end)
		for request, expected := range replies {
			if actual := whole.sendRequest(request); actual != expected {
				t.Fatalf("with the north at %s, %+v got %.600q; expected %.600q", end, request, actual, expected)
			}
		}
	}
}
