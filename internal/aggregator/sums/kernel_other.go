//go:build !amd64 || purego

package sums

func addFields(sums []int64, fields []byte, width int, bias, sign int64) {
	addFieldsPortably(sums, fields, width, bias, sign)
}

func prefetchLines([]byte) {}
