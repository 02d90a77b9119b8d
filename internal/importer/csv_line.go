package importer

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/storesum/storesum/internal/cell"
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
	shopper := normalizeShopper(cmp.Or(r.fields[columnLoyalty], r.fields[columnHousehold], r.fields[columnPayment]))
	if current.shopper == "" {
		current.shopper = strings.Clone(shopper)
	}
	if shopper != "" && shopper != current.shopper && !isSameShopper(shopper, current.shopper) {
		return errReusedNumber
	}
	line, err := r.parseLine()
	if err != nil {
		return err
	}
	r.export.addType(current, r.fields[columnType] != "", line.kind)
	if r.fields[columnSubtotal] != "" {
		subtotalCents, err := r.parseAmount(columnSubtotal)
		if err != nil {
			return err
		}
		if current.subtotalCents != nil && *current.subtotalCents != subtotalCents {
			return fmt.Errorf("column %q differs between the rows of the receipt", r.names[columnSubtotal])
		}
		current.subtotalCents = &subtotalCents
	}
	if r.fields[columnLine] != "" {
		number, err := r.parseNumber(columnLine)
		if err != nil {
			return err
		}
		current.addNumberedRow(number, r.hashRow())
	}
	return current.addLine(line)
}

func isSameShopper(a, b string) bool {
	canonicalA, _ := pos.NormalizeShopper(a)
	canonicalB, _ := pos.NormalizeShopper(b)
	return pos.FoldEmail(canonicalA) == pos.FoldEmail(canonicalB)
}

func (r *csvReader) parseLine() (line tillLine, err error) {
	line.kind, err = r.parseKind()
	if err != nil {
		return line, err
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
	case line.kind == kindVoid:
		return line, nil
	}
	line.Units, line.AmountCents, err = r.parseUnitsAndAmount(line.kind)
	if err != nil || line.kind == kindDiscount {
		return line, err
	}
	line.Category, err = r.parseCategory()
	return line, err
}

func (r *csvReader) parseKind() (lineKind, error) {
	value := r.fields[columnType]
	kind, isKnown := r.kinds[value]
	if !isKnown {
		name := normalizeName(value)
		for mapped, target := range r.mapping.Types {
			if normalizeName(mapped) == normalizeName(value) {
				name = normalizeName(target)
			}
		}
		kind, isKnown = lineKinds[name]
		if !isKnown {
			return 0, fmt.Errorf("type %.40q is unknown; add it to the mapping's types", value)
		}
		r.kinds[strings.Clone(value)] = kind
	}
	prefix, number := r.mapping.ReturnPrefix, r.fields[columnReceipt]
	if kind == kindSale && prefix != "" && strings.EqualFold(number[:min(len(prefix), len(number))], prefix) {
		return kindReturn, nil
	}
	return kind, nil
}

func (r *csvReader) parseOriginalID() (string, error) {
	if r.fields[columnOriginalReceipt] == "" {
		return "", nil
	}
	number, err := r.parseNumber(columnOriginalReceipt)
	var day cell.Day
	if err == nil && r.mapping.ReceiptScope != scopeStore {
		day, err = r.parseOriginalDate()
	}
	return newReceiptKey(r.mapping.ReceiptScope, r.fields[columnOriginalLane], day, number).formatID(), err
}

// parseOriginalDate returns the date in the original's id, which is store-local.
func (r *csvReader) parseOriginalDate() (cell.Day, error) {
	text := r.fields[columnOriginalDate]
	parsed, err := parseTimestamp(text, r.parseDate)
	// Midnight is how many programs write a plain date.
	if err != nil || r.names[columnBusinessDate] != "" || parsed.written.Format(time.TimeOnly) == "00:00:00" {
		return r.parseDate(text)
	}
	instant, _ := r.resolveTimestamp(parsed)
	return cell.GetDay(instant), nil
}

func (r *csvReader) parseUnitsAndAmount(kind lineKind) (units, amountCents int64, err error) {
	isWeighed, isUnit := weightUnits[strings.ToLower(r.fields[columnWeighed])]
	if !isUnit {
		isWeighed, err = r.parseFlag(columnWeighed)
	}
	quantity, hasQuantity := decimal{integer: 1}, r.fields[columnQuantity] != "" && kind != kindDiscount
	if err == nil && hasQuantity {
		quantity, err = r.parseDecimal(columnQuantity)
		units = quantity.toUnits(isWeighed)
	}
	if err != nil {
		return 0, 0, err
	}
	amountCents, err = r.parseLineTotal(quantity)
	if err == nil && !hasQuantity && amountCents > 0 && kind != kindDiscount && kind != kindCoupon {
		err = fmt.Errorf("column %q is empty", r.names[columnQuantity])
	}
	if err != nil || r.fields[columnDiscount] == "" {
		return units, amountCents, err
	}
	discountCents, err := r.parseAmount(columnDiscount)
	if amountCents < 0 {
		return units, amountCents + getMagnitude(discountCents), err
	}
	return units, amountCents - getMagnitude(discountCents), err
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
	// Some tills negate both the price and the quantity of a returned item.
	price.isNegative = price.isNegative && !quantity.isNegative
	return multiplyRounded(price, quantity, r.mapping.getCurrencyDecimals())
}

// parseAmount reads money, which is in minor units throughout a file that has columns.amount_cents.
func (r *csvReader) parseAmount(c column) (int64, error) {
	separator, err := r.selectSeparator(c)
	if err != nil {
		return 0, err
	}
	return parseAmount(r.fields[c], separator, r.getAmountDecimals())
}

func (r *csvReader) getAmountDecimals() int {
	if r.names[columnAmountCents] != "" {
		return 0
	}
	return r.mapping.getCurrencyDecimals()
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
	return number, nil
}

// selectSeparator returns the decimal separator for a field, and refuses one that has two readings.
func (r *csvReader) selectSeparator(c column) (string, error) {
	text := r.fields[c]
	if !strings.ContainsAny(text, ".,") {
		return ".", nil
	}
	if separator := r.getSeparator(); separator != "" {
		return separator, nil
	}
	// Between commas, a point is a decimal point wherever three decimals are usual.
	hasThreeDecimals := c == columnQuantity || r.getAmountDecimals() == 3
	if !ambiguousPattern.MatchString(text) || r.reader.Comma == ',' && strings.Contains(text, ".") && hasThreeDecimals {
		return ".", nil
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

func (r *csvReader) parseFlag(c column) (bool, error) {
	if r.fields[c] == "" {
		return false, nil
	}
	isSet, isKnown := flagValues[normalizeNumber(strings.ToLower(r.fields[c]))]
	if !isKnown {
		return false, fmt.Errorf("column %q has %.40q; expected true or false", r.names[c], r.fields[c])
	}
	return isSet, nil
}
