package e2e

import (
	"context"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

const (
	basketLineCount = 6
	basketCents     = 100 * basketLineCount
)

// disclosureStore is one store in UTC, whose baskets each have one line of 100 cents in every category.
type disclosureStore struct {
	*localcluster.Gateway
	t       *testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	lines   []client.Line
}

func getJanuaryTime(day, hour, minute int) time.Time {
	return time.Date(2027, 1, day, hour, minute, 0, 0, time.UTC)
}

func startDisclosureStore(t *testing.T, closedDate string) *disclosureStore {
	s := &disclosureStore{t: t, ctx: newContext(t)}
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "food"}},
		Stores: []chainfile.FileStore{{ID: "S1", Region: "north", TimeZone: "UTC", Closed: closedDate}},
	}
	for index := range basketLineCount {
		id := fmt.Sprint("category-", index)
		file.Categories = append(file.Categories, chainfile.FileCategory{ID: id, Department: "food"})
		s.lines = append(s.lines, client.Line{Category: id, Units: 1, AmountCents: 100})
	}
	s.cluster = clustertest.Start(t, localcluster.Options{
		Chain: file, AggregatorCount: 1, ManualClock: getJanuaryTime(4, 0, 0),
	})
	s.Gateway = s.cluster.Gateways[0]
	return s
}

func (s *disclosureStore) setClock(instant time.Time) {
	_, err := s.SetClock(s.ctx, instant)
	requireNoError(s.t, err)
}

// sendTransaction sends a transaction of a new shopper at instant: a return if originalID is set, or else a sale.
func (s *disclosureStore) sendTransaction(instant time.Time, originalID string, lines []client.Line) (id string) {
	s.setClock(instant)
	id = instant.Format("0102-1504")
	transaction := client.Transaction{
		ID: id, Type: client.TypeSale, Time: instant, Shopper: id, OriginalID: originalID, Lines: lines,
	}
	if originalID != "" {
		transaction.Type = client.TypeReturn
	}
	report, err := s.Client.SendTransactions(s.ctx, []client.Transaction{transaction})
	if err != nil || report.Accepted != 1 {
		s.t.Fatalf("report %+v, error %v", report, err)
	}
	return id
}

// settleRemotely settles through a proxy, which makes the caller remote, and checks the released sales.
func (s *disclosureStore) settleRemotely(expectedBasketCount int64) {
	s.t.Helper()
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.HTTPAddress}))
	defer proxy.Close()
	remote := client.NewGateway(proxy.URL, s.AdminToken)
	defer remote.Close()
	_, err := remote.Settle(s.ctx)
	requireNoError(s.t, err)
	s.requireReleased(expectedBasketCount)
}

func (s *disclosureStore) requireReleased(expectedBasketCount int64) {
	s.t.Helper()
	totals, err := s.Client.GetTotals(s.ctx)
	requireNoError(s.t, err)
	if actual := totals.Released.SalesCents; actual != expectedBasketCount*basketCents {
		s.t.Fatalf("released sales_cents is %d, expected %d", actual, expectedBasketCount*basketCents)
	}
}

func TestReturnedBasketIsReportedAsOneTotal(t *testing.T) {
	t.Parallel()
	s := startDisclosureStore(t, "")
	var saleIDs []string
	for minute := range 12 {
		saleIDs = append(saleIDs, s.sendTransaction(getJanuaryTime(4, 10, minute), "", s.lines))
	}
	s.sendTransaction(getJanuaryTime(5, 9, 0), saleIDs[0], s.lines)
	for index, id := range saleIDs[1:] {
		s.sendTransaction(getJanuaryTime(5, 10, index), id, s.lines[:1])
	}
	s.setClock(getJanuaryTime(6, 7, 0))
	waitUntilAcked(s.ctx, t, s.Gateway)

	analyst := client.NewAnalyst(s.cluster.ListHTTPAddresses(), s.cluster.AnalystToken)
	defer analyst.Close()
	result, err := analyst.Query(s.ctx, &client.Query{
		From: "2027-01-04", To: "2027-01-04", GroupBy: []string{client.DimensionHourOfDay, client.DimensionCategory},
	})
	requireNoError(t, err)
	refunds := map[string]int64{}
	for row := range result.IterateRows() {
		hour, _ := row.GetLabel(client.DimensionHourOfDay)
		category, _ := row.GetLabel(client.DimensionCategory)
		if cents := row.GetValue(client.MeasureRefundCents); cents != 0 {
			refunds[hour+"/"+category] = cents
		}
	}
	if actual, expected := fmt.Sprint(refunds), "map[/:600 10/category-0:1100]"; actual != expected {
		t.Errorf("refund_cents by hour and category is %s, expected %s", actual, expected)
	}
}

func TestRemoteSettleForcesNothingWhileTheStoreTrades(t *testing.T) {
	t.Parallel()
	s := startDisclosureStore(t, "2027-01-08")
	for minute := range 20 {
		s.sendTransaction(getJanuaryTime(4, 10, minute), "", s.lines)
		s.settleRemotely(0)
	}
	requireNoError(t, s.Restart(s.ctx))
	s.setClock(getJanuaryTime(5, 0, 5)) // The day had not ended at those settles, so it keeps its late window.
	s.requireReleased(0)
	s.settleRemotely(20)

	s.sendTransaction(getJanuaryTime(5, 10, 0), "", s.lines)
	s.settleRemotely(20)
	_, err := s.Settle(s.ctx)
	requireNoError(t, err)
	s.requireReleased(21)

	s.sendTransaction(getJanuaryTime(6, 10, 0), "", s.lines)
	s.settleRemotely(21)
	s.setClock(getJanuaryTime(7, 10, 5)) // The store is idle.
	s.settleRemotely(21)
	_, err = s.Settle(s.ctx)
	requireNoError(t, err)
	s.requireReleased(22)

	s.sendTransaction(getJanuaryTime(8, 10, 0), "", s.lines)
	s.settleRemotely(22)
	s.setClock(getJanuaryTime(9, 0, 10)) // It has closed, by a date that the remote operator sets.
	s.settleRemotely(22)
	s.setClock(getJanuaryTime(9, 10, 5))
	s.settleRemotely(22)
	_, err = s.Settle(s.ctx)
	requireNoError(t, err)
	s.requireReleased(23)
}
