package block

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// forEachKernel runs test with each kernel that the CPU supports.
func forEachKernel[T interface{ Run(string, func(T)) bool }](t T, test func(T)) {
	defer func() { activeKernel = detectKernel() }()
	for activeKernel = range detectKernel() + 1 {
		t.Run([]string{"portable", "avx2", "avx512"}[activeKernel], test)
	}
}

// generateRows returns rows of every kind of plane. Each measure has its own width, up to 64 bits.
func generateRows(random *rand.Rand) []Row {
	var widths [MeasureCount]int
	for measure := range widths {
		widths[measure] = random.IntN([]int{1, 12, 42, 65}[random.IntN(4)])
	}
	planes := []uint32{
		uint32(cell.NoSlot), uint32(cell.NoSlot) + 2, 30, breakdownInPlane, breakdownOutPlane, refundsPaidPlane,
		refundsPaidPlane + 9,
	}
	productCount, unitPrice := []int{2, 30, 700}[random.IntN(3)], random.Int64N(2)*random.Int64N(70000)
	byKey := map[Key]Values{}
	for range random.IntN(600) {
		plane := uint32(random.IntN(Lanes))
		if random.IntN(4) == 0 {
			plane = planes[random.IntN(len(planes))]
		}
		var values Values
		for measure, width := range widths {
			values[measure] = int64(random.Uint64()) >> (64 - width) * int64(min(width, 1))
		}
		values[cell.SalesCents] += unitPrice * values[cell.Units]
		values[CellCount]++
		if random.IntN(3) > 0 {
			values[cell.RefundCents], values[cell.RefundUnits] = 0, 0
		}
		if !values.IsEmpty() {
			byKey[makeKey(plane, random.IntN(productCount))] = values
		}
	}
	var rows []Row
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		rows = append(rows, Row{key, byKey[key]})
	}
	return rows
}

func encodeBlock(t testing.TB, rows []Row, layout Layout) *Block {
	b, err := Parse(new(Codec).Encode(nil, rows, layout))
	requireNoError(t, err)
	return &b
}

func compareSums(t testing.TB, name string, actual, expected *Sums) {
	t.Helper()
	for index := range max(actual.Len(), expected.Len()) {
		for measure, value := range actual.Get(index) {
			if actual.Measures.Has(measure) && value != expected.Get(index)[measure] {
				t.Fatalf("%s: index %d, measure %d is %d, expected %d", name, index, measure, value, expected.Get(index)[measure])
			}
		}
	}
}

// checkScans compares the scans of b with naive sums of rows.
func checkScans(t testing.TB, b *Block, rows []Row, measures MeasureSet) {
	var expectedHours, expectedSlots Sums
	expectedCellSlots := make([]SlotSet, 600)
	for _, row := range rows {
		var values Values
		requireNoError(t, b.AddCell(&values, row.Key))
		if values != row.Values {
			t.Fatalf("AddCell(%#x) is %v, expected %v", row.Key, values, row.Values)
		}
		if plane := row.Key.getPlane(); plane < Lanes {
			expectedHours.Add(row.Key.GetProduct()*Lanes+int(plane), &row.Values)
		}
		if slot, hasTotal := row.Key.GetTotalSlot(); hasTotal {
			expectedSlots.Add(slot, &row.Values)
		}
		if product, slot := row.Key.GetProduct(), row.Key.GetSetSlot(); product < 600 && AllSlots.Has(slot) {
			expectedCellSlots[product] ^= SlotSet(row.Values[CellCount]&1) << slot
		}
	}
	grid := Grid{Hours: Sums{Measures: measures}}
	slots, cellSlots := Sums{Measures: measures &^ (1 << cell.Shoppers)}, make([]SlotSet, len(expectedCellSlots))
	requireNoError(t, errors.Join(b.AddCells(&grid), b.AddSlotTotals(&slots)))
	requireNoError(t, new(CellReader).ToggleCellSlots(b, cellSlots))
	compareSums(t, "AddCells", &grid.Hours, &expectedHours)
	compareSums(t, "AddSlotTotals", &slots, &expectedSlots)
	if !slices.Equal(cellSlots, expectedCellSlots) {
		t.Fatalf("ToggleCellSlots gave %x, expected %x", cellSlots, expectedCellSlots)
	}
}

func TestKernelsEqualNaiveSums(t *testing.T) {
	forEachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for iteration := range 60 {
			rows := generateRows(random)
			b := encodeBlock(t, rows, Layout(iteration%2))
			decoded, err := new(Codec).Decode(nil, b)
			requireNoError(t, err)
			if !slices.Equal(decoded, rows) {
				t.Fatalf("iteration %d: decoded rows differ from the encoded rows", iteration)
			}
			checkScans(t, b, rows, MeasureSet(random.Uint32())&^(1<<cell.Shoppers))
			checkScans(t, new(b.WithRows(rows)), rows, AllMeasures)
		}
	})
}

func TestEveryWidthAndBaseRoundTrips(t *testing.T) {
	forEachKernel(t, func(t *testing.T) {
		for width := range 65 {
			for _, base := range []int64{
				0, 127, 128, -128, -129, 1 << 15, -1 << 23, 1 << 23, 1<<31 - 1, 1 << 31, math.MinInt64,
			} {
				var rows []Row
				for hour := range uint32(Lanes) {
					value := base + int64(uint64(math.MaxUint64)>>(64-width)>>(hour%3*uint32(width)/2))
					rows = append(rows, Row{makeKey(hour, 1), Values{value, 0, 0, 10, value, 1, value, 1}})
				}
				checkScans(t, encodeBlock(t, rows, ByProduct), rows, AllMeasures)
			}
		}
	})
}

