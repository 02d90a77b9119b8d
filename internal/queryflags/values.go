package queryflags

import (
	"encoding/csv"
	"slices"
	"strconv"
	"strings"
)

// parseList returns the fields of every CSV record in text, so both commas and line breaks separate elements.
func parseList(text string) ([]string, error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.FieldsPerRecord = -1
	records, err := reader.ReadAll()
	return slices.Concat(records...), err
}

// listValue is a repeatable flag with a list. pflag's own reads one record, and ignores the rest.
type listValue struct{ elements *[]string }

func (v listValue) Type() string   { return "strings" }
func (v listValue) String() string { return strings.Join(*v.elements, ",") }

func (v listValue) Set(text string) error {
	elements, err := parseList(text)
	if *v.elements == nil {
		*v.elements = []string{} // The aggregator refuses an empty list, whereas nil selects everything.
	}
	*v.elements = append(*v.elements, elements...)
	return err
}

// decimalValue is an integer flag. pflag's own reads 010 as octal.
type decimalValue int

func (v *decimalValue) Type() string   { return "int" }
func (v *decimalValue) String() string { return strconv.Itoa(int(*v)) }

func (v *decimalValue) Set(text string) error {
	number, err := strconv.Atoi(text)
	*v = decimalValue(number)
	return err
}
