package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"

	"github.com/storesum/storesum/client/model"
)

// The types of alerts and scheduled reports. Package [model] documents their fields.
type (
	Rule             = model.Rule
	RuleStatus       = model.RuleStatus
	RuleList         = model.RuleList
	Notification     = model.Notification
	NotificationList = model.NotificationList
	Finding          = model.Finding
	Workbook         = model.Workbook
	Delivery         = model.Delivery
)

// The kinds and states of a rule, and the states of a delivery.
const (
	RuleThreshold     = model.RuleThreshold
	RuleDark          = model.RuleDark
	RuleDeviation     = model.RuleDeviation
	RuleReport        = model.RuleReport
	RuleActive        = model.RuleActive
	RulePaused        = model.RulePaused
	RuleEnded         = model.RuleEnded
	DeliveryPending   = model.DeliveryPending
	DeliverySent      = model.DeliverySent
	DeliveryFailed    = model.DeliveryFailed
	DeliveryCancelled = model.DeliveryCancelled
)

// SaveRule returns nil once a majority has rule. It sets an empty rule.ID first, so a retry saves no second rule.
func (a *Analyst) SaveRule(ctx context.Context, rule *Rule) error {
	if rule.ID == "" {
		rule.ID = rand.Text()
	}
	_, err := callAlertRoute[struct{}](ctx, a, http.MethodPost, "rules", *rule)
	return err
}

// DeleteRule ends a rule and cancels its pending deliveries. Its history stays.
func (a *Analyst) DeleteRule(ctx context.Context, id string) error {
	_, err := callAlertRoute[struct{}](ctx, a, http.MethodPost, "rules/delete", map[string]string{"id": id})
	return err
}

// ListRules returns the caller's rules, or everybody's for the operator.
func (a *Analyst) ListRules(ctx context.Context) (*RuleList, error) {
	return callAlertRoute[RuleList](ctx, a, http.MethodGet, "rules", nil)
}

// ListNotifications returns one page of the history. An empty ruleID selects all rules, and an empty cursor the newest.
func (a *Analyst) ListNotifications(ctx context.Context, ruleID, cursor string) (*NotificationList, error) {
	parameters := url.Values{"rule": {ruleID}, "cursor": {cursor}}
	return callAlertRoute[NotificationList](ctx, a, http.MethodGet, "notifications?"+parameters.Encode(), nil)
}

func callAlertRoute[Reply any](ctx context.Context, a *Analyst, method, path string, body any) (*Reply, error) {
	return sendWithFailover(ctx, a, func(ctx context.Context, replica *replica) (*Reply, error) {
		reply := new(Reply)
		err := replica.Call(ctx, method, "/v1/alerts/"+path, body, reply)
		replica.recordResponse(err)
		return reply, err
	})
}
