package image

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const benchmarkShardCount, benchmarkStoreCount, benchmarkDayCount, benchmarkDetailDayCount = 48, 500, 800, 45

// drawHour returns the changes of one hour of a store with 16,700 baskets a day.
func drawHour(random *rand.Rand, changes []change, store int, day cell.Day, slot int) []change {
	for measure, mean := range [measureCount]int64{3_000_000, 1_000, 9_000, 300_000, 30_000, 20} {
		if mean > 0 {
			changes = append(changes, change{mean/2 + random.Int64N(mean), int32(store), day, uint8(slot), uint8(measure)})
		}
	}
	return changes
}

func buildBenchmarkShard(random *rand.Rand) *shardSums {
	const lastDay = firstDay + benchmarkDayCount - 1
	s := newShardSums(&version{})
	s.applyHeader(&shardHeader{storeCount: benchmarkStoreCount})
	var changes []change
	for day := firstDay; day <= lastDay; day++ {
		isDetailed := day > lastDay-benchmarkDetailDayCount
		for store := range benchmarkStoreCount {
			changes = append(changes[:0],
				change{random.Int64N(1e6), int32(store), day, uint8(cell.NoSlot), hourlyMeasureCount},
				change{random.Int64N(600), int32(store), day, uint8(cell.NoSlot), hourlyMeasureCount + 1})
			for slot := 7; slot < 23 && (isDetailed || slot == 7); slot++ {
				changes = drawHour(random, changes, store, day, slot)
			}
			for index := range changes {
				if !isDetailed && changes[index].measure < hourlyMeasureCount {
					changes[index].delta, changes[index].slot = 16*changes[index].delta, uint8(block.BreakdownSlot)
				}
				s.applyChange(&changes[index])
			}
		}
		if t := s.hours[day]; isDetailed {
			t.keepStores(t.known)
		} else {
			delete(s.hours, day)
		}
	}
	return s
}

// BenchmarkImage times the reads of a chain of 24,000 stores and 800 days, and the changes of one storm.
func BenchmarkImage(b *testing.B) {
	const lastDay = firstDay + benchmarkDayCount - 1
	readHeap := func() float64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc)
	}
	random, heapBytes, shards := rand.New(rand.NewPCG(1, 1)), readHeap(), make([]Shard, benchmarkShardCount)
	for index := range shards {
		s := buildBenchmarkShard(random)
		shards[index] = Shard{sums: s, version: s.applied}
	}
	storeBytes := (readHeap() - heapBytes) / benchmarkShardCount / benchmarkStoreCount
	columns := sums.NewColumns(&chain.Catalog{Products: make([]chain.Product, 1)}).NewList([]block.MeasureSet{Measures})
	var output sums.Vector
	timeReads := func(name string, shards []Shard, stores sums.Bitmap, axis sums.Axis, dayCount cell.Day) {
		b.Run(name, func(b *testing.B) {
			source := sums.Source{Days: cell.DayRange{First: lastDay + 1 - dayCount, Last: lastDay}, Sign: 1}
			for b.Loop() {
				for index := range shards {
					output.Reset(1<<cell.SalesCents, benchmarkStoreCount)
					if err := shards[index].AddSums(&output, source, stores, columns, axis); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(storeBytes, "B/store")
		})
	}
	all := sums.AppendFirstIndexes(nil, benchmarkStoreCount)
	timeReads("keys_of_a_day", shards, all, sums.ByStore, 1)
	timeReads("keys_of_a_year", shards, all, sums.ByStore, 364)
	timeReads("heat_map", shards[:20], sums.Bitmap{1 << 40}, sums.BySlot, 1)
	b.Run("storm", func(b *testing.B) {
		b.ReportAllocs()
		var changes []change
		for slot := 0; b.Loop(); slot = (slot + 1) % cell.HoursPerDay {
			for _, shard := range shards {
				for store := range benchmarkStoreCount {
					changes = drawHour(random, changes[:0], store, lastDay, slot)
					for range 20 { // Late returns.
						day, hour := lastDay-cell.Day(random.IntN(30)), uint8(7+random.IntN(16))
						changes = append(changes, change{900, int32(store), day, hour, 4}, change{1, int32(store), day, hour, 5})
					}
					for index := range changes {
						shard.sums.applyChange(&changes[index])
					}
				}
			}
		}
	})
}
