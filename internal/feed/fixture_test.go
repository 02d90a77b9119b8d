package feed

import (
	"fmt"

	"github.com/storesum/storesum/client/model"
)

// buildPage returns the first dayCount days of S1, each with cents of sales, and one row of each dimension.
func buildPage(dayCount int, cents int64) *model.Changes {
	page := &model.Changes{Cursor: fmt.Sprint(cents), Dimensions: &model.Dimensions{
		Stores: []model.StoreDimension{{
			Store: "S1", Attributes: map[string]string{"format": "mall"}, Groups: map[string]string{"pilot": ""},
		}},
		Calendar: []model.CalendarDay{{Day: "2025-01-01", Week: "2024-12-30"}},
	}}
	for index := range dayCount {
		amounts := model.Amounts{SalesCents: cents}
		page.StoreDays = append(page.StoreDays, model.StoreDay{
			Store: "S1", Day: fmt.Sprint("2025-01-0", index+1), Amounts: amounts,
			Categories: []model.CategoryRow{{Amounts: amounts}},
		})
	}
	return page
}
