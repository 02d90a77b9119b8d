package alert

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	maxNameBytes    = 200
	maxDestinations = 20
	maxHours        = 7 * 24
	maxRuleBytes    = 16 << 10
	maxOwnRules     = 200
	// maxTotalRuleBytes holds about 40,000 usual rules.
	maxTotalRuleBytes = 16 << 20

	// A rule is not evaluated while it has maxPendingCount notifications to deliver, or one while the chain has
	// maxPendingBytes. It then catches up.
	maxPendingCount = 50
	maxPendingBytes = maxHistoryBytes / 2
)

var idPattern = regexp.MustCompile(`^[A-Za-z0-9-]{16,64}$`)

// ruleKind is the logic of one value of model.Rule.Kind.
type ruleKind struct {
	// checkRule refuses the fields of other kinds, and invalid ones of its own.
	checkRule func(*model.Rule, *chain.Catalog) error
	// listChecks returns the queries that the rule needs now. A new rule has at least one.
	listChecks func(*evaluation) []check
}

var ruleKinds = map[string]ruleKind{
	model.RuleThreshold: {checkThresholdRule, listThresholdChecks},
	model.RuleDark:      {checkDarkRule, listDarkChecks},
	model.RuleDeviation: {checkDeviationRule, listDeviationChecks},
	model.RuleReport:    {checkReportRule, listReportChecks},
}

func newInvalidError(format string, arguments ...any) error {
	return refusal.New(refusal.Invalid, format, arguments...)
}

// checkFields refuses rule if it sets a field that is neither common to all kinds nor set in allowed.
func checkFields(rule *model.Rule, allowed model.Rule, fieldNames string) error {
	allowed.ID, allowed.Name, allowed.Kind = rule.ID, rule.Name, rule.Kind
	allowed.Emails, allowed.Webhooks = rule.Emails, rule.Webhooks
	if !hasEqualEncoding(*rule, allowed) {
		return newInvalidError("a rule of kind %s takes only %s, beside its id, name and destinations", rule.Kind, fieldNames)
	}
	return nil
}

func hasEqualEncoding(a, b any) bool {
	first, _ := json.Marshal(a) // Every record has only encodable fields.
	second, _ := json.Marshal(b)
	return slices.Equal(first, second)
}

// checkRepeatedQuery refuses what would tie query to one instant.
func checkRepeatedQuery(query *model.Query, catalog *chain.Catalog) error {
	if query.From != "" || query.To != "" || query.Range == "" {
		return newInvalidError("a rule repeats, so its query needs a range such as yesterday or last_week, not from and to")
	}
	if query.MinVersions != nil || query.StoresOf != nil {
		return newInvalidError("the query of a rule takes neither min_versions nor stores_of")
	}
	if _, err := catalog.ResolveRange(query.Range, cell.MaxDay); err != nil {
		return newInvalidError("range: %v", err)
	}
	return nil
}

func checkRule(rule *model.Rule, catalog *chain.Catalog) error {
	kind, isKnown := ruleKinds[rule.Kind]
	switch {
	case !idPattern.MatchString(rule.ID):
		return newInvalidError("id %.80q is not 16 to 64 random letters, digits or hyphens", rule.ID)
	case rule.Name == "" || len(rule.Name) > maxNameBytes:
		return newInvalidError("name has %d bytes; expected 1 to %d", len(rule.Name), maxNameBytes)
	case strings.ContainsFunc(rule.Name, unicode.IsControl):
		return newInvalidError("name %q has a control character", rule.Name)
	case !isKnown:
		return newInvalidError("kind %.40q is unknown; expected threshold, dark, deviation or report", rule.Kind)
	case min(rule.DarkHours, rule.DeadlineHours) < 0 || max(rule.DarkHours, rule.DeadlineHours) > maxHours:
		return newInvalidError("dark_hours is %d and deadline_hours %d; expected 1 to %d",
			rule.DarkHours, rule.DeadlineHours, maxHours)
	case len(rule.Emails)+len(rule.Webhooks) > maxDestinations:
		return newInvalidError("the rule has %d destinations; the limit is %d",
			len(rule.Emails)+len(rule.Webhooks), maxDestinations)
	}
	for _, delivery := range listDeliveries(rule) {
		if err := checkDestination(delivery, catalog.Notifications); err != nil {
			return err
		}
	}
	return kind.checkRule(rule, catalog)
}

