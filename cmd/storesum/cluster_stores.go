package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/operator"
	"github.com/storesum/storesum/internal/pki"
)

const maxTokenDays = 90

func init() {
	addInviteCommand()
	addCertificateCommands()
	addClusterCommand("replace-gateway STORE_ID", "Revoke a store's gateway, admit a new one and name the days to replay",
		cobra.ExactArgs(1), func(ctx context.Context, o *operator.Operator, ids []string) error {
			return o.ReplaceGateway(ctx, ids[0])
		})

	var isConfirmed bool
	purge := addClusterCommand("purge-store STORE_ID",
		"Stop expecting a removed store that never traded, such as a mistyped id",
		cobra.ExactArgs(1), func(ctx context.Context, o *operator.Operator, ids []string) error {
			return o.PurgeStore(ctx, ids[0], isConfirmed)
		})
	purge.Flags().BoolVar(&isConfirmed, "confirm-no-sales", false, "state that the store's gateway has recorded no sale")

	var from, to string
	clearGaps := addClusterCommand("clear-gaps STORE_ID", "Declare a store's days as complete as they will get",
		cobra.ExactArgs(1), func(ctx context.Context, o *operator.Operator, ids []string) error {
			first, firstErr := cell.ParseDay(from)
			last, lastErr := cell.ParseDay(cmp.Or(to, from))
			if err := cmp.Or(firstErr, lastErr); err != nil {
				return err
			}
			if first > last {
				return fmt.Errorf("--from %s is after --to %s", first, last)
			}
			return o.ClearGaps(ctx, ids[0], cell.DayRange{First: first, Last: last})
		})
	clearGaps.Flags().StringVar(&from, "from", "", "first business date, YYYY-MM-DD")
	clearGaps.Flags().StringVar(&to, "to", "", "last business date (default: --from)")
	cobra.CheckErr(clearGaps.MarkFlagRequired("from"))
}

func addInviteCommand() {
	var includeAll bool
	var validDays int
	command := addClusterCommand("invite STORE_ID...", "Print a one-time enrolment token for each store",
		cobra.ArbitraryArgs, func(ctx context.Context, o *operator.Operator, ids []string) error {
			if includeAll == (len(ids) > 0) {
				return errors.New("expected either store ids or --all")
			}
			if validDays < 1 || validDays > maxTokenDays {
				return fmt.Errorf("--valid-days is %d; expected 1 to %d", validDays, maxTokenDays)
			}
			return o.InviteStores(ctx, ids, time.Now().AddDate(0, 0, validDays))
		})
	command.Flags().BoolVar(&includeAll, "all", false, "invite every unrevoked store in the chain file")
	command.Flags().IntVar(&validDays, "valid-days", operator.DefaultTokenDays, "days until an unused token expires")
}

func addCertificateCommands() {
	var storeIDs, aggregatorIDs []string
	var withinDays int
	listNodes := func() []pki.Node {
		nodes := bundle.ListStores(storeIDs)
		for _, id := range aggregatorIDs {
			nodes = append(nodes, pki.Node{IsAggregator: true, ID: id})
		}
		return nodes
	}
	revoke := addClusterCommand("revoke", "Revoke all certificates and enrolment tokens of the named nodes", cobra.NoArgs,
		func(ctx context.Context, o *operator.Operator, _ []string) error { return o.Revoke(ctx, listNodes()) })
	renew := addClusterCommand("renew", "Issue new certificates to the named nodes, or to all that expire soon",
		cobra.NoArgs, func(ctx context.Context, o *operator.Operator, _ []string) error {
			if nodes := listNodes(); len(nodes) > 0 {
				return o.Renew(ctx, nodes)
			}
			return o.RenewExpiring(ctx, time.Now().AddDate(0, 0, withinDays))
		})
	for _, command := range []*cobra.Command{revoke, renew} {
		command.Flags().StringArrayVar(&storeIDs, "store", nil, "store id (repeatable)")
		command.Flags().StringArrayVar(&aggregatorIDs, "aggregator", nil, "aggregator id (repeatable)")
	}
	revoke.MarkFlagsOneRequired("store", "aggregator")
	renew.Flags().IntVar(&withinDays, "within-days", 90,
		"if no node is named, renew the certificates that expire within this many days")

	addClusterCommand("upgrade-authority", "Let a chain from the first release use enrolment and self-renewal",
		cobra.NoArgs, func(_ context.Context, o *operator.Operator, _ []string) error { return o.UpgradeAuthority() })
}
