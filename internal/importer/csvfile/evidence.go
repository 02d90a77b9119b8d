package csvfile

// A journal is read in windows, and a convention of its till can be proven far before the row that depends on it.

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// conventionProofs has what the rules that need the whole file look for in a receipt.
var conventionProofs = []func(c *csvReceipt) bool{
	func(c *csvReceipt) bool { return c.showsEqualRows },
	func(c *csvReceipt) bool { return !c.hasSumLine && len(c.Lines) > 1 },
	func(c *csvReceipt) bool { return c.GetReturnSign() < 0 },
	func(c *csvReceipt) bool { return c.getPlainSign(mapping.KindDiscount) < 0 },
	func(c *csvReceipt) bool { return c.getPlainSign(mapping.KindDiscount) > 0 },
	func(c *csvReceipt) bool { return c.getPlainSign(mapping.KindCoupon) < 0 },
	func(c *csvReceipt) bool { return c.getPlainSign(mapping.KindCoupon) > 0 },
	func(c *csvReceipt) bool {
		return slices.ContainsFunc(c.Lines, func(line receipt.TillLine) bool { return mapping.GetMagnitude(line.Units) > 1 })
	},
}

// getPlainSign returns the sign of the lines of kind, or 0 for a receipt with a return.
func (c *csvReceipt) getPlainSign(kind mapping.LineKind) int64 {
	if c.HasKind(mapping.KindReturn) {
		return 0
	}
	return mapping.GetSign(c.SumKinds(kind))
}

// listEvidenceLines returns a line of the first receipt that proves each convention.
func (r *csvReader) listEvidenceLines() (fileLines []int) {
	for _, isProof := range conventionProofs {
		index := slices.IndexFunc(r.export.receipts, func(c *csvReceipt) bool { return c.Err == nil && isProof(c) })
		if index >= 0 {
			fileLines = append(fileLines, r.export.receipts[index].FileLines[0])
		}
	}
	fileLines = append(fileLines, r.separators.listProofLines()...)
	fileLines = append(fileLines, slices.Sorted(maps.Values(r.getDiscountSigns()))...)
	return fileLines
}

// listTentativeLines returns a line of each exchange with a discount, unless the mapping or a plain sale has its sign.
func (r *csvReader) listTentativeLines() (fileLines []int) {
	isProof := func(c *csvReceipt) bool { return c.Err == nil && c.getPlainSign(mapping.KindDiscount) != 0 }
	if r.Mapping.DiscountSign != "" || slices.ContainsFunc(r.export.receipts, isProof) {
		return nil
	}
	for _, c := range r.export.receipts {
		if c.Err == nil && c.IsExchange() && c.HasKind(mapping.KindDiscount) {
			fileLines = append(fileLines, c.FileLines[0])
		}
	}
	return fileLines
}
