//go:build !amd64 || purego

package sums

import "github.com/storesum/storesum/internal/aggregator/block"

func addFields(sums []int64, fields []byte, width int, bias, sign int64) {
	addFieldsPortably(sums, fields, width, bias, sign)
}

func addColumnChanges(sums []block.Values, changed Bitmap, entries RowChange, sign int64) {
	addColumnChangesPortably(sums, changed, entries, sign)
}

func prefetchLines([]byte) {}
