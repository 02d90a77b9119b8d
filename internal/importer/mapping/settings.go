package mapping

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/receiptid"
)

// MaxLineItemCount bounds the line items of one import, which are held in memory to be grouped and sorted.
const MaxLineItemCount = 10_000_000

// Settings holds what the files of an import share.
type Settings struct {
	Catalog *chain.Catalog
	Store   *chain.Store
	Index   *chain.Index
	// Mapping is empty if the import has none.
	Mapping *Mapping
	// Currency is the ISO 4217 code of the chain file, or else of the mapping, or "".
	Currency string
	// DecimalCount is the number of decimals of the chain's currency.
	DecimalCount int
	// CategoryAliases maps normalized till values, ids and names to category ids.
	CategoryAliases map[string]string
	// StoreAliases maps normalized till values to store ids, and to this store's if any spelling in the mapping does.
	StoreAliases  map[string]string
	IsOwnIDMapped bool
	lineItemCount atomic.Int64
}

func NewSettings(catalog *chain.Catalog, mapping *Mapping) (*Settings, error) {
	mapping = cmp.Or(mapping, &Mapping{})
	s := &Settings{Catalog: catalog, Store: &catalog.Stores[0], Index: chain.NewIndex(catalog), Mapping: mapping}
	s.Currency, s.DecimalCount = cmp.Or(catalog.Currency, mapping.Currency), catalog.GetCurrencyDecimals()
	if mapping.Currency != "" && mapping.Currency != s.Currency {
		return nil, fmt.Errorf("mapping: currency is %s, and the chain file's is %s; convert the amounts, or give the "+
			"store a chain of its own", mapping.Currency, s.Currency)
	}
	if mapping.CurrencyDecimals != nil && *mapping.CurrencyDecimals != s.DecimalCount {
		return nil, fmt.Errorf("mapping: currency_decimals is %d, and the chain file's is %d; correct the chain file, "+
			"or remove the key from the mapping", *mapping.CurrencyDecimals, s.DecimalCount)
	}
	return s, s.buildAliases()
}

// CheckDecimalCount fails if DecimalCount is only the default, and the currency usually has another. A chain file of
// 0.6.0 or earlier could leave it so.
func (s *Settings) CheckDecimalCount() error {
	usualCount := chain.GetUsualDecimals(s.Currency)
	if s.Catalog.CurrencyDecimals != nil || s.Mapping.CurrencyDecimals != nil || usualCount == s.DecimalCount {
		return nil
	}
	return fmt.Errorf("%s usually has %d decimals, and the chain file leaves currency_decimals at %d; set it there to "+
		"the decimals of the amounts that the tills post, or in the mapping if it is %[3]d",
		s.Currency, usualCount, s.DecimalCount)
}

func (s *Settings) buildAliases() error {
	store := s.Store.ID
	s.CategoryAliases, s.StoreAliases = map[string]string{}, map[string]string{NormalizeCode(store): store}
	// A name or id that several categories share up to normalization resolves to "", which matches nothing.
	// A retired category gives way to a current one.
	for _, isRetired := range [...]bool{true, false} {
		aliases := map[string]string{}
		for id, product := range s.Index.Categories {
			for _, alias := range []string{NormalizeCode(id), NormalizeCode(s.Catalog.Products[product].Name)} {
				switch other, isTaken := aliases[alias]; {
				case s.Catalog.Products[product].Retired != isRetired:
				case isTaken && other != id || alias == "":
					aliases[alias] = ""
				default:
					aliases[alias] = id
				}
			}
		}
		maps.Copy(s.CategoryAliases, aliases)
	}
	isMapped := map[string]bool{}
	for value, id := range s.Mapping.Stores {
		if code := NormalizeCode(value); !isMapped[code] || id == store {
			s.StoreAliases[code], isMapped[code] = id, true
		}
		s.IsOwnIDMapped = s.IsOwnIDMapped || NormalizeCode(value) == NormalizeCode(store)
	}
	for _, value := range slices.Sorted(maps.Keys(s.Mapping.Categories)) {
		id := s.Mapping.Categories[value]
		if _, isListed := s.Index.Categories[id]; !isListed {
			return fmt.Errorf("mapping: categories maps %q to %q, which is not a category of the chain file",
				value, id)
		}
		s.CategoryAliases[NormalizeCode(value)] = id
	}
	return nil
}

func NormalizeCode(value string) string { return receiptid.NormalizeNumber(NormalizeName(value)) }

// ResolveCategory returns the category id of the first of values that has one, or else the last of values.
func (s *Settings) ResolveCategory(values ...string) string {
	for _, value := range values {
		if id := s.CategoryAliases[NormalizeCode(value)]; id != "" {
			return id
		}
	}
	return cmp.Or(strings.Clone(strings.TrimSpace(values[len(values)-1])), chain.UnknownID)
}

// IsOwnStore prefers the mapping's own spelling of value, since ids such as 10 and 010 can be two stores.
func (s *Settings) IsOwnStore(value string) bool {
	return cmp.Or(s.Mapping.Stores[value], s.StoreAliases[NormalizeCode(value)]) == s.Store.ID
}

func (s *Settings) GetBusinessDay(instant time.Time) cell.Day {
	day, _ := s.Store.Calendar.GetSlot(instant)
	return day
}

func (s *Settings) IsBeforeOpening(instant time.Time) bool {
	return s.Store.Opened != nil && s.GetBusinessDay(instant) < *s.Store.Opened
}

func (s *Settings) CountLines(count int) error {
	total := s.lineItemCount.Add(int64(count))
	if total > MaxLineItemCount {
		return fmt.Errorf("the import exceeds the limit of %d line items; import fewer days at a time, oldest first",
			MaxLineItemCount)
	}
	return nil
}

// IsValidDay reports whether the gateway can have a sale or a gap on day.
func (s *Settings) IsValidDay(day cell.Day) bool {
	return day > 0 && day <= cell.MaxDay && (s.Store.Opened == nil || day >= *s.Store.Opened)
}
