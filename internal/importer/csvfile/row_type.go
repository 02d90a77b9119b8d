package csvfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// isUnmet caches its results, since item names repeat and a match costs as much as the rest of a row.
func (r *csvReader) isUnmet(c mapping.Condition) bool {
	const maxCachedCount = 1 << 16
	field, cache := r.fields[c.Column], r.unmetConditions[c.Pattern]
	isUnmet, isCached := cache[field]
	if isCached {
		return isUnmet
	}
	if cache == nil || len(cache) == maxCachedCount {
		cache = map[string]bool{}
		r.unmetConditions[c.Pattern] = cache
	}
	isUnmet = !c.Pattern.MatchString(field)
	cache[strings.Clone(field)] = isUnmet
	return isUnmet
}

// parseType returns the type of the current row: that of the first rule that matches, or else that of the type column.
func (r *csvReader) parseType() (mapping.RowType, error) {
	value := r.fields[mapping.ColumnType]
	parsed, isKnown := r.types[value]
	if !isKnown {
		parsed, isKnown = mapping.NewRowType(r.Mapping.TranslateType(value),
			fmt.Sprintf("rows with %s %q", r.names[mapping.ColumnType], value))
		if !isKnown {
			return parsed, fmt.Errorf("type %.40q is unknown; add it to the mapping's types", value)
		}
		r.types[strings.Clone(value)] = parsed
	}
	// A receipt that is left out as a whole must not keep the rows that a rule matches, and a void sells nothing.
	for index := 0; index < len(r.Mapping.Rules) && parsed.Kind != mapping.KindIgnored; index++ {
		rule := &r.Mapping.Rules[index]
		if (parsed.Kind != mapping.KindVoid || rule.RowType.Kind == mapping.KindIgnored) &&
			!slices.ContainsFunc(rule.Conditions, r.isUnmet) {
			return rule.RowType, nil
		}
	}
	prefix, number := r.Mapping.ReturnPrefix, r.fields[mapping.ColumnReceipt]
	if parsed.Kind == mapping.KindSale && prefix != "" &&
		strings.EqualFold(number[:min(len(prefix), len(number))], prefix) {
		parsed.Kind = mapping.KindReturn
	}
	return parsed, nil
}
