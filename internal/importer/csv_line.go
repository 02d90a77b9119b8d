package importer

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
)

var (
	flagValues = map[string]bool{
		"": false, "0": false, "n": false, "no": false, "f": false, "false": false,
		"1": true, "y": true, "yes": true, "t": true, "true": true, "x": true, "v": true, "void": true, "voided": true,
	}
	weightUnits = map[string]bool{
		"ea": false, "each": false, "lb": true, "lbs": true, "oz": true, "kg": true, "g": true,
	}
)

// addLine adds the content of the current row to its receipt.
func (r *csvReader) addLine(current *csvReceipt) error {
	shopper := cmp.Or(r.fields[columnLoyalty], r.fields[columnHousehold], r.fields[columnPayment])
	if shopper != current.shopper {
		shopper = normalizeShopper(shopper)
	}
	if current.shopper == "" {
		current.shopper = strings.Clone(shopper)
	}
	if shopper != "" && shopper != current.shopper && !isSameShopper(shopper, current.shopper) {
		return errReusedNumber
	}
	r.rowCurrency = ""
	line, err := r.parseLine()
	if err != nil {
		// The rejection reports the row's amount and original.
		current.lines = append(current.lines, tillLine{Line: client.Line{AmountCents: r.estimateAmount()}}, r.estimateLink())
		return err
	}
	r.export.addType(current, r.fields[columnType] != "", line.kind)
	isCancelled, err := r.parseCancelled()
	current.isCancelled = current.isCancelled || isCancelled
	if err := cmp.Or(err, r.addTotals(current)); err != nil {
		return err
	}
	if line.kind != kindIgnored { // A tender can be in another currency.
		current.setError(cmp.Or(r.checkCurrency(r.rowCurrency), r.checkCurrency(parseCurrency(r.fields[columnCurrency]))))
	}
	if r.names[columnLine] != "" {
		if err := checkNotRounded(r.names[columnLine], r.fields[columnLine]); err != nil {
			return err
		}
		// A till can give an item's number to the rows of its discount, its tax and its reversal.
		parsed, _ := r.parseType()
		number := normalizeNumber(r.fields[columnLine])
		row := numberedRow{
			seed: parsed.numberingSeed, isPossiblyRounded: isPossiblyRounded(number), isCounted: line.isCounted(),
		}
		if isDigits(number) {
			row.number, _ = strconv.ParseInt(number, 10, 64) // An empty or huge number continues no other.
		}
		if number != "" {
			row.numberHash = xxh3.HashString(number)
		}
		if line.hasVoidFlag && r.mapping.VoidStyle == voidNegativeLine {
			row.seed++
		}
		if len(current.lines) < maxReceiptLineCount {
			current.numberedRows = append(current.numberedRows, row)
		}
	}
	return current.addLine(line)
}

// parseCancelled reports whether the row's cancelled column has a date, a time, a set flag or a word for it.
func (r *csvReader) parseCancelled() (bool, error) {
	text := r.fields[columnCancelled]
	if isSet, err := r.parseFlag(columnCancelled); err == nil || isMissingValue(text) {
		return isSet, nil
	}
	if posLogStatuses[normalizeStatus(text)] == statusCancelled {
		return true, nil
	}
	for order := range numericLayouts {
		if day, err := parseDate(text, order); err == nil && day > 0 { // Databases write day 0 for no date.
			return true, nil
		}
	}
	if parsed, err := parseTimestamp("1970-01-01 "+text, r.parseDate); err == nil && parsed.written.Unix() != 0 {
		return true, nil
	}
	return false, fmt.Errorf("column %q has %.40q; expected a date, a time, true, false or nothing",
		r.names[columnCancelled], text)
}

// estimateAmount returns the amount of a row that is not recorded, or 0 if it is unreadable.
func (r *csvReader) estimateAmount() int64 {
	_, amountCents, _ := r.parseQuantityAndAmount(kindDiscount) // Its quantity is read only for a unit price.
	return amountCents
}

// estimateLink returns a line without an amount, with the original of a row that is not recorded. A row of an unknown
// type can be a void.
func (r *csvReader) estimateLink() (link tillLine) {
	link.originalID, _ = r.parseOriginalID()
	if parsed, err := r.parseType(); err != nil || parsed.kind == kindVoid {
		link.kind = kindVoid
	}
	return link
}

