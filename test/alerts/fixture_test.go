// Package alerts_test tests alerts and scheduled reports against real processes, a mail server and a webhook.
package alerts_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/alert/notify/notifytest"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	recipient = "vi@example.com"
	webhookID = "operations"
	// A usual day has usualShoppers in each of two hours, who pay 300 each.
	usualShoppers = 20
	formulaName   = `=HYPERLINK("https://example.com")`
	waitTimeout   = 2 * time.Minute
)

// fixture has three aggregators, and the stores N1, N2 and S1, which have closed January 1.
type fixture struct {
	*testing.T
	*localcluster.Cluster
	mail    *notifytest.MailServer
	webhook *notifytest.Webhook
	analyst *client.Analyst
	// links has the path from each aggregator to each other one, by their indexes.
	links map[[2]int]*localcluster.Link
	now   time.Time
}

func getInstant(day, hour, minute int) time.Time {
	return time.Date(2027, 1, day, hour, minute, 0, 0, time.UTC)
}

func startChain(t *testing.T) *fixture {
	f := &fixture{T: t, mail: notifytest.StartMailServer(t, nil), links: map[[2]int]*localcluster.Link{}}
	f.webhook = notifytest.StartWebhook(t, sync.OnceValue(func() string {
		return f.runCommand("alerts", "webhook-secret", webhookID)
	}))
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north", Name: "North"}, {ID: "south", Name: "South"}},
		Stores: []chainfile.FileStore{
			{ID: "N1", Name: formulaName, Region: "north", TimeZone: "UTC"},
			{ID: "N2", Name: "Oak Street", Region: "north", TimeZone: "UTC"},
			{ID: "S1", Name: "Mill Park", Region: "south", TimeZone: "UTC"},
		},
		Departments: []chain.Named{{ID: "dairy"}},
		Categories:  []chainfile.FileCategory{{ID: "milk", Name: "Milk", Department: "dairy"}},
		Notifications: &chain.Notifications{
			SMTP: &chain.SMTP{
				Address: f.mail.Address, TLS: chain.SMTPNoTLS, From: "storesum@example.com", Recipients: []string{"@example.com"},
			},
			Webhooks: []chain.Webhook{{ID: webhookID, URL: f.webhook.URL}},
		},
	}
	f.now = getInstant(1, 0, 0)
	f.Cluster = clustertest.New(t, localcluster.Options{Chain: file, ManualClock: f.now, AggregatorClock: f.now})
	for sourceIndex, source := range f.Aggregators {
		for targetIndex, target := range f.Aggregators {
			if source != target {
				link := localcluster.NewLink()
				t.Cleanup(func() { link.Close() })
				address, err := link.AddProxy(target.SyncAddress)
				f.requireNoError(err)
				source.ExtraArguments = append(source.ExtraArguments, "--aggregator-address", target.ID+"="+address)
				f.links[[2]int{sourceIndex, targetIndex}] = link
			}
		}
	}
	f.requireNoError(f.Start(t.Context()))
	f.analyst = f.newAnalyst(f.AnalystToken)
	f.closeDay(1, usualShoppers, usualShoppers, usualShoppers)
	return f
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) newAnalyst(token string) *client.Analyst {
	analyst := client.NewAnalyst(f.ListHTTPAddresses(), token)
	f.Cleanup(analyst.Close)
	return analyst
}

// runCommand returns the output of a command that must succeed.
func (f *fixture) runCommand(arguments ...string) string {
	f.Helper()
	command := exec.CommandContext(f.Context(), clustertest.GetBinary(f), arguments...)
	var errorOutput strings.Builder
	command.Dir, command.Stderr = f.BundleDirectory, &errorOutput
	output, err := command.Output()
	if err != nil {
		f.Errorf("storesum %q: %v: %s", arguments, err, &errorOutput)
	}
	return strings.TrimSpace(string(output))
}

// closeStoreDay sends a day's sales, and closes the day with their totals.
func (f *fixture) closeStoreDay(gateway *localcluster.Gateway, day, shopperCount int) {
	f.Helper()
	var sales []client.Transaction
	for index := range 2 * shopperCount {
		id := fmt.Sprint(day, "-", index)
		sales = append(sales, client.Transaction{
			ID: id, Type: client.TypeSale, Time: getInstant(day, 9+index%2, index/2%60), Shopper: id,
			Lines: []client.Line{{Category: "milk", Units: 1, AmountCents: 300}},
		})
	}
	_, err := gateway.Client.SendTransactions(f.Context(), sales)
	f.requireNoError(err)
	_, err = gateway.SetClock(f.Context(), getInstant(day+1, 0, 30))
	f.requireNoError(err)
	totals := &client.ControlTotals{SalesCents: 300 * int64(len(sales)), Footfall: int64(len(sales))}
	closed, err := gateway.Client.CloseDay(f.Context(), getInstant(day, 0, 0).Format(time.DateOnly), totals)
	f.requireNoError(err)
	f.requireNoError(gateway.Client.WaitUntilAcked(f.Context(), closed.Version))
}