func listDeliveries(rule *model.Rule) (deliveries []model.Delivery) {
	for _, address := range rule.Emails {
		deliveries = append(deliveries, model.Delivery{Email: address, State: model.DeliveryPending})
	}
	for _, id := range rule.Webhooks {
		deliveries = append(deliveries, model.Delivery{Webhook: id, State: model.DeliveryPending})
	}
	return deliveries
}

func checkDestination(delivery model.Delivery, allowed *chain.Notifications) error {
	switch {
	case delivery.Webhook != "" && allowed.FindWebhook(delivery.Webhook) == nil:
		return refusal.New(refusal.Forbidden,
			"webhook %.80q is not in the chain file's notifications.webhooks; ask the operator", delivery.Webhook)
	case delivery.Webhook != "":
	case !chain.IsEmailAddress(delivery.Email):
		return newInvalidError("destination %.80q is not one email address without a display name", delivery.Email)
	case !allowed.AllowsRecipient(delivery.Email):
		return refusal.New(refusal.Forbidden,
			"%s is not in the chain file's notifications.smtp.recipients; ask the operator", delivery.Email)
	}
	return nil
}

func normalizeList(items []string) (normalized []string) {
	for _, item := range items {
		normalized = append(normalized, strings.TrimSpace(item))
	}
	slices.Sort(normalized)
	return slices.CompactFunc(normalized, strings.EqualFold)
}

// SaveRule returns nil once a majority has rule. It first runs the rule's query within reservation, so a rule that
// principal may not run is refused. Saving an equal one again succeeds.
func (s *Service) SaveRule(
	ctx context.Context, reservation *budget.Reservation, principal *access.Principal, rule model.Rule,
) error {
	rule.Name = strings.TrimSpace(rule.Name)
	rule.Emails, rule.Webhooks = normalizeList(rule.Emails), normalizeList(rule.Webhooks)
	if err := checkRule(&rule, principal.GetScope().Catalog); err != nil {
		return err
	}
	saved := &savedRule{Rule: rule, Owner: access.NewOwner(principal)}
	e := &evaluation{savedRule: saved, principal: principal, clock: s.newClock()}
	saved.FirstDay = e.getToday()
	e.progress.Day = saved.FirstDay
	entry := encodeRecord(0, saved, time.Time{})
	if len(entry.Value) > maxRuleBytes {
		return newInvalidError("the rule has %d bytes, over the limit of %d; select many stores by a store list",
			len(entry.Value), maxRuleBytes)
	}
	query := ruleKinds[rule.Kind].listChecks(e)[0].query
	if rule.Kind == model.RuleReport { // Its check reads only the coverage.
		query = buildDatedQuery(rule.Query, e.resolveRange(saved.FirstDay))
	}
	if err := s.restrictQuery(principal.GetScope(), &query); err != nil {
		return err
	}
	if _, err := s.Execute(principal.GetScope().RestrictContext(ctx), reservation, &query); err != nil {
		return err
	}
	if err := s.Table.ConfirmCurrent(); err != nil {
		return err
	}
	records := s.store.getSnapshot()
	if held := s.Table.GetEntry(rulePrefix + rule.ID); held != nil {
		var other savedRule
		_, found := decodeRecord(held, &other)
		if !found || other.Owner.GetKey() != saved.Owner.GetKey() || !hasEqualEncoding(other.Rule, rule) {
			return refusal.New(refusal.Conflict, "id %q has been used for another rule", rule.ID)
		}
		entry = held
	} else if records.ruleCounts[saved.Owner.GetKey()] >= maxOwnRules || records.ruleBytes >= maxTotalRuleBytes {
		return newInvalidError("an analyst can have %d rules, and the chain %d MiB of them; delete some",
			maxOwnRules, maxTotalRuleBytes>>20)
	}
	return s.store.putEntries(userdata.Entries{rulePrefix + rule.ID: entry})
}

