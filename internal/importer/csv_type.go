package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Rule gives a type to the rows whose fields match.
type Rule struct {
	// When maps keys of Mapping.Columns to regular expressions, which must match the whole field in any letter case.
	When map[string]string `yaml:"when"`
	Type string            `yaml:"type"`

	conditions []condition
	rowType    rowType
}

type condition struct {
	column  column
	pattern *regexp.Regexp
}

// rowType is the meaning of a value of the type column, or of a Rule.
type rowType struct {
	kind      lineKind
	isCharged bool
	// skipReason is set for kindIgnored.
	skipReason string
	// numberingSeed is distinct for each type whose rows can share the line number of an item, and 0 for items.
	numberingSeed uint64
}

// newRowType returns the meaning of name, a key of lineKinds in any spelling.
func newRowType(name, skipReason string) (rowType, bool) {
	name = normalizeName(name)
	kind, isKnown := lineKinds[name]
	seed := 2 * (slices.Index([]string{"discount", "coupon", "tax", "tender", "tip"}, name) + 1)
	return rowType{kind, name == "tip" || name == "gift card", skipReason, uint64(seed)}, isKnown
}

func (r *Rule) compile(columns map[string]string) error {
	var isKnown bool
	r.rowType, isKnown = newRowType(r.Type, fmt.Sprintf("rows of type %q", r.Type))
	if !isKnown || r.Type == "" {
		return fmt.Errorf("type is %q; expected a type such as tip, gift card or ignore", r.Type)
	}
	if len(r.When) == 0 {
		return errors.New("when is missing")
	}
	for key, expression := range r.When {
		index := slices.Index(columnKeys[:], key)
		if index < 0 || columns[key] == "" {
			return fmt.Errorf("when has the key %q, which is not in columns", key)
		}
		pattern, err := regexp.Compile(`(?is)^(?:` + expression + `)$`)
		if err != nil {
			return fmt.Errorf("when.%s: %w", key, err)
		}
		r.conditions = append(r.conditions, condition{column(index), pattern})
	}
	return nil
}

// isUnmet caches its results, since item names repeat and a match costs as much as the rest of a row.
func (r *csvReader) isUnmet(c condition) bool {
	const maxCachedCount = 1 << 16
	field, cache := r.fields[c.column], r.unmetConditions[c.pattern]
	isUnmet, isCached := cache[field]
	if isCached {
		return isUnmet
	}
	if cache == nil || len(cache) == maxCachedCount {
		cache = map[string]bool{}
		r.unmetConditions[c.pattern] = cache
	}
	isUnmet = !c.pattern.MatchString(field)
	cache[strings.Clone(field)] = isUnmet
	return isUnmet
}

// parseType returns the type of the current row: that of the first rule that matches, or else that of the type column.
func (r *csvReader) parseType() (rowType, error) {
	value := r.fields[columnType]
	parsed, isKnown := r.types[value]
	if !isKnown {
		parsed, isKnown = newRowType(r.mapping.translateType(value),
			fmt.Sprintf("rows with %s %q", r.names[columnType], value))
		if !isKnown {
			return parsed, fmt.Errorf("type %.40q is unknown; add it to the mapping's types", value)
		}
		r.types[strings.Clone(value)] = parsed
	}
	// A receipt that is left out as a whole must not keep the rows that a rule matches, and a void sells nothing.
	for index := 0; index < len(r.mapping.Rules) && parsed.kind != kindIgnored; index++ {
		rule := &r.mapping.Rules[index]
		if (parsed.kind != kindVoid || rule.rowType.kind == kindIgnored) && !slices.ContainsFunc(rule.conditions, r.isUnmet) {
			return rule.rowType, nil
		}
	}
	prefix, number := r.mapping.ReturnPrefix, r.fields[columnReceipt]
	if parsed.kind == kindSale && prefix != "" && strings.EqualFold(number[:min(len(prefix), len(number))], prefix) {
		parsed.kind = kindReturn
	}
	return parsed, nil
}
