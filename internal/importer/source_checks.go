package importer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// checkOwnStoreValues fails if a file has the store's chain id, which the mapping does not list, and the mapping gives
// the store a value that differs from it only in digits. The tills then have their own numbering, in which that id is
// any store.
func checkOwnStoreValues(s *mapping.Settings, sources []*receipt.Source) error {
	const digits = "0123456789"
	ownCode, hasOwnCode, mappedValue := mapping.NormalizeCode(s.Store.ID), false, ""
	for _, file := range sources {
		for value := range file.StoreMatches {
			hasOwnCode = hasOwnCode || mapping.NormalizeCode(value) == ownCode
		}
	}
	if !hasOwnCode || s.IsOwnIDMapped {
		return nil
	}
	for value, id := range s.Mapping.Stores {
		code := mapping.NormalizeCode(value)
		if id == s.Store.ID && code != "" && strings.Trim(code, digits) == strings.Trim(ownCode, digits) {
			mappedValue = max(mappedValue, value)
		}
	}
	if mappedValue == "" {
		return nil
	}
	return fmt.Errorf("the tills call this store %q, so their %[2]q can be another store; add %[2]q to stores in the "+
		"mapping, with the chain's id of that store", mappedValue, s.Store.ID)
}

// checkStoreSpellings fails if a value that the mapping does not list is taken for this store, and another spelling of
// it is in the files or is mapped to another store. A bundle has no other store's id, so the two can be two stores.
// Beside a store with a similar id, the value must be this store's exact id.
func checkStoreSpellings(s *mapping.Settings, sources []*receipt.Source) error {
	spellings := map[string]bool{}
	for value, id := range s.Mapping.Stores {
		if id != s.Store.ID {
			spellings[value] = false
		}
	}
	for _, file := range sources {
		maps.Copy(spellings, file.StoreMatches)
	}
	values := slices.Sorted(maps.Keys(spellings))
	for _, value := range values {
		if !spellings[value] || s.Mapping.Stores[value] != "" {
			continue
		}
		if s.Store.HasSimilarID && value != s.Store.ID && value != "" {
			return fmt.Errorf("the store value %.40q can be %q or another store with a similar id; add it to stores in "+
				"the mapping, with the chain's id of its store", value, s.Store.ID)
		}
		for _, other := range values {
			if other != value && mapping.NormalizeCode(other) == mapping.NormalizeCode(value) {
				return fmt.Errorf("the store values %.40q and %.40q can be one store or two; add both to stores in the "+
					"mapping, each with the chain's id of its store", value, other)
			}
		}
	}
	return nil
}

// checkOneCurrency refuses an import whose receipts are in several currencies, since they cannot be summed.
func checkOneCurrency(sources []*receipt.Source) error {
	paths := map[string]string{}
	for _, s := range sources {
		for mark, isAllowed := range s.Currencies {
			if isAllowed {
				paths[mark] = s.Path
			}
		}
	}
	marks := slices.Sorted(maps.Keys(paths))
	for index, mark := range marks {
		for _, other := range marks[:index] {
			if !chain.CanBeSameCurrency(mark, other) {
				return fmt.Errorf("%s has amounts in %.20s, and %s in %.20s; convert them, or set currency in the "+
					"mapping to reject the receipts in other currencies", paths[other], other, paths[mark], mark)
			}
		}
	}
	return nil
}

// listUnconfirmedCurrencies returns the currencies that the mapping or an export names, if the chain file names none.
// An import sees one store, so nothing then shows that the other stores' amounts can be added to its own.
func (i *Import) listUnconfirmedCurrencies() (marks []string) {
	if i.Catalog.Currency != "" {
		return nil
	} else if i.Currency != "" {
		return []string{i.Currency}
	}
	for _, s := range i.sources {
		for mark := range s.Currencies {
			marks = append(marks, fmt.Sprintf("%.20s", mark))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(marks)))
}

// checkChainCurrency fails if the import has an unconfirmed currency.
func (i *Import) checkChainCurrency() error {
	marks := i.listUnconfirmedCurrencies()
	if len(marks) == 0 {
		return nil
	}
	return fmt.Errorf("the amounts are in %s and the chain file names no currency, so their days cannot be "+
		"verified; add a line such as currency: USD to the chain file, and run storesum cluster apply", marks[0])
}

// checkTaxFlags judges the flags of all files together, since a file of one transaction can have only zero-rated items.
func (i *Import) checkTaxFlags() error {
	isMapped := i.Mapping.PricesIncludeTax != nil && *i.Mapping.PricesIncludeTax
	if !isMapped && !slices.ContainsFunc(i.entries, func(e *receipt.Entry) bool { return e.Tax.IsIncluded }) {
		return nil
	}
	return receipt.RequireStatedTax(i.entries)
}

// checkJournalTaxes is checkTaxFlags for one of a watcher's files, in which a receipt of taxDay has stated a tax. That
// excuses a single receipt of no later day. It returns taxDay, advanced by the receipts until today.
func (i *Import) checkJournalTaxes(taxDay, today cell.Day) (cell.Day, error) {
	if len(i.entries) == 1 && i.entries[0].GetDay() <= taxDay {
		return taxDay, nil
	}
	for _, e := range i.entries {
		if e.Tax.IsStated && e.GetDay() <= today {
			taxDay = max(taxDay, e.GetDay())
		}
	}
	return taxDay, i.checkTaxFlags()
}
