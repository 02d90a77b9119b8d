//go:build unix

package stormbench

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	ruleManagerCount, ruleDistrictCount, ruleAnalystCount = 3000, 1000, 100
	ruleDistrictSize, rulesPerAnalyst                     = 12, 20
)

// ruleOwner is a signed-in user with a group of her own.
type ruleOwner struct {
	group chain.SignInGroup
	rules []client.Rule
}

func buildFallRule(name string, limit int, filter client.Filter, groupBy ...string) client.Rule {
	return client.Rule{
		Name: "fall", Kind: client.RuleThreshold, Column: "sales_cents_change_bp", Below: new(int64(-limit)),
		Query: client.Query{Range: name, CompareDays: 7, Filter: filter, GroupBy: groupBy},
	}
}

// listRuleOwners returns 10,000 rules: two of each manager of a store or a district, and those of analysts, of whom
// each has two for a category that no other rule reads.
func listRuleOwners(catalog *chain.Catalog) (owners []ruleOwner) {
	addOwner := func(storeIDs []string, rules ...client.Rule) {
		group := chain.SignInGroup{ID: fmt.Sprint("group", len(owners)), HasAllStores: storeIDs == nil}
		group.Stores = storeIDs
		owners = append(owners, ruleOwner{group, rules})
	}
	getStoreID := func(index int) string { return catalog.Stores[index%len(catalog.Stores)].ID }
	var categories []string
	for _, product := range catalog.Products {
		if product.ID != "" {
			categories = append(categories, product.ID)
		}
	}
	for index := range ruleManagerCount {
		addOwner([]string{getStoreID(index)},
			buildFallRule("today", 1000+index, client.Filter{}), client.Rule{Name: "dark", Kind: client.RuleDark})
	}
	for index := range ruleDistrictCount {
		var storeIDs []string
		for offset := range ruleDistrictSize {
			storeIDs = append(storeIDs, getStoreID(index*ruleDistrictSize+offset))
		}
		addOwner(storeIDs, buildFallRule("today", 2000+index, client.Filter{}, client.DimensionStore), client.Rule{
			Name: "report", Kind: client.RuleReport, Query: client.Query{Range: "yesterday", GroupBy: []string{"store"}},
		})
	}
	for index := range ruleAnalystCount {
		rules := []client.Rule{{Name: "falls", Kind: client.RuleDeviation}, {Name: "dark", Kind: client.RuleDark}}
		for _, category := range categories[2*index : 2*index+2] {
			rules = append(rules, buildFallRule("yesterday", 2000, client.Filter{Category: []string{category}}, "region"))
		}
		for number := index; len(rules) < rulesPerAnalyst; number++ {
			var filter client.Filter
			if region := number / 12 % 5; region > 0 {
				filter.Region = []string{catalog.Regions[region].ID}
			}
			name := []string{"today", "yesterday", "week_to_date"}[number%3]
			groupBy := []string{"region", "store", "department", "category"}[number%4]
			rules = append(rules, buildFallRule(name, 3000+index, filter, groupBy))
		}
		addOwner(nil, rules...)
	}
	return owners
}

