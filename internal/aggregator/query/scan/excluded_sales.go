package scan

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/sums"
)

// excludedSalesBit, in querypb.Spec.Measures, asks for sums.ExcludedSales.
const excludedSalesBit = 1 << 12

// planExcludedSales ends each side with an accumulator of sums.ExcludedSales, if the bounds of single categories need
// it. It follows the planning of the other measures.
func (p *Plan) planExcludedSales() {
	p.excludedPosition = -1
	isFoldedSales := func(in measureBinding) bool { return in.source == sums.FoldedSales }
	p.categoryInputs = slices.DeleteFunc(slices.Clone(p.inputs), isFoldedSales)
	if p.Spec.Measures&excludedSalesBit != 0 && p.Spec.HasBounds && p.hasCategoryRows {
		p.excludedPosition = p.sideWidth
		p.sideWidth++
		p.categoryInputs = append(p.categoryInputs, measureBinding{sums.ExcludedSales, p.excludedPosition})
		p.inputMeasures |= 1 << sums.ExcludedSales
	}
}

// subtractExcludedSales removes from hidden, on each side, the sales that cannot belong to the category whose sums are
// own. Only their cents are known, so the units go only with the last cent. Folded refunds may belong to any category.
func (p *Plan) subtractExcludedSales(hidden, own []int64) {
	for offset := 0; offset < p.groupWidth && p.excludedPosition >= 0; offset += p.sideWidth {
		excluded, side := own[offset+p.excludedPosition], hidden[offset:]
		if excluded == 0 {
			continue
		}
		side[p.positions[measureSales]] -= excluded
		if position := p.positions[measureFoldedSales]; position >= 0 {
			side[position] -= excluded
		}
		if position := p.positions[measureUnits]; position >= 0 && side[p.positions[measureSales]] == 0 {
			side[position] = 0
		}
	}
}
