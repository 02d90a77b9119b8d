// Package csvfile reads receipts and daily totals from CSV exports.
package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// csvReader reads one line-item CSV file.
type csvReader struct {
	*receipt.Source
	*table
	names           mapping.ColumnNames
	firstRowColumns []mapping.Column
	separators      separatorEvidence
	// scannedLine is the last line of scanFields.
	scannedLine      int
	getDiscountSigns func() discountSignLines
	// hasOriginalTimes reports whether columns.original_date has times of day, so that midnight is one too.
	hasOriginalTimes func() bool
	// getMinWidths returns the fewest fields that a row with a time has, by section.
	getMinWidths func() map[int]int
	// These cache the meanings of the file's values.
	types           map[string]mapping.RowType
	days            map[string]cell.Day
	categoryIDs     map[[2]string]string
	unmetConditions map[*regexp.Regexp]map[string]bool
	zoneNames       mapping.ZoneNames

	export         csvExport
	truncation     truncationCheck
	otherStoreRows map[string][]unassignedRow
	// statedStores holds the values of other stores that an intact row has in its own field, not from its first row.
	statedStores map[string]bool
	// shortRows holds the rows that checkShortRow has left unassigned, by file line.
	shortRows      map[int]shortRow
	previousFields [mapping.ColumnCount]string
	// identity is that of the last row of this store. Adjacent rows usually share it.
	identity rowIdentity
	// rowCurrency is the last currency mark in the amounts of the row that AddLine reads.
	rowCurrency string
	// hasTrailingNULs is set if the last row that was read ends with minZeroedRun.
	hasTrailingNULs bool
	// blockSum restarts at each header and at each row that equals it.
	blockSum, fileSum rowSum
	firstZone         statedZone
}

func Read(s *receipt.Source) (err error) {
	if s.Mapping.ShopperID == "" {
		return errors.New("a CSV file needs --mapping, which names its columns")
	}
	r := &csvReader{
		Source: s, types: map[string]mapping.RowType{}, days: map[string]cell.Day{}, categoryIDs: map[[2]string]string{},
		unmetConditions: map[*regexp.Regexp]map[string]bool{}, otherStoreRows: map[string][]unassignedRow{},
		shortRows: map[int]shortRow{}, statedStores: map[string]bool{}, zoneNames: mapping.ZoneNames{},
	}
	r.separators, r.hasOriginalTimes = r.newSeparatorEvidence(), sync.OnceValue(r.findOriginalTime)
	r.getMinWidths, r.getDiscountSigns = sync.OnceValue(r.findMinWidths), sync.OnceValue(r.findDiscountSigns)
	r.names, r.firstRowColumns, err = s.Mapping.ResolveColumns()
	if err != nil {
		return err
	}
	if err := r.checkAmountDecimals(); err != nil {
		return err
	}
	s.HasCalendarDates = r.names[mapping.ColumnBusinessDate] == ""
	r.table, err = openTable(s.OpenText(), &r.names)
	if err != nil {
		return err
	}
	r.addJournalRow(receipt.Row{Line: r.headerLine, IsHeader: true})
	for {
		isHeader, err := r.readRow(&r.names)
		if err == nil {
			err = r.checkZeroedRows()
		}
		switch {
		case errors.Is(err, io.EOF):
			if err := cmp.Or(r.checkZeroedEnd(), r.checkLastRow()); err != nil {
				return err
			}
			r.finishExport()
			return nil
		case err != nil:
			return err
		case isHeader:
			r.export.startSection()
			r.blockSum = rowSum{}
			r.addJournalRow(receipt.Row{Line: r.line, IsHeader: true})
		default:
			mayContinue := slices.ContainsFunc(r.firstRowColumns, func(c mapping.Column) bool { return r.fields[c] == "" })
			if err := r.readLineItem(); err != nil {
				return fmt.Errorf("line %d: %w", r.line, err)
			}
			r.addJournalRow(receipt.Row{Line: r.line, Lane: r.fields[mapping.ColumnLane], MayContinue: mayContinue})
		}
	}
}

func (r *csvReader) addJournalRow(row receipt.Row) {
	if r.IsJournal {
		row.Lane = strings.Clone(receiptid.NormalizeNumber(row.Lane))
		r.Rows = append(r.Rows, row)
	}
}

