package inspect

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/storesum/storesum/client"
)

// Settle settles every store and, if waitForAck is set, waits until a majority of replicas has it.
// It writes one line per store, and returns an error if any store failed.
func (n *Nodes) Settle(ctx context.Context, writer io.Writer, waitForAck bool) error {
	replies := callAll(ctx, n.Timeout, n.Stores, func(store Store, ctx context.Context) (string, error) {
		version, err := store.Settle(ctx)
		if err != nil {
			return "", err
		}
		if waitForAck { // A remote caller gets only acked totals.
			err = store.WaitUntilAcked(ctx, version)
		}
		var totals client.GatewayTotals
		if err == nil {
			totals, err = store.GetTotals(ctx)
			if refused, isRefused := errors.AsType[*client.Error](err); isRefused && refused.Code == client.CodeUnavailable {
				return fmt.Sprintf("settled at version %d; no totals: %s", version, refused.Message), nil
			}
		}
		if err != nil {
			return "", fmt.Errorf("settled at version %d, but: %w", version, err)
		}
		withheld := fmt.Sprint(totals.Withheld.SalesCents)
		if !totals.IsAllReleased && totals.Recorded == (client.Totals{}) {
			withheld = "an amount that only a caller at the store can read or release"
		}
		return fmt.Sprintf("settled at version %d; released sales_cents %d, withheld %s",
			version, totals.Released.SalesCents, withheld), nil
	})
	failureCount := 0
	for index, reply := range replies {
		if reply.err != nil {
			reply.value = "error: " + reply.err.Error()
			failureCount++
		}
		fmt.Fprintf(writer, "%s: %s\n", n.Stores[index].ID, reply.value)
	}
	if failureCount > 0 {
		return fmt.Errorf("settle failed at %d of %d stores; it is safe to run it again", failureCount, len(n.Stores))
	}
	return nil
}
