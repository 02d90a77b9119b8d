package importer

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
)

// MaxLineItemCount bounds the line items of one import, which are held in memory to be grouped and sorted.
const MaxLineItemCount = 10_000_000

// settings holds what the files of an import share.
type settings struct {
	catalog *chain.Catalog
	store   *chain.Store
	index   *chain.Index
	// mapping is empty if the import has none.
	mapping *Mapping
	// currency is the ISO 4217 code of the chain file, or else of the mapping, or "".
	currency string
	// decimalCount is the number of decimals of the chain's currency.
	decimalCount int
	// categoryAliases maps normalized till values, ids and names to category ids.
	categoryAliases map[string]string
	// storeAliases maps normalized till values to store ids.
	storeAliases  map[string]string
	isOwnIDMapped bool
	lineItemCount atomic.Int64
}

func newSettings(catalog *chain.Catalog, mapping *Mapping) (*settings, error) {
	mapping = cmp.Or(mapping, &Mapping{})
	s := &settings{catalog: catalog, store: &catalog.Stores[0], index: chain.NewIndex(catalog), mapping: mapping}
	s.currency, s.decimalCount = cmp.Or(catalog.Currency, mapping.Currency), catalog.GetCurrencyDecimals()
	if mapping.Currency != "" && mapping.Currency != s.currency {
		return nil, fmt.Errorf("mapping: currency is %s, and the chain file's is %s; convert the amounts, or give the "+
			"store a chain of its own", mapping.Currency, s.currency)
	}
	if mapping.CurrencyDecimals != nil && *mapping.CurrencyDecimals != s.decimalCount {
		return nil, fmt.Errorf("mapping: currency_decimals is %d, and the chain file's is %d; correct the chain file, "+
			"or remove the key from the mapping", *mapping.CurrencyDecimals, s.decimalCount)
	}
	return s, s.buildAliases()
}

func (s *settings) buildAliases() error {
	store := s.store.ID
	s.categoryAliases, s.storeAliases = map[string]string{}, map[string]string{normalizeCode(store): store}
	// A name or id that several categories share up to normalization resolves to "", which matches nothing.
	// A retired category gives way to a current one.
	for _, isRetired := range [...]bool{true, false} {
		aliases := map[string]string{}
		for id, product := range s.index.Categories {
			for _, alias := range []string{normalizeCode(id), normalizeCode(s.catalog.Products[product].Name)} {
				switch other, isTaken := aliases[alias]; {
				case s.catalog.Products[product].Retired != isRetired:
				case isTaken && other != id || alias == "":
					aliases[alias] = ""
				default:
					aliases[alias] = id
				}
			}
		}
		maps.Copy(s.categoryAliases, aliases)
	}
	for value, id := range s.mapping.Stores {
		s.storeAliases[normalizeCode(value)] = id
		s.isOwnIDMapped = s.isOwnIDMapped || normalizeCode(value) == normalizeCode(store)
	}
	for _, value := range slices.Sorted(maps.Keys(s.mapping.Categories)) {
		id := s.mapping.Categories[value]
		if _, isListed := s.index.Categories[id]; !isListed {
			return fmt.Errorf("mapping: categories maps %q to %q, which is not a category of the chain file",
				value, id)
		}
		s.categoryAliases[normalizeCode(value)] = id
	}
	return nil
}

func normalizeCode(value string) string { return normalizeNumber(normalizeName(value)) }

// resolveCategory returns the category id of the first of values that has one, or else the last of values.
func (s *settings) resolveCategory(values ...string) string {
	for _, value := range values {
		if id := s.categoryAliases[normalizeCode(value)]; id != "" {
			return id
		}
	}
	return cmp.Or(strings.Clone(strings.TrimSpace(values[len(values)-1])), chain.UnknownID)
}

func (s *settings) isOwnStore(value string) bool {
	return s.storeAliases[normalizeCode(value)] == s.store.ID
}

// checkOwnStoreValues fails if a file has the store's chain id, which the mapping does not list, and the mapping gives
// the store a value that differs from it only in digits. The tills then have their own numbering, in which that id is
// any store.
func (s *settings) checkOwnStoreValues(sources []*source) error {
	const digits = "0123456789"
	ownCode, hasOwnCode, mappedValue := normalizeCode(s.store.ID), false, ""
	for _, file := range sources {
		for value := range file.storeMatches {
			hasOwnCode = hasOwnCode || normalizeCode(value) == ownCode
		}
	}
	if !hasOwnCode || s.isOwnIDMapped {
		return nil
	}
	for value, id := range s.mapping.Stores {
		code := normalizeCode(value)
		if id == s.store.ID && code != "" && strings.Trim(code, digits) == strings.Trim(ownCode, digits) {
			mappedValue = max(mappedValue, value)
		}
	}
	if mappedValue == "" {
		return nil
	}
	return fmt.Errorf("the tills call this store %q, so their %[2]q can be another store; add %[2]q to stores in the "+
		"mapping, with the chain's id of that store", mappedValue, s.store.ID)
}

func (s *settings) getBusinessDay(instant time.Time) cell.Day {
	day, _ := s.store.Calendar.GetSlot(instant)
	return day
}

func (s *settings) isBeforeOpening(instant time.Time) bool {
	return s.store.Opened != nil && s.getBusinessDay(instant) < *s.store.Opened
}

func (s *settings) countLines(count int) error {
	total := s.lineItemCount.Add(int64(count))
	if total > MaxLineItemCount {
		return fmt.Errorf("the import exceeds the limit of %d line items; import fewer days at a time, oldest first",
			MaxLineItemCount)
	}
	return nil
}
