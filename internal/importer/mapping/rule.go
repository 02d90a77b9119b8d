package mapping

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// Rule gives a type to the rows whose fields match.
type Rule struct {
	// When maps keys of Mapping.Columns to regular expressions, which must match the whole field in any letter case.
	When map[string]string `yaml:"when"`
	Type string            `yaml:"type"`

	Conditions []Condition `yaml:"-"`
	RowType    RowType     `yaml:"-"`
}

type Condition struct {
	Column  Column
	Pattern *regexp.Regexp
}

// RowType is the meaning of a value of the type column, or of a Rule.
type RowType struct {
	Kind      LineKind
	IsCharged bool
	// SkipReason is set for KindIgnored.
	SkipReason string
	// NumberingSeed is distinct for each type whose rows can share the line number of an item, and 0 for items.
	NumberingSeed uint64
}

// NewRowType returns the meaning of name, a key of LineKinds in any spelling.
func NewRowType(name, skipReason string) (RowType, bool) {
	name = NormalizeName(name)
	kind, isKnown := LineKinds[name]
	seed := 2 * (slices.Index([]string{"discount", "coupon", "tax", "tender", "tip"}, name) + 1)
	return RowType{kind, name == "tip" || name == "gift card", skipReason, uint64(seed)}, isKnown
}

func (r *Rule) compile(columns map[string]string) error {
	var isKnown bool
	r.RowType, isKnown = NewRowType(r.Type, fmt.Sprintf("rows of type %q", r.Type))
	if !isKnown || r.Type == "" {
		return fmt.Errorf("type is %q; expected a type such as tip, gift card or ignore", r.Type)
	}
	if len(r.When) == 0 {
		return errors.New("when is missing")
	}
	for key, expression := range r.When {
		index := slices.Index(ColumnKeys[:], key)
		if index < 0 || columns[key] == "" {
			return fmt.Errorf("when has the key %q, which is not in columns", key)
		}
		pattern, err := regexp.Compile(`(?is)^(?:` + expression + `)$`)
		if err != nil {
			return fmt.Errorf("when.%s: %w", key, err)
		}
		r.Conditions = append(r.Conditions, Condition{Column(index), pattern})
	}
	return nil
}
