package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/poslog"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// addLine adds the content of the current row to its receipt.
func (r *csvReader) addLine(current *csvReceipt) error {
	shopper := cmp.Or(r.fields[mapping.ColumnLoyalty], r.fields[mapping.ColumnHousehold], r.fields[mapping.ColumnPayment])
	if shopper != current.Shopper {
		shopper = receipt.NormalizeShopper(shopper)
	}
	if current.Shopper == "" {
		current.Shopper = strings.Clone(shopper)
	}
	if shopper != "" && shopper != current.Shopper && !isSameShopper(shopper, current.Shopper) {
		return errReusedNumber
	}
	r.rowCurrency = ""
	line, err := r.parseLine()
	if err != nil {
		// The rejection reports the row's amount.
		current.Lines = append(current.Lines, receipt.TillLine{Line: client.Line{AmountCents: r.estimateAmount()}})
		return err
	}
	r.export.addType(current, r.fields[mapping.ColumnType] != "", line.Kind)
	isCancelled, err := r.parseCancelled()
	current.isCancelled = current.isCancelled || isCancelled
	if err := cmp.Or(err, r.addTotals(current)); err != nil {
		return err
	}
	if line.Kind != mapping.KindIgnored { // A tender can be in another currency.
		current.SetError(
			cmp.Or(r.CheckCurrency(r.rowCurrency), r.CheckCurrency(mapping.ParseCurrency(r.fields[mapping.ColumnCurrency]))),
		)
	}
	if r.names[mapping.ColumnLine] != "" {
		if err := receipt.CheckNotRounded(r.names[mapping.ColumnLine], r.fields[mapping.ColumnLine]); err != nil {
			return err
		}
		// A till can give an item's number to the rows of its discount, its tax and its reversal.
		parsed, _ := r.parseType()
		number := receiptid.NormalizeNumber(r.fields[mapping.ColumnLine])
		row := numberedRow{
			seed: parsed.NumberingSeed, isPossiblyRounded: receipt.IsPossiblyRounded(number), isCounted: line.IsCounted(),
		}
		if mapping.IsDigits(number) {
			row.number, _ = strconv.ParseInt(number, 10, 64) // An empty or huge number continues no other.
		}
		if number != "" {
			row.numberHash = xxh3.HashString(number)
		}
		if line.HasVoidFlag && r.Mapping.VoidStyle == mapping.VoidNegativeLine {
			row.seed++
		}
		if len(current.Lines) < receipt.MaxReceiptLineCount {
			current.numberedRows = append(current.numberedRows, row)
		}
	}
	return current.AddLine(line)
}

// parseCancelled reports whether the row's cancelled column has a date, a time, a set flag or a word for it.
func (r *csvReader) parseCancelled() (bool, error) {
	text := r.fields[mapping.ColumnCancelled]
	if isSet, err := r.parseFlag(mapping.ColumnCancelled); err == nil || receipt.IsMissingValue(text) {
		return isSet, nil
	}
	if poslog.IsCancelledStatus(text) {
		return true, nil
	}
	for order := range mapping.NumericLayouts {
		if day, err := mapping.ParseDate(text, order); err == nil && day > 0 { // Databases write day 0 for no date.
			return true, nil
		}
	}
	if parsed, err := mapping.ParseTimestamp("1970-01-01 "+text, r.parseDate); err == nil && parsed.Written.Unix() != 0 {
		return true, nil
	}
	return false, fmt.Errorf("column %q has %.40q; expected a date, a time, true, false, nothing or a value of flags",
		r.names[mapping.ColumnCancelled], text)
}

// estimateAmount returns the amount of a row that is not recorded, or 0 if it is unreadable.
func (r *csvReader) estimateAmount() int64 {
	_, amountCents, _ := r.parseQuantityAndAmount(mapping.KindDiscount) // Its quantity is read only for a unit price.
	return amountCents
}

func isSameShopper(a, b string) bool {
	canonicalA, _ := pos.NormalizeShopper(a)
	canonicalB, _ := pos.NormalizeShopper(b)
	return pos.FoldCase(canonicalA) == pos.FoldCase(canonicalB)
}

