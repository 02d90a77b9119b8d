package privacybench

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

func TestCategorySharesMeetTargets(t *testing.T) {
	// The smallest store defers about 1% of its sales from a daily column to the weekly breakdown.
	targets := []Shares{{16700, 0.83, 0.99, 0.64, 0}, {3000, 0.37, 0.94, 0.62, 0}, {1000, 0.05, 0.845, 0.3, 0}}
	for _, target := range targets {
		options := Options{Seed: 1, DayCount: 7, BasketsPerDay: target.BasketsPerDay, IdentifiedShare: 0.85}
		actual, err := MeasureShares(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		if actual.HourlyCategoryShare < target.HourlyCategoryShare ||
			actual.DailyCategoryShare < target.DailyCategoryShare || actual.DailyCategoryShare > 1 ||
			actual.CellRefundShare < target.CellRefundShare || actual.CellRefundShare > 1 || actual.DayRefundShare != 0 {
			t.Errorf("shares are %+v, expected at least %+v", actual, target)
		}
	}
}

func createStore(b *testing.B, basketsPerDay int) *store {
	s, err := newStore(Options{Seed: 1, BasketsPerDay: basketsPerDay, IdentifiedShare: 0.85})
	if err != nil {
		b.Fatal(err)
	}
	return s
}

// BenchmarkFoldDay times a day's sales, hourly runs and breakdown.
func BenchmarkFoldDay(b *testing.B) {
	for _, basketsPerDay := range []int{16700, 3000, 1000} {
		b.Run(fmt.Sprint(basketsPerDay), func(b *testing.B) {
			s := createStore(b, basketsPerDay)
			uploads := s.readUploads(firstDay)
			b.ReportAllocs()
			for b.Loop() {
				s.buffer, s.released = privacy.NewBuffer(s.catalog, 0), privacy.MemoryCells{}
				if err := errors.Join(s.addUploads(uploads), s.runUntilClosed(firstDay)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N*len(uploads))/b.Elapsed().Seconds(), "transactions/s")
		})
	}
}

// BenchmarkSnapshot times the largest snapshot of a 16,700-basket store, at the end of a 30-day window's last day.
func BenchmarkSnapshot(b *testing.B) {
	const windowDays cell.Day = 30
	s := createStore(b, 16700)
	for day := firstDay; day <= firstDay+windowDays; day++ {
		if err := s.addUploads(s.readUploads(day)); err != nil {
			b.Fatal(err)
		}
	}
	var snapshot []byte
	for b.Loop() {
		snapshot = s.buffer.AppendSnapshot(snapshot[:0])
	}
	b.ReportMetric(float64(len(snapshot)), "snapshot-bytes")
	withBuffer := measureHeap()
	s.buffer = nil
	b.ReportMetric(float64(withBuffer-measureHeap()), "heap-bytes")
	runtime.KeepAlive(s)
}

func measureHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
