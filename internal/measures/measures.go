// Package measures defines each measure of a query once. The query engine takes the definitions from the catalog, and
// has no other list of measures. The exports read the same ones.
package measures

import "github.com/storesum/storesum/internal/cell"

// ID is an index into Definitions, and a bit position in querypb.Spec. New ones go last.
type ID int8

// MaxCount is the largest number of measures.
const MaxCount = 32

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
	UnitPrice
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

// Source names the sum of the cells that a measure is.
type Source uint8

// The sources. SourceNone is that of a measure that is computed from others.
const (
	SourceNone Source = iota
	SourceSales
	SourceUnits
	SourceRefundCents
	SourceRefundUnits
	SourceBaskets
	SourceFoldedSales
	SourceOwnCells
)

// IsRefund reports whether the source follows a query's refund basis, and the caveats of refunds.
func (s Source) IsRefund() bool { return s == SourceRefundCents || s == SourceRefundUnits }

// Grain says for which sets of products a sum is defined.
type Grain uint8

const (
	// GrainNone is that of a measure without a Source.
	GrainNone Grain = iota
	// GrainProduct adds up over any products.
	GrainProduct
	// GrainBasket counts baskets, which several products share. It is defined for all products, and for one category.
	GrainBasket
	// GrainOwnCell counts the cells of categories. It is no amount, so it gives a row no value of another measure.
	GrainOwnCell
)

// BoundRule says how much of a folded cell's sum can belong to a row that the cell overlaps.
type BoundRule uint8

const (
	// BoundsExact takes nothing from folded cells. A measure without a Source has the extremes of its operands.
	BoundsExact BoundRule = iota
	// BoundsPositive takes from none to all of the sum.
	BoundsPositive
	// BoundsSigned also allows for negative parts in other products, up to cell.GetNegativeLimit.
	BoundsSigned
)

// Definition describes one measure.
type Definition struct {
	// Name is that of its column, and Label is for people.
	Name, Label string
	Unit        Unit
	Kind        Kind
	// Operands has two earlier measures for KindDifference and KindRatio, and is otherwise empty.
	Operands []ID
	Source   Source
	Grain    Grain
	Bounds   BoundRule
	// FirstDay is the first day on which the chain records it. A row or a compared side with an earlier day is null.
	FirstDay cell.Day
	// IsDefault is set if a query that names no measure has it.
	IsDefault bool
}

// Definitions holds the measures that every chain has, by ID.
var Definitions = [Count]Definition{
	Sales:       defineSum("sales_cents", "Sales", UnitMoney, SourceSales, GrainProduct, BoundsSigned),
	Units:       defineSum("units", "Units", UnitCount, SourceUnits, GrainProduct, BoundsSigned),
	RefundCents: defineSum("refund_cents", "Returns", UnitMoney, SourceRefundCents, GrainProduct, BoundsSigned),
	RefundUnits: defineSum("refund_units", "Returned units", UnitCount, SourceRefundUnits, GrainProduct, BoundsSigned),
	Footfall:    defineSum("footfall", "Footfall", UnitCount, SourceBaskets, GrainBasket, BoundsPositive),
	FoldedSales: {
		Name: "folded_sales_cents", Label: "Folded sales", Unit: UnitMoney, Kind: KindFolding,
		Source: SourceFoldedSales, Grain: GrainProduct,
	},
	OwnCells: {
		Name: "own_cell_count", Label: "Own cells", Unit: UnitCount, Kind: KindFolding,
		Source: SourceOwnCells, Grain: GrainOwnCell,
	},
	Net:           defineDerived("net_cents", "Net sales", UnitMoney, KindDifference, Sales, RefundCents),
	AverageBasket: defineDerived("average_basket_cents", "Average basket", UnitMoney, KindRatio, Sales, Footfall),
	ReturnRate:    defineDerived("return_rate_bp", "Return rate", UnitRate, KindRatio, RefundCents, Sales),
	OwnCellRate:   {Name: "own_cell_rate_bp", Label: "Own cell rate", Unit: UnitRate, Kind: KindFolding},
	UnitPrice:     defineDerived("unit_price_cents", "Unit price", UnitMoney, KindRatio, Sales, Units),
}

func defineSum(name, label string, unit Unit, source Source, grain Grain, bounds BoundRule) Definition {
	return Definition{Name: name, Label: label, Unit: unit, Source: source, Grain: grain, Bounds: bounds, IsDefault: true}
}

func defineDerived(name, label string, unit Unit, kind Kind, first, second ID) Definition {
	return Definition{Name: name, Label: label, Unit: unit, Kind: kind, Operands: []ID{first, second}}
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
func (d *Definition) IsAdditive() bool { return d.Kind != KindRatio && d.Unit != UnitRate }

// GetScale returns the value of a ratio of 1.
func (u Unit) GetScale() int64 {
	if u == UnitRate {
		return BasisPoints
	}
	return 1
}
