package model

import "time"

// The values of Rule.Kind.
const (
	// RuleThreshold reports each row of a query whose column passes a limit.
	RuleThreshold = "threshold"
	// RuleDark reports the stores or regions that have stopped sending.
	RuleDark = "dark"
	// RuleDeviation reports yesterday's unusual falls in the baskets of a store or a category.
	RuleDeviation = "deviation"
	// RuleReport sends a query as a workbook.
	RuleReport = "report"
)

// Rule is an alert or a scheduled report. It is immutable. Its creator chooses ID, which makes a retry safe.
type Rule struct {
	// ID has 16 to 64 random letters, digits or hyphens.
	ID   string `json:"id"`
	Name string `json:"name"`
	Kind string `json:"kind"`
	// Query needs a Range for RuleThreshold and RuleReport. The other kinds take only its Filter, and RuleDark a GroupBy
	// of store or region.
	Query Query `json:"query,omitzero"`
	// A RuleThreshold has a Column, and either Above or Below in that column's unit.
	Column string `json:"column,omitempty"`
	Above  *int64 `json:"above,omitempty"`
	Below  *int64 `json:"below,omitempty"`
	// DarkHours is how long a store of a RuleDark may send nothing. 0 selects 2.
	DarkHours int `json:"dark_hours,omitempty"`
	// DeadlineHours is how long after its range a RuleReport or RuleDeviation waits for missing data. 0 selects 12.
	DeadlineHours int `json:"deadline_hours,omitempty"`
	// Emails has addresses, and Webhooks ids, that the chain file allows. Without any, only the history has the result.
	Emails   []string `json:"emails,omitempty"`
	Webhooks []string `json:"webhooks,omitempty"`
}

// The values of RuleStatus.State.
const (
	RuleActive = "active"
	// RulePaused lasts until the owner signs in with a group of the chain file.
	RulePaused = "paused"
	// RuleEnded follows the revocation or expiry of the owner's access.
	RuleEnded = "ended"
)

// RuleStatus is a saved rule.
type RuleStatus struct {
	Rule
	Owner string `json:"owner"`
	State string `json:"state"`
	// Condition is that of a RuleThreshold, for people.
	Condition string `json:"condition,omitempty"`
	// Problem says why the rule is not active, or cannot be evaluated.
	Problem string `json:"problem,omitempty"`
}

// RuleList is the reply of GET /v1/alerts/rules.
type RuleList struct {
	Rules []RuleStatus `json:"rules"`
	// AllowedEmails has addresses, and domains as "@example.com". AllowedWebhooks has ids.
	AllowedEmails   []string `json:"allowed_emails"`
	AllowedWebhooks []string `json:"allowed_webhooks"`
}

// Notification is one result of a rule. It is also the body of a webhook.
type Notification struct {
	// ID is the same in each repeat of a delivery.
	ID       string    `json:"id"`
	RuleID   string    `json:"rule_id"`
	RuleName string    `json:"rule_name"`
	Kind     string    `json:"kind"`
	Time     time.Time `json:"time"`
	// From and To are the business dates that it describes.
	From    string `json:"from"`
	To      string `json:"to"`
	Summary string `json:"summary"`
	// Findings has the first 50 of FindingCount.
	Findings     []Finding `json:"findings,omitempty"`
	FindingCount int       `json:"finding_count,omitempty"`
	// Caveats has a sentence for each cause of missing or unverified data.
	Caveats []string `json:"caveats,omitempty"`
	// Deliveries is set only in the history, and Workbook only in the webhook of a report.
	Deliveries []Delivery `json:"deliveries,omitempty"`
	Workbook   *Workbook  `json:"workbook,omitempty"`
}

// Finding is one row, store, region or category of a Notification.
type Finding struct {
	// Labels maps each dimension to an id.
	Labels map[string]string `json:"labels,omitempty"`
	// Value is the column of a RuleThreshold, the dark stores of a region, or the baskets of a RuleDeviation.
	Value *int64 `json:"value,omitempty"`
	// Expected is the estimate of those baskets.
	Expected *int64 `json:"expected,omitempty"`
	Text     string `json:"text"`
}

// Workbook is an xlsx file. JSON has its Content in base64.
type Workbook struct {
	Name    string `json:"name"`
	Content []byte `json:"content"`
}

// The values of Delivery.State.
const (
	DeliveryPending = "pending"
	DeliverySent    = "sent"
	// DeliveryFailed follows three days of attempts.
	DeliveryFailed = "failed"
	// DeliveryCancelled means that the rule, its owner's access or the destination has ended.
	DeliveryCancelled = "cancelled"
)

// Delivery is the state of a Notification at one destination, which is either Email or Webhook.
type Delivery struct {
	Email        string    `json:"email,omitempty"`
	Webhook      string    `json:"webhook,omitempty"`
	State        string    `json:"state"`
	AttemptCount int       `json:"attempt_count,omitempty"`
	AttemptTime  time.Time `json:"attempt_time,omitzero"`
	Error        string    `json:"error,omitempty"`
}

// NotificationList is the reply of GET /v1/alerts/notifications.
type NotificationList struct {
	// Notifications has the newest first.
	Notifications []Notification `json:"notifications"`
	// NextCursor requests the older ones. It is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
}
