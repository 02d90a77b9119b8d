package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/alert/notify"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/queryflags"
)

func init() {
	command := &cobra.Command{Use: "alerts", Short: "Manage alerts and scheduled reports"}
	command.AddCommand(newAddRuleCommand(), newListRulesCommand(), newHistoryCommand(), newWebhookSecretCommand(),
		connectAnalyst(&cobra.Command{Use: "delete RULE_ID", Short: "Delete a rule", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, analyst *client.Analyst, arguments []string) error {
				return analyst.DeleteRule(ctx, arguments[0])
			}))
	rootCommand.AddCommand(command)
}

// connectAnalyst makes command call run with a client of the aggregators.
func connectAnalyst(command *cobra.Command, run func(context.Context, *client.Analyst, []string) error) *cobra.Command {
	access := addAccessFlags(command)
	addAggregatorFlags(command, access)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		analyst, err := access.OpenAnalyst()
		if err != nil {
			return err
		}
		defer analyst.Close()
		ctx, cancel := context.WithTimeout(command.Context(), time.Minute)
		defer cancel()
		return run(ctx, analyst, arguments)
	}
	return command
}

func newAddRuleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add (threshold | dark | deviation | report) NAME",
		Short: "Save a rule, and print its id",
		Args:  cobra.ExactArgs(2),
		Example: `  storesum alerts add dark "Dark regions" --group-by region --webhook operations
  storesum alerts add threshold "Slow stores" --range today --group-by store --compare-days 7 \
    --column sales_cents_change_bp --below -2500 --email vi@example.com
  storesum alerts add deviation "Unusual falls" --email vi@example.com
  storesum alerts add report "Monday report" --range last_week --group-by region --email vi@example.com`,
	}
	var rule client.Rule
	flags := command.Flags()
	query := queryflags.AddFlags(flags)
	flags.StringVar(&rule.Column, "column", "", "the column that a threshold tests")
	for name, limit := range map[string]**int64{"above": &rule.Above, "below": &rule.Below} {
		flags.Func(name, "report the rows "+name+" this `integer`, in minor units or basis points", func(text string) error {
			value, err := strconv.ParseInt(text, 10, 64)
			*limit = &value
			return err
		})
	}
	flags.IntVar(&rule.DarkHours, "dark-hours", 0, "hours without data after which a store is dark (default 2)")
	flags.IntVar(&rule.DeadlineHours, "deadline-hours", 0,
		"hours after its range for which a report or deviation rule waits for missing data (default 12)")
	flags.StringSliceVar(&rule.Emails, "email", nil, "send to these addresses")
	flags.StringSliceVar(&rule.Webhooks, "webhook", nil, "send to the chain file's webhooks with these ids")
	return connectAnalyst(command, func(ctx context.Context, analyst *client.Analyst, arguments []string) error {
		rule.Kind, rule.Name, rule.Query = arguments[0], arguments[1], *query
		if err := analyst.SaveRule(ctx, &rule); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), rule.ID)
		return err
	})
}

func newListRulesCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the token's rules, or all for the operator", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return connectAnalyst(command, func(ctx context.Context, analyst *client.Analyst, _ []string) error {
		list, err := analyst.ListRules(ctx)
		if err != nil {
			return err
		}
		if *isJSON {
			return printIndentedJSON(command, list)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "ID\tKIND\tNAME\tOWNER\tDESTINATIONS\tSTATE\tPROBLEM")
		for _, rule := range list.Rules {
			fmt.Fprintf(table, "%s\t%s\t%q\t%q\t%s\t%s\t%s\n", rule.ID, rule.Kind, rule.Name, rule.Owner,
				strings.Join(append(rule.Emails, rule.Webhooks...), ","), rule.State, rule.Problem)
		}
		return table.Flush()
	})
}

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history", Short: "Print the newest notifications", Args: cobra.NoArgs}
	ruleID := command.Flags().String("rule", "", "only those of the rule with this id")
	limit := command.Flags().Uint("limit", 50, "maximum number of notifications")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return connectAnalyst(command, func(ctx context.Context, analyst *client.Analyst, _ []string) error {
		notifications := []client.Notification{}
		for cursor, hasMore := "", true; hasMore && uint(len(notifications)) < *limit; hasMore = cursor != "" {
			page, err := analyst.ListNotifications(ctx, *ruleID, cursor)
			if err != nil {
				return err
			}
			notifications, cursor = append(notifications, page.Notifications...), page.NextCursor
		}
		notifications = notifications[:min(uint(len(notifications)), *limit)]
		if *isJSON {
			return printIndentedJSON(command, notifications)
		}
		output := command.OutOrStdout()
		for _, notification := range notifications {
			fmt.Fprintf(output, "%s %s", notification.Time.Format(time.RFC3339), notify.FormatText(&notification))
			for _, delivery := range notification.Deliveries {
				fmt.Fprintf(output, "To %s%s: %s", delivery.Email, delivery.Webhook, delivery.State)
				if delivery.Error != "" {
					fmt.Fprintf(output, ", %q", delivery.Error)
				}
				fmt.Fprintln(output)
			}
			fmt.Fprintln(output)
		}
		return nil
	})
}

func newWebhookSecretCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "webhook-secret WEBHOOK_ID",
		Short: "Print the secret with which a webhook verifies its requests; needs the operator token",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			token, err := bundle.ReadToken(filepath.Join(directory, bundle.OperatorTokenFile))
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), notify.DeriveWebhookSecret(token, arguments[0]))
			}
			return err
		},
	}
	addChainDirectoryFlag(command, &directory)
	return command
}