func (r *csvReader) parseLine() (line receipt.TillLine, err error) {
	parsed, err := r.parseType()
	if err != nil {
		return line, err
	}
	line.Kind, line.IsCharged = parsed.Kind, parsed.IsCharged
	if line.Kind == mapping.KindIgnored {
		line.Category, line.AmountCents = parsed.SkipReason, r.estimateAmount()
	}
	line.HasVoidFlag, err = r.parseFlag(mapping.ColumnVoid)
	if err != nil || line.Kind == mapping.KindIgnored {
		return line, err
	}
	line.OriginalID, err = r.parseOriginalID()
	switch {
	case err != nil:
		return line, err
	case line.Kind == mapping.KindVoid && line.OriginalID == "":
		return line, errors.New(
			"type void cancels a whole receipt and needs columns.original_receipt; a voided line needs columns.void")
	case line.Kind == mapping.KindVoid && line.HasVoidFlag && r.Mapping.VoidStyle == mapping.VoidFlaggedRow:
		return line, errors.New("a row of type void has the void flag, so it can be a void or a discarded one; " +
			"clear the flag, or remove the row")
	case line.OriginalID != "" && r.Mapping.ReceiptScope == mapping.ScopeLaneDay &&
		r.fields[mapping.ColumnOriginalLane] == "":
		return line, fmt.Errorf("column %q is empty; fill it, or remove the original's number if it is unknown",
			r.names[mapping.ColumnOriginalLane])
	case line.Kind == mapping.KindVoid:
		return line, nil
	}
	quantity, amountCents, err := r.parseQuantityAndAmount(line.Kind)
	line.AmountCents, line.LacksQuantity = amountCents, r.fields[mapping.ColumnQuantity] == ""
	if err == nil && quantity.IsNegative && r.names[mapping.ColumnUnitPrice] != "" {
		price, _ := r.parseDecimal(mapping.ColumnUnitPrice)
		line.IsNegatedTwice, line.IsNegatedDiscount = price.IsNegative, line.Kind == mapping.KindDiscount && !line.HasVoidFlag
	}
	if err != nil || line.Kind == mapping.KindDiscount {
		return line, err
	}
	if err := r.setUnits(&line, quantity); err != nil {
		return line, err
	}
	line.Category, err = r.parseCategory()
	if _, isListed := r.Index.Categories[line.Category]; err == nil && (!isListed && isTotalLabel(line.Category) ||
		r.fields[mapping.ColumnCategory] == "" && slices.ContainsFunc(r.row, isTotalLabel)) {
		err = errors.New("the row can be a total or an item; add a rule of type ignore for it, or give it a category")
	}
	return line, err
}

func (r *csvReader) setUnits(line *receipt.TillLine, quantity mapping.Decimal) error {
	isWeighed, err := r.parseFlag(mapping.ColumnWeighed)
	line.Units = quantity.ToUnits(isWeighed)
	if r.Mapping.Fractions == mapping.FractionsShare && quantity.Fraction != "" && !isWeighed {
		hundredths, _ := quantity.RoundToMinorUnits(2)
		line.ShareHundredths = int32(min(mapping.GetMagnitude(hundredths), math.MaxInt32))
	}
	return err
}

// parseQuantityAndAmount returns a quantity of 0 for a row that has none.
func (r *csvReader) parseQuantityAndAmount(
	kind mapping.LineKind,
) (quantity mapping.Decimal, amountCents int64, err error) {
	factor := mapping.Decimal{Integer: 1}
	hasQuantity := r.fields[mapping.ColumnQuantity] != "" &&
		(kind != mapping.KindDiscount || r.names[mapping.ColumnUnitPrice] != "")
	if hasQuantity {
		quantity, err = r.parseDecimal(mapping.ColumnQuantity)
	}
	if hasQuantity && (kind != mapping.KindDiscount || quantity.ToUnits(false) != 0) {
		factor = quantity
	}
	if err != nil {
		return quantity, 0, err
	}
	amountCents, err = r.parseLineTotal(factor)
	if err == nil && !hasQuantity && amountCents > 0 && kind != mapping.KindDiscount && kind != mapping.KindCoupon {
		err = fmt.Errorf("column %q is empty", r.names[mapping.ColumnQuantity])
	}
	if err != nil || r.fields[mapping.ColumnDiscount] == "" {
		return quantity, amountCents, err
	}
	amountCents, err = r.applyLineDiscount(amountCents)
	return quantity, amountCents, err
}

