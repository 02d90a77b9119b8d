// Package mapping reads a mapping file, and parses the numbers, dates and currencies of an export by it.
package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/currency"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/unicode/norm"

	"github.com/storesum/storesum/internal/calendar"
)

const maxMappingBytes = 8 << 20

// The values of the keys of a Mapping.
const (
	ShopperLoyalty, ShopperHousehold, ShopperPayment, shopperNone = "loyalty", "household", "payment", "none"

	ScopeTime, ScopeLaneDay, ScopeDay, ScopeStore   = "time", "lane_day", "day", "store"
	ReturnsNegativeReceipt, ReturnsNegativeQuantity = "negative_receipt", "negative_quantity"
	ReturnsByType                                   = "by_type"
	SignNegative, SignPositive                      = "negative", "positive"
	VoidNegativeLine, VoidFlaggedRow                = "negative_line", "flagged_row"
	fractionsWeight, FractionsShare                 = "weight", "share"
	// TypeReprint is the target in Types for a POSLog type or link reason that marks a copy.
	TypeReprint = "reprint"
)

// Mapping describes a chain's till exports. docs/reference/import-mapping.md explains each key.
type Mapping struct {
	ShopperID string `yaml:"shopper_id"`
	// Stores and Categories translate the till's values to ids of the chain file.
	Stores     map[string]string `yaml:"stores"`
	Categories map[string]string `yaml:"categories"`
	VoidStyle  string            `yaml:"void_style"`
	// Currency is an ISO 4217 code. Receipts that name another currency are rejected.
	Currency string `yaml:"currency"`
	// CurrencyDecimals must equal the chain's, if it is set.
	CurrencyDecimals *int `yaml:"currency_decimals"`
	// TimeZone is the zone of times that have no offset. The default is the store's.
	TimeZone string `yaml:"time_zone"`
	// PricesIncludeTax applies to receipts whose totals do not show it.
	PricesIncludeTax *bool `yaml:"prices_include_tax"`
	// TaxRate is the highest rate, in percent. A receipt whose whole included tax has it has no item at another rate.
	TaxRate float64 `yaml:"tax_rate"`
	// ProratesTax accepts one rate for all items of any other receipt that states only its whole included tax.
	ProratesTax bool `yaml:"prorates_tax"`
	// Types translates the values of a CSV type column, and the statuses and types of POSLog transactions.
	Types map[string]string `yaml:"types"`
	// Returns says which signs mark a return.
	Returns string `yaml:"returns"`
	// LoyaltyElement selects one of LoyaltyElements as a POSLog transaction's loyalty id.
	LoyaltyElement string `yaml:"loyalty_element"`

	// The remaining keys apply to CSV only.
	Columns          map[string]string `yaml:"columns"`
	Rules            []Rule            `yaml:"rules"`
	Fractions        string            `yaml:"fractions"`
	ShippingIsTaxed  *bool             `yaml:"shipping_is_taxed"`
	ReceiptScope     string            `yaml:"receipt_scope"`
	DateOrder        string            `yaml:"date_order"`
	DecimalSeparator string            `yaml:"decimal_separator"`
	// QuantitySeparator is the decimal separator of columns.quantity, if that can differ from the amounts'.
	QuantitySeparator string `yaml:"quantity_separator"`
	// LineDiscountSign is the sign in columns.discount that lowers the price of a sold item.
	LineDiscountSign string `yaml:"line_discount_sign"`
	// Flags has further values of columns.weighed, void and cancelled.
	Flags        map[string]bool `yaml:"flags"`
	Encoding     string          `yaml:"encoding"`
	ReturnPrefix string          `yaml:"return_prefix"`
	DiscountSign string          `yaml:"discount_sign"`
	// WritesEqualRows says that equal rows of a receipt are no overlap of joined exports.
	WritesEqualRows bool `yaml:"writes_equal_rows"`
	// FirstRowColumns holds the headers of the columns that are filled only on a receipt's first row.
	FirstRowColumns []string `yaml:"first_row_columns"`

	// Location is TimeZone, or nil.
	Location *time.Location `yaml:"-"`
}

// ReadFile parses and validates the mapping file at path.
func ReadFile(path string) (*Mapping, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read mapping: %w", err)
	}
	defer file.Close()
	mapping, err := Parse(file)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	return mapping, nil
}