// scanFields visits the filled fields of columns from the start of the file, until visit returns false. It ignores
// read errors, which the main pass reports.
func (r *csvReader) scanFields(columns []mapping.Column, visit func(field string) bool) {
	rows, err := openTable(r.OpenText(), &r.names)
	for err == nil {
		r.scannedLine = rows.line
		for _, c := range columns {
			if rows.fields[c] != "" && !visit(rows.fields[c]) {
				return
			}
		}
		_, err = rows.readRow(&r.names)
	}
}

func (r *csvReader) findMinWidths() map[int]int {
	widths := map[int]int{}
	rows, err := openTable(r.OpenText(), &r.names)
	for err == nil {
		_, err = rows.readRow(&r.names)
		if err == nil && rows.hasTime() {
			widths[rows.section] = min(cmp.Or(widths[rows.section], len(rows.row)), len(rows.row))
		}
	}
	return widths
}

func (r *csvReader) parseDate(text string) (cell.Day, error) {
	if day, isCached := r.days[text]; isCached {
		return day, nil
	}
	day, err := mapping.ParseDate(text, r.getDateOrder(text))
	if err == nil {
		r.days[strings.Clone(text)] = day
	}
	return day, err
}

// getDateOrder returns the order for the date in text. The first numeric date causes the inference.
func (r *csvReader) getDateOrder(text string) string {
	if r.DateOrder != "" || !mapping.NumericDatePattern.MatchString(text) {
		return r.DateOrder
	}
	r.DateOrder = r.Mapping.DateOrder
	if r.DateOrder == "" {
		dateCounts, previous := map[string]int{}, "\n"
		r.scanFields(mapping.DateColumns, func(field string) bool {
			if rest, hasPrefix := strings.CutPrefix(field, previous); hasPrefix && (rest == "" || rest[0] == ' ') {
				dateCounts[previous]++
			} else if match := mapping.NumericDatePattern.FindStringSubmatch(field); match != nil {
				previous = strings.Clone(match[1])
				dateCounts[previous]++
			}
			return true
		})
		r.DateOrder = mapping.InferDateOrder(dateCounts, r.Store.Opened)
		if r.Totals != nil { // Each date has one row, and a misread one only makes its day differ.
			r.DateOrder = mapping.FindOnlyOrder(slices.Collect(maps.Keys(dateCounts)), r.Store.Opened)
		}
	}
	return r.DateOrder
}

// readLineItem adds the current row to its receipt. It returns only errors that stop the import.
func (r *csvReader) readLineItem() error {
	reason, labelError := r.findSkipReason()
	if reason != "" {
		r.Skipped.AddOmission(reason, 0)
		return nil
	}
	r.truncation.addRow(r.table)
	labelError = cmp.Or(labelError, r.checkRowSums())
	statedType, statedStore := r.fields[mapping.ColumnType], r.fields[mapping.ColumnStore]
	widthError := r.checkWidth(func(section int) int { return r.getMinWidths()[section] })
	fillError := r.fillFromFirstRow()
	store := r.fields[mapping.ColumnStore]
	_, isEmptyMapped := r.StoreAliases[""]
	// A lost field can have shifted another value into the store column.
	if id := r.StoreAliases[mapping.NormalizeCode(store)]; widthError == nil &&
		(store == "" || id == "" || id == r.Store.ID) {
		widthError = r.checkShortRow()
		if widthError != nil {
			r.shortRows[r.line] = shortRow{strings.Clone(store), r.estimateAmount()}
		}
	}
	namesStore := r.names[mapping.ColumnStore] != "" && (store != "" || isEmptyMapped) && !isErrorValue(store)
	if namesStore && widthError == nil && !r.MatchStore(store) {
		r.Skipped.AddOmission(receipt.ReasonOtherStore, r.estimateAmount())
		r.noteOtherStore(store)
		// A total row can have its label in the store column, but has neither a receipt number nor a time.
		if r.IsJournal && (r.fields[mapping.ColumnReceipt] != "" || !r.getIdentity().time.IsZero()) {
			r.NoteSkippedStore(store, r.getIdentity().time)
		}
		if !r.statedStores[statedStore] {
			r.statedStores[strings.Clone(statedStore)] = true
		}
		return nil
	}
	if err := r.CountLines(1); err != nil {
		return err
	}
	identity := r.getIdentity()
	if errors.Is(identity.err, mapping.ErrAmbiguousDate) {
		return identity.err
	}
	if cmp.Or(widthError, identity.err) != nil {
		r.export.unassignedRows = append(r.export.unassignedRows, r.buildUnassignedRow(identity, identity.err, widthError))
		return nil
	}
	if err := r.checkTimeZone(identity); err != nil {
		return err
	}
	current := r.export.addRow(r.table, identity)
	r.truncation.setReceipt(current, r.estimateShiftedLink)
	typeError, lineError := r.checkFirstRowType(current, statedType), r.addLine(current)
	if lineError != nil {
		current.Lines = append(current.Lines, r.estimateLink())
	}
	if err := cmp.Or(fillError, labelError, typeError, lineError); err != nil {
		current.SetError(fmt.Errorf("line %d: %w", r.line, err))
	}
	return nil
}

