package csvfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// minSummedRowCount is the number of rows whose sum an item's amount seldom equals by chance.
const minSummedRowCount = 5

var (
	// totalLabelPattern matches the labels that no item has.
	totalLabelPattern = regexp.MustCompile(`(?i)^\W*(?:sub|grand|receipt|order|transaction|txn|ticket|check|bill|basket|` +
		`invoice|sales?|net|gross)?[ _-]?(?:sub-?)?totals?(?: (?:due|paid|amount|sales?))?\W*$`)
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

// rejectReceiptTotalRows finds receipts' total rows under any label. An item can equal the sum of the others by chance,
// but a till that writes such rows writes them on most receipts.
func (r *csvReader) rejectReceiptTotalRows() {
	const minReceiptCount = 3 // Fewer receipts of two rows with one price prove nothing.
	var suspects []*csvReceipt
	validCount, hasLongSuspect := 0, false
	for _, c := range r.export.receipts {
		if c.Err != nil {
			continue
		}
		validCount++
		c.hasSumLine = r.hasSumLine(c.Lines)
		if c.hasSumLine {
			suspects, hasLongSuspect = append(suspects, c), hasLongSuspect || len(c.Lines) > 2
		}
	}
	if 2*len(suspects) <= validCount || len(suspects) < minReceiptCount && !hasLongSuspect {
		return
	}
	for _, c := range suspects {
		c.SetError(errors.New("as on most receipts, a row without a listed category has the sum of the other rows, so " +
			"it can be a total or an item; add a rule of type ignore for it, or add its category to categories"))
	}
}

// hasSumLine reports whether a line without a listed category has the sum of the other lines, or that of the lines with
// a listed category, with or without the lines that are left out, such as tax.
func (r *csvReader) hasSumLine(lines []receipt.TillLine) bool {
	var listedCents, ignoredCents, unlistedCents int64
	var candidates []int64
	for _, line := range lines {
		_, isListed := r.Index.Categories[line.Category]
		switch {
		case line.Kind == mapping.KindIgnored:
			ignoredCents += line.AmountCents
		case line.Kind == mapping.KindDiscount:
			listedCents -= mapping.GetMagnitude(line.AmountCents)
		case isListed && line.Category != chain.UnknownID, line.Kind == mapping.KindCoupon, line.HasVoidFlag:
			listedCents += line.AmountCents
		default:
			unlistedCents, candidates = unlistedCents+line.AmountCents, append(candidates, line.AmountCents)
		}
	}
	return slices.ContainsFunc(candidates, func(amountCents int64) bool {
		otherCents := listedCents + unlistedCents - amountCents
		return amountCents != 0 && slices.Contains(
			[]int64{listedCents, listedCents + ignoredCents, otherCents, otherCents + ignoredCents}, amountCents)
	})
}
