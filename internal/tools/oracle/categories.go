package oracle

import (
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// CategoryHour is one category in one local hour. Date is YYYY-MM-DD.
type CategoryHour struct {
	Category, Date string
	Hour           int
}

// CategorySales holds one store's sales in cents.
type CategorySales map[CategoryHour]int64

// Record adds one result of Store.Record. A void cancels its sale, which must be in the same result.
func (s CategorySales) Record(transactions []simulate.Transaction) {
	isVoided := map[string]bool{}
	for _, transaction := range transactions {
		if transaction.Type == client.TypeVoid {
			isVoided[transaction.OriginalID] = true
		}
	}
	for _, transaction := range transactions {
		if transaction.Type != client.TypeSale || isVoided[transaction.ID] {
			continue
		}
		key := CategoryHour{Date: transaction.Time.Format(time.DateOnly), Hour: transaction.Time.Hour()}
		for _, line := range transaction.Lines {
			key.Category = line.Category
			s[key] += line.AmountCents
		}
	}
}
