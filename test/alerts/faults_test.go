package alerts_test

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/alert/notify/notifytest"
)

// findHolder returns the index of the aggregator whose counter with name has risen most since baseline, which it sets.
func (f *fixture) findHolder(name string, baseline []float64) (holder int) {
	pattern, largest := regexp.MustCompile(`(?m)^`+name+`\S* (\S+)$`), 0.0
	for index, aggregator := range f.Aggregators {
		response, err := http.Get("http://" + aggregator.HTTPAddress + "/metrics")
		f.requireNoError(err)
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		f.requireNoError(err)
		var sum float64
		for _, match := range pattern.FindAllStringSubmatch(string(text), -1) {
			var value float64
			_, err := fmt.Sscan(match[1], &value)
			f.requireNoError(err)
			sum += value
		}
		if sum-baseline[index] > largest {
			holder, largest = index, sum-baseline[index]
		}
		baseline[index] = sum
	}
	return holder
}

// Each fault hits the sender after the receiver has the message, and before its answer.
func TestNotificationsSurviveKillsAndPartitions(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	const ruleCount = 10
	for index := range ruleCount {
		rule := buildSalesRule(recipient)
		rule.Name, rule.Webhooks = fmt.Sprint("rule ", index), []string{webhookID}
		if index%2 == 0 {
			rule.Kind, rule.Column, rule.Above = client.RuleReport, "", nil
		}
		f.saveRule(f.analyst, rule)
	}
	f.waitForHistory(f.analyst, "", ruleCount)

	attemptCounts := make([]float64, len(f.Aggregators))
	faults := []struct{ start, end func(holder int) }{
		{
			func(holder int) { f.requireNoError(f.Aggregators[holder].Wipe()) },
			func(holder int) { f.requireNoError(f.Aggregators[holder].Restart(t.Context())) },
		},
		{func(holder int) { f.setPartitioned(holder, true) }, func(holder int) { f.setPartitioned(holder, false) }},
		{func(holder int) { f.Aggregators[holder].Pause() }, func(holder int) { f.Aggregators[holder].Resume() }},
	}
	for index, fault := range faults {
		day, holder := index+2, f.findHolder("storesum_alert_attempts_total", attemptCounts)
		arrived, resumed := make(chan struct{}), make(chan struct{})
		blockFirst := sync.OnceFunc(func() {
			close(arrived)
			select {
			case <-resumed:
			case <-t.Context().Done():
			}
		})
		f.mail.SetCheck(func(notifytest.Email) error { blockFirst(); return nil })
		f.closeDay(day, usualShoppers, usualShoppers, usualShoppers)
		<-arrived
		fault.start(holder)
		close(resumed)
		f.waitForHistory(f.analyst, "", day*ruleCount) // The others finish without it.
		fault.end(holder)
		f.waitUntil(func() error { return f.Aggregators[holder].WaitUntilReady(t.Context()) })
	}

	// Two days end while no aggregator evaluates.
	lastDay := len(faults) + 3
	for _, gateway := range f.Gateways {
		f.closeStoreDay(gateway, lastDay-1, usualShoppers)
		f.closeStoreDay(gateway, lastDay, usualShoppers)
	}
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
	}
	f.setClock(getInstant(lastDay+1, 0, 30))
	f.requireNoError(f.StartAggregators(t.Context()))

	history := f.waitForHistory(f.analyst, "", lastDay*ruleCount)
	idsByEvent, emailCounts, requests := map[string]string{}, map[string]int{}, f.webhook.ListMessages()
	for _, email := range f.mail.ListMessages() {
		emailCounts[strings.TrimSuffix(email.Header.Get("Message-ID")[1:], "@example.com>")]++
	}
	for _, notification := range history {
		idsByEvent[notification.RuleName+" "+notification.From] = notification.ID
		isReceived := func(request client.Notification) bool { return request.ID == notification.ID }
		if emailCounts[notification.ID] == 0 || !slices.ContainsFunc(requests, isReceived) {
			t.Errorf("a destination lacks %+v", notification)
		}
	}
	if expected := lastDay * ruleCount; len(history) != expected || len(idsByEvent) != expected ||
		len(emailCounts) != expected {
		t.Errorf("%d notifications, %d rule-days and %d message ids; expected %d of each",
			len(history), len(idsByEvent), len(emailCounts), expected)
	}
	if repeatCount := len(f.mail.ListMessages()) - len(emailCounts); repeatCount == 0 {
		t.Error("no email was repeated, so no fault has hit a sender")
	}
}

func TestBackupRestoresRulesAndPendingDeliveries(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	f.mail.SetCheck(func(notifytest.Email) error { return errRefused })
	id := f.saveRule(f.analyst, buildSalesRule(recipient))
	f.waitForRefusal(id)
	directory := filepath.Join(t.TempDir(), "backup")
	f.runCommand("backup", "--to", directory)
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.mail.SetCheck(nil)
	for _, aggregator := range f.Aggregators {
		f.runCommand("restore", "--from", directory, "--bundle", aggregator.BundleDirectory,
			"--data-dir", aggregator.DataDirectory, "--catalog", "catalog.json", "--issued", "authority/issued.json")
	}
	f.requireNoError(f.StartAggregators(t.Context()))
	history := f.waitForHistory(f.analyst, id, 1)
	f.requireSubstrings(history, "State:sent", "Oak Street")
	f.requireSubstrings(f.mail.ListMessages(), history[0].ID)
	f.waitForState(id, client.RuleActive)
}