// checkShortRow detects a row that has lost a field. Some programs omit the empty fields at the end, so a short row
// counts only if it is invalid too.
func (r *csvReader) checkShortRow() error {
	if len(r.row) <= slices.Max(r.indexes[:]) ||
		len(r.row) < len(r.header) && r.truncation.shortRowCount < r.truncation.rowCount {
		_, lineError := r.parseLine()
		if err := cmp.Or(r.getIdentity().err, lineError); err != nil {
			return fmt.Errorf("the row has %d fields and the header %d: %w", len(r.row), len(r.header), err)
		}
	}
	return nil
}

// checkFirstRowType fails if a type that applies to the whole receipt has changed, as in a later copy of it.
func (r *csvReader) checkFirstRowType(current *csvReceipt, statedType string) error {
	if statedType == "" || !slices.Contains(r.firstRowColumns, mapping.ColumnType) {
		return nil
	}
	current.firstRowType = cmp.Or(current.firstRowType, strings.Clone(statedType))
	if !strings.EqualFold(statedType, current.firstRowType) {
		return fmt.Errorf("column %q differs between the rows of the receipt; keep only its latest copy",
			r.names[mapping.ColumnType])
	}
	return nil
}

// findSkipReason names the class of a row that holds no item, or returns "". It fails for a row that can be either.
func (r *csvReader) findSkipReason() (string, error) {
	index := slices.IndexFunc(r.row, isFilled)
	label := strings.TrimSpace(r.row[index])
	if !slices.ContainsFunc(r.row[index+1:], isFilled) && strings.Contains(label, " ") &&
		!unicode.IsDigit(rune(label[0])) {
		r.truncation.noteLine = r.line
		return "titles and notes", nil
	}
	number, category := r.fields[mapping.ColumnReceipt], r.fields[mapping.ColumnCategory]
	hasCategory := category != "" && (category != label || r.CategoryAliases[mapping.NormalizeCode(category)] != "")
	switch {
	case number == "" && category == "" && !r.hasTime() && slices.Contains(r.firstRowColumns, mapping.ColumnTime) &&
		!strings.ContainsFunc(strings.Join(r.row, ""), unicode.IsLetter):
		return "", errors.New("a row of only numbers can be a total or an item; remove it, or give it a category")
	case number != "" && number != label, r.hasTime():
		return "", nil
	case category == "" && isTotalLabel(label):
		return "total rows", nil
	case !strings.Contains(strings.ToLower(label), "total"):
		return "", nil
	// Under first_row_columns an item has no time either, and its name can contain the word.
	case number == label, !slices.Contains(r.firstRowColumns, mapping.ColumnTime), totalLabelPattern.MatchString(label):
		return "total rows", nil
	case !hasCategory:
		return "", fmt.Errorf("%.40q can be a total or an item; remove the row, or give it a category", label)
	}
	return "", nil
}

// fillFromFirstRow copies the empty fields of first_row_columns from the previous row of the same receipt.
func (r *csvReader) fillFromFirstRow() (err error) {
	if r.firstRowColumns == nil {
		return nil
	}
	isContinuation := true
	for _, c := range []mapping.Column{
		mapping.ColumnStore, mapping.ColumnLane, mapping.ColumnReceipt, mapping.ColumnDate, mapping.ColumnBusinessDate,
	} {
		isOmitted := r.fields[c] == "" && slices.Contains(r.firstRowColumns, c)
		isContinuation = isContinuation && (isOmitted || r.fields[c] == r.previousFields[c])
	}
	for _, c := range r.firstRowColumns {
		if isContinuation {
			r.fields[c] = cmp.Or(r.fields[c], r.previousFields[c])
		}
		if c == mapping.ColumnType && r.fields[c] == "" {
			err = fmt.Errorf("column %q is empty, and the row does not follow its receipt's first row", r.names[c])
		}
	}
	r.previousFields = r.fields
	return err
}
