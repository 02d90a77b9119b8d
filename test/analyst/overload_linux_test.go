package analyst_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/tools/measure"
)

const (
	memoryLimitMebibytes = 384
	wideCategoryCount    = 400
	// wideQuery has 28,800 rows of about 50 columns: 11 MB as a result, and 40 MB as JSON.
	wideQuery = `{"from":"2027-01-01","to":"2027-01-03","group_by":["hour","category"],"compare_days":1,
		"measures":["sales_cents","units","refund_cents","refund_units","footfall","net_cents","folded_sales_cents"]}`
)

// sellEveryCategory gives each category a cell in each hour of a day, and waits for the ack.
func sellEveryCategory(t *testing.T, gateway *localcluster.Gateway, day int) {
	lines := make([]client.Line, wideCategoryCount)
	for index := range lines {
		lines[index] = client.Line{Category: fmt.Sprint("c", index), Units: 1, AmountCents: 100}
	}
	var sales []client.Transaction
	for index := range 24 * 10 {
		id, instant := fmt.Sprint(day, "-", index), getInstant(day, index/10, 0)
		sales = append(sales, client.Transaction{ID: id, Type: client.TypeSale, Time: instant, Shopper: id, Lines: lines})
	}
	_, err := gateway.Client.SendTransactions(t.Context(), sales)
	requireNoError(t, err)
	_, err = gateway.Settle(t.Context())
	requireNoError(t, err)
}

// postWithoutReading sends all but unsentCount bytes of body, and leaves the connection open until the test ends.
func postWithoutReading(t *testing.T, cluster *localcluster.Cluster, path, body string, unsentCount int) net.Conn {
	connection, err := net.Dial("tcp", cluster.Aggregators[0].HTTPAddress)
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	go fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		path, cluster.AnalystToken, len(body), body[:len(body)-unsentCount])
	return connection
}

// startWideChain returns a chain with the sales of wideQuery.
func startWideChain(t *testing.T) *localcluster.Cluster {
	t.Setenv("GOMEMLIMIT", fmt.Sprint(memoryLimitMebibytes, "MiB"))
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "food"}},
		Stores: []chainfile.FileStore{{ID: "N1", Region: "north", TimeZone: "UTC"}},
	}
	for index := range wideCategoryCount {
		file.Categories = append(file.Categories, chainfile.FileCategory{ID: fmt.Sprint("c", index), Department: "food"})
	}
	options := localcluster.Options{Chain: file, AggregatorCount: 1, ManualClock: getInstant(6, 0, 0)}
	cluster := clustertest.Start(t, options)
	for day := 1; day <= 3; day++ {
		sellEveryCategory(t, cluster.Gateways[0], day)
	}
	return cluster
}

func TestBatchThatCanNeverFitIsNotToldToRetry(t *testing.T) {
	cluster := startWideChain(t)
	endpoint := client.NewEndpoint(cluster.Aggregators[0].HTTPAddress, cluster.AnalystToken)
	batch := `{"queries":[` + strings.Repeat(wideQuery+",", 15) + wideQuery + "]}"
	err := endpoint.Call(t.Context(), http.MethodPost, "/v1/batch", []byte(batch), nil)
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Status != http.StatusBadRequest {
		t.Errorf("the batch got error %v, expected status 400", err)
	}
	requireNoError(t, endpoint.Call(t.Context(), http.MethodPost, "/v1/query", []byte(wideQuery), nil))
}

func TestStalledClientsHoldBoundedMemoryAndBlockNothingSmall(t *testing.T) {
	cluster := startWideChain(t)
	largeBody := `{"filter":{"store":[` + strings.Repeat(`"",`, 1<<20) + `""]}}`
	var acceptedCount, shedCount atomic.Int32
	var group sync.WaitGroup
	for range 4 {
		postWithoutReading(t, cluster, "/v1/query", largeBody, 1)
	}
	for range 15 {
		for path, body := range map[string]string{
			"/v1/query": wideQuery, "/v1/query?format=csv": wideQuery, "/v1/query?format=json": largeBody,
			"/v1/batch": `{"queries":[` + wideQuery + "," + wideQuery + "]}",
		} {
			connection := postWithoutReading(t, cluster, path, body, 0)
			group.Go(func() {
				statusLine, err := bufio.NewReader(connection).ReadString('\n')
				switch {
				case strings.Contains(statusLine, " 200 "), body == largeBody && strings.Contains(statusLine, " 400 "):
					acceptedCount.Add(1)
				case strings.Contains(statusLine, " 503 "):
					shedCount.Add(1)
				default:
					t.Errorf("%s: status line %q, error %v", path, statusLine, err)
				}
			})
		}
		group.Wait()
	}

	endpoint := client.NewEndpoint(cluster.Aggregators[0].HTTPAddress, cluster.AnalystToken)
	for _, format := range []string{"json", "csv", "xlsx", "parquet"} {
		query := client.Query{From: "2027-01-01", To: "2027-01-03", GroupBy: []string{"category"}}
		requireNoError(t, endpoint.Call(t.Context(), http.MethodPost, "/v1/query?format="+format, query, nil))
	}
	sellEveryCategory(t, cluster.Gateways[0], 4)
	status, err := measure.ReadProcess(cluster.Aggregators[0].GetPID())
	requireNoError(t, err)
	peakMebibytes := status.VmHWM >> 20
	t.Logf("accepted %d, shed %d, peak memory %d MiB", acceptedCount.Load(), shedCount.Load(), peakMebibytes)
	if peakMebibytes > memoryLimitMebibytes*5/4 || acceptedCount.Load() < 4 {
		t.Errorf("expected at least 4 accepted requests, within a quarter over %d MiB", memoryLimitMebibytes)
	}
}
