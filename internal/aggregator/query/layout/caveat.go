package layout

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// The kinds of caveat that the aggregator derives. The others are reported by gateways.
const (
	// CaveatMissing marks days that have not arrived in full, so the absence of a cell is no zero.
	CaveatMissing wire.Caveat_Kind = -1
	// CaveatSilent marks those of them that are in a gap of silence, which a total comparison still counts.
	CaveatSilent wire.Caveat_Kind = -2
)

// Caveat says what the sums of some days of one selected store do not prove. Package coverage finds them, and package
// scan applies them to rows.
type Caveat struct {
	// Group is the store's group in the Selection.
	Group uint32
	Days  cell.DayRange
	// The remaining fields are those of wire.Caveat.
	Kind            wire.Caveat_Kind
	Product         cell.Product
	IsUnconditional bool
	CompleteMembers uint64
}
