package csvfile

// These functions estimate what a rejected row voids or returns. See receipt.Entry.AddLink.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// maxSurplusFieldCount bounds the unquoted delimiters of one row. A wider one can start with the remains of another.
const maxSurplusFieldCount = 2

var (
	// negativePattern matches a number with a sign or in parentheses, and no date.
	negativePattern  = regexp.MustCompile(`^\D{0,4}[-−(]\D{0,4}\d[\d.,' ]*\D{0,4}$|^[\d.,' ]+(-|CR)$`)
	delimiterPattern = regexp.MustCompile(`[,;\t|]`)
)

// estimateLink returns a line without an amount, with the original of a row that is not recorded. A row of an unknown
// type can be a void of it. A void without one can be of any receipt, if the export links voids at all.
func (r *csvReader) estimateLink() (link receipt.TillLine) {
	id, idError := r.parseOriginalID()
	lacksLane := r.Mapping.ReceiptScope == mapping.ScopeLaneDay && r.fields[mapping.ColumnOriginalLane] == ""
	link.HasUnreadableLink = idError != nil || id != "" && lacksLane
	if !link.HasUnreadableLink {
		link.OriginalID = id
	}
	parsed, err := r.parseType()
	isVoid := parsed.Kind == mapping.KindVoid && r.names[mapping.ColumnOriginalReceipt] != ""
	if isVoid || err != nil && r.fields[mapping.ColumnOriginalReceipt] != "" {
		link.Kind = mapping.KindVoid
	}
	return link
}

// estimateShiftedLink is estimateLink for a row whose fields may have shifted or been cut. A return has no link if each
// field that can be its original is empty.
func (r *csvReader) estimateShiftedLink() receipt.TillLine {
	if r.IsJournal && len(r.row) == 1 && r.row[0] == receipt.MalformedMark { // EstimateMalformedLink has its text.
		return receipt.TillLine{}
	}
	link := estimateFieldsLink(r.Mapping, r.row, len(r.header))
	index, surplus := r.indexes[mapping.ColumnOriginalReceipt], len(r.row)-len(r.header)
	if link.HasUnreadableLink && surplus >= 0 && !slices.ContainsFunc(r.row[index:index+surplus+1], isFilled) {
		link.HasUnreadableLink = false
	}
	return link
}

// EstimateMalformedLink is estimateLink for a line that the reader cannot divide into the fields of header.
func EstimateMalformedLink(m *mapping.Mapping, line, header string) receipt.TillLine {
	splitFields := func(text string) []string { return delimiterPattern.Split(strings.ReplaceAll(text, `"`, ""), -1) }
	return estimateFieldsLink(m, splitFields(line), len(splitFields(header)))
}

// estimateFieldsLink takes each of fields for each column. A row is a refund if any field says so, and can be one if it
// may have lost its type.
func estimateFieldsLink(m *mapping.Mapping, fields []string, headerCount int) (link receipt.TillLine) {
	if !m.HasLinkColumn() {
		return link
	}
	hasKind, isNegative := map[mapping.LineKind]bool{}, false
	for _, field := range fields {
		field = strings.TrimSpace(field)
		if parsed, isKnown := mapping.NewRowType(m.TranslateType(field), ""); isKnown && field != "" {
			hasKind[parsed.Kind] = true
		}
		for _, rule := range m.Rules {
			isRefund := rule.RowType.Kind == mapping.KindReturn || rule.RowType.Kind == mapping.KindVoid
			if isRefund && slices.ContainsFunc(rule.Conditions, func(c mapping.Condition) bool {
				return c.Pattern.MatchString(field)
			}) {
				hasKind[rule.RowType.Kind] = true
			}
		}
		number, hasPrefix := strings.CutPrefix(strings.ToLower(field), strings.ToLower(m.ReturnPrefix))
		if hasPrefix && m.ReturnPrefix != "" && strings.ContainsAny(number, "0123456789") {
			hasKind[mapping.KindReturn] = true
		}
		isNegative = isNegative || negativePattern.MatchString(field)
	}
	if hasKind[mapping.KindVoid] || len(fields) < headerCount && len(hasKind) == 0 ||
		len(fields) > headerCount+maxSurplusFieldCount {
		return receipt.UnknownLink
	}
	link.HasUnreadableLink = hasKind[mapping.KindReturn] || isNegative && (len(hasKind) == 0 || hasKind[mapping.KindSale])
	return link
}
