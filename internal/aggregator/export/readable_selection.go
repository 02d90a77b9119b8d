package export

import (
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
)

// This file finds filters that exclude each other, as they do after a store or a category has moved.

// checkFilters returns a note that names each store or category which the filter both lists and excludes. If isEmpty,
// the engine has summed nothing, and its 0 describes no store or category.
func (b *readableBuilder) checkFilters() (note string, isEmpty bool) {
	var notes []string
	checkList := func(noun string, listedIDs, selectedIDs []string) {
		excludedIDs := slices.DeleteFunc(slices.Clone(listedIDs), compileFilter(selectedIDs))
		if len(selectedIDs) == 0 {
			notes, isEmpty = append(notes, fmt.Sprintf("No %s matches all of the filters", noun)), true
		} else if len(excludedIDs) > 0 {
			notes = append(notes, fmt.Sprintf("Another filter excludes %s %s", noun, formatMembers(excludedIDs, nil)))
		}
	}
	filter := &b.query.Filter
	if len(filter.Store)+len(filter.Region)+len(filter.StoreGroup)+len(filter.Attribute) > 0 {
		checkList("store", filter.Store, ListSelectedStores(b.result))
	}
	if len(filter.Category) > 0 && len(filter.Department) > 0 {
		var selectedIDs []string
		for _, category := range b.listSelectedCategories() {
			selectedIDs = append(selectedIDs, category.ID)
		}
		checkList("category", filter.Category, selectedIDs)
	}
	return strings.Join(notes, "; "), isEmpty
}

// ListSelectedStores returns the ids of the stores that pass the filters of the query of result.
func ListSelectedStores(result *model.Result) []string {
	return result.ListStoreIDs(collectSelectedStores(result))
}
