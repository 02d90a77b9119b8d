// Package measures defines each measure of a query once. The query engine, the exports, the command line and the
// dashboard all read Definitions, so a measure that is computed from others needs one entry and no other change.
package measures

// ID is an index into Definitions. Those up to OwnCellRate are bit positions in querypb.Spec, so new ones go last.
type ID int8

// The measures.
const (
	Sales ID = iota
	Units
	RefundCents
	RefundUnits
	Footfall
	FoldedSales
	OwnCells
	Net
	AverageBasket
	ReturnRate
	OwnCellRate
	// Count is the number of measures.
	Count
)

// Unit says how a measure's integers are scaled.
type Unit string

// The units: the currency's minor unit, whole numbers, and basis points.
const (
	UnitMoney Unit = "money"
	UnitCount Unit = "count"
	UnitRate  Unit = "rate"
)

// BasisPoints is the value of a ratio of 1 in UnitRate.
const BasisPoints = 10_000

// Kind says how a measure is computed, and so when it is null.
type Kind uint8

const (
	// KindCellSum is summed from the sales cells. It is null in a row without a cell, unless 0 is certain.
	KindCellSum Kind = iota
	// KindFolding describes the released cells themselves, so folding cannot make it inexact, and it has no bounds.
	KindFolding
	// KindDifference is the first operand minus the second. It is null if the second is.
	KindDifference
	// KindRatio is the first operand over the second. It is null if either is, or if the second is not positive.
	KindRatio
)

// Definition describes one measure.
type Definition struct {
	// Name is that of its column, and Label is for people.
	Name, Label string
	Unit        Unit
	Kind        Kind
	// Operands has two earlier measures for KindDifference and KindRatio, and is otherwise empty.
	Operands []ID
}

// Definitions holds every measure, by ID.
var Definitions = [Count]Definition{
	Sales:         {"sales_cents", "Sales", UnitMoney, KindCellSum, nil},
	Units:         {"units", "Units", UnitCount, KindCellSum, nil},
	RefundCents:   {"refund_cents", "Returns", UnitMoney, KindCellSum, nil},
	RefundUnits:   {"refund_units", "Returned units", UnitCount, KindCellSum, nil},
	Footfall:      {"footfall", "Footfall", UnitCount, KindCellSum, nil},
	FoldedSales:   {"folded_sales_cents", "Folded sales", UnitMoney, KindFolding, nil},
	OwnCells:      {"own_cell_count", "Own cells", UnitCount, KindFolding, nil},
	Net:           {"net_cents", "Net sales", UnitMoney, KindDifference, []ID{Sales, RefundCents}},
	AverageBasket: {"average_basket_cents", "Average basket", UnitMoney, KindRatio, []ID{Sales, Footfall}},
	ReturnRate:    {"return_rate_bp", "Return rate", UnitRate, KindRatio, []ID{RefundCents, Sales}},
	OwnCellRate:   {"own_cell_rate_bp", "Own cell rate", UnitRate, KindFolding, nil},
}

// FindByName returns the measure with name, or false.
func FindByName(name string) (ID, bool) {
	for id := range Count {
		if Definitions[id].Name == name {
			return id, true
		}
	}
	return 0, false
}

// ListNames returns the name of each measure, by ID.
func ListNames() (names []string) {
	for id := range Count {
		names = append(names, Definitions[id].Name)
	}
	return names
}

// Set has the bit 1<<id for each member.
type Set uint32

// Returns holds the measures that sum refunds.
const Returns Set = 1<<RefundCents | 1<<RefundUnits

// GetInputs returns the measures without operands that id is computed from.
func (id ID) GetInputs() Set {
	if operands := Definitions[id].Operands; operands != nil {
		return operands[0].GetInputs() | operands[1].GetInputs()
	}
	return 1 << id
}

// IsAdditive reports whether the values of rows sum to that of their total, so that a row has a share.
func (id ID) IsAdditive() bool {
	return Definitions[id].Kind != KindRatio && Definitions[id].Unit != UnitRate
}

// GetScale returns the value of a ratio of 1.
func (u Unit) GetScale() int64 {
	if u == UnitRate {
		return BasisPoints
	}
	return 1
}
