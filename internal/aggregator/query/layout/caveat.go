package layout

import "github.com/storesum/storesum/internal/cell"

// CaveatKind says what the sums of some store-days do not prove.
type CaveatKind uint8

const (
	// CaveatMissing marks days that have not arrived in full, so the absence of a cell is no zero.
	CaveatMissing CaveatKind = iota
	// CaveatSilent marks those of them that are in a gap of silence, which a total comparison still counts.
	CaveatSilent
)

// Caveat qualifies some days of one selected store. Package coverage finds them, and package scan applies them to rows.
type Caveat struct {
	// Group is the store's group in the Selection.
	Group uint32
	Kind  CaveatKind
	Days  cell.DayRange
}
