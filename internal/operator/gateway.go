package operator

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
)

// replayLookbackDays is how far back ReplaceGateway looks for a store's last released day.
const replayLookbackDays = 366

// ReplaceGateway revokes a store's certificates, reissues its bundle with a new admin token, and reports an enrolment
// token and the business dates that the till's journal must be replayed for. The tills keep their token.
func (o *Operator) ReplaceGateway(ctx context.Context, storeID string) error {
	nodes := []pki.Node{{ID: storeID}}
	if err := o.revokeNodes(ctx, nodes, false); err != nil {
		return err
	}
	if err := o.markUnsyncedLoss(ctx, storeID); err != nil {
		return err
	}
	if err := o.directory.DiscardAdminToken(storeID); err != nil {
		return err
	}
	if err := o.directory.ReissueBundles(nodes, time.Now()); err != nil {
		return err
	}
	bundlePath := o.directory.GetBundlePath(nodes[0])
	tokens, err := o.directory.CreateEnrolmentTokens([]string{storeID}, time.Now().AddDate(0, 0, DefaultTokenDays))
	o.publishCertificates(ctx)
	switch {
	case errors.Is(err, bundle.ErrAuthorityOutdated):
		o.printLine("copy %s to the new machine", bundlePath)
	case err != nil:
		return err
	default:
		o.printLine("on the new machine, within %d days (or else copy %s to it):\n\nstoresum enrol --bundle BUNDLE %s\n",
			DefaultTokenDays, bundlePath, tokens[0])
	}
	o.printLine("then run: storesum gateway --bundle BUNDLE --data-dir EMPTY_DIRECTORY --listen ADDRESS")
	o.printLine("the admin token is new too: copy the new bundle to each other machine that runs a relay or imports")
	o.reportReplayDays(ctx, storeID)
	return nil
}

// markUnsyncedLoss tells the next gateway of a store that it is a replacement, unless a central state will.
func (o *Operator) markUnsyncedLoss(ctx context.Context, storeID string) error {
	code := chain.NewIndex(o.directory.Catalog).Stores[storeID]
	health, _ := o.getStoreHealth(ctx, storeID) // The mark is harmless if a state exists after all.
	if health.Version > 0 || o.directory.Catalog.GetStore(code).HasUnsyncedLoss {
		return nil
	}
	return o.editCatalog(ctx, func(next *chain.Catalog) error {
		next.MarkUnsyncedLoss(code)
		return nil
	})
}

func (o *Operator) reportReplayDays(ctx context.Context, storeID string) {
	catalog := o.directory.Catalog
	today, _ := catalog.GetStore(chain.NewIndex(catalog).Stores[storeID]).Calendar.GetSlot(time.Now())
	first, isFound, err := o.findFirstReplayDay(ctx, storeID, today)
	switch {
	case err != nil:
		o.printLine("cannot determine the days to replay (%v); storesum status lists them once the new gateway connects", err)
	case !isFound:
		o.printLine("the aggregators have no sales of %s in the last %d days; if they have lost them, restore a backup "+
			"BEFORE you start the gateway, and otherwise replay the till's whole journal with storesum import",
			storeID, replayLookbackDays)
	default:
		// The lost disk may have changed any day of its window, and the refunds of those name sales of the window before.
		o.printLine("once it is connected, replay the till's journal for business dates %s to %s with storesum import, "+
			"and send each day's control totals; the days from %s on lack sales until then",
			first-cell.Day(2*catalog.CorrectionWindowDays+1), today, first)
	}
}

// findFirstReplayDay returns the earlier of the store's last day with released sales and its first with withheld ones.
func (o *Operator) findFirstReplayDay(
	ctx context.Context, storeID string, today cell.Day,
) (first cell.Day, isFound bool, err error) {
	query := client.Query{
		From: (today - replayLookbackDays).String(), To: today.String(), GroupBy: []string{client.DimensionDay},
		Filter: client.Filter{Store: []string{storeID}},
	}
	var result struct {
		Rows []struct{ Day *cell.Day }
	}
	health, err := o.getStoreHealth(ctx, storeID)
	if err := errors.Join(err, o.callAny(ctx, http.MethodPost, queryPath, query, &result)); err != nil {
		return 0, false, err
	}
	for _, row := range result.Rows {
		if row.Day != nil {
			first, isFound = max(first, *row.Day), true
		}
	}
	if health.WithheldSince == "" {
		return first, isFound, nil
	}
	withheld, err := cell.ParseDay(health.WithheldSince)
	return min(first, withheld), isFound, err
}
