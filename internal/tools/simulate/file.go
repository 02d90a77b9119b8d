package simulate

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

var (
	storeFormats = []string{"express", "supermarket", "superstore"} // In ascending order of size.
	storeBanners = []string{"market", "market", "discount"}
	storeGroups  = []chain.Named{{ID: "test", Name: "Test stores"}, {ID: "control", Name: "Control stores"}}
)

// BuildFile returns the chain file, without aggregators.
func (c *Chain) BuildFile() *chainfile.File {
	file := &chainfile.File{}
	for _, region := range c.Regions {
		file.Regions = append(file.Regions, chain.Named{ID: region.ID, Name: region.Name})
	}
	storesBySize := slices.SortedFunc(slices.Values(c.Stores), func(a, b Store) int {
		return cmp.Compare(a.BasketsPerDay, b.BasketsPerDay)
	})
	formats := map[string]string{}
	for rank, store := range storesBySize {
		formats[store.ID] = storeFormats[rank*len(storeFormats)/len(c.Stores)]
	}
	for index, store := range c.Stores {
		banner := storeBanners[index/len(c.Regions)%len(storeBanners)]
		file.Stores = append(file.Stores, chainfile.FileStore{
			ID: store.ID, Name: store.Name, Region: store.Region, TimeZone: store.Location.String(),
			Attributes: map[string]string{"format": formats[store.ID], "banner": banner},
		})
	}
	// Each group takes every third store by size, so that the groups are alike.
	for index, name := range storeGroups[:min(len(storeGroups), len(c.Stores))] {
		group := chainfile.FileStoreGroup{ID: name.ID, Name: name.Name}
		for rank := index; rank < len(storesBySize); rank += 3 {
			group.Stores = append(group.Stores, storesBySize[rank].ID)
		}
		file.StoreGroups = append(file.StoreGroups, group)
	}
	for _, department := range c.Departments {
		file.Departments = append(file.Departments, chain.Named{ID: department.ID, Name: department.Name})
	}
	for _, category := range c.Categories {
		entry := chainfile.FileCategory{ID: category.ID, Name: category.Name, Department: category.Department}
		file.Categories = append(file.Categories, entry)
	}
	return file
}
