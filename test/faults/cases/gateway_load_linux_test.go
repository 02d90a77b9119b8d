package cases

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/server"
)

// maxLoadedGatewayMemory bounds, in MiB, the peak resident memory of a gateway with every large batch slot in use.
const maxLoadedGatewayMemory = 1024

// startStalledBatch sends the start of a request, or all of it, and then neither writes nor reads.
func (s *store) startStalledBatch(body string, contentLength int) {
	connection, err := net.Dial("tcp", s.HTTPAddress)
	s.fixture.requireNoError(err)
	s.fixture.t.Cleanup(func() { connection.Close() })
	header := fmt.Sprintf("POST /v1/transactions HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n"+
		"Content-Length: %d\r\n\r\n", s.POSToken, contentLength)
	go func() { _, _ = io.WriteString(connection, header+body) }()
}

// postChunked sends body without a Content-Length, and returns the status.
func (s *store) postChunked(body string) (int, error) {
	url := "http://" + s.HTTPAddress + "/v1/transactions"
	request, err := http.NewRequestWithContext(s.fixture.ctx, "POST", url, io.MultiReader(strings.NewReader(body)))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+s.POSToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

func TestLargeAndStalledBatchesDelayNoTill(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	shortLines := strings.Repeat("{}\n", pos.MaxBatchLines)
	for range 3 {
		s.startStalledBatch(shortLines, len(shortLines))
		s.startStalledBatch(shortLines, server.MaxBatchBytes)
	}
	const batchBytes = 27 << 20
	bodies := []string{
		repeatText("", repeatText(`{"id":"bad","note":"`, "x", "\"}\n", 512), "", batchBytes),
		repeatText("", repeatText(`{"note":`, "[", "\n", pos.MaxLineBytes), "", batchBytes),
	}
	var uploads sync.WaitGroup
	for index := range 8 {
		uploads.Go(func() {
			if status, err := s.postChunked(bodies[index%len(bodies)]); status != http.StatusOK || err != nil {
				t.Errorf("large batch %d got status %d and error %v", index, status, err)
			}
		})
	}
	uploading, finish := context.WithCancel(f.ctx)
	go func() {
		uploads.Wait()
		finish()
	}()
	sales := s.generateHour()
	for index := 0; index < len(sales) || uploading.Err() == nil; index++ {
		_, err := s.Client.SendTransactions(f.ctx, []client.Transaction{sales[index%len(sales)].Transaction})
		f.requireNoError(err)
		time.Sleep(20 * time.Millisecond)
	}
	f.requireBoundedMemory(s.Node, maxLoadedGatewayMemory, "concurrent batches")
	s.advanceClock(time.Hour)
	f.requireOracleTotals()
}

func TestOversizedBatchesAreRefusedInBoundedMemory(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	aggregator := f.Aggregators[0]
	body := []byte(`{"queries":[` + strings.Repeat("{},", 2_700_000) + "{}]}")
	var group sync.WaitGroup
	errs := make([]error, 3)
	for index := range errs {
		group.Go(func() {
			errs[index] = f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodPost, "/v1/batch", body, nil)
		})
	}
	group.Wait()
	for _, err := range errs {
		f.requireRefusal(err, http.StatusBadRequest, client.CodeInvalid)
		if !strings.Contains(err.Error(), "more than 16 entries") {
			t.Errorf("the refusal is %q, expected the limit", err)
		}
	}
	f.requireBoundedMemory(aggregator.Node, maxAggregatorMemory, "3 batches of 2.7 million queries")
	f.sellAndSync(1)
	f.requireOracleTotals()
}
