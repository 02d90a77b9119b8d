package chain

import (
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/cell"
)

// Index maps the ids of one catalog to their codes. It is read-only after NewIndex.
type Index struct {
	Stores      map[string]StoreCode
	Regions     map[string]int          // Values index Catalog.Regions.
	Departments map[string]int          // Values index Catalog.Departments.
	Categories  map[string]cell.Product // Includes retired categories, whose history can still be queried.
	// UnknownCategory is the product of the category UnknownID.
	UnknownCategory cell.Product
	// GetCategoryHash returns a hash, in hexadecimal, of all that determines which category a name or an id resolves to.
	GetCategoryHash func() string

	products []Product
}

// NewIndex builds the index of catalog.
func NewIndex(catalog *Catalog) *Index {
	index := &Index{
		Stores:      make(map[string]StoreCode, len(catalog.Stores)),
		Regions:     make(map[string]int, len(catalog.Regions)),
		Departments: make(map[string]int, len(catalog.Departments)),
		Categories:  make(map[string]cell.Product, len(catalog.Products)),
		products:    catalog.Products,
	}
	for _, store := range catalog.Stores {
		index.Stores[store.ID] = store.Code
	}
	for code, region := range catalog.Regions {
		index.Regions[region.ID] = code
	}
	for code, department := range catalog.Departments {
		index.Departments[department.ID] = code
	}
	for code, product := range catalog.Products {
		if product.IsCategory() {
			index.Categories[product.ID] = cell.Product(code)
		}
	}
	index.UnknownCategory = index.Categories[UnknownID]
	index.GetCategoryHash = sync.OnceValue(index.hashCategories)
	return index
}

// ResolveCategory returns the product that a new sale line counts under: UnknownCategory if the chain file does
// not list id.
func (i *Index) ResolveCategory(id string) cell.Product {
	if product, found := i.Categories[id]; found && !i.products[product].Retired {
		return product
	}
	return i.UnknownCategory
}

// hashCategories must not change between releases, since outboxes store its result.
func (i *Index) hashCategories() string {
	hash := xxh3.New()
	for _, product := range i.products {
		if product.IsCategory() {
			fmt.Fprintf(hash, "%q%q%t", product.ID, product.Name, product.Retired)
		}
	}
	return fmt.Sprintf("%016x", hash.Sum64())
}