func isSameShopper(a, b string) bool {
	canonicalA, _ := pos.NormalizeShopper(a)
	canonicalB, _ := pos.NormalizeShopper(b)
	return pos.FoldCase(canonicalA) == pos.FoldCase(canonicalB)
}

func (r *csvReader) parseLine() (line tillLine, err error) {
	parsed, err := r.parseType()
	if err != nil {
		return line, err
	}
	line.kind, line.isCharged = parsed.kind, parsed.isCharged
	if line.kind == kindIgnored {
		line.Category, line.AmountCents = parsed.skipReason, r.estimateAmount()
	}
	line.hasVoidFlag, err = r.parseFlag(columnVoid)
	if err != nil || line.kind == kindIgnored {
		return line, err
	}
	line.originalID, err = r.parseOriginalID()
	switch {
	case err != nil:
		return line, err
	case line.kind == kindVoid && line.originalID == "":
		return line, errors.New(
			"type void cancels a whole receipt and needs columns.original_receipt; a voided line needs columns.void")
	case line.kind == kindVoid && line.hasVoidFlag && r.mapping.VoidStyle == voidFlaggedRow:
		return line, errors.New("a row of type void has the void flag, so it can be a void or a discarded one; " +
			"clear the flag, or remove the row")
	case line.originalID != "" && r.mapping.ReceiptScope == scopeLaneDay && r.fields[columnOriginalLane] == "":
		return line, fmt.Errorf("column %q is empty; fill it, or remove the original's number if it is unknown",
			r.names[columnOriginalLane])
	case line.kind == kindVoid:
		return line, nil
	}
	quantity, amountCents, err := r.parseQuantityAndAmount(line.kind)
	line.AmountCents, line.lacksQuantity = amountCents, r.fields[columnQuantity] == ""
	if err == nil && quantity.isNegative && r.names[columnUnitPrice] != "" {
		price, _ := r.parseDecimal(columnUnitPrice)
		line.isNegatedTwice, line.isNegatedDiscount = price.isNegative, line.kind == kindDiscount && !line.hasVoidFlag
	}
	if err != nil || line.kind == kindDiscount {
		return line, err
	}
	if err := r.setUnits(&line, quantity); err != nil {
		return line, err
	}
	line.Category, err = r.parseCategory()
	if _, isListed := r.index.Categories[line.Category]; err == nil && (!isListed && isTotalLabel(line.Category) ||
		r.fields[columnCategory] == "" && slices.ContainsFunc(r.row, isTotalLabel)) {
		err = errors.New("the row can be a total or an item; add a rule of type ignore for it, or give it a category")
	}
	return line, err
}

func (r *csvReader) setUnits(line *tillLine, quantity decimal) (err error) {
	isWeighed, isUnit := weightUnits[strings.ToLower(r.fields[columnWeighed])]
	if !isUnit {
		isWeighed, err = r.parseFlag(columnWeighed)
	}
	line.Units = quantity.toUnits(isWeighed)
	if r.mapping.Fractions == fractionsShare && quantity.fraction != "" && !isWeighed {
		hundredths, _ := quantity.roundToMinorUnits(2)
		line.shareHundredths = int32(min(getMagnitude(hundredths), math.MaxInt32))
	}
	return err
}

// parseQuantityAndAmount returns a quantity of 0 for a row that has none.
func (r *csvReader) parseQuantityAndAmount(kind lineKind) (quantity decimal, amountCents int64, err error) {
	factor := decimal{integer: 1}
	hasQuantity := r.fields[columnQuantity] != "" && (kind != kindDiscount || r.names[columnUnitPrice] != "")
	if hasQuantity {
		quantity, err = r.parseDecimal(columnQuantity)
	}
	if hasQuantity && (kind != kindDiscount || quantity.toUnits(false) != 0) {
		factor = quantity
	}
	if err != nil {
		return quantity, 0, err
	}
	amountCents, err = r.parseLineTotal(factor)
	if err == nil && !hasQuantity && amountCents > 0 && kind != kindDiscount && kind != kindCoupon {
		err = fmt.Errorf("column %q is empty", r.names[columnQuantity])
	}
	if err != nil || r.fields[columnDiscount] == "" {
		return quantity, amountCents, err
	}
	discountCents, err := r.parseAmount(columnDiscount)
	if amountCents < 0 {
		return quantity, amountCents + getMagnitude(discountCents), err
	}
	return quantity, amountCents - getMagnitude(discountCents), err
}

