package alerts_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/alert/notify/notifytest"
	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/chain"
)

// buildSalesRule returns a rule that reports every store with sales, each day.
func buildSalesRule(emails ...string) client.Rule {
	return client.Rule{
		Name: "Sales", Kind: client.RuleThreshold, Query: client.Query{Range: "yesterday", GroupBy: byStore},
		Column: client.MeasureSalesCents, Above: new(int64(0)), Emails: emails,
	}
}

func (f *fixture) addToken(name string, limit ...string) *client.Analyst {
	return f.newAnalyst(f.runCommand(append([]string{"cluster", "add-token", name, "--output-dir", "."}, limit...)...))
}

func (f *fixture) waitForState(ruleID, expected string) {
	f.Helper()
	operator := f.newAnalyst(f.OperatorToken)
	f.waitUntil(func() error {
		list, err := operator.ListRules(f.Context())
		for index := 0; err == nil && index < len(list.Rules); index++ {
			if list.Rules[index].ID == ruleID && list.Rules[index].State == expected {
				return nil
			}
		}
		return fmt.Errorf("the rules are %+v, error %v; expected the state %s", list, err, expected) //nolint:errorlint
	})
}

// waitForRefusal returns once the mail server has refused a notification of the rule.
func (f *fixture) waitForRefusal(ruleID string) {
	f.Helper()
	operator := f.newAnalyst(f.OperatorToken)
	f.waitUntil(func() error {
		list, err := operator.ListNotifications(f.Context(), ruleID, "")
		if err == nil && !strings.Contains(fmt.Sprint(list), errRefused.Error()) {
			err = fmt.Errorf("the history is %+v, expected a refused attempt", list)
		}
		return err
	})
}

func TestRuleSeesOnlyItsTokensStoresAndEndsWithIt(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	oak, mill := f.addToken("oak", "--store", "N2"), f.addToken("mill", "--store", "S1")
	south := f.addToken("sam", "--region", "south")
	// The first two share one query.
	oakID, millID := f.saveRule(oak, buildSalesRule()), f.saveRule(mill, buildSalesRule())
	southID := f.saveRule(south, buildSalesRule())
	f.waitForRound()
	f.closeDay(2, 0, 21, 22)
	f.waitForRound()
	history := f.requireFindings(oak, oakID, "Oak Street (N2): 120.00", "Oak Street (N2): 126.00")
	f.requireFindings(mill, millID, "Mill Park (S1): 120.00", "Mill Park (S1): 132.00")
	f.requireFindings(south, southID, "Mill Park (S1): 120.00", "Mill Park (S1): 132.00")
	f.requireFindings(oak, millID)
	f.requireSubstrings(oak.DeleteRule(t.Context(), millID), "no rule")

	f.saveRule(oak, client.Rule{
		Name: "Report", Kind: client.RuleReport, Query: client.Query{Range: "yesterday", GroupBy: byStore},
		Emails: []string{recipient},
	})
	f.waitForHistory(oak, "", 3)
	email := f.mail.ListMessages()[0]
	if text := fmt.Sprint(history, email.Text, f.readWorkbook(email.Workbook)); strings.Contains(text, "N1") ||
		strings.Contains(text, "Mill") || !strings.Contains(text, "126.00") {
		t.Errorf("the manager of N2 got %s", text)
	}

	// A revocation, a deletion and the removal of a destination each cancel what is pending.
	f.mail.SetCheck(func(notifytest.Email) error { return errRefused })
	operator := f.newAnalyst(f.OperatorToken)
	for _, step := range []struct {
		owner    *client.Analyst
		end      func(ruleID string)
		expected string
	}{
		{mill, func(string) { f.runCommand("cluster", "revoke-token", "mill", "--output-dir", ".") }, "revoked"},
		{oak, func(ruleID string) { f.requireNoError(operator.DeleteRule(t.Context(), ruleID)) }, "deleted"},
		{south, func(string) {
			f.Chain.Notifications = nil
			f.requireNoError(f.ApplyChain(t.Context()))
		}, "notifications.smtp.recipients"},
	} {
		id := f.saveRule(step.owner, buildSalesRule(recipient))
		f.waitForRefusal(id)
		step.end(id)
		f.requireSubstrings(f.waitForHistory(operator, id, 1), "State:cancelled", step.expected)
	}
	f.waitForState(millID, client.RuleEnded)
	f.closeDay(3, 0, usualShoppers, usualShoppers)
	f.waitForRound()
	f.requireFindings(operator, millID, "Mill Park (S1): 120.00", "Mill Park (S1): 132.00")
}

