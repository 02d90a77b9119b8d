package layout

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// DayFlag is a property of a whole store-day that limits what its sums prove.
type DayFlag int32

const (
	// FlagMissing marks days that have not arrived in full, so the absence of a cell is no zero.
	FlagMissing DayFlag = iota
	// FlagSilent marks those of them that are in a gap of silence, which a total comparison still counts.
	FlagSilent
	// FlagUnverified and FlagUnallocatedReplay mark the days of the wire.Caveat kinds with those names.
	FlagUnverified
	FlagUnallocatedReplay
	DayFlagCount
)

// Doubts says what the sums of a set of snapshots do not prove. Package coverage implements it, and package scan
// applies it to rows.
type Doubts interface {
	// FindFlaggedDays returns nil if no store of scope has flag on a day of its ranges.
	FindFlaggedDays(scope *Scope, flag DayFlag) *FlaggedDays
	// ListProductCaveats returns the caveats of the available stores of scope, other than those that are a DayFlag.
	ListProductCaveats(scope *Scope) []Caveat
}

// Caveat says which finer figures the folded cells of some days of one selected store do not bound.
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
