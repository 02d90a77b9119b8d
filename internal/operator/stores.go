package operator

import (
	"context"
	"net/http"

	"github.com/storesum/storesum/client"
)

func (o *Operator) listStores(ctx context.Context) (list client.StoreList, err error) {
	err = o.callAny(ctx, http.MethodGet, storesPath, nil, &list)
	return list, err
}

// ClearGaps has a connected store clear its gaps in the inclusive dates from to to.
func (o *Operator) ClearGaps(ctx context.Context, storeID, from, to string) error {
	var health client.StoreHealth
	request := map[string]string{"store": storeID, "from": from, "to": to}
	if err := o.callAny(ctx, http.MethodPost, clearGapsPath, request, &health); err != nil {
		return err
	}
	o.printLine("%s has no gap from %s to %s; a cleared day stays partial until the store's next hourly release, "+
		"and is never exact", storeID, from, to)
	for _, gap := range health.Gaps {
		o.printLine("  remaining gap: %s to %s, %s", gap.From, gap.To, gap.Reason)
	}
	return nil
}