func TestNotificationOfAMovedStoreIsHiddenAndCancelled(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	f.closeDay(2, 0, 21, usualShoppers)
	f.mail.SetCheck(func(notifytest.Email) error { return errRefused })
	north, total := f.addToken("nina", "--region", "north"), buildSalesRule(recipient)
	total.Query.GroupBy = nil
	oak := total
	oak.Query.Filter.Store = []string{"N2"}
	report := client.Rule{Name: "Report", Kind: client.RuleReport, Query: total.Query, Emails: total.Emails}
	totalID, oakID, reportID := f.saveRule(north, total), f.saveRule(north, oak), f.saveRule(north, report)
	f.setClock(getInstant(3, 12, 0))
	for _, id := range []string{totalID, oakID, reportID} {
		f.waitForRefusal(id)
	}
	f.Chain.Stores[0].Region = "south"
	f.requireNoError(f.ApplyChain(t.Context()))
	// An attempt that was authorized before the edit has ended once a later one is cancelled.
	operator := f.newAnalyst(f.OperatorToken)
	f.requireSubstrings(f.waitForHistory(operator, totalID, 1), "N1", "State:cancelled", "no longer see")
	f.mail.SetCheck(nil)
	f.requireSubstrings(f.waitForHistory(operator, reportID, 1), "N1", "State:sent")
	f.requireFindings(north, oakID, "Oak Street (N2): 126.00")
	f.requireFindings(north, totalID)
	f.requireFindings(north, reportID)
	for _, email := range f.mail.ListMessages() {
		if strings.Contains(email.Text, "N1") ||
			email.Workbook != nil && strings.Contains(f.readWorkbook(email.Workbook), "N1") {
			t.Errorf("the email %q names the store that has moved", email.Text)
		}
	}
}

func TestRulesFollowTheOwnersLastSignIn(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	// The aggregators verify a session by themselves, so the provider is never called.
	f.Chain.SignIn = &chain.SignIn{Issuer: "https://127.0.0.1:1", ClientID: "storesum", Groups: []chain.SignInGroup{
		{ID: "office", HasAllStores: true}, {ID: "south", Grant: chain.Grant{Regions: []string{"south"}}},
	}}
	f.requireNoError(f.ApplyChain(t.Context()))
	signIn := func(age time.Duration, groups ...string) *client.Analyst {
		token, err := signin.NewService(f.OperatorToken, "", nil).EncodeSession(f.Chain.SignIn, &signin.Identity{
			Subject: "42", Name: "mia", Groups: groups, IssueTime: time.Now().Add(-age), Expiry: time.Now().Add(time.Hour),
			SessionID: fmt.Sprint(time.Now().UnixNano()),
		})
		f.requireNoError(err)
		analyst := f.newAnalyst(token)
		if _, err := analyst.ListRules(t.Context()); (err == nil) != (len(groups) > 0) {
			t.Fatalf("a session with the groups %q got the error %v", groups, err)
		}
		return analyst
	}
	const day = 24 * time.Hour
	mia := signIn(7*day+time.Minute, "office")
	id := f.saveRule(mia, buildSalesRule())
	f.waitForState(id, client.RulePaused)
	f.waitForRound()
	f.requireFindings(mia, id)

	mia = signIn(7*day-time.Hour, "office")
	f.waitForRound()
	f.requireFindings(mia, id, formulaName+" (N1): 120.00; Oak Street (N2): 120.00; Mill Park (S1): 120.00")

	mia = signIn(2*time.Hour, "south")
	f.closeDay(2, usualShoppers, usualShoppers, 21)
	f.requireFindings(mia, id, "Mill Park (S1): 126.00")

	signIn(time.Hour)
	f.waitForState(id, client.RulePaused)
	signIn(time.Minute, "south")
	f.waitForState(id, client.RuleActive)

	f.runCommand("cluster", "revoke-user", "mia", "--output-dir", ".")
	mia = signIn(0, "south")
	newID := f.saveRule(mia, buildSalesRule())
	f.waitForState(id, client.RuleEnded)
	f.waitForState(newID, client.RuleActive)
}
