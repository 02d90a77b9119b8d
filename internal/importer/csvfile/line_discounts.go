package csvfile

import (
	"cmp"
	"fmt"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// discountSignLines has the first line of a sold item with each sign in columns.discount, by that sign.
type discountSignLines map[int64]int

var signValues = map[string]int64{mapping.SignNegative: -1, mapping.SignPositive: 1}

// findDiscountSigns ignores read errors, which the main pass reports.
func (r *csvReader) findDiscountSigns() discountSignLines {
	if r.names[mapping.ColumnDiscount] == "" {
		return nil
	}
	lines, scanner := discountSignLines{}, *r
	var err error
	scanner.table, err = openTable(r.OpenText(), &r.names)
	for err == nil && len(lines) < len(signValues) {
		discountCents, _ := scanner.parseAmount(mapping.ColumnDiscount)
		if sign := mapping.GetSign(discountCents); sign != 0 && lines[sign] == 0 && scanner.isSoldItem() {
			lines[sign] = scanner.line
		}
		_, err = scanner.readRow(&r.names)
	}
	return lines
}

// isSoldItem reports whether the current row sells an item, and so is no return or reversal under any convention.
func (r *csvReader) isSoldItem() bool {
	parsed, typeError := r.parseType()
	hasVoidFlag, _ := r.parseFlag(mapping.ColumnVoid)
	quantity, quantityError := r.parseDecimal(mapping.ColumnQuantity)
	amountCents, _ := r.parseLineTotal(quantity)
	return typeError == nil && quantityError == nil && !hasVoidFlag && !quantity.IsNegative && amountCents > 0 &&
		(parsed.Kind == mapping.KindSale || parsed.Kind == mapping.KindRefunded)
}

// getLineDiscountSign returns the sign that lowers the price of a sold item, or 0 if that is unknown. discount_sign
// describes discount rows, so it decides only between two signs that the column has.
func (r *csvReader) getLineDiscountSign() int64 {
	if sign := signValues[r.Mapping.LineDiscountSign]; sign != 0 {
		return sign
	}
	lines, rowSign := r.getDiscountSigns(), signValues[r.Mapping.DiscountSign]
	switch {
	case lines[rowSign] != 0:
		return rowSign
	case rowSign != 0 || len(lines) != 1:
		return 0
	case lines[1] != 0:
		return 1
	}
	return -1
}

// applyLineDiscount returns amountCents after the current row's discount or surcharge.
func (r *csvReader) applyLineDiscount(amountCents int64) (int64, error) {
	discountCents, err := r.parseAmount(mapping.ColumnDiscount)
	if err != nil || discountCents == 0 {
		return amountCents, err
	}
	sign, amountSign := r.getLineDiscountSign(), cmp.Or(mapping.GetSign(amountCents), 1)
	discountedCents := amountCents - amountSign*mapping.GetMagnitude(discountCents)
	lines, isSoldItem := r.getDiscountSigns(), r.isSoldItem()
	switch {
	case amountSign*mapping.GetSign(discountCents) == sign:
		return discountedCents, nil
	case isSoldItem && sign != 0:
		return amountCents + mapping.GetMagnitude(discountCents), nil
	// Tills differ in the sign of a return's discount, which matters only to one that writes surcharges.
	case !isSoldItem && lines[-sign] == 0 && len(lines) < len(signValues):
		return discountedCents, nil
	case sign != 0:
		return amountCents, fmt.Errorf("column %q has surcharges, and its sign on this return or reversal can mean either; "+
			"map columns.amount to the amount after discounts, and remove columns.discount", r.names[mapping.ColumnDiscount])
	}
	return amountCents, fmt.Errorf("column %q has both signs on sold items, or not that of discount_sign, so it can hold "+
		"a surcharge; set line_discount_sign to the sign that lowers a price", r.names[mapping.ColumnDiscount])
}