// closeDay closes day in each store whose shopper count is not 0, and then moves the aggregators to the next one.
func (f *fixture) closeDay(day int, shopperCounts ...int) {
	f.Helper()
	for index, shopperCount := range shopperCounts {
		if shopperCount > 0 {
			f.closeStoreDay(f.Gateways[index], day, shopperCount)
		}
	}
	f.setClock(getInstant(day+1, 0, 30))
}

func (f *fixture) setClock(instant time.Time) {
	f.now = instant
	f.requireNoError(f.SetAggregatorClock(f.Context(), instant)) // It skips a node that is slow.
	for _, aggregator := range f.Aggregators {
		if aggregator.GetPID() != 0 {
			endpoint := client.NewEndpoint(aggregator.HTTPAddress, f.OperatorToken)
			f.waitUntil(func() error {
				return endpoint.Call(f.Context(), http.MethodPost, "/v1/clock", map[string]time.Time{"time": instant}, nil)
			})
			endpoint.Close()
		}
	}
}

// setPartitioned cuts or restores every link of the aggregator at index.
func (f *fixture) setPartitioned(index int, isPartitioned bool) {
	for ends, link := range f.links {
		if slices.Contains(ends[:], index) && isPartitioned {
			link.Cut()
		} else if slices.Contains(ends[:], index) {
			link.Restore()
		}
	}
}

func (f *fixture) waitUntil(check func() error) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	f.requireNoError(localcluster.WaitUntil(ctx, check))
}

func (f *fixture) saveRule(analyst *client.Analyst, rule client.Rule) (id string) {
	f.Helper()
	f.requireNoError(analyst.SaveRule(f.Context(), &rule))
	return rule.ID
}

// waitForHistory returns a rule's notifications, oldest first, once there are at least count and none is pending.
func (f *fixture) waitForHistory(analyst *client.Analyst, ruleID string, count int) (history []client.Notification) {
	f.Helper()
	f.waitUntil(func() error {
		history = nil
		for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
			page, err := analyst.ListNotifications(f.Context(), ruleID, cursor)
			if err != nil {
				return err
			}
			history, cursor = append(history, page.Notifications...), page.NextCursor
		}
		if len(history) < count || strings.Contains(fmt.Sprint(history), client.DeliveryPending) {
			return fmt.Errorf("the history has %d notifications, expected %d finished ones: %+v", len(history), count, history)
		}
		return nil
	})
	slices.Reverse(history)
	return history
}

// waitForRound returns once the rules have been evaluated at the current time and data, which two new ones show: the
// round that has the second began after the one that has the first had saved everything.
func (f *fixture) waitForRound() {
	f.Helper()
	f.setClock(f.now.Add(5 * time.Minute))
	for range 2 {
		id := f.saveRule(f.analyst, client.Rule{
			Name: "marker", Kind: client.RuleThreshold, Query: client.Query{Range: "last_9_days"},
			Column: client.MeasureSalesCents, Above: new(int64(0)),
		})
		f.waitForHistory(f.analyst, id, 1)
		f.requireNoError(f.analyst.DeleteRule(f.Context(), id))
	}
}

// requireFindings compares the texts of the findings of each notification of a rule, which it joins with "; ".
func (f *fixture) requireFindings(analyst *client.Analyst, ruleID string, expected ...string) []client.Notification {
	f.Helper()
	history, actual := f.waitForHistory(analyst, ruleID, len(expected)), []string{}
	for _, notification := range history {
		var texts []string
		for _, finding := range notification.Findings {
			texts = append(texts, finding.Text)
		}
		actual = append(actual, strings.Join(texts, "; "))
	}
	if !slices.Equal(actual, expected) {
		f.Fatalf("the findings are %q, expected %q", actual, expected)
	}
	return history
}

func (f *fixture) requireSubstrings(value any, substrings ...string) {
	f.Helper()
	for _, substring := range substrings {
		if text := fmt.Sprintf("%+v", value); !strings.Contains(text, substring) {
			f.Errorf("expected %q in %.2000s", substring, text)
		}
	}
}

var errRefused = errors.New("try again later")
