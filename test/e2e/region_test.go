package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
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
	file := &chainfile.File{
		Departments: []chain.Named{{ID: "dairy"}}, Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
	}
	addRegion := func(region, timeZone string, storeCount int) {
		group := chainfile.FileStoreGroup{ID: region + "-group"}
		for index := range storeCount {
			store := chainfile.FileStore{
				ID: fmt.Sprint(region, index), Region: region, TimeZone: timeZone,
				Attributes: map[string]string{"format": region + "-format", region + "_only": "yes"},
			}
			file.Stores, group.Stores = append(file.Stores, store), append(group.Stores, store.ID)
		}
		file.Regions, file.StoreGroups = append(file.Regions, chain.Named{ID: region}), append(file.StoreGroups, group)
	}
	if northStoreCount > 0 {
		addRegion("north", "Pacific/Auckland", northStoreCount) // Its today is the south's tomorrow.
	}
	addRegion("south", "UTC", 1)
	c := &regionChain{t: t, ctx: newContext(t)}
	c.Cluster = clustertest.Start(t, localcluster.Options{
		Chain: file, AggregatorCount: 1, ManualClock: getJanuaryTime(4, 0, 0), AggregatorClock: getJanuaryTime(5, 15, 30),
	})
	c.addSouthToken()
	c.tradeUntil(c.Gateways[northStoreCount:], getJanuaryTime(4, 20, 10))
	return c
}

func (c *regionChain) addSouthToken() {
	c.token = c.runCommand("cluster", "add-token", "sam", "--region", "south", "--output-dir", c.BundleDirectory)
}

func (c *regionChain) runCommand(arguments ...string) string {
	output, err := exec.CommandContext(c.ctx, clustertest.GetBinary(c.t), arguments...).Output()
	requireNoError(c.t, err)
	return strings.TrimSpace(string(output))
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

	rangesPattern, catalogRequest := regexp.MustCompile(`"ranges":.*?}}`), regionRequest{target: "GET /v1/catalog"}
	expectedRanges := rangesPattern.FindString(alone.sendRequest(catalogRequest).body)
	actualRanges := rangesPattern.FindString(whole.sendRequest(catalogRequest).body)
	if actualRanges != expectedRanges || actualRanges == "" {
		t.Errorf("the catalog has %s; expected %s", actualRanges, expectedRanges)
	}

	replies := map[regionRequest]regionReply{}
	requests = append(requests, catalogRequest, regionRequest{target: "GET /v1/stores"})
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

func TestExpiryInAnotherRegionRefusesNoQuery(t *testing.T) {
	t.Parallel()
	file := &chainfile.File{
		CorrectionWindowDays: 2, HourlyRetentionDays: 2,
		Regions:     []chain.Named{{ID: "north"}, {ID: "south"}},
		Departments: []chain.Named{{ID: "dairy"}}, Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
		Stores: []chainfile.FileStore{ // The weights put the last two stores into one shard.
			{ID: "north0", Region: "north", TimeZone: "UTC", Weight: 1000},
			{ID: "north1", Region: "north", TimeZone: "UTC", Weight: 1},
			{ID: "south0", Region: "south", TimeZone: "UTC", Weight: 1},
		},
	}
	// Retention also follows the real clock, so the days are in the past.
	getTime := func(day, hour int) time.Time { return time.Date(2022, 1, day, hour, 10, 0, 0, time.UTC) }
	c := &regionChain{t: t, ctx: newContext(t)}
	c.Cluster = clustertest.Start(t, localcluster.Options{
		Chain: file, AggregatorCount: 1, ManualClock: getTime(4, 0), AggregatorClock: getTime(11, 20),
	})
	c.addSouthToken()
	catalogPath := filepath.Join(c.BundleDirectory, catalogfile.FileName)
	catalog, err := catalogfile.Read(catalogPath)
	requireNoError(t, err)
	if catalog.Stores[1].Shard != catalog.Stores[2].Shard {
		t.Fatalf("north1 and south0 share no shard: %+v", catalog.Stores)
	}
	c.tradeUntil(c.Gateways[:2], getTime(4, 20))
	c.tradeUntil(c.Gateways, getTime(11, 20))

	// Days expire in segments, which a restore writes long before a checkpoint would.
	backupDirectory, aggregator := t.TempDir(), c.Aggregators[0]
	c.runCommand("backup", "--chain-dir", c.BundleDirectory, "--to", backupDirectory)
	requireNoError(t, aggregator.Wipe())
	c.runCommand("restore", "--from", backupDirectory, "--catalog", catalogPath,
		"--bundle", aggregator.BundleDirectory, "--data-dir", aggregator.DataDirectory)
	requireNoError(t, aggregator.Restart(c.ctx))
	analyst := client.NewAnalyst(c.ListHTTPAddresses(), c.AnalystToken)
	defer analyst.Close()
	query := &client.Query{
		From: "2022-01-04", To: "2022-01-04", GroupBy: []string{"hour"}, Filter: client.Filter{Store: []string{"north1"}},
	}
	requireNoError(t, localcluster.WaitUntil(c.ctx, func() error { // Every store has reconnected since the restore.
		_, err := analyst.Query(c.ctx, &client.Query{From: query.From, To: query.To})
		return err
	}))
	requireNoError(t, localcluster.WaitUntil(c.ctx, func() error {
		_, err := analyst.Query(c.ctx, query)
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code == "expired" {
			return nil
		}
		return fmt.Errorf("the hours of north1 have not expired; the query returned %w", err)
	}))
	for _, request := range listEncodings(`{"from":"2022-01-04","to":"2022-01-11","group_by":["hour"]}`) {
		if reply := c.sendRequest(request); !strings.HasPrefix(reply.status, "200") {
			t.Errorf("%+v got %.600q; expected the status 200", request, reply)
		}
	}
	query.To, query.Filter.Store = "2022-01-11", []string{"south0"}
	result, err := analyst.Query(c.ctx, query)
	requireNoError(t, err)
	if result.RowCount != 8 || result.Measures[0].Total != 8000 {
		t.Errorf("south0 has %d rows and the totals %+v; expected 8 hours with 8000 cents", result.RowCount, result.Measures)
	}
}
