package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// minSummedRowCount is the number of rows whose sum an item's amount seldom equals by chance.
const minSummedRowCount = 5

var (
	// totalLabelPattern matches the labels that no item has.
	totalLabelPattern = regexp.MustCompile(`(?i)^(?:sub|grand|receipt|order)?[ -]?totals?:?$`)
	// translatedTotalLabels marks a total only on a row without a listed category. It omits words that are also
	// names of stores or cashiers, such as Soma, Somme and Suma.
	translatedTotalLabels = strings.Fields("sum summe gesamt gesamtsumme gesamtbetrag gesamtergebnis zwischensumme " +
		"endsumme totaal subtotaal eindtotaal sous-total totale subtotale totales summa razem celkem " +
		"yhteensä összesen toplam итого всего 合計 小計 総計 合计 小计 总计 합계")
)

func isTotalLabel(field string) bool {
	field = strings.TrimSpace(field)
	return strings.ContainsAny(field, "Ll") && totalLabelPattern.MatchString(field) ||
		slices.Contains(translatedTotalLabels, strings.TrimSuffix(strings.ToLower(field), ":"))
}

// rowSum is the sum of the amounts of successive rows.
type rowSum struct {
	rowCount    int
	amountCents int64
}

// checkRowSums adds the current row to blockSum and fileSum, or fails if it can be their total under an unknown label.
// Under first_row_columns such a row would continue the last receipt.
func (r *csvReader) checkRowSums() error {
	if !slices.Contains(r.firstRowColumns, mapping.ColumnReceipt) ||
		!slices.Contains(r.firstRowColumns, mapping.ColumnTime) {
		return nil
	}
	amountCents, sums := r.estimateAmount(), [...]*rowSum{&r.blockSum, &r.fileSum}
	for _, sum := range sums {
		if sum.rowCount >= minSummedRowCount && sum.amountCents == amountCents && amountCents != 0 && r.canBeTotalRow() {
			err := fmt.Errorf("the amount is the sum of the %d rows before it, so the row can be a total or an item; "+
				"remove it, add a rule of type ignore for it, or give it a category of the chain", sum.rowCount)
			r.blockSum = rowSum{}
			return err
		}
	}
	for _, sum := range sums {
		sum.rowCount++
		sum.amountCents += amountCents
	}
	return nil
}

// canBeTotalRow reports whether the current row is a sale line without a receipt number, a time or a listed category.
func (r *csvReader) canBeTotalRow() bool {
	line, err := r.parseLine()
	_, isListed := r.Index.Categories[line.Category]
	return err == nil && line.Kind == mapping.KindSale && (!isListed || r.fields[mapping.ColumnCategory] == "") &&
		r.fields[mapping.ColumnReceipt] == "" && !r.hasTime()
}