// DeleteRule is for the rule's owner and the operator. It succeeds for a deleted rule too.
func (s *Service) DeleteRule(principal *access.Principal, id string) error {
	if err := s.Table.ConfirmCurrent(); err != nil {
		return err
	}
	var rule savedRule
	entry := s.Table.GetEntry(rulePrefix + id)
	_, found := decodeRecord(entry, &rule)
	if entry == nil || found && !principal.IsOperator() && rule.Owner.GetKey() != access.NewOwner(principal).GetKey() {
		return refusal.New(refusal.NotFound, "the token has no rule with the id %.80q", id)
	}
	tombstone := newTombstone(ruleTombstoneLifetime)
	return s.store.putEntries(userdata.Entries{rulePrefix + id: tombstone, progressPrefix + id: tombstone})
}

// checkBacklog returns a refusal while the rule must not add a notification.
func (r *snapshot) checkBacklog(ruleID string) error {
	if r.pendingCounts[ruleID] >= maxPendingCount || r.pendingBytes >= maxPendingBytes && r.pendingCounts[ruleID] > 0 {
		return fmt.Errorf("the rule waits until its %d pending notifications are delivered", r.pendingCounts[ruleID])
	}
	return nil
}

// ListRules returns the rules of principal, or all for the operator, by name.
func (s *Service) ListRules(principal *access.Principal, reserveBytes func(int) error) (*model.RuleList, error) {
	// The sign-in of this request may be the one that resumes her rules.
	if err := cmp.Or(s.saveSignIns(), s.Table.ConfirmCurrent()); err != nil {
		return nil, err
	}
	records, allowed := s.store.getSnapshot(), principal.GetScope().Catalog.Notifications
	list := &model.RuleList{
		Rules: []model.RuleStatus{}, AllowedWebhooks: []string{},
		AllowedEmails: append([]string{}, allowed.ListRecipients()...),
	}
	for _, webhook := range allowed.ListWebhooks() {
		list.AllowedWebhooks = append(list.AllowedWebhooks, webhook.ID)
	}
	ownKey := access.NewOwner(principal).GetKey()
	for _, rule := range records.rules {
		if !principal.IsOperator() && rule.Owner.GetKey() != ownKey {
			continue
		}
		status, err := s.describeRule(records, rule)
		if err := cmp.Or(err, reserveBytes(3*len(s.Table.GetEntry(rulePrefix+rule.ID).GetValue()))); err != nil {
			return nil, err
		}
		list.Rules = append(list.Rules, status)
	}
	slices.SortFunc(list.Rules, func(a, b model.RuleStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	return list, nil
}

func (s *Service) describeRule(records *snapshot, rule *savedRule) (model.RuleStatus, error) {
	var saved progress
	decodeRecord(s.Table.GetEntry(progressPrefix+rule.ID), &saved)
	status := model.RuleStatus{Rule: rule.Rule, Owner: rule.Owner.Name, State: model.RuleActive, Problem: saved.Problem}
	if rule.Kind == model.RuleThreshold {
		status.Condition = formatCondition(&rule.Rule, describeColumn(&rule.Rule, s.Node.GetCatalog()))
	}
	_, err := s.authenticateOwner(rule.Owner)
	switch {
	case isTransient(err):
		return status, err
	case refusal.GetCode(err) == refusal.Unauthorized:
		status.State = model.RuleEnded
	case err != nil:
		status.State = model.RulePaused
	default:
		err = records.checkBacklog(rule.ID)
	}
	if err != nil {
		status.Problem = err.Error()
	}
	return status, nil
}
