package importer

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// trafficProfile describes a store without lanes. rate is in receipts a minute, and numbers repeat after cycle.
type trafficProfile struct {
	rate, cycle, priceCount int
	resolution              time.Duration
	isSteady                bool
}

func (p trafficProfile) generateReceipts(random *rand.Rand) (receipts []HashedReceipt) {
	start, interval := time.Date(2026, 1, 13, 8, 0, 0, 0, time.UTC), float64(time.Minute)/float64(p.rate)
	offset := 0.0
	for index := range 1000 {
		offset += random.ExpFloat64()
		if p.isSteady {
			offset = float64(index) + random.Float64()
		}
		totals := min(random.IntN(p.priceCount), random.IntN(p.priceCount))
		if index/100 == 5 { // A promotion sells one item.
			totals = p.priceCount
		}
		receipts = append(receipts, HashedReceipt{
			Time:   start.Add(time.Duration(offset * interval)).Truncate(p.resolution),
			Number: uint64(index % p.cycle), Totals: uint64(totals),
		})
	}
	return receipts
}

func runTrafficProfiles(
	t *testing.T, resolutions []time.Duration, check func(*testing.T, []HashedReceipt, *rand.Rand),
) {
	for _, resolution := range resolutions {
		for _, p := range []trafficProfile{
			{12, 9999, 6, resolution, false}, {8, 9999, 6, resolution, false}, {25, 9999, 12, resolution, false},
			{3, 100, 12, resolution, false}, {6, 90, 4, resolution, true}, {1, 30, 40, resolution, true},
		} {
			t.Run(fmt.Sprint(p), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					random := rand.New(rand.NewPCG(seed, 0))
					check(t, p.generateReceipts(random), random)
				}
			})
		}
	}
}

func TestDistinctSalesOfABusyStoreAreNoJournalCopies(t *testing.T) {
	resolutions := []time.Duration{
		time.Second, 10 * time.Second, 13 * time.Second, 30 * time.Second, time.Minute, 5 * time.Minute, time.Hour,
	}
	runTrafficProfiles(t, resolutions, func(t *testing.T, receipts []HashedReceipt, random *rand.Rand) {
		offset := time.Duration(random.IntN(2)) * 59 * time.Second
		for index := range receipts {
			receipts[index].Time = receipts[index].Time.Add(offset)
		}
		var terminals [2][]HashedReceipt
		for _, h := range receipts {
			index := random.IntN(2)
			terminals[index] = append(terminals[index], h)
		}
		for _, readCount := range []int{10, 100, len(receipts)} {
			for read := range slices.Chunk(terminals[0], readCount) {
				if copies := FindJournalCopies(read, terminals[1]); len(copies) > 0 {
					t.Fatalf("%d of %d sales of another terminal are copies, expected 0", len(copies), len(read))
				}
			}
		}
		for start := 100; start < len(receipts); start += 100 {
			if copies := FindJournalCopies(receipts[start:start+100], receipts[:start]); len(copies) > 0 {
				t.Fatalf("%d appended sales from index %d are copies, expected 0", len(copies), start)
			}
		}
	})
}

func TestDistinctSalesUnderAJitteredClockAreNoJournalCopies(t *testing.T) {
	if knownbug.ExpectFailure(t, `sales are copies at jitterShare`) {
		return
	}
	resolutions := []time.Duration{10 * time.Second, time.Minute}
	runTrafficProfiles(t, resolutions, func(t *testing.T, receipts []HashedReceipt, random *rand.Rand) {
		for _, jitterShare := range []float64{0.01, 0.1, 0.3} {
			for _, readShare := range []float64{0.1, 0.5, 0.9} {
				var read, saved []HashedReceipt
				for _, h := range receipts {
					h.Time = h.Time.Add(58 * time.Second)
					if random.Float64() < jitterShare {
						h.Time = h.Time.Add(time.Second)
					}
					if random.Float64() < readShare {
						read = append(read, h)
					} else {
						saved = append(saved, h)
					}
				}
				if copies := FindJournalCopies(read, saved); len(copies) > 0 {
					t.Errorf("%d of %d sales are copies at jitterShare %g, expected 0", len(copies), len(read), jitterShare)
				}
			}
		}
	})
}

func TestRepeatedExportOfABusyStoreHasOnlyJournalCopies(t *testing.T) {
	resolutions := []time.Duration{time.Second, 30 * time.Second, time.Minute}
	runTrafficProfiles(t, resolutions, func(t *testing.T, receipts []HashedReceipt, _ *rand.Rand) {
		shifted, renumbered := slices.Clone(receipts), slices.Clone(receipts)
		for index, h := range receipts {
			shifted[index].Time, renumbered[index].Number = h.Time.Add(time.Hour), h.Number+10000
		}
		for _, read := range [][]HashedReceipt{shifted, renumbered} {
			if copies := FindJournalCopies(read, receipts); len(copies) != len(read) {
				t.Fatalf("found %d copies, expected %d", len(copies), len(read))
			}
		}
	})
}

func TestJournalCopySearchAllocatesLinearlyInTheReceiptsOfOneTime(t *testing.T) {
	const receiptCount, maxBytesPerReceipt = 2000, 10_000
	var read, saved []HashedReceipt
	instant := time.Date(2026, 1, 13, 12, 0, 0, 0, time.UTC)
	for index := range uint64(receiptCount) {
		read = append(read, HashedReceipt{Time: instant, Number: 2 * index, Totals: index % 6})
		saved = append(saved, HashedReceipt{Time: instant, Number: 2*index + 1, Totals: index % 6})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	copies := FindJournalCopies(read, saved)
	runtime.ReadMemStats(&after)
	if size := (after.TotalAlloc - before.TotalAlloc) / receiptCount; size > maxBytesPerReceipt || len(copies) > 0 {
		t.Fatalf("allocated %d bytes for each receipt and found %d copies, expected at most %d and 0", size, len(copies),
			maxBytesPerReceipt)
	}
}
