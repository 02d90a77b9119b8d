package analyst_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/storesum/storesum/internal/aggregator/alert/notify/notifytest"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// test/alerts covers evaluation and delivery. This file covers the OpenAPI file and the page.

// hiddenRule reports N1 of startChain at once.
const hiddenRule = `{"id":"0123456789abcdef","name":"pilot","kind":"threshold","column":"sales_cents","above":0,
	"query":{"range":"yesterday","filter":{"store":["N1"]}}}`

func TestDashboardSavesRulesAndShowsTheirHistory(t *testing.T) {
	t.Parallel()
	cluster, mail := startChain(t), notifytest.StartMailServer(t, nil)
	cluster.Chain.Notifications = &chain.Notifications{SMTP: &chain.SMTP{
		Address: mail.Address, TLS: chain.SMTPNoTLS, From: "storesum@example.com", Recipients: []string{"@example.com"},
	}}
	requireNoError(t, cluster.ApplyChain(t.Context()))
	p := openPage(t)
	p.signIn(cluster)
	setField := func(name, value string) {
		selector := ".rule-form [name=" + name + "]"
		p.waitForElement(selector)
		p.runActions(chromedp.SetValue(chromedp.CSS(selector), value))
	}

	p.openPage("range=yesterday&region=north&location_level=store")
	p.click("#location .export-menu button")
	p.click(".schedule summary")
	setField("emails", "vi@example.com")
	setField("rule_range", "last_week")
	p.click(".rule-form button")
	p.waitForText(".rule-form", "Saved")

	p.openPage("region=north")
	p.click("#alerts-link")
	setField("rule_name", markupName)
	setField("emails", "eve@example.org")
	setField("limit", "9.5")
	p.selectOption("test", "rise")
	p.click(".rule-form button")
	p.waitForText("#new-rule", "It covers North", "Not saved: eve@example.org is not in the chain file")
	setField("emails", "vi@example.com,sam@example.com")
	p.click(".rule-form button")
	p.waitForText("#rules", markupName+" active", "(like for like) is above 9.50", "region north")
	p.waitForText("#history", markupName+" (N1): 10.00 Oak Street (N2): 10.00", "sent sam@example.com")

	p.openPage("page=alerts")
	p.selectOption("kind", "dark")
	setField("rule_name", "Dark stores")
	p.click(".rule-form button")
	p.waitForText("#history", "1 store went dark", "Mill Park (S1): no data since 2027-01-08 00:00",
		"Report for 2026-12-27 to 2027-01-02, partial", "Download")
	p.waitForValue("document.querySelectorAll('#history .badge.current').length", "3")
	if !slices.ContainsFunc(mail.ListMessages(), func(email notifytest.Email) bool { return email.Workbook != nil }) {
		t.Errorf("the emails are %+v, expected a workbook", mail.ListMessages())
	}
	p.evaluateText("String(window.confirm = () => true)")
	p.click("#rules [aria-label='Delete Dark stores']")
	p.waitForValue("document.querySelectorAll('#rules article').length + document.title", "2storesum")
}

func (s *checkedServer) callAlertEndpoints(token string) {
	s.callEndpoint("POST /v1/alerts/rules", token, hiddenRule, 200)
	s.callEndpoint("POST /v1/alerts/rules", token, strings.Replace(hiddenRule, "pilot", "other", 1), 409)
	emailRule := strings.Replace(hiddenRule, "0,", `0,"emails":["a@b.example"],`, 1)
	s.callEndpoint("POST /v1/alerts/rules", token, emailRule, 403)
	reply, _ := s.callEndpoint("GET /v1/alerts/rules", token, "", 200)
	requireSubstrings(s.t, reply, `"state":"active"`, `"allowed_emails":[]`)
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	requireNoError(s.t, localcluster.WaitUntil(ctx, func() error {
		if reply, _ := s.callEndpoint("GET /v1/alerts/notifications", token, "", 200); !strings.Contains(reply, "N1") {
			return errors.New("the history is " + reply)
		}
		return nil
	}))
	s.callEndpoint("POST /v1/alerts/rules/delete", token, `{"id":"0123456789abcdef"}`, 200)
}
