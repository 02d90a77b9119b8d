package sums

import "github.com/storesum/storesum/internal/aggregator/block"

// estimateBuildBytes returns the size of a builder's matrices.
func estimateBuildBytes(schema *Schema) int64 {
	const valuesBytes = 8 * block.MeasureCount
	setCount := 1 + len(schema.Classes)
	rowCount := 2*(setCount+len(schema.Stores)) + setCount*(PeriodDays+SlotCount)
	return int64(rowCount) * int64(schema.Columns.GetCount()) * int64(valuesBytes)
}