func TestKeyOrderMatchesCellOrder(t *testing.T) {
	keys := []cell.Key{
		{Slot: 0, Product: 65535}, {Slot: 47}, {Slot: cell.NoSlot}, {Slot: cell.NoSlot, Span: 65535},
		{Slot: cell.NoSlot, View: cell.ViewBreakdownIn, Product: 3}, {Slot: cell.NoSlot, View: cell.ViewBreakdownOut},
		{Slot: cell.NoSlot, View: cell.ViewRefundsPaid}, {Slot: cell.NoSlot, View: cell.ViewRefundsPaid, Span: 65535},
	}
	for index, key := range keys {
		isAscending := index == 0 || GetKey(&keys[index-1]) < GetKey(&key) && keys[index-1].Pack() < key.Pack()
		if GetKey(&key).ToCellKey(0) != key || !isAscending {
			t.Errorf("key %+v does not round-trip, or is out of order", key)
		}
	}
}

var goldenRows = []Row{
	{makeKey(9, 2), Values{4190, 12, 11, 10, 0, 0, 4, 1}},
	{makeKey(10, 2), Values{14010, 40, 31, 30, 349, 1, 9, 1}},
	{makeKey(11, 2), Values{6270, 18, 15, 15, 0, 0, 2, 1}},
	{makeKey(breakdownOutPlane, 0), Values{-500, -2, 0, 10, 0, 0, 0, 1}},
}

// TestEncodingIsStable pins the example in docs/internals/formats/block.md.
func TestEncodingIsStable(t *testing.T) {
	const expected = "bdc520a003000000" + // Directory checksum and page count.
		"0000000000000000220000001caad48c" + "0220000002200000450000003eca82c5" + "00100510001005105300000069c40f27" +
		"227800000e005d012f0b80122e01800230f48e0f00000400545d012a012d023a0000" + // Slot totals.
		"237800000e005d012f0b80122e01800230f48e0f00000400545d012a012d023a000103" + // Hours of product 2.
		"0e0800010000002afe540cfe2af6" // ViewBreakdownOut.
	if actual := hex.EncodeToString(encodeBlock(t, goldenRows, ByProduct).Bytes()); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
}

func TestEveryFlippedBitAndTruncationIsDetected(t *testing.T) {
	data := encodeBlock(t, goldenRows, ByProduct).Bytes()
	isAccepted := func(data []byte) bool {
		b, err := Parse(data)
		return err == nil && b.Verify() == nil
	}
	for bit := range 8 * len(data) {
		flipped := slices.Clone(data)
		flipped[bit/8] ^= 1 << (bit % 8)
		if isAccepted(flipped) || bit >= 8 && isAccepted(data[:bit/8]) {
			t.Fatalf("flipping bit %d, or truncating before it, was not detected", bit)
		}
	}
}

func TestVisitUntrustedRefusesFalseSlotTotals(t *testing.T) {
	encoder := TableEncoder{PageSize: scanPageSize}
	encoder.Add(slotTotalsRegion, 9, &Values{9999, 12, 11, 11, 0, 0, 4, 1})
	encoder.Add(hoursRegion+2, 9, &goldenRows[0].Values)
	b, err := Parse(encoder.Finish(nil))
	requireNoError(t, err)
	if err := new(Codec).VisitUntrusted(&b, func([]Row) error { return nil }); !errors.Is(err, ErrCorrupt) {
		t.Errorf("VisitUntrusted returned %v, expected ErrCorrupt", err)
	}
}

// repairChecksums makes the checksums of a mutated table match, so that the fuzzer reaches the decoder.
func repairChecksums(data []byte) {
	if len(data) < tableHeaderSize {
		return
	}
	directoryEnd := tableHeaderSize + int(binary.LittleEndian.Uint32(data[4:]))*pageEntrySize
	if directoryEnd > len(data) {
		return
	}
	start := directoryEnd
	for offset := tableHeaderSize; offset < directoryEnd; offset += pageEntrySize {
		end := directoryEnd + int(binary.LittleEndian.Uint32(data[offset+4*endOffsetField:])&^widePageFlag)
		if start <= end && end <= len(data) {
			binary.LittleEndian.PutUint32(data[offset+4*checksumField:], ComputeChecksum(data[start:end]))
		}
		start = end
	}
	binary.LittleEndian.PutUint32(data, ComputeChecksum(data[4:directoryEnd]))
}

// FuzzVisitUntrusted checks that every scan of an accepted block agrees with its decoded rows.
func FuzzVisitUntrusted(f *testing.F) {
	f.Add(encodeBlock(f, goldenRows, ByProduct).Bytes())
	f.Add(encodeBlock(f, goldenRows, BySlot).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		data = slices.Clone(data)
		repairChecksums(data)
		if b, err := Parse(data); err == nil {
			var rows []Row
			if new(Codec).VisitUntrusted(&b, func(batch []Row) error { rows = append(rows, batch...); return nil }) == nil {
				checkScans(t, &b, rows, AllMeasures)
			}
		}
	})
}
