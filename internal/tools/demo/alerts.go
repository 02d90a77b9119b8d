package demo

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/alert/notify"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// alertTimeout covers the first lease and round on a busy machine.
const alertTimeout = time.Minute

// addRules saves rules without destinations, whose notifications the Alerts page shows. It returns the id of the one
// for dark regions.
func (s *session) addRules(ctx context.Context) (darkRuleID string, err error) {
	byRegion := []string{client.DimensionRegion}
	rules := []client.Rule{
		{Name: "Dark regions", Kind: client.RuleDark, Query: client.Query{GroupBy: byRegion}},
		{
			Name: "Daily report", Kind: client.RuleReport,
			Query: client.Query{Range: "yesterday", GroupBy: byRegion, CompareDays: 7},
		},
		{
			Name: "Stores under last week", Kind: client.RuleThreshold,
			Column: "sales_cents_change_bp", Below: new(int64(-1000)),
			Query: client.Query{Range: "yesterday", GroupBy: []string{client.DimensionStore}, CompareDays: 7},
		},
	}
	for index := range rules {
		if err := s.analyst.SaveRule(ctx, &rules[index]); err != nil {
			return "", fmt.Errorf("save the rule %q: %w", rules[index].Name, err)
		}
	}
	return rules[0].ID, nil
}

// showOutageAlert adds the rules during an outage, and prints the notification of its region.
func (s *session) showOutageAlert(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, alertTimeout)
	defer cancel()
	ruleID, err := s.addRules(ctx)
	if err != nil {
		return err
	}
	return localcluster.WaitUntil(ctx, func() error {
		history, err := s.analyst.ListNotifications(ctx, ruleID, "")
		if err != nil {
			return err
		}
		if len(history.Notifications) == 0 {
			return errors.New("the outage has raised no alert")
		}
		for line := range strings.Lines(notify.FormatText(&history.Notifications[0])) {
			s.printProgress("  %s", line)
		}
		return nil
	})
}
