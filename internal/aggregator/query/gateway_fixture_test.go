package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

// gatewayFixture is a chain of real gateways in UTC, on in-memory disks, that open on 1 January 2027. Each has its own
// shard, so that the answers from raw baskets are also merged from peers.
type gatewayFixture struct {
	*testCluster
	t        *testing.T
	file     *chainfile.File
	configs  []gateway.Config
	gateways []*gateway.Gateway
	// sentVersions is indexed by store code.
	sentVersions     []uint64
	transactionCount int
	// journals has the tills' own records, by store code.
	journals [][]client.Transaction
}

func newGatewayFixture(t *testing.T, storeCount int) *gatewayFixture {
	f := &gatewayFixture{t: t, sentVersions: make([]uint64, storeCount)}
	f.testCluster = newSmallCluster(t, 5, func(file *chainfile.File) {
		f.file, file.Stores = file, file.Stores[:storeCount]
		file.Categories = append(file.Categories,
			chainfile.FileCategory{ID: "coupon", Department: "dairy"}, chainfile.FileCategory{ID: "cake", Department: "bakery"})
		for index := range file.Stores {
			file.Stores[index].TimeZone, file.Stores[index].Opened = "UTC", "2027-01-01"
		}
	})
	f.now = parseJanuaryTime(t, "01 00:00")
	for code := range chain.StoreCode(storeCount) {
		config := gateway.Config{
			Catalog: f.catalog.ForStore(code), ManualTime: f.now, Directory: memfs.New(nil),
			Logger: slog.New(slog.DiscardHandler),
		}
		opened, err := gateway.Open(config)
		f.requireNoError(err)
		f.configs, f.gateways = append(f.configs, config), append(f.gateways, opened)
		f.journals = append(f.journals, nil)
	}
	return f
}

func (f *gatewayFixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *gatewayFixture) restartGateway(code int) {
	f.requireNoError(f.gateways[code].Close())
	var err error
	f.gateways[code], err = gateway.Open(f.configs[code])
	f.requireNoError(err)
}

// buildSales returns count sales by new shoppers.
func (f *gatewayFixture) buildSales(count int, tillTime string, lines ...client.Line) (sales []client.Transaction) {
	for range count {
		f.transactionCount++
		id := fmt.Sprint(f.transactionCount)
		sales = append(sales, client.Transaction{
			ID: id, Shopper: id, Type: client.TypeSale, Time: parseJanuaryTime(f.t, tillTime), Lines: lines,
		})
	}
	return sales
}

func buildLine(category string, cents int64) client.Line {
	return client.Line{Category: category, Units: 1, AmountCents: cents}
}

func (f *gatewayFixture) sendTransactions(code int, transactions []client.Transaction) {
	f.t.Helper()
	var body bytes.Buffer
	for _, transaction := range transactions {
		f.requireNoError(json.NewEncoder(&body).Encode(transaction))
		f.journals[code] = append(f.journals[code], transaction)
	}
	lines, err := pos.ParseBatch(body.Bytes())
	f.requireNoError(err)
	report, err := f.gateways[code].Ingest(lines, false)
	if err != nil || report.Accepted != len(transactions) {
		f.t.Fatalf("Ingest gives %+v and error %v", report, err)
	}
}

// sendMilkSales sends count sales of 100 cents to the first store.
func (f *gatewayFixture) sendMilkSales(count int, tillTime string) {
	f.sendTransactions(0, f.buildSales(count, tillTime, buildLine("milk", 100)))
}

// advanceClock makes the releases up to a time, and publishes each store's newest version.
func (f *gatewayFixture) advanceClock(text string) {
	f.t.Helper()
	f.now = parseJanuaryTime(f.t, text)
	for code, store := range f.gateways {
		_, err := store.SetManualClock(f.now)
		f.requireNoError(err)
		if f.now.After(parseJanuaryTime(f.t, "02 06:05")) {
			f.verifyFirstDay(code)
		}
		delta, err := store.ReadDelta(f.sentVersions[code], nil)
		f.requireNoError(err)
		if delta.Summary.Version == f.sentVersions[code] {
			continue
		}
		delta.Store, delta.Summary.Epoch, f.sentVersions[code] = chain.StoreCode(code), 1, delta.Summary.Version
		f.requireNoError(errors.Join(crdt.CheckShape(delta), f.db.Stage(delta), f.db.Sync()))
		f.db.Publish([]crdt.StoreHead{{Store: delta.Store, Head: crdt.GetHead(delta.Summary)}})
	}
}

// verifyFirstDay sends the control totals of 1 January, without which that day is not exact.
func (f *gatewayFixture) verifyFirstDay(code int) {
	day := *f.catalog.Stores[code].Opened
	var sums client.Totals
	netCents := map[string]int64{}
	for _, transaction := range f.journals[code] {
		var cents int64
		for _, line := range transaction.Lines {
			cents += line.AmountCents
		}
		switch _, isReplayed := netCents[transaction.ID]; {
		case isReplayed, cell.GetDay(transaction.Time) != day:
		case transaction.Type == client.TypeSale:
			sums.SalesCents, netCents[transaction.ID] = sums.SalesCents+cents, cents
		case transaction.Type == client.TypeReturn:
			sums.RefundCents, netCents[transaction.ID] = sums.RefundCents+cents, -cents
		default:
			sums.RefundCents += netCents[transaction.OriginalID]
		}
	}
	totals := gateway.ControlTotals{SalesCents: &sums.SalesCents, RefundCents: &sums.RefundCents}
	closed, err := f.gateways[code].CloseDay(day, totals, gateway.CloseOptions{IsCallerLocal: true})
	if err != nil || closed.HasMismatch {
		f.t.Fatalf("CloseDay gives %+v and error %v", closed, err)
	}
}

func formatJanuaryTime(dayOfMonth, hour int) string {
	return fmt.Sprintf("%02d %02d:10", dayOfMonth, hour)
}

func buildDayQuery(dayOfMonth int, columns ...string) *model.Query {
	day := cell.GetDay(time.Date(2027, 1, dayOfMonth, 0, 0, 0, 0, time.UTC)).String()
	return &model.Query{From: day, To: day, Columns: columns}
}