func (r *csvReader) parseLineTotal(quantity mapping.Decimal) (int64, error) {
	switch {
	case r.names[mapping.ColumnAmount] != "":
		return r.parseAmount(mapping.ColumnAmount)
	case r.names[mapping.ColumnAmountCents] != "":
		return r.parseAmount(mapping.ColumnAmountCents)
	}
	price, err := r.parseDecimal(mapping.ColumnUnitPrice)
	if err != nil {
		return 0, err
	}
	// Some tills negate both the price and the quantity of a returned item. See receipt.ReverseCoupons.
	price.IsNegative = price.IsNegative && !quantity.IsNegative
	return mapping.MultiplyRounded(price, quantity, r.DecimalCount)
}

// parseAmount reads money, which is in minor units throughout a file that has columns.amount_cents.
func (r *csvReader) parseAmount(c mapping.Column) (int64, error) {
	amount, err := r.parseDecimal(c)
	if err != nil {
		return 0, err
	}
	return amount.ToExactAmount(r.fields[c], r.getAmountDecimals())
}

func (r *csvReader) getAmountDecimals() int {
	if r.names[mapping.ColumnAmountCents] != "" {
		return 0
	}
	return r.DecimalCount
}

// checkAmountDecimals fails for a file in major units while the size of the minor unit is in doubt.
func (r *csvReader) checkAmountDecimals() error {
	if r.names[mapping.ColumnAmountCents] != "" {
		return nil
	}
	return r.CheckDecimalCount()
}

func (r *csvReader) parseDecimal(c mapping.Column) (mapping.Decimal, error) {
	decimalCount := r.getAmountDecimals()
	if c == mapping.ColumnQuantity {
		decimalCount = 0
	}
	separator := "."
	text, err := mapping.ExpandExponent(r.fields[c], decimalCount)
	if err == nil && text == "" {
		text = r.fields[c]
		separator, err = r.selectSeparator(c)
	}
	var number mapping.Decimal
	if err == nil {
		number, err = mapping.ParseDecimal(text, separator)
	}
	if err != nil {
		return number, fmt.Errorf("%s %w", mapping.ColumnKeys[c], err)
	}
	r.rowCurrency = cmp.Or(number.Currency, r.rowCurrency)
	return number, nil
}

func (r *csvReader) parseCategory() (string, error) {
	department, category := r.fields[mapping.ColumnDepartment], r.fields[mapping.ColumnCategory]
	id, isCached := r.categoryIDs[[2]string{department, category}]
	if isCached {
		return id, nil
	}
	if strings.ContainsRune(category, utf8.RuneError) {
		return "", fmt.Errorf("category %.40q is not valid text; set encoding, such as windows-1252, in the mapping",
			category)
	}
	id = r.ResolveCategory(department+"/"+category, category)
	r.categoryIDs[[2]string{strings.Clone(department), strings.Clone(category)}] = id
	return id, nil
}

func (r *csvReader) parseFlag(c mapping.Column) (bool, error) {
	isSet, isKnown := r.Mapping.FindFlag(r.fields[c])
	if !isKnown && c == mapping.ColumnWeighed {
		isSet, isKnown = mapping.ParseUnit(r.fields[c])
	}
	if !isKnown {
		isSet, isKnown = mapping.ParseFlagValue(r.fields[c])
	}
	if !isKnown {
		return false, fmt.Errorf("column %q has %.40q; expected true or false, or a value of the mapping's flags",
			r.names[c], r.fields[c])
	}
	return isSet, nil
}