func (r *csvReader) parseLineTotal(quantity decimal) (int64, error) {
	switch {
	case r.names[columnAmount] != "":
		return r.parseAmount(columnAmount)
	case r.names[columnAmountCents] != "":
		return r.parseAmount(columnAmountCents)
	}
	price, err := r.parseDecimal(columnUnitPrice)
	if err != nil {
		return 0, err
	}
	// Some tills negate both the price and the quantity of a returned item. See receipt.reverseCoupons.
	price.isNegative = price.isNegative && !quantity.isNegative
	return multiplyRounded(price, quantity, r.decimalCount)
}

// parseAmount reads money, which is in minor units throughout a file that has columns.amount_cents.
func (r *csvReader) parseAmount(c column) (int64, error) {
	amount, err := r.parseDecimal(c)
	if err != nil {
		return 0, err
	}
	return amount.toExactAmount(r.fields[c], r.getAmountDecimals())
}

func (r *csvReader) getAmountDecimals() int {
	if r.names[columnAmountCents] != "" {
		return 0
	}
	return r.decimalCount
}

func (r *csvReader) parseDecimal(c column) (decimal, error) {
	separator, err := r.selectSeparator(c)
	if err != nil {
		return decimal{}, err
	}
	number, err := parseDecimal(r.fields[c], separator)
	if err != nil {
		return number, fmt.Errorf("%s %w", columnKeys[c], err)
	}
	r.rowCurrency = cmp.Or(number.currency, r.rowCurrency)
	return number, nil
}

// selectSeparator returns the decimal separator for a field, and refuses one that has two readings.
func (r *csvReader) selectSeparator(c column) (string, error) {
	text := r.fields[c]
	if strings.IndexByte(text, '.') < 0 && strings.IndexByte(text, ',') < 0 {
		return ".", nil
	}
	if !isAmbiguousNumber(text) {
		return cmp.Or(r.getSeparator(), "."), nil
	}
	// Between commas, a point is a decimal point wherever three decimals are usual.
	hasThreeDecimals := c == columnQuantity || r.getAmountDecimals() == 3
	if r.getSeparator() != "," && r.reader.Comma == ',' && strings.Contains(text, ".") && hasThreeDecimals {
		return ".", nil
	}
	if separator, isProven := r.getAgreedSeparator(); isProven || separator != "" && !strings.Contains(text, separator) {
		return separator, nil
	}
	return "", fmt.Errorf("%s %.40q can have a decimal or a thousands separator; set decimal_separator in the mapping",
		columnKeys[c], text)
}

func (r *csvReader) parseCategory() (string, error) {
	department, category := r.fields[columnDepartment], r.fields[columnCategory]
	id, isCached := r.categoryIDs[[2]string{department, category}]
	if isCached {
		return id, nil
	}
	if strings.ContainsRune(category, utf8.RuneError) {
		return "", fmt.Errorf("category %.40q is not valid text; set encoding, such as windows-1252, in the mapping",
			category)
	}
	id = r.resolveCategory(department+"/"+category, category)
	r.categoryIDs[[2]string{strings.Clone(department), strings.Clone(category)}] = id
	return id, nil
}

func parseFlagValue(text string) (isSet, isKnown bool) {
	if text == "" {
		return false, true
	}
	isSet, isKnown = flagValues[normalizeNumber(strings.ToLower(text))]
	return isSet, isKnown
}

func (r *csvReader) parseFlag(c column) (bool, error) {
	isSet, isKnown := parseFlagValue(r.fields[c])
	if !isKnown {
		return false, fmt.Errorf("column %q has %.40q; expected true or false", r.names[c], r.fields[c])
	}
	return isSet, nil
}