func (l *Local) saveRules(b *testing.B) (ruleCount int) {
	owners, settings := listRuleOwners(l.Model.Catalog), &chain.SignIn{Issuer: "https://127.0.0.1:1", ClientID: "storesum"}
	for _, owner := range owners {
		settings.Groups = append(settings.Groups, owner.group)
	}
	l.cluster.Chain.SignIn = settings // The aggregators verify a session without the provider.
	if err := l.cluster.ApplyChain(b.Context()); err != nil {
		b.Fatal(err)
	}
	var requests errgroup.Group
	requests.SetLimit(4)
	for _, owner := range owners {
		ruleCount += len(owner.rules)
		requests.Go(func() error {
			token, err := signin.NewService(l.cluster.OperatorToken, "", nil).EncodeSession(settings, &signin.Identity{
				Subject: owner.group.ID, Name: owner.group.ID, Groups: []string{owner.group.ID},
				IssueTime: time.Now(), Expiry: time.Now().Add(time.Hour),
			})
			analyst := client.NewAnalyst(l.cluster.ListHTTPAddresses(), token)
			defer analyst.Close()
			for index := 0; err == nil && index < len(owner.rules); index++ {
				err = localcluster.WaitUntil(b.Context(), func() error {
					return analyst.SaveRule(b.Context(), &owner.rules[index])
				})
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		b.Fatal(err)
	}
	return ruleCount
}

// sumCounter adds a counter of all aggregators.
func (l *Local) sumCounter(b *testing.B, name string) (sum float64) {
	for _, address := range l.cluster.ListHTTPAddresses() {
		err := l.fetchURL(b.Context(), "http://"+address+"/metrics", func(body io.Reader) error {
			lines := bufio.NewScanner(body)
			for lines.Scan() {
				if text, found := strings.CutPrefix(lines.Text(), name+" "); found {
					var value float64
					_, err := fmt.Sscan(text, &value)
					sum += value
					return err
				}
			}
			return lines.Err()
		})
		if err != nil {
			b.Fatal(err)
		}
	}
	return sum
}

// evaluateRules moves the clocks to now, and waits until ruleCount evaluations have ended and no other follows.
func (l *Local) evaluateRules(b *testing.B, now time.Time, ruleCount int) {
	const counter = "storesum_alert_evaluations_total"
	before := l.sumCounter(b, counter)
	for _, address := range l.cluster.ListHTTPAddresses() {
		endpoint := client.NewEndpoint(address, l.cluster.OperatorToken)
		err := endpoint.Call(b.Context(), http.MethodPost, "/v1/clock", map[string]time.Time{"time": now}, nil)
		endpoint.Close()
		if err != nil {
			b.Fatal(err)
		}
	}
	for previous, count := -1.0, before; count < before+float64(ruleCount) || count != previous; {
		time.Sleep(time.Second)
		previous, count = count, l.sumCounter(b, counter)
	}
}

// BenchmarkAlertCost reports the aggregators' CPU time for 10,000 rules: to save them, for the first round of a day, in
// which the reports and deviation rules are due, and for a usual round. It includes that of the idle nodes meanwhile.
// Run it with -benchtime 1x.
func BenchmarkAlertCost(b *testing.B) {
	now := (workload.StormDay - 1).Time().Add(20 * time.Hour)
	local := startIdleCluster(b, func(options *Options, localOptions *LocalOptions) {
		localOptions.CoresPerAggregator, localOptions.UsesTLS = 0, false
		localOptions.AggregatorFlags = []string{"--manual-clock", now.Format(time.RFC3339)}
		options.ProfileDirectory, options.ProfileDuration = *pageCostProfile, *pageCostProfileDuration
		options.HasUnevenVersions = false
	})
	var ruleCount int
	measurePhase := func(name string, runPhase func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			if *pageCostProfile != "" {
				local.options.ProfileDirectory = *pageCostProfile + "/" + name
			}
			const counter = "storesum_alert_queries_total"
			queryCount, reportCPU := local.sumCounter(b, counter), local.startCPUMeasurement(b)
			for b.Loop() {
				runPhase(b)
			}
			reportCPU("op")
			b.ReportMetric((local.sumCounter(b, counter)-queryCount)/float64(b.N), "queries/op")
		})
	}
	measurePhase("idle_without_rules", func(*testing.B) { time.Sleep(5 * time.Second) })
	measurePhase("save", func(b *testing.B) { ruleCount = local.saveRules(b) })
	advanceClock := func(b *testing.B, duration time.Duration) {
		now = now.Add(duration)
		local.evaluateRules(b, now, ruleCount)
	}
	advanceClock(b, 5*time.Minute)
	measurePhase("first_round", func(b *testing.B) { advanceClock(b, 24*time.Hour) })
	for range 3 {
		measurePhase("round", func(b *testing.B) { advanceClock(b, 5*time.Minute) })
	}
	measurePhase("idle", func(*testing.B) { time.Sleep(5 * time.Second) })
	local.options.Mix = workload.PageMix
	b.Run("page", func(b *testing.B) {
		pages, reportCPU := local.listPages(200), local.startCPUMeasurement(b)
		for b.Loop() {
			for _, page := range pages {
				if _, err := local.sender.analyst.QueryBatch(b.Context(), page, nil); err != nil {
					b.Fatal(err)
				}
			}
		}
		reportCPU("200pages")
	})
}