func Parse(input io.Reader) (*Mapping, error) {
	limited := &io.LimitedReader{R: input, N: maxMappingBytes + 1}
	decoder := yaml.NewDecoder(limited)
	decoder.KnownFields(true)
	m := &Mapping{}
	err := decoder.Decode(m)
	for err == nil {
		var document any
		err = decoder.Decode(&document)
		if document != nil {
			err = errors.New("the file has a second YAML document; remove the --- separator")
		}
	}
	if limited.N == 0 {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxMappingBytes)
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if m.ShopperID == "" {
		return nil, errors.New(
			"shopper_id is missing; name the chain's one kind of shopper id: loyalty, household, payment or none")
	}
	problems := []error{
		normalizeChoice("shopper_id", &m.ShopperID, ShopperLoyalty, ShopperHousehold, ShopperPayment, shopperNone),
		normalizeChoice("void_style", &m.VoidStyle, VoidNegativeLine, VoidFlaggedRow),
		normalizeChoice("receipt_scope", &m.ReceiptScope, ScopeTime, ScopeLaneDay, ScopeDay, ScopeStore),
		normalizeChoice("date_order", &m.DateOrder, orderMonthFirst, orderDayFirst, orderYearFirst),
		normalizeChoice("returns", &m.Returns, ReturnsByType, ReturnsNegativeReceipt, ReturnsNegativeQuantity),
		normalizeChoice("discount_sign", &m.DiscountSign, SignNegative, SignPositive),
		normalizeChoice("line_discount_sign", &m.LineDiscountSign, SignNegative, SignPositive),
		normalizeChoice("quantity_separator", &m.QuantitySeparator, ".", ","),
		normalizeChoice("fractions", &m.Fractions, fractionsWeight, FractionsShare),
		normalizeChoice("loyalty_element", &m.LoyaltyElement, LoyaltyElements[:]...),
		normalizeChoice("decimal_separator", &m.DecimalSeparator, ".", ","),
	}
	problems = append(problems, checkSpellings("types", m.Types, normalizeType),
		checkSpellings("categories", m.Categories, NormalizeCode), checkSpellings("flags", m.Flags, NormalizeName))
	flags := map[string]bool{}
	for value, isSet := range m.Flags {
		flags[NormalizeName(value)] = isSet
	}
	m.Flags = flags
	m.ReceiptScope = cmp.Or(m.ReceiptScope, ScopeLaneDay)
	for key := range m.Columns {
		if !slices.Contains(ColumnKeys[:], key) {
			problems = append(problems, fmt.Errorf("columns has the key %q; expected one of %q", key, ColumnKeys))
		}
	}
	for value, kind := range m.Types {
		if _, isKnown := LineKinds[NormalizeName(kind)]; !isKnown && NormalizeName(kind) != TypeReprint {
			problems = append(problems, fmt.Errorf(
				"types maps %q to %q; expected sale, return, sale_and_return, void, discount, coupon, reprint or ignore",
				value, kind))
		}
	}
	for index := range m.Rules {
		if err := m.Rules[index].compile(m.Columns); err != nil {
			problems = append(problems, fmt.Errorf("rule %d: %w", index+1, err))
		}
	}
	if isValid := m.TaxRate >= 0 && m.TaxRate <= 100; !isValid {
		problems = append(problems, fmt.Errorf("tax_rate is %g; expected a percentage such as 20", m.TaxRate))
	}
	m.Currency = strings.ToUpper(m.Currency)
	if _, err := currency.ParseISO(m.Currency); m.Currency != "" && err != nil {
		problems = append(problems, fmt.Errorf("currency is %q; expected an ISO 4217 code such as USD", m.Currency))
	}
	if _, err := htmlindex.Get(m.Encoding); m.Encoding != "" && err != nil {
		problems = append(problems, fmt.Errorf("encoding is %q; expected a name such as windows-1252", m.Encoding))
	}
	if m.TimeZone != "" {
		m.Location, err = calendar.LoadLocation(m.TimeZone)
		if err != nil {
			problems = append(problems, fmt.Errorf("time_zone needs a name such as UTC or America/Chicago: %w", err))
		}
	}
	return m, errors.Join(problems...)
}

// normalizeChoice requires *value to be empty or one of choices in any letter case, and gives it that spelling.
func normalizeChoice(key string, value *string, choices ...string) error {
	index := slices.IndexFunc(choices, func(choice string) bool { return strings.EqualFold(choice, *value) })
	if index >= 0 {
		*value = choices[index]
	} else if *value != "" {
		return fmt.Errorf("%s is %q; expected one of %q", key, *value, choices)
	}
	return nil
}

// TranslateType returns the value that Types gives the till's value, or else that value.
func (m *Mapping) TranslateType(value string) string { return cmp.Or(m.FindType(value), value) }

// HasLinkColumn reports whether a row of a CSV file can name a receipt that it voids or returns.
func (m *Mapping) HasLinkColumn() bool { return m.Columns[ColumnKeys[ColumnOriginalReceipt]] != "" }

// FindType returns the value that Types gives the till's value, or "".
func (m *Mapping) FindType(value string) string {
	for mapped, target := range m.Types {
		if normalizeType(mapped) == normalizeType(value) {
			return cmp.Or(target, "sale")
		}
	}
	return ""
}

// checkSpellings fails if two spellings of one till value have different targets.
func checkSpellings[Target comparable](key string, targets map[string]Target, normalize func(string) string) error {
	seen := map[string]Target{}
	for _, value := range slices.Sorted(maps.Keys(targets)) {
		if other, isSeen := seen[normalize(value)]; isSeen && other != targets[value] {
			return fmt.Errorf("%s maps spellings of %q to both %#v and %#v", key, value, other, targets[value])
		}
		seen[normalize(value)] = targets[value]
	}
	return nil
}

// normalizeType is NormalizeName, but keeps a leading minus sign, since a type column can hold signs.
func normalizeType(value string) string {
	if rest, isNegative := strings.CutPrefix(strings.TrimSpace(value), "-"); isNegative {
		return "-" + NormalizeName(rest)
	}
	return NormalizeName(value)
}

// NormalizeName makes names that differ only in case, Unicode form, spacing, hyphens or underscores equal.
func NormalizeName(name string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(norm.NFKC.String(name)), func(character rune) bool {
		return strings.ContainsRune(" \t\r\n\x00_-", character)
	}), " ")
}

// LoyaltyElements holds the elements that can have a loyalty id, by preference. Beside a LoyaltyAccountID, some tills
// put the programme's name in CustomerID.
var LoyaltyElements = [...]string{"LoyaltyID", "LoyaltyAccountID", "CustomerID"}
