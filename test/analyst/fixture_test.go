// Package analyst_test tests the HTTP API, the client commands and the dashboard against real processes.
package analyst_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	markupName      = `<img src=x onerror="document.title='injected'">`
	formulaCategory = "=1+1"
	lastDay         = 8
	// A trading hour has 20 shoppers who buy milk and bread, and 12 who buy one of two rare dairy categories.
	ordinaryHourCents = 20*(300+200) + 12*100
	lastDayHourCents  = 20*(356+200) + 12*100 // 10% more.
)

func getInstant(day, hour, minute int) time.Time {
	return time.Date(2027, 1, day, hour, minute, 0, 0, time.UTC)
}

// startChain starts 3 aggregators and 3 stores that trade from 09:00 to 13:00 on January 1 to 8.
// Store S1 stops at the start of January 8, so it is behind until catchUpLateStore.
func startChain(t testing.TB) *localcluster.Cluster {
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north", Name: "North"}, {ID: "south", Name: "<b>South</b>"}},
		Stores: []chainfile.FileStore{
			{ID: "N1", Name: markupName, Region: "north", TimeZone: "UTC"},
			{ID: "N2", Name: "Oak Street", Region: "north", TimeZone: "UTC"},
			{ID: "S1", Name: "Mill Park", Region: "south", TimeZone: "UTC"},
		},
		Departments: []chain.Named{{ID: "dairy", Name: "Dairy"}, {ID: "bakery", Name: "Bakery"}},
		Categories: []chainfile.FileCategory{
			{ID: "milk", Name: "Milk", Department: "dairy"},
			{ID: "kefir", Department: "dairy"}, {ID: "quark", Department: "dairy"},
			{ID: formulaCategory, Name: "</script><i>Bread</i>", Department: "bakery"},
		},
	}
	cluster := clustertest.Start(t, localcluster.Options{
		Chain: file, ManualClock: getInstant(1, 0, 0), AggregatorClock: getInstant(lastDay+1, 0, 30),
	})
	for _, gateway := range cluster.Gateways {
		for day := 1; day < lastDay || day == lastDay && gateway.ID != "S1"; day++ {
			replayDay(t, gateway, day)
		}
	}
	return cluster
}

func catchUpLateStore(t *testing.T, cluster *localcluster.Cluster) {
	replayDay(t, cluster.Gateways[2], lastDay)
}

func replayDay(t testing.TB, gateway *localcluster.Gateway, day int) {
	t.Helper()
	var sales []client.Transaction
	for hour := 9; hour < 13; hour++ {
		for shopper := range 32 {
			lines := []client.Line{
				{Category: "milk", Units: 1, AmountCents: 300}, {Category: formulaCategory, Units: 1, AmountCents: 200},
			}
			if shopper >= 20 {
				lines = []client.Line{{Category: []string{"kefir", "quark"}[shopper%2], Units: 1, AmountCents: 100}}
			} else if day == lastDay {
				lines[0].AmountCents = 356
			}
			id := fmt.Sprintf("%d-%d-%d", day, hour, shopper)
			sales = append(sales, client.Transaction{
				ID: id, Type: client.TypeSale, Time: getInstant(day, hour, shopper), Shopper: id, Lines: lines,
			})
		}
	}
	if report, err := gateway.Client.SendTransactions(t.Context(), sales); err != nil || report.Accepted != len(sales) {
		t.Fatalf("report %+v, error %v", report, err)
	}
	_, err := gateway.SetClock(t.Context(), getInstant(day+1, 0, 30))
	requireNoError(t, err)
	if day == 1 {
		verifyFirstDay(t, gateway, "2027-01-01", sales)
	}
	closed, err := gateway.Client.CloseDay(t.Context(), getInstant(day, 0, 0).Format(time.DateOnly), nil)
	requireNoError(t, err)
	if day >= lastDay-1 {
		requireNoError(t, gateway.Client.WaitUntilAcked(t.Context(), closed.Version))
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
