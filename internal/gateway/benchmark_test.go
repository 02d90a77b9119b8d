package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/vfs"
)

// A large store has ten times the usual baskets and categories.
const (
	largeBasketsPerHour  = 167_000 / 24
	largeCategoryCount   = 5000
	largeDepartmentCount = 50
	tillInterval         = 2 * time.Millisecond
)

// largeStore is a gateway on a real disk.
type largeStore struct {
	*testStore
	random       *rand.Rand
	categories   *rand.Zipf
	shopperCount int
	saleCount    int
}

func newLargeStore(b *testing.B, shopperCount int) *largeStore {
	file := &chainfile.File{
		Regions:     []chain.Named{{ID: "north"}},
		Stores:      []chainfile.FileStore{{ID: "S1", Region: "north", TimeZone: "UTC"}},
		Aggregators: []chainfile.FileAggregator{{ID: "unused", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"}},
	}
	for index := range largeCategoryCount {
		department := fmt.Sprint("d", index%largeDepartmentCount)
		if index < largeDepartmentCount {
			file.Departments = append(file.Departments, chain.Named{ID: department})
		}
		file.Categories = append(file.Categories, chainfile.FileCategory{ID: fmt.Sprint("c", index), Department: department})
	}
	s := &largeStore{testStore: &testStore{t: b}, random: rand.New(rand.NewPCG(1, 2)), shopperCount: shopperCount}
	s.categories = rand.NewZipf(s.random, 1.1, 5, largeCategoryCount-1)
	catalog, err := chainfile.Compile(file, nil)
	s.requireNoError(err)
	directory, err := vfs.Lock(b.TempDir())
	s.requireNoError(err)
	s.Gateway, err = Open(Config{
		Directory: directory, Catalog: catalog.ForStore(0), ManualTime: testStart,
		Logger: slog.New(slog.DiscardHandler),
	})
	s.requireNoError(err)
	b.Cleanup(func() { s.requireNoError(errors.Join(s.Close(), directory.Close())) })
	return s
}

func (s *largeStore) generateSale(sinceStart time.Duration) simulate.Transaction {
	s.saleCount++
	sale := client.Transaction{
		ID: fmt.Sprint(s.saleCount), Type: client.TypeSale, Time: testStart.Add(sinceStart),
		Shopper: fmt.Sprint("loyalty-", s.random.IntN(s.shopperCount)),
	}
	for range 9 {
		category := fmt.Sprint("c", s.categories.Uint64())
		sale.Lines = append(sale.Lines, client.Line{Category: category, Units: 1, AmountCents: 349})
	}
	return simulate.Transaction{Transaction: sale}
}

// sendHour sends an hour's baskets. If isLate, each is dated in any hour of its day so far.
func (s *largeStore) sendHour(hour int, isLate bool) {
	sales := make([]simulate.Transaction, largeBasketsPerHour)
	for index := range sales {
		saleHour := hour
		if isLate {
			saleHour -= s.random.IntN(hour%24 + 1)
		}
		sales[index] = s.generateSale(time.Duration(saleHour) * time.Hour)
	}
	s.send(sales...)
}

// measureRelease makes the release due in hour and reads its delta, while tills send single sales in an open loop.
// It returns the time from each sale's due time to its reply.
func (s *largeStore) measureRelease(hour int) (latencies []time.Duration) {
	now, previousVersion := time.Duration(hour)*time.Hour+5*time.Minute, s.GetSummary().Version
	isDone := make(chan struct{})
	var tills sync.WaitGroup
	var mutex sync.Mutex
	tills.Go(func() {
		for dueAt := time.Now(); ; dueAt = dueAt.Add(tillInterval) {
			lines := encodeLines(s.t, []simulate.Transaction{s.generateSale(now)})
			time.Sleep(time.Until(dueAt))
			tills.Go(func() {
				if _, err := s.Ingest(lines, false); err != nil {
					s.t.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(dueAt))
			})
			select {
			case <-isDone:
				return
			default:
			}
		}
	})
	s.advanceTo(now)
	_, err := s.ReadDelta(previousVersion, nil)
	close(isDone)
	tills.Wait()
	s.requireNoError(err)
	return latencies
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-till-p99-ms")
	b.ReportMetric(slices.Max(latencies).Seconds()*1000, name+"-till-max-ms")
}

// BenchmarkTillsDuringDayClose measures the tills' wait during the hourly runs and the close of a large store's last
// day. Run it with -benchtime 1x.
func BenchmarkTillsDuringDayClose(b *testing.B) {
	for _, load := range []struct {
		name                   string
		dayCount, shopperCount int
		isLate                 bool
	}{
		{"usual", 1, 835_000, false},
		{"20_ids", 1, 20, false},
		{"30_ids_late", 1, 30, true},
		{"12_ids_late", 1, 12, true}, // It reaches the step limit of the cut test.
		{"full_window", 32, 835_000, false},
	} {
		b.Run(load.name, func(b *testing.B) {
			s := newLargeStore(b, load.shopperCount)
			closeHour := 24*load.dayCount + 6
			var hourly []time.Duration
			for hour := 1; hour < closeHour; hour++ {
				s.sendHour(hour-1, load.isLate)
				if latencies := s.measureRelease(hour); hour > closeHour-24 {
					hourly = append(hourly, latencies...)
				}
			}
			s.sendHour(closeHour-1, load.isLate)
			b.ResetTimer()
			closing := s.measureRelease(closeHour)
			b.StopTimer()
			reportLatencies(b, "close", closing)
			reportLatencies(b, "hourly", hourly)
			b.ReportMetric(100*s.getCategoryShare(getTestDay(load.dayCount-1)), "daily-category-%")
		})
	}
}

func (s *largeStore) getCategoryShare(day cell.Day) float64 {
	cells, err := s.engine.cells.ReadDay(day)
	s.requireNoError(err)
	var categoryCents, totalCents int64
	for _, c := range cells {
		totalCents += c.Values[cell.SalesCents]
		if s.catalog.Products[c.Product].IsCategory() {
			categoryCents += c.Values[cell.SalesCents]
		}
	}
	return float64(categoryCents) / float64(totalCents)
}
