package privacy_test

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

const goldenPath = "testdata/fold-snapshot-v6.bin"

var updateGolden = flag.Bool("update", false, "rewrite "+goldenPath)

// buildGoldenStore returns a store whose snapshot has an element in every list.
func buildGoldenStore(t testing.TB) *testStore {
	s := newTestStore(t)
	s.catalog.LateWindowHours = new(24)
	s.addSlowDay(5, 2, 2, 2)
	oldSale := s.addSales(10, "6 10:00", "d1c0")
	s.runBuffer(privacy.RunOptions{Now: s.now, CloseDays: []cell.Day{oldSale.Day}})
	s.advanceClock("7 12:00")
	s.addFoldedDay()
	s.addReturns(1, "8 09:00", oldSale, "d1c0")
	s.addReturns(9, "7 12:00", oldSale, "d1c0")
	s.addSales(10, "7 13:00", "d2c0")
	s.advanceClock("7 13:05")
	s.addReturns(1, "7 13:05", oldSale, "d1c0")
	s.addReturns(1, "7 13:05", nil, "d1c0")
	s.buffer.AddCorrection(oldSale.Day+1, cell.Values{cell.SalesCents: -7}, basket.Amount{})
	s.buffer.AddUnbookedRefund(oldSale.Day, basket.Amount{Cents: 5})
	return s
}

func TestSnapshotMatchesGoldenFile(t *testing.T) {
	s := buildGoldenStore(t)
	actual := s.buffer.AppendSnapshot(nil)
	if *updateGolden {
		if err := os.WriteFile(goldenPath, actual, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	expected, err := os.ReadFile(goldenPath)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the snapshot differs from %s; a format change needs a new version", goldenPath)
	}
	if !bytes.Equal(restartBuffer(t, s.buffer, s.catalog).AppendSnapshot(nil), expected) {
		t.Error("a restored Buffer has another snapshot")
	}
}

// The snapshot has hourly rests of department that no first hour precedes.
func TestDayThatAnEarlierRuleFoldedGetsItsBreakdown(t *testing.T) {
	snapshot, err := os.ReadFile("testdata/fold-snapshot-v4-c5e1586.bin")
	if err != nil {
		t.Fatal(err)
	}
	s := newTestStore(t)
	s.buffer, err = privacy.DecodeSnapshot(snapshot, s.catalog, 0)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(s.buffer.AppendSnapshot(nil)[1:], append(snapshot[1:], 0, 0)) {
		t.Error("the restored Buffer's snapshot differs in more than its version and two empty lists at its end")
	}
	s.runBuffer(privacy.RunOptions{Now: s.parseTime("8 06:05")})
	s.expectCells(cell.ViewBreakdownIn, "7 d0c1 sales=1600", "7 d0c2 sales=1600", "7 sales=993")
}

func TestVersion5SnapshotGainsOnlyAnEmptyListOfBuyers(t *testing.T) {
	snapshot, err := os.ReadFile("testdata/fold-snapshot-v5.bin")
	if err != nil {
		t.Fatal(err)
	}
	buffer, err := privacy.DecodeSnapshot(snapshot, buildGoldenStore(t).catalog, 0)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(buffer.AppendSnapshot(nil)[1:], append(snapshot[1:], 0)) {
		t.Error("the restored Buffer has another snapshot")
	}
}

func TestVersion2SnapshotHasNoMinorPostings(t *testing.T) {
	checkEarlierSnapshot(t, "testdata/fold-snapshot-v2.bin")
}

func TestVersion3SnapshotKeepsItsMajorPostings(t *testing.T) {
	checkEarlierSnapshot(t, "testdata/fold-snapshot-v3.bin")
}

func checkEarlierSnapshot(t *testing.T, path string) {
	snapshot, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	s := buildGoldenStore(t)
	buffer, err := privacy.DecodeSnapshot(snapshot, s.catalog, 0)
	if err != nil {
		t.Fatal(err)
	}
	posted := buffer.GetStatus(s.now).PostedLate
	if buffer.GetWithheld() != s.buffer.GetWithheld() || !bytes.Equal(posted.Days, []byte{3}) || posted.MinorDays[0] != 0 {
		t.Errorf("withheld %v, postings %v; expected %v and 2 days", buffer.GetWithheld(), posted, s.buffer.GetWithheld())
	}
}

func TestVersion1SnapshotReleasesAllThatItWithheld(t *testing.T) {
	snapshot, err := os.ReadFile("testdata/fold-snapshot-v1.bin")
	if err != nil {
		t.Fatal(err)
	}
	s := newTestStore(t)
	s.buffer, err = privacy.DecodeSnapshot(snapshot, s.catalog, 0)
	if err != nil {
		t.Fatal(err)
	}
	withheld := s.buffer.GetWithheld()
	s.buffer, s.now = restartBuffer(t, s.buffer, s.catalog), s.parseTime("9 10:00")
	var released cell.Values
	for _, c := range s.settleStore().Cells {
		if c.View == cell.ViewPartition {
			released.Add(&c.Values)
		}
	}
	released[cell.Shoppers], released[cell.Baskets] = 0, 0
	if released != withheld || withheld[cell.SalesCents] != 993 || withheld[cell.RefundCents] != 200 {
		t.Errorf("released %v of %v, expected sales of 993 and refunds of 200", released, withheld)
	}
}

func TestDecodeSnapshotRejectsMalformedInput(t *testing.T) {
	s := buildGoldenStore(t)
	snapshot := s.buffer.AppendSnapshot(nil)
	inputs := [][]byte{append(bytes.Clone(snapshot), 0), append([]byte{7}, snapshot[1:]...)}
	for length := range snapshot {
		inputs = append(inputs, snapshot[:length])
	}
	for index, input := range inputs {
		if _, err := privacy.DecodeSnapshot(input, s.catalog, 0); !errors.Is(err, privacy.ErrMalformedSnapshot) {
			t.Errorf("input %d gave error %v, expected ErrMalformedSnapshot", index, err)
		}
	}
}

// FuzzDecodeSnapshot checks that an accepted snapshot is stable and that its Buffer can run.
func FuzzDecodeSnapshot(f *testing.F) {
	s := buildGoldenStore(f)
	f.Add(s.buffer.AppendSnapshot(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		buffer, err := privacy.DecodeSnapshot(input, s.catalog, 0)
		if err != nil {
			return
		}
		if !bytes.Equal(restartBuffer(t, buffer, s.catalog).AppendSnapshot(nil), buffer.AppendSnapshot(nil)) {
			t.Error("a restored Buffer has another snapshot")
		}
		options := privacy.RunOptions{Now: s.now.Add(2 * privacy.IdleTimeout), IsSettle: true}
		if _, err := buffer.Run(options, s.released); err != nil {
			t.Error(err)
		}
	})
}
