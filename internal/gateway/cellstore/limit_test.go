package cellstore

import (
	"errors"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
)

// buildFullDay returns cell.MaxCellsPerDay cells of day 0, in the hours from firstSlot on.
func buildFullDay(firstSlot cell.Slot) (cells []cell.Cell) {
	for index := range cell.MaxCellsPerDay {
		key := cell.Key{Slot: firstSlot + cell.Slot(index>>15), Product: cell.Product(index % (1 << 15))}
		cells = append(cells, cell.Cell{Key: key, Values: cell.Values{1}})
	}
	return cells
}

func TestFullDayCanReplaceAnotherButNotGrow(t *testing.T) {
	directory, central := memfs.New(nil), buildFullDay(1)
	store := New(directory)
	_, err := store.Apply(buildFullDay(0), 1)
	err = errors.Join(err, store.Compact(), store.Adopt(&wire.Delta{
		Summary: &wire.Summary{Digest: cell.SumHashes(central)},
		Blocks:  []*wire.Block{{Replace: true, Cells: cell.AppendRows(nil, central)}},
	}, 2))
	if err := errors.Join(err, store.Compact()); err != nil {
		t.Fatal(err)
	}
	store, err = Open(directory, store.Encode())
	if err != nil {
		t.Fatal(err)
	}
	blocks, err := store.ReadBlocks(2, 0, nil)
	if err == nil {
		_, err = cell.DecodeRows(nil, 0, blocks[0].Cells)
	}
	if err != nil {
		t.Errorf("the adopted day cannot be sent: %v", err)
	}
	if _, err := store.Apply(buildFullDay(0)[:1], 3); err == nil {
		t.Error("the day grew past cell.MaxCellsPerDay")
	}
}

func TestSavedDayOverTheLimitIsDamaged(t *testing.T) {
	store := New(memfs.New(nil))
	if _, err := store.Apply(buildFullDay(0), 1); err != nil {
		t.Fatal(err)
	}
	extra := cell.Cell{Key: cell.Key{Slot: 20}, Values: cell.Values{1}}
	store.overlay[0] = append(store.overlay[0], entry{extra, 1})
	store.days[0].Digest += extra.Hash()
	if _, err := Open(store.directory, store.Encode()); !errors.Is(err, encoding.ErrDamaged) {
		t.Errorf("error = %v, expected ErrDamaged", err)
	}
}
